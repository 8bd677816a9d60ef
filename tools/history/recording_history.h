#pragma once

// What the recording API reported about one recording, and what was read back from it.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tools/workload/run_plan.h"

namespace ronde::tools {

// A segment as the API lists it. `start` and `end` are on the recording's own timeline.
struct ListedSegmentRecord {
  uint64_t index = 0;
  Epoch epoch{};
  TimeDelta start{};
  TimeDelta end{};
  uint32_t frame_count = 0;
  std::string checksum;  // Opaque: compared between listings.

  auto operator<=>(const ListedSegmentRecord&) const = default;
  RONDE_SERIALIZE(index, epoch, start, end, frame_count, checksum)
};

// A gap marker, on the recording's own timeline.
struct ListedGapRecord {
  TimeDelta start{};
  TimeDelta end{};

  RONDE_SERIALIZE(start, end)
};

// The stamp of one frame that was read back.
struct RecordedFrameRecord {
  TimeDelta capture_time{};
  // The latest capture time among its tiles, which relates the frame to the run's clock.
  std::optional<RunTime> newest_tile_capture_time;
  NodeIdentity writer;
  Epoch epoch{};
  uint32_t frame_number = 0;
  uint32_t reference_frame_number = 0;
  bool is_keyframe = false;

  RONDE_SERIALIZE(capture_time, newest_tile_capture_time, writer, epoch, frame_number, reference_frame_number,
                  is_keyframe)
};

struct ReadSegmentRecord {
  ListedSegmentRecord listing;
  std::string read_error;  // Empty if the segment was read.
  std::vector<RecordedFrameRecord> frames;
  uint32_t corrupt_frame_count = 0;  // Frames without a valid stamp; they are not in `frames`.
  // Distinct nodes that hold an intact copy, according to the verify call. Absent if that call failed.
  std::optional<uint32_t> copy_count;

  RONDE_SERIALIZE(listing, read_error, frames, corrupt_frame_count, copy_count)
};

// A stamped packet of a track.
struct RecordedSpeechRecord {
  TimeDelta time{};  // On the recording's own timeline.
  ParticipantId participant_id{};
  uint32_t packet_number = 0;

  RONDE_SERIALIZE(time, participant_id, packet_number)
};

struct TrackHistory {
  std::map<std::string, std::vector<RecordedSpeechRecord>> tracks;  // By identity.
  std::vector<ListedGapRecord> gaps;
  TimeDelta start{};  // Of the tracks and the export.
  // These two are set by `ReadTrackSnapshot`. A recording that is stopping again has no tracks here.
  bool is_stopping = false;
  TimeDelta wall_time_offset{};  // From the run's clock to the reader's wall clock.

  RONDE_SERIALIZE(tracks, gaps, start, is_stopping, wall_time_offset)
};

// One attempt of an API request.
struct AttemptRecord {
  NodeId node_id{};
  RunTime send_time{};
  RunTime end_time{};

  RONDE_SERIALIZE(node_id, send_time, end_time)
};

struct RecordingHistory {
  uint32_t call_index = 0;
  std::string recording_id;
  RunTime start_request_time{};  // Of the first attempt.
  RunTime
      stop_request_time{};  // Of the first attempt, or the end of a call whose recording the cluster stops.
  std::string error;        // Why the start, the stop or the final listing never succeeded.
  // Each distinct segment that any listing showed before the final one.
  std::vector<ListedSegmentRecord> polled_segments;
  // The final listing, after the stop, in the order of the API.
  std::vector<ReadSegmentRecord> segments;
  std::vector<ListedGapRecord> gaps;
  RunTime start_response_time{};        // Of the attempt that succeeded, or of the last one.
  std::optional<RunTime> stopped_time;  // When the API first reported the state "stopped".
  // For each source that a saved frame shows, the capture time of its newest tile.
  std::map<SourceId, RunTime> newest_tile_times;
  std::vector<AttemptRecord> failed_starts;
  // Absent in a history of a release before 0.3.0, and unless everything was read.
  std::optional<TrackHistory> speech;
  // Each distinct list of replicas that a listing showed, with the time of the first such listing.
  std::map<std::vector<int>, RunTime> replica_sets;
  std::optional<RunTime> not_found_time;      // When a listing was first answered with status 404.
  std::vector<std::string> continuation_ids;  // The recordings in other cells that continue it, in order.
  // Read at the first answer with the state "stopped". Absent if that failed, or if it has a continuation.
  std::optional<TrackHistory> first_speech;

  RONDE_SERIALIZE(call_index, recording_id, start_request_time, stop_request_time, error, polled_segments,
                  segments, gaps, start_response_time, stopped_time, newest_tile_times, failed_starts, speech,
                  replica_sets, not_found_time, continuation_ids, first_speech)
};

}  // namespace ronde::tools
