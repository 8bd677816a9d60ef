#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/bytes.h"
#include "media/model/frame.h"
#include "recording/model/recording_id.h"

namespace ronde {

// Segment `n` of the `l`th composite ledger has the index `l * kMaxLedgerSegments + n` in its recording. An
// index therefore never changes, even if the length of an earlier ledger is not yet known.
inline constexpr uint32_t kMaxLedgerSegments = 1'000'000;
// Likewise for the track ledger with the number `l`, plus this.
inline constexpr uint64_t kFirstTrackSegmentIndex = 1'000'000'000'000;

enum class RecordingState : uint8_t { kRecording, kStopping, kStopped };

enum class GapReason : uint8_t {
  kWriterFailed,    // The writing node failed or was fenced.
  kRecovering,      // As kWriterFailed, but the ledger's end is not final: segments may still appear.
  kNoVideo,         // The composite produced no frames.
  kNoEncoder,       // The composite could not be started.
  kNotSaved,        // Three nodes did not accept the frames in time.
  kNoReadableCopy,  // Segments were saved, and all their nodes answered that they have no intact copy.
  kUnreachable,     // Segments were saved, and a node that may have them did not answer.
  kCellLost,        // From the loss of the call's home until the first frame in its new one.
};

// Stored values: append only.
enum class StopReason : uint8_t {
  kRequested,
  kCallEnded,  // Through the API.
  kParticipantsLeft,
  kParticipantsLost,  // A participant lost its connection, and did not resume in time.
  kNeverStarted,      // Nobody joined the call.
  kCatalogRestored,   // It was active at a restore of the metadata store, or no disk knew its stop.
  kCellLost,          // Its call has moved to another cell, where another recording continues it.
};

// Why an active recording is not being saved. Stored values: append only.
enum class SaveFault : uint8_t { kNoWriter, kNoEncoder, kStorageUnavailable, kMetadataUnavailable };

// In order of severity. A recording has the most severe one that applies.
enum class RecordingHealth : uint8_t {
  kOk,
  kIncomplete,   // A fault left a gap, or the composite was below its frame rate.
  kEmpty,        // It stopped without a segment.
  kDegraded,     // A segment has fewer than three copies on nodes that answer.
  kUnreachable,  // No node that may have a segment answers.
  kDamaged,      // A saved segment has no intact copy.
  kNotSaving,
};

// These return the names that the API, the webhooks and the log use.
std::string_view GetName(RecordingState state);
std::string_view GetName(GapReason reason);
std::string_view GetName(StopReason reason);
std::string_view GetName(SaveFault fault);
std::string_view GetName(RecordingHealth health);

// A verified copy of a recording in object storage. Stored: append only.
struct UploadedCopy {
  static constexpr std::string_view kVideoName = "recording.mp4";
  static constexpr std::string_view kManifestName = "manifest.json";

  uint32_t attempt = 0;
  WallTime time;
  std::string location;  // The URL of the directory with the objects, which ends with '/'.
  uint64_t byte_count = 0;
  std::string sha256;  // Of the MP4 file, in hexadecimal.
  // The record's number of saved segments at the time, including the lost ones.
  uint64_t segment_count = 0;
  uint64_t lost_segment_count = 0;
  TimeDelta duration{};
  TimeDelta lost_duration{};              // Of the gaps other than kNoVideo.
  bool includes_late_audio = false;       // Only release 0.2.1 sets it, and nothing reads it.
  std::optional<uint64_t> manifest_hash;  // ComputeHash. Absent up to release 0.3.0.

  RONDE_SERIALIZE(attempt, time, location, byte_count, sha256, segment_count, lost_segment_count, duration,
                  lost_duration, includes_late_audio, manifest_hash)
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
  RecordingHealth health = RecordingHealth::kOk;
  std::optional<StopReason> stop_reason;
  std::optional<SaveFault> save_fault;
  std::optional<UploadedCopy> uploaded_copy;
  std::optional<RecordingId> continued_id;  // See RecordingRecord.
  // When the recorded meeting first had audio or video. `start_time` is that of the request.
  std::optional<WallTime> media_start_time;
};

// What a running writer reports on each change, and every kWriterStatusInterval.
struct WriterStatus {
  RecordingId recording_id;
  Epoch epoch{};
  std::optional<SaveFault> fault;
  std::string detail;     // The last error, if there is a fault.
  bool is_track = false;  // The writer of a track ledger reports only a fault, and has no `epoch`.

