#include "recording/upload/bucket_agreement.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace ronde {
namespace {

constexpr TimeDelta kRequestTimeout = 2s;
// Bounds the requests of many waiting recordings.
constexpr TimeDelta kRetryInterval = 5s;

struct BucketUrlRequest {
  static constexpr MessageType kType{"recording.bucket_url", PriorityChannel::kControl};
  using Response = std::string;  // Empty without object storage.

  NodeIdentity node;

  RONDE_SERIALIZE(node)
};

}  // namespace

Registration ServeBucketUrl(Messenger& messenger, const ObjectStore* store) {
  return messenger.RegisterRequestHandler<BucketUrlRequest>(
      [store](const MessageSender&, const BucketUrlRequest&, const auto& responder) {
        responder(store != nullptr ? store->GetBucketUrl() : std::string());
      });
}

Task<Status> BucketAgreement::CheckBuckets() {
  RecordingContext& recording = context_.recording;
  const ViewVersion version = recording.membership.GetViewVersion();
  if (agreed_version_ == version) co_return kOk;
  if (recording.scheduler.GetNow() < retry_time_) co_return last_error_;
  std::vector<std::pair<NodeId, Task<Result<std::string>>>> calls;
  for (const NodeRecord& node : recording.membership.GetLiveNodes()) {
    if (node.identity.id == recording.GetSelfId()) continue;
    calls.emplace_back(node.identity.id, recording.CallNode(node.identity.id, BucketUrlRequest{node.identity},
                                                            kRequestTimeout));
  }
  for (const auto& call : calls) {
    const Task<Result<std::string>>& response = call.second;
    const Result<std::string> url = co_await response;
    if (url && (url->empty() || &context_.store.OpenBucket(*url) == &context_.store)) continue;
    last_error_ = {ErrorCode::kUnavailable,
                   fmt::format("node_id={} {}", ToInteger(call.first),
                               url ? "has object_storage_url=" + *url
                                   : "does not name its bucket: " + url.GetError().message)};
    retry_time_ = recording.scheduler.GetNow() + kRetryInterval;
    spdlog::warn("event=recording_drop_delayed error={:?}", last_error_.message);
    co_return last_error_;
  }
  agreed_version_ = version;
  co_return kOk;
}

}  // namespace ronde
