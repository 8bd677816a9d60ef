#include <algorithm>

#include "tools/checker/measurements.h"
#include "tools/checker/thresholds.h"

namespace ronde::tools {
namespace {

// `starts_stream` is true for the first frame of a stream in a slot. Such a keyframe was replayed from a
// cache if its successor had entered the cluster before it left.
void MeasureForwardDelay(const ViewerRecord& viewer, const ReceivedFrameRecord& frame, bool starts_stream,
                         LatencyFindings& findings) {
  const std::optional<PlannedSource> source = viewer.GetSource(frame);
  if (!source) return;
  const uint8_t layer_index = viewer.GetStream(frame).layer_index;
  const std::span<const SentFrameRecord> layers = viewer.call.FindSentFrames(*source, frame.capture_time);
  const auto sent = std::ranges::find(layers, layer_index, &SentFrameRecord::layer_index);
  if (sent == layers.end() || !sent->entry_time || sent->was_retransmitted) return;
  const auto has_entered = [&](const SentFrameRecord& later) {
    return later.layer_index == layer_index && later.entry_time && *later.entry_time < frame.exit_time;
  };
  if (starts_stream && frame.is_keyframe &&
      std::ranges::any_of(viewer.call.FindSentFrames(*source, frame.capture_time + 1us, frame.exit_time),
                          has_entered)) {
    return;
  }
  const TimeDelta delay =
      frame.exit_time - *sent->entry_time -
      viewer.call.cluster.GetLayout().GetShortestDelay(viewer.call.GetRegion(source->client_index),
                                                       viewer.call.GetRegion(viewer.client_index));
  findings.AddSample(delay, frame.exit_time, [&] {
    return fmt::format("{}: layer={} is_keyframe={} took {:.1f} ms",
                       viewer.DescribeSubscription(source, frame.exit_time), layer_index, frame.is_keyframe,
                       ToMilliseconds(delay));
  });
}

void MeasureCompositeDelay(const ViewerRecord& viewer, const ReceivedFrameRecord& frame, bool starts_stream,
                           LatencyFindings& findings) {
  const ReceivedStreamRecord& stream = viewer.GetStream(frame);
  const auto& frames = viewer.call.GetRenditionOutputs().at({*stream.rendition, stream.epoch}).frames;
  if (starts_stream && frame.is_keyframe) {
    const auto next = frames.upper_bound(frame.frame_number);
    if (next != frames.end() && next->second.record->exit_time < frame.exit_time) return;
  }
  for (const RunTime entry_time : frames.at(frame.frame_number).new_tile_entry_times) {
    const TimeDelta delay =
        frame.exit_time - entry_time - viewer.call.GetRegionDelay(viewer.client_index, stream.writer.id);
    findings.AddSample(delay, frame.exit_time, [&] {
      return fmt::format("{}: a tile of frame_number={} from node {} took {:.1f} ms",
                         viewer.call.DescribeViewer(viewer.client_index, frame.exit_time), frame.frame_number,
                         ToInteger(stream.writer.id), ToMilliseconds(delay));
    });
  }
}

// Measures from `start` to the first frame of at least `min_height` lines. If none arrives before
// `end`, the time until then is a lower bound, which counts once it exceeds the startup allowance.
void MeasureFirstFrame(const ViewerRecord& viewer, std::optional<PlannedSource> source, RunTime start,
                       RunTime end, int min_height, LatencyFindings& findings) {
  const std::span<const DecodedFrame> frames = viewer.FindDecodedFrames(source, start, end);
  const auto first = std::ranges::find_if(
      frames, [&](const DecodedFrame& frame) { return frame.stream->height >= min_height; });
  const bool has_arrived = first != frames.end();
  const TimeDelta latency = (has_arrived ? first->delivery_time : end) - start;
  if (!has_arrived && latency <= kStartupAllowance) return;
  findings.AddSample(latency, start, [&] {
    return fmt::format("{}: {} frame{} after {:.0f} ms",
                       viewer.DescribeSubscription(source, start + latency / 2), has_arrived ? "first" : "no",
                       min_height > 0 ? fmt::format(" at {}p", min_height) : "", ToMilliseconds(latency));
  });
}

// A client that was never admitted may have no subscription, because the cameras that it lacks are not known.
void MeasureFailedJoin(const ViewerRecord& viewer, LatencyFindings& findings) {
  const std::vector<ConnectionRecord>& connections = viewer.client.connections;
  if (FindFirstJoinTime(viewer.client)) return;
  const RunTime start = GetFirstAttemptTime(viewer.call.history, viewer.client_index);
  const TimeDelta latency = viewer.call.plan.clients[viewer.client_index].leave_time - start;
  if (latency <= kStartupAllowance) return;
  findings.AddSample(latency, start, [&] {
    return fmt::format("{}: {} attempt(s), the last ended with {:?}",
                       viewer.call.DescribeViewer(viewer.client_index, start), connections.size(),
                       connections.empty() ? "" : connections.back().end_reason);
  });
}

}  // namespace

void MeasureDelays(const ViewerRecord& viewer, RunFindings& findings) {
  std::map<std::pair<uint16_t, uint8_t>, std::optional<uint16_t>> slot_streams;
  for (const ReceivedFrameRecord& frame : viewer.client.received_frames) {
    const bool starts_stream = std::exchange(slot_streams[{frame.connection_index, frame.slot_index}],
                                             frame.stream_index) != frame.stream_index;
    if (frame.was_retransmitted || frame.exit_time < viewer.call.plan.workload.warmup) continue;
    const std::optional<RenditionKey>& rendition = viewer.GetStream(frame).rendition;
    if (!rendition) {
      MeasureForwardDelay(viewer, frame, starts_stream, findings.forward_delay);
    } else if (rendition->IsComposite()) {
      MeasureCompositeDelay(viewer, frame, starts_stream, findings.composite_delay);
    }
  }
}

void MeasureStartupLatencies(const ViewerRecord& viewer, RunFindings& findings) {
  MeasureFailedJoin(viewer, findings.join_latency);
  for (const DemandedSubscription& subscription : viewer.subscriptions) {
    const bool is_join = subscription.GetStart() == viewer.subscriptions.front().GetStart();
    MeasureFirstFrame(viewer, subscription.source, subscription.GetStart(), subscription.GetEnd(), 0,
                      is_join ? findings.join_latency : findings.switch_latency);
    for (size_t index = 1; index < subscription.periods.size(); ++index) {
      const DemandPeriod& period = subscription.periods[index];
      if (period.height > subscription.periods[index - 1].height &&
          !IsQualityWaived(viewer, subscription.source, period.start, period.start + kStartupAllowance)) {
        MeasureFirstFrame(viewer, subscription.source, period.start, period.end, period.height,
                          findings.switch_latency);
      }
    }
  }
}

void MeasureFreezes(const ViewerRecord& viewer, RunFindings& findings) {
  for (const DemandedSubscription& subscription : viewer.subscriptions) {
    const std::vector<FrameGap> gaps = viewer.ListGaps(subscription);
    const auto find_longest = [&](RunTime min_end_time) {
      const FrameGap* longest = nullptr;
      for (const FrameGap& gap : gaps) {
        if (!gap.previous_frame || gap.end < min_end_time) continue;
        if (longest != nullptr && gap.GetDuration() <= longest->GetDuration()) continue;
        if (!viewer.IsPathImpaired(subscription.source, gap.start - kInFlightAllowance, gap.end))
          longest = &gap;
      }
      return longest;
    };
    const TimeDelta frame_interval = GetFrameInterval(subscription.periods.front().frame_rate);
    if (const FrameGap* gap = find_longest(viewer.call.plan.workload.warmup)) {
      findings.freeze_duration_by_kind[viewer.call.plan.clients[viewer.client_index].kind].AddSample(
          gap->GetDuration() - frame_interval);
    }
    const FrameGap* longest = find_longest(RunTime::min());
    if (longest == nullptr) continue;
    const TimeDelta excess = longest->GetDuration() - frame_interval;
    findings.freeze_duration.AddSample(excess, longest->start, [&] {
      return fmt::format(
          "{}: no decodable frame for {:.0f} ms",
          viewer.DescribeSubscription(subscription.source, longest->start + longest->GetDuration() / 2),
          ToMilliseconds(longest->GetDuration()));
    });
  }
}

}  // namespace ronde::tools
