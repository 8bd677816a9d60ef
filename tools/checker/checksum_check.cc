#include <algorithm>

#include "tools/checker/promise_checks.h"

namespace ronde::tools {
namespace {

// Returns true if the stamp names a frame that a member of the viewer's call really sent.
bool WasSent(const ViewerRecord& viewer, const ReceivedFrameRecord& frame) {
  const std::optional<PlannedSource> source = viewer.GetSource(frame);
  if (!source) return false;
  if (source->IsComposite()) return true;
  const ReceivedStreamRecord& stream = viewer.GetStream(frame);
  return std::ranges::any_of(
      viewer.call.FindSentFrames(*source, frame.capture_time), [&](const SentFrameRecord& sent) {
        return stream.rendition ||
               (sent.layer_index == stream.layer_index && sent.is_keyframe == frame.is_keyframe);
      });
}

// Checks the tiles of `frame` unless another viewer received it first; shared_encode compares the copies.
void CheckTiles(const ViewerRecord& viewer, const ReceivedFrameRecord& frame, PromiseFindings& findings) {
  const ReceivedStreamRecord& stream = viewer.GetStream(frame);
  if (!stream.rendition || viewer.call.GetRenditionFrame(stream, frame.frame_number).record != &frame) return;
  for (const TileRecord& tile : GetTiles(viewer.client, frame)) {
    const SourceId source_id = viewer.client.sources.at(tile.source_index);
    const std::optional<PlannedSource> source = viewer.call.ResolveSource(source_id);
    const bool was_sent = source && !viewer.call.FindSentFrames(*source, tile.capture_time).empty();
    findings.CheckFact(was_sent, frame.delivery_time, [&] {
      return fmt::format("{}: tile {} shows capture_time_us={}, which no member of the call sent",
                         viewer.call.DescribeViewer(viewer.client_index, frame.delivery_time),
                         source_id.ToString(), tile.capture_time.count());
    });
  }
}

// The history has no arrival time for speech, so a finding is dated at the listener's join.
void CheckSpeakers(const ViewerRecord& viewer, PromiseFindings& findings) {
  const RunTime time = viewer.call.plan.clients[viewer.client_index].join_time;
  for (const SourceId source : viewer.client.sources) {
    if (source.kind != SourceKind::kMicrophone) continue;
    findings.CheckFact(viewer.call.ResolveSource(source).has_value(), time, [&] {
      return fmt::format("{}: received speech of source={}, which is no member of the call",
                         viewer.call.DescribeViewer(viewer.client_index, time), source.ToString());
    });
  }
}

}  // namespace

void CheckChecksums(const ViewerRecord& viewer, PromiseFindings& findings) {
  const auto describe_viewer = [&](RunTime time) {
    return viewer.call.DescribeViewer(viewer.client_index, time);
  };
  for (const CorruptFrameRecord& frame : viewer.client.corrupt_frames) {
    findings.CheckFact(false, frame.time,
                       [&] { return fmt::format("{}: {}", describe_viewer(frame.time), frame.description); });
  }
  for (const ReceivedFrameRecord& frame : viewer.client.received_frames) {
    findings.CheckFact(WasSent(viewer, frame), frame.delivery_time, [&] {
      const ReceivedStreamRecord& stream = viewer.GetStream(frame);
      return fmt::format(
          "{}: no member of the call sent source={} layer={} capture_time_us={} is_keyframe={}",
          describe_viewer(frame.delivery_time), stream.source.ToString(), stream.layer_index,
          frame.capture_time.count(), frame.is_keyframe);
    });
    CheckTiles(viewer, frame, findings);
  }
  CheckSpeakers(viewer, findings);
}

void CheckChecksums(const RecordingHistory& recording, PromiseFindings& findings) {
  for (const ReadSegmentRecord& segment : recording.segments) {
    if (!segment.read_error.empty()) continue;
    findings.CheckFact(segment.corrupt_frame_count == 0, recording.stop_request_time, [&] {
      return fmt::format("recording={} segment={}: {} frame(s) have no valid stamp", recording.recording_id,
                         segment.listing.index, segment.corrupt_frame_count);
    });
  }
}

}  // namespace ronde::tools
