#include "tools/checker/promise_checks.h"

namespace ronde::tools {
namespace {

void CheckCaptureTimes(const ViewerRecord& viewer, PromiseFindings& findings) {
  std::map<std::optional<PlannedSource>, const ReceivedFrameRecord*> previous_frames;
  for (const ReceivedFrameRecord& frame : viewer.client.received_frames) {
    const std::optional<PlannedSource> source = viewer.GetSource(frame);
    const ReceivedFrameRecord* previous = std::exchange(previous_frames[source], &frame);
    if (!source || !previous) continue;
    findings.CheckFact(frame.capture_time > previous->capture_time, frame.delivery_time, [&] {
      const auto describe_frame = [&](const ReceivedFrameRecord& record) {
        const ReceivedStreamRecord& stream = viewer.GetStream(record);
        return fmt::format("capture_time_us={} ({}p, epoch {}, connection {}, slot {})",
                           record.capture_time.count(), stream.height, ToInteger(stream.epoch),
                           record.connection_index, record.slot_index);
      };
      return fmt::format("{}: {} follows {}", viewer.DescribeSubscription(source, frame.delivery_time),
                         describe_frame(frame), describe_frame(*previous));
    });
  }
}

// A real decoder orders the frames of a slot by their RTP timestamps, whichever source they are from.
void CheckRtpTimestamps(const ViewerRecord& viewer, PromiseFindings& findings) {
  std::map<std::pair<uint16_t, uint8_t>, const ReceivedFrameRecord*> previous_frames;
  for (const ReceivedFrameRecord& frame : viewer.client.received_frames) {
    const ReceivedFrameRecord* previous =
        std::exchange(previous_frames[{frame.connection_index, frame.slot_index}], &frame);
    if (!previous) continue;
    const auto advance = static_cast<int32_t>(frame.rtp_timestamp - previous->rtp_timestamp);
    findings.CheckFact(advance > 0, frame.delivery_time, [&] {
      return fmt::format("{}: rtp_timestamp={} follows rtp_timestamp={} in slot {}",
                         viewer.DescribeSubscription(viewer.GetSource(frame), frame.delivery_time),
                         frame.rtp_timestamp, previous->rtp_timestamp, frame.slot_index);
    });
  }
}

// A tile repeats its frame while frozen, but never returns to an earlier one.
void CheckTileCaptureTimes(const ViewerRecord& viewer, PromiseFindings& findings) {
  std::vector<RunTime> shown_capture_times(viewer.client.sources.size(), RunTime::min());
  for (const ReceivedFrameRecord& frame : viewer.client.received_frames) {
    for (const TileRecord& tile : GetTiles(viewer.client, frame)) {
      const RunTime previous = std::exchange(shown_capture_times.at(tile.source_index), tile.capture_time);
      findings.CheckFact(tile.capture_time >= previous, frame.delivery_time, [&] {
        return fmt::format("{}: tile {} shows capture_time_us={} after {}",
                           viewer.DescribeSubscription(viewer.GetSource(frame), frame.delivery_time),
                           viewer.client.sources[tile.source_index].ToString(), tile.capture_time.count(),
                           previous.count());
      });
    }
  }
}

}  // namespace

void CheckOrder(const ViewerRecord& viewer, PromiseFindings& findings) {
  CheckCaptureTimes(viewer, findings);
  CheckRtpTimestamps(viewer, findings);
  CheckTileCaptureTimes(viewer, findings);
}

}  // namespace ronde::tools
