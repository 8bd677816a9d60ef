#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "media/model/frame.h"
#include "recording/model/recording_id.h"

namespace ronde {

// Segment `n` of ledger `l` has the index `l * kMaxLedgerSegments + n` in its recording. An index therefore
// never changes, even if the length of an earlier ledger is not yet known.
inline constexpr uint32_t kMaxLedgerSegments = 1'000'000;

enum class RecordingState : uint8_t { kRecording, kStopping, kStopped };

enum class GapReason : uint8_t {
  kWriterFailed,   // The writing node failed or was fenced.
  kRecovering,     // As kWriterFailed, but the ledger's end is not final: segments may still appear.
  kNoVideo,        // The composite produced no frames.
  kNoEncoder,      // The composite could not be started.
  kNotSaved,       // Frames were dropped because three nodes did not accept them in time.
  kNoReadableCopy  // Segments were saved, but no reachable node has an intact copy.
};

struct RecordingSummary {
  RecordingId id;
  CallId call_id;
  RecordingState state = RecordingState::kRecording;
  WallTime start_time;
  std::optional<WallTime> stop_time;
  // The node that writes the newest ledger, unless that ledger has ended.
  std::optional<NodeId> writer_node;
  // The nodes that store the newest segments.
  std::vector<NodeId> replicas;
};

struct RecordingQuery {
  std::optional<CallId> call_id;
  std::optional<RecordingId> start_after;
  int limit = 100;  // 1 to 1000.
};

struct RecordingPage {
  std::vector<RecordingSummary> recordings;
  // Set if more recordings may follow: the `start_after` of the next page.
  std::optional<RecordingId> next_start_after;
};

// Intervals are half-open and on the recording's timeline, which is the composite's capture time plus
// `time_offset`. The offset is zero unless a successor's clock was behind its predecessor's.
struct TimelineSegment {
  uint64_t index = 0;
  Epoch epoch{};
  CaptureTime start_time;
  CaptureTime end_time;
  TimeDelta time_offset{};
  uint32_t frame_count = 0;
  uint64_t checksum = 0;  // ComputeHash of the segment's Annex B stream.
  std::vector<NodeId> replicas;
};

struct TimelineGap {
  CaptureTime start_time;
  CaptureTime end_time;
  GapReason reason = GapReason::kWriterFailed;
};

// Segments and gaps are each sorted by time, and together cover one interval without overlap.
struct RecordingTimeline {
  RecordingSummary summary;
  std::vector<TimelineSegment> segments;
  std::vector<TimelineGap> gaps;
};

struct VerificationReport {
  RecordingId recording_id;
  std::map<uint64_t, uint32_t> intact_copy_counts;  // By segment index, for every saved segment.
  uint64_t corrupt_copy_count = 0;
  uint64_t missing_copy_count = 0;
  uint64_t unreachable_copy_count = 0;
};

}  // namespace ronde
