#include <algorithm>

#include "tools/checker/promise_checks.h"

namespace ronde::tools {
namespace {

// A frame of the previous epoch may still be in the relay tree when the successor's first frame leaves
// another node. Relays retransmit for about 200 ms.
constexpr TimeDelta kRelayAllowance = 250ms;

std::string DescribeWriter(NodeIdentity writer) {
  return fmt::format("node {} (incarnation {})", ToInteger(writer.id), ToInteger(writer.incarnation));
}

// Returns when a frame of a later epoch of the same rendition first left the cluster.
RunTime FindSupersededTime(const CallRecord& call, const ReceivedStreamRecord& stream) {
  RunTime time = RunTime::max();
  const CallRecord::RenditionOutputs& outputs = call.GetRenditionOutputs();
  for (auto output = outputs.upper_bound({*stream.rendition, stream.epoch});
       output != outputs.end() && output->first.first == stream.rendition; ++output) {
    time = std::min(time, output->second.first_exit_time);
  }
  return time;
}

}  // namespace

void CheckSingleWriter(const ViewerRecord& viewer, PromiseFindings& findings) {
  std::map<RenditionKey, Epoch> highest_epochs;
  for (const ReceivedFrameRecord& frame : viewer.client.received_frames) {
    const ReceivedStreamRecord& stream = viewer.GetStream(frame);
    if (!stream.rendition) continue;
    const auto check_fact = [&](bool holds, auto describe) {
      findings.CheckFact(holds, frame.exit_time, [&] {
        return fmt::format("{} rendition={}: epoch={} from {} {}",
                           viewer.call.DescribeViewer(viewer.client_index, frame.exit_time),
                           stream.rendition->ToString(), ToInteger(stream.epoch),
                           DescribeWriter(stream.writer), describe());
      });
    };

    Epoch& highest_epoch = highest_epochs[*stream.rendition];
    check_fact(stream.epoch >= highest_epoch,
               [&] { return fmt::format("follows epoch={}", ToInteger(highest_epoch)); });
    highest_epoch = std::max(highest_epoch, stream.epoch);

    const NodeIdentity writer =
        viewer.call.GetRenditionOutputs().at({*stream.rendition, stream.epoch}).writer;
    check_fact(stream.writer == writer,
               [&] { return fmt::format("was also written by {}", DescribeWriter(writer)); });

    if (frame.was_retransmitted) continue;
    const RunTime superseded_time = FindSupersededTime(viewer.call, stream);
    // A copy that a slow node delivers late was still written before the successor's first frame.
    const RenditionFrame& first = viewer.call.GetRenditionFrame(stream, frame.frame_number);
    // Another region gets it after the one-way delay, or after one more round trip if it is lost.
    const RunTime first_exit_time =
        first.record->exit_time - 3 * viewer.call.GetRegionDelay(first.viewer_index, stream.writer.id);
    check_fact(first_exit_time - kRelayAllowance <= superseded_time, [&] {
      return fmt::format("left the cluster {:.0f} ms after a later epoch",
                         ToMilliseconds(first_exit_time - superseded_time));
    });
  }
}

void CheckSingleWriter(const RecordingHistory& recording, PromiseFindings& findings) {
  Epoch highest_epoch{};
  std::map<Epoch, NodeIdentity> writers;
  for (const ReadSegmentRecord& segment : recording.segments) {
    const Epoch epoch = segment.listing.epoch;
    const auto check_fact = [&](bool holds, std::string_view problem) {
      findings.CheckFact(holds, recording.stop_request_time, [&] {
        return fmt::format("recording={} segment={} epoch={}: {}", recording.recording_id,
                           segment.listing.index, ToInteger(epoch), problem);
      });
    };
    check_fact(epoch >= highest_epoch, "the segment follows one of a later epoch");
    highest_epoch = std::max(highest_epoch, epoch);
    const auto is_from_owner = [&](const RecordedFrameRecord& frame) {
      return frame.epoch == epoch && writers.try_emplace(epoch, frame.writer).first->second == frame.writer;
    };
    check_fact(std::ranges::all_of(segment.frames, is_from_owner), "a frame is from another epoch or writer");
  }
}

}  // namespace ronde::tools
