#include "tools/loadgen/cell_clocks.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

namespace ronde::tools {

std::string RemoveClockOffset(const ClusterEndpoints& endpoints, std::string body) {
  if (!endpoints.get_clock_offset) return body;
  boost::system::error_code error;
  boost::json::value listing = boost::json::parse(body, error);
  const boost::json::value* recording_id = listing.find_pointer("/recording_id", error);
  if (recording_id == nullptr || !recording_id->is_string()) return body;
  const TimeDelta offset = endpoints.get_clock_offset(std::string(recording_id->as_string()));
  for (const char* list_key : {"segments", "gaps", "speech_gaps"}) {
    boost::json::value* entries = listing.as_object().if_contains(list_key);
    if (entries == nullptr) continue;
    for (boost::json::value& entry : entries->as_array()) {
      for (const char* key : {"start_us", "end_us"}) entry.at(key).as_int64() -= offset.count();
    }
  }
  return boost::json::serialize(listing);
}

void RemoveClockOffsets(std::span<const TimeDelta> node_offsets, RunHistory& history) {
  if (node_offsets.empty()) return;
  for (ClientHistory& client : history.clients) {
    for (ReceivedFrameRecord& frame : client.received_frames) {
      const ReceivedStreamRecord& stream = client.streams[frame.stream_index];
      if (stream.source.kind == SourceKind::kComposite)
        frame.capture_time -= node_offsets[ToInteger(stream.writer.id)];
    }
  }
  for (RecordingHistory& recording : history.recordings) {
    for (ReadSegmentRecord& segment : recording.segments) {
      for (RecordedFrameRecord& frame : segment.frames)
        frame.capture_time -= node_offsets[ToInteger(frame.writer.id)];
    }
  }
}

}  // namespace ronde::tools
