#include "recording/store/disk_probe.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cluster/membership/rendezvous_hash.h"
#include "recording/model/messages.h"

namespace ronde {
namespace {

constexpr const char* kProbeFileName = "probe";
// A segment of the composite.
constexpr size_t kProbeSize = 384 << 10;
constexpr TimeDelta kResultLifetime = 1s;
// The most by which the probes delay a start.
constexpr TimeDelta kProbeTimeout = 100ms;
// A writer tries one further node a second, so it would take too long to find a writable one after these.
constexpr size_t kMaxProbedNodeCount = 32;

}  // namespace

DiskProbe::DiskProbe(RecordingContext& context, Disk& disk)
    : context_(context),
      disk_(disk),
      handler_(context.messenger.RegisterRequestHandler<ProbeDiskRequest>(
          [this](const MessageSender&, const ProbeDiskRequest&, const auto& responder) {
            if (context_.scheduler.GetNow() < expiry_time_ || tasks_.GetTaskCount() > 0)
              return responder(status_);
            tasks_.AddTask(WriteProbeFile(), responder);
          })),
      tasks_(context.scheduler) {}

void DiskProbe::ReportWrite(const Status& status) {
  status_ = status ? kOk : Status(Error{ErrorCode::kResourceExhausted, status.GetError().message});
  expiry_time_ = context_.scheduler.GetNow() + kResultLifetime;
}

Task<Status> DiskProbe::WriteProbeFile() {
  Channel<Status> writes;
  disk_.WriteFile(kProbeFileName, 0, Bytes(kProbeSize), writes.CreateCallback());
  disk_.RemoveFile(kProbeFileName, [](const Status&) {});
  const Status status = co_await writes.Receive();
  ReportWrite(status);
  if (!status) {
    // While starts are refused, no segment is written whose failure would show the full disk.
    context_.counters.Increment("recording_disk_write_errors");
    spdlog::error("event=recording_disk_write_failed error={:?}", status.GetError().message);
  }
  co_return status_;
}

Task<Status> CheckDiskCapacity(RecordingContext& context, RecordingId recording_id) {
  std::vector<NodeId> candidates;
  for (const NodeRecord* node : RankNodesByHash(context.membership.GetLiveNodes(), recording_id)) {
    if (candidates.size() < kMaxProbedNodeCount) candidates.push_back(node->identity.id);
  }
  if (candidates.size() < kReplicaCount) {
    co_return Error{ErrorCode::kResourceExhausted,
                    fmt::format("fewer than {} nodes can store segments: live_node_count={}", kReplicaCount,
                                candidates.size())};
  }
  Channel<Status> responses;
  size_t request_count = 0;
  const auto send_request = [&] {
    context.messenger.Call(candidates[request_count++], ProbeDiskRequest(), kProbeTimeout,
                           responses.CreateCallback());
  };
  while (request_count < kReplicaCount) send_request();
  for (size_t response_count = 0; response_count < request_count; ++response_count) {
    const Status status = co_await responses.Receive();
    if (status || status.GetError().code != ErrorCode::kResourceExhausted) continue;
    if (request_count == candidates.size()) {
      co_return Error{ErrorCode::kResourceExhausted,
                      fmt::format("fewer than {} of {} nodes can store segments: {}", kReplicaCount,
                                  candidates.size(), status.GetError().message)};
    }
    send_request();
  }
  co_return kOk;
}

}  // namespace ronde