  RONDE_SERIALIZE(recording_id, epoch, fault, detail, is_track)
};
inline constexpr TimeDelta kWriterStatusInterval = 2s;

// The recordings with a missing copy that one node answers for. The nodes' counts add up to the cluster's.
struct DegradedRecordings {
  static constexpr size_t kMaxNamedCount = 10;

  uint32_t count = 0;
  std::vector<RecordingId> first_ids;

  void AddRecording(const RecordingId& recording_id) {
    if (++count <= kMaxNamedCount) first_ids.push_back(recording_id);
  }
};

struct RecordingQuery {
  std::optional<CallId> call_id;
  std::optional<RecordingId> start_after;
  int limit = 100;  // 1 to 1000.
  // The half-open interval of the start time.
  WallTime min_start_time = WallTime::min();
  WallTime max_start_time = WallTime::max();
  std::set<RecordingHealth> healths;  // Empty selects all.
  bool includes_deleted = false;      // While their tombstones exist.
  std::string call_id_prefix;         // Applies without `call_id`.
};

struct RecordingPage {
  std::vector<RecordingSummary> recordings;
  // Set if more recordings may follow: the `start_after` of the next page.
  std::optional<RecordingId> next_start_after;
  // False if the examined keys include a record that this release cannot decode, and see `IsCatalogComplete`.
  bool is_complete = true;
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
  bool has_earlier_audio = false;  // See SegmentInfo.
  bool has_undecodable_source = false;

  bool has_separate_audio = false;  // See Ledger.
  // The recording's first frame is shown for this long before `start_time`, while earlier speech plays.
  TimeDelta lead_duration{};

  CaptureTime GetListedStartTime() const { return start_time - lead_duration; }
  // The frames that the composite's frame rate calls for and that the segment lacks.
  uint32_t CountMissingFrames() const;
  bool IsFrameRateReduced() const;
};

struct TimelineGap {
  CaptureTime start_time;
  CaptureTime end_time;
  GapReason reason = GapReason::kWriterFailed;
  // The recovery of its ledger is in progress, so its length is about to change.
  bool is_pending = false;
};

// An interval in which speech of the participants on `edge_node` may be missing.
struct SpeechGap {
  CaptureTime start_time;
  CaptureTime end_time;
  GapReason reason = GapReason::kWriterFailed;
  std::optional<NodeId> edge_node;  // Absent if only a failed controller knew it.
};

// Segments and gaps are each sorted by time, and together cover one interval without overlap.
struct RecordingTimeline {
  RecordingSummary summary;
  std::vector<TimelineSegment> segments;
  std::vector<TimelineGap> gaps;
  // Saved segments within the gaps, of which a node that did not answer may have a copy.
  uint64_t unreachable_segment_count = 0;
  // The gaps hold an unknown number of further ones: see `Ledger::IsEndUnknown`.
  bool has_unreachable_ledger = false;
  // Sorted by start time. They can overlap each other, the segments and the gaps.
  std::vector<SpeechGap> speech_gaps;
  // The readable segments of the track ledgers.
  std::vector<uint64_t> track_segment_indexes;
  // Only speech from this time on can still be saved.
  CaptureTime speech_end_time = CaptureTime::max();
  // True if any ledger is of release 0.3.0 or later.
  bool has_separate_audio = false;
  // Playback shows the last frame for this long after the last segment's end, while later speech plays.
  TimeDelta tail_duration{};

  size_t CountReadableSegments() const { return segments.size() + track_segment_indexes.size(); }
};

// What reading a timeline does if no node that stores some segment answers.
enum class UnreachableSegments : uint8_t { kFail, kMarkAsGap };

struct VerificationReport {
  RecordingId recording_id;
  std::map<uint64_t, uint32_t> intact_copy_counts;  // By segment index, for every saved segment.
  uint64_t corrupt_copy_count = 0;
  uint64_t missing_copy_count = 0;
  uint64_t unreachable_copy_count = 0;
  // Their end is not final, so they may have saved segments that the report lacks.
  uint32_t unrecovered_ledger_count = 0;
  RecordingHealth health = RecordingHealth::kOk;
};

}  // namespace ronde
