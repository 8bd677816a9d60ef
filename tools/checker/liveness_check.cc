#include <algorithm>

#include "tools/checker/promise_checks.h"
#include "tools/checker/thresholds.h"

namespace ronde::tools {
namespace {

// Nodes are sampled at least once per second.
constexpr TimeDelta kFinalSampleWindow = 2s;
// A phone's keyframe takes about 200 ms on its uplink, so its tile is correctly late for a few frames.
constexpr TimeDelta kMaxLateDuration = 1s;

// Tiles relate the recording to the run's clock.
void CheckRecordingContinues(const CallRecord& call, const RecordingHistory& recording, RunTime start,
                             PromiseFindings& findings) {
  const std::optional<RunTime> camera_time = call.FindFirstCameraTime();
  const RunTime end = recording.stop_request_time;
  if (!camera_time || call.cluster.IsBudgetExhausted(SlotRequestClass::kComposite, start, end)) return;
  RunTime covered_time = std::max(start, *camera_time + kStartupAllowance);
  const auto advance = [&](RunTime time) {
    if (time <= covered_time) return;
    findings.CheckFact(time - covered_time <= kFreezeThreshold, covered_time, [&] {
      return fmt::format("call={} recording={}: no new video is saved for {:.0f} ms", call.call.call_id,
                         recording.recording_id, ToMilliseconds(time - covered_time));
    });
    covered_time = time;
  };
  for (const ReadSegmentRecord& segment : recording.segments) {
    for (const RecordedFrameRecord& frame : segment.frames)
      advance(frame.newest_tile_capture_time.value_or(covered_time));
  }
  advance(end - kInFlightAllowance);
}

void CheckTilesOnTime(const CallRecord& call, RunTime start, PromiseFindings& findings) {
  for (const auto& [id, output] : call.GetRenditionOutputs()) {
    std::map<PlannedSource, RunTime> on_time_times;
    for (const auto& [frame_number, frame] : output.frames) {
      const RunTime time = frame.record->exit_time;
      if (time < start) continue;
      const ClientHistory& viewer = call.history.clients[frame.viewer_index];
      for (const TileRecord& tile : GetTiles(viewer, *frame.record)) {
        const std::optional<PlannedSource> source = call.ResolveSource(viewer.sources[tile.source_index]);
        if (!source || time >= call.plan.clients[source->client_index].leave_time) continue;
        RunTime& on_time_time = on_time_times.try_emplace(*source, time).first->second;
        if (!tile.is_late) on_time_time = time;
        findings.CheckFact(time - on_time_time <= kMaxLateDuration, time, [&] {
          return fmt::format("call={} {}: the tile stays late", call.call.call_id,
                             call.DescribeSource(source, time));
        });
      }
    }
  }
}

}  // namespace

void CheckLiveness(const RunHistory& history, PromiseFindings& findings) {
  const Workload& workload = history.plan.workload;
  if (!workload.recovery_deadline) return;
  const DeploymentLayout layout(workload.cluster);
  std::vector<RunTime> last_sample_times(workload.cluster.node_count);
  for (const NodeSampleRecord& sample : history.node_samples) {
    last_sample_times.at(ToInteger(sample.node.id)) = sample.time;
    if (sample.time < *workload.recovery_deadline) continue;
    const int64_t live_count = std::ssize(sample.live_nodes) + sample.unlisted_live_node_count;
    const int64_t expected_count =
        std::ssize(layout.GetCell(layout.GetCellOfNode(sample.node.id)).node_indexes);
    findings.CheckFact(sample.has_lease && live_count == expected_count, sample.time, [&] {
      return fmt::format("node {} has has_lease={} and lists {} of {} nodes", ToInteger(sample.node.id),
                         sample.has_lease, live_count, expected_count);
    });
  }
  for (size_t node_index = 0; node_index < last_sample_times.size(); ++node_index) {
    findings.CheckFact(last_sample_times[node_index] + kFinalSampleWindow >= workload.duration,
                       last_sample_times[node_index],
                       [&] { return fmt::format("node {} answered for the last time", node_index); });
  }
}

void CheckLiveness(const CallRecord& call, const RecordingHistory* recording, PromiseFindings& findings) {
  const std::optional<RunTime> start = call.plan.workload.recovery_deadline;
  if (!start) return;
  CheckTilesOnTime(call, *start, findings);
  if (recording) CheckRecordingContinues(call, *recording, *start, findings);
}

}  // namespace ronde::tools
