#include "tools/bench/metadata_sampler.h"

#include "platform/etcd_messages.h"
#include "tools/signalling_client/json_fields.h"

namespace ronde::tools {
namespace {

constexpr TimeDelta kSampleInterval = 5s;
constexpr TimeDelta kRequestTimeout = 2s;

// The range from the zero byte to the zero byte means all keys.
constexpr std::string_view kKeyCountBody =
    R"({"key":"AA==","range_end":"AA==","count_only":true,"serializable":true})";

// etcd writes a 64-bit integer as a string, and omits it if it is zero.
uint64_t ReadEtcdInteger(const boost::json::value& object, std::string_view key) {
  return object.as_object().contains(key) ? std::stoull(GetString(object, key)) : 0;
}

}  // namespace

MetadataSampler::MetadataSampler(Scheduler& scheduler, ClientNetwork& network, Timestamp start_time,
                                 std::vector<SocketAddress> etcd_addresses,
                                 std::vector<MetadataUsageRecord>& samples)
    : network_(network),
      clock_(scheduler, start_time),
      etcd_addresses_(std::move(etcd_addresses)),
      samples_(samples),
      timer_(scheduler, [this] { RequestSample(); }) {
  if (etcd_addresses_.empty()) return;
  RequestSample();
  timer_.StartPeriodic(kSampleInterval);
}

void MetadataSampler::RequestSample() {
  SendRequest(MakeStatusRequest(), [this](const boost::json::value& status) {
    SendRequest({.method = "POST", .target = "/v3/kv/range", .body = std::string(kKeyCountBody)},
                [this, database_bytes = ReadEtcdInteger(status, "dbSize")](const boost::json::value& range) {
                  samples_.push_back({clock_.GetNow(), database_bytes, ReadEtcdInteger(range, "count"),
                                      ReadEtcdInteger(range.at("header"), "revision")});
                });
  });
}

void MetadataSampler::SendRequest(const HttpRequest& request,
                                  std::function<void(const boost::json::value&)> reader) {
  network_.SendHttpRequest(
      etcd_addresses_[member_index_], request, kRequestTimeout,
      guard_.Bind([this, reader = std::move(reader)](const Result<HttpResponse>& response) {
        if (response && response->status == 200 && ReadJson(response->body, reader)) return;
        member_index_ = (member_index_ + 1) % etcd_addresses_.size();
      }));
}

}  // namespace ronde::tools
