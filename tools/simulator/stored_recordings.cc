#include "tools/simulator/stored_recordings.h"

#include <fmt/format.h>

#include <deque>

#include "base/io/task.h"
#include "server/node/node_incarnation.h"
#include "testing/recording_lifecycle.h"

namespace ronde::tools {
namespace {

constexpr TimeDelta kPollInterval = 20ms;
constexpr TimeDelta kTimeout = 3600s;
constexpr TimeDelta kFrameInterval = 33ms;
// The idle cluster costs CPU time for as long as the recordings are being stored.
constexpr int kWritersPerNode = 8;

Task<Status> StoreRecording(Scheduler& scheduler, RecordingService& service, CallId call_id) {
  const Result<RecordingId> started = co_await simulation::StartRecordingWithoutCall(service, call_id);
  if (!started) co_return started.GetError();
  std::unique_ptr<RecordingSink> sink = service.CreateWriter(*started, Epoch{1}, [] {});
  for (uint32_t sequence = 0; sequence < 2; ++sequence) {
    const CaptureTime time(scheduler.GetWallTime().time_since_epoch() + sequence * kFrameInterval);
    sink->WriteFrame(std::make_shared<Frame>(Frame{.codec = Codec::kH264,
                                                   .epoch = Epoch{1},
                                                   .position = {0, time},
                                                   .sequence = sequence,
                                                   .is_keyframe = sequence == 0,
                                                   .payload = Bytes(16)}));
  }
  sink.reset();
  while (service.GetWriterCount() > 0) co_await SleepFor(scheduler, kPollInterval);
  const Result<RecordingSummary> stopped = co_await simulation::StopRecordingWithoutCall(service, *started);
  co_return stopped ? Status(kOk) : stopped.GetError();
}

Task<Status> StoreNodeRecordings(Scheduler& scheduler, RecordingService& service, WorkloadCluster config,
                                 int first_index) {
  for (int index = first_index; index < config.stored_recording_count;
       index += kWritersPerNode * config.node_count) {
    const CallId call_id = fmt::format("{}{}", kStoredCallPrefix, index);
    const Status status = co_await StoreRecording(scheduler, service, call_id);
    if (!status) co_return status;
  }
  co_return kOk;
}

}  // namespace

Status StoreRecordings(simulation::SimulatedWorld& world, SimulatedCluster& cluster,
                       const WorkloadCluster& config) {
  if (config.stored_recording_count == 0) return kOk;
  std::deque<TaskSet> tasks;
  // These recordings stand for a day's, so their writes do not load the metadata store.
  simulation::SimulatedMetadataService& service = world.GetMetadataService();
  const Registration limit_restorer(
      [&service, is_limited = service.IsThroughputLimited()] { service.LimitThroughput(is_limited); });
  service.LimitThroughput(false);
  std::vector<std::optional<Status>> results(size_t{kWritersPerNode} * config.node_count);
  for (int index = 0; index < std::ssize(results); ++index) {
    const int node_index = index % config.node_count;
    Scheduler& host = cluster.GetNodeHost(node_index);
    tasks.emplace_back(host).AddTask(
        StoreNodeRecordings(host, cluster.FindIncarnation(node_index)->GetRecordingService(), config, index),
        [&result = results[index]](const Status& status) { result = status; });
  }
  const Timestamp deadline = world.GetNow() + kTimeout;
  for (const std::optional<Status>& result : results) {
    while (!result && world.GetNow() < deadline) world.RunFor(kPollInterval);
    if (result && *result) continue;
    return Error{ErrorCode::kUnavailable,
                 fmt::format("stored_recordings={} failed: {}", config.stored_recording_count,
                             result ? result->GetError().message : "timeout")};
  }
  return kOk;
}

}  // namespace ronde::tools
