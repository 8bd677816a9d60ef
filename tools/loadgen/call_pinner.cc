#include "tools/loadgen/call_pinner.h"

#include <fmt/format.h>

#include <boost/json/object.hpp>
#include <boost/json/serialize.hpp>

namespace ronde::tools {
namespace {

constexpr int kMaxPendingRequestCount = 256;
constexpr TimeDelta kRequestTimeout = 10s;

}  // namespace

CallPinner::CallPinner(Scheduler& scheduler, ClientNetwork& network, const ClusterEndpoints& endpoints,
                       const RunHistory& history)
    : scheduler_(scheduler), network_(network), endpoints_(endpoints) {
  const RunPlan& plan = history.plan;
  for (uint32_t index = 0; index < plan.calls.size() && plan.workload.cluster.CountCells() > 1; ++index) {
    const CallGroup& group = plan.GetGroup(plan.calls[index]);
    if (group.home_region && !group.repeated_group_index && !group.has_regional_ids &&
        history.share.HasCall(index))
      remaining_calls_.emplace_back(plan.calls[index].call_id,
                                    plan.workload.cluster.regions[*group.home_region].name);
  }
  for (int count = 0; count < kMaxPendingRequestCount; ++count) CreateNextCall();
}

std::optional<Status> CallPinner::FindResult() const {
  return pending_request_count_ == 0 ? std::optional(status_) : std::nullopt;
}

void CallPinner::CreateNextCall() {
  if (remaining_calls_.empty() || !status_) return;
  const std::string body = boost::json::serialize(boost::json::object{
      {"call_id", remaining_calls_.back().first}, {"home_region", remaining_calls_.back().second}});
  remaining_calls_.pop_back();
  ++pending_request_count_;
  const std::vector<SocketAddress>& nodes = endpoints_.http_addresses;
  network_.SendHttpRequest(
      nodes[scheduler_.GenerateRandom() % nodes.size()],
      {"POST", "/v1/calls", "Bearer " + endpoints_.keys.api_key, body}, kRequestTimeout,
      guard_.Bind([this, body](const Result<HttpResponse>& response) {
        --pending_request_count_;
        if (response && response->status == 200) return CreateNextCall();
        status_ = Error{ErrorCode::kUnavailable,
                        fmt::format("POST /v1/calls {} failed: {}", body,
                                    response ? fmt::format("status={} {}", response->status, response->body)
                                             : response.GetError().message)};
      }));
}

}  // namespace ronde::tools
