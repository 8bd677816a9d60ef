#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/bytes.h"
#include "recording/model/recording_types.h"

namespace ronde {

inline constexpr size_t kReplicaCount = 3;

// The epoch of every track ledger, to which one edge appends the speech of its participants. Track ledgers
// are written concurrently, and neither supersede nor are superseded by another ledger.
inline constexpr Epoch kTrackEpoch{UINT64_MAX};

// The IDs of one recording's composite ledgers are ordered as their writers succeeded each other.
struct LedgerId {
  RecordingId recording_id;
  Epoch epoch{};
  uint32_t number = 0;  // The index in `RecordingRecord::ledgers`.

  bool IsTrack() const { return epoch == kTrackEpoch; }
  auto operator<=>(const LedgerId&) const = default;
  RONDE_SERIALIZE(recording_id, epoch, number)
};

// A range of saved segments, and the nodes that store them. Only `nodes` can change, by repair.
struct Fragment {
  uint32_t begin_index = 0;
  uint32_t end_index = 0;     // Exclusive.
  std::vector<NodeId> nodes;  // Sorted. Empty once the segments are only in object storage.

  bool operator==(const Fragment&) const = default;
  RONDE_SERIALIZE(begin_index, end_index, nodes)
};

// Stored values: append only.
enum class LedgerState : uint8_t {
  kOpen,
  kRecovering,
  kFinished,   // Closed by its writer.
  kRecovered,  // Closed by recovery.
  kNoEncoder,  // Has no writer and no segments; it marks a gap.
};

// The segments of one writer.
struct Ledger {
  Epoch epoch{};
  LedgerState state = LedgerState::kOpen;
  NodeIdentity writer;
  // Numbers the writers of one incarnation. It orders two writers with the same epoch.
  uint64_t writer_sequence = 0;
  WallTime open_time;
  // The end of the last frame that the writer was given, saved or not. Set only in kFinished.
  // Of a track ledger: the end of the speech that belongs to the recording, or that a failure can have lost.
  std::optional<CaptureTime> end_time;
  // Consecutive from index 0.
  std::vector<Fragment> fragments;
  // The replicas of the segments after the last fragment. Empty once the ledger's end is final.
  std::vector<NodeIdentity> write_set;
  // The writer dropped frames that it was given, or its composite was below its frame rate.
  bool has_dropped_frames = false;
  // Of the first attempt that could not find the end, and the members of `write_set` that have answered
  // since.
  std::optional<WallTime> recovery_start_time;
  std::set<NodeId> fenced_nodes;
  // Whether a member of `write_set` that has not lost its segments has answered a recovery. Absent before the
  // first attempt, and after attempts of release 0.2.0.
  std::optional<bool> has_end_answer;
  // A time before the next ledger at which the call's composite could not start.
  std::optional<WallTime> refusal_time;
  // See `RecordingSink::MarkActivity`. Set only in kFinished, and not by release 0.2.0.
  std::optional<WallTime> last_activity_time;
  // While a tile's source could not be decoded: half-open, in order, and without an end while that lasts.
  std::vector<std::pair<CaptureTime, std::optional<CaptureTime>>> undecodable_intervals;
  // False before release 0.3.0, whose composite segments hold the call's audio mix.
  bool has_separate_audio = false;
  // A track ledger with the speech of edges in other cells, and not of the writer's own participants.
  bool is_forwarded = false;
  Bytes unknown_fields;

  bool IsTrack() const { return epoch == kTrackEpoch; }
  // True if its writer did not close it.
  bool HasFailed() const { return state == LedgerState::kRecovering || state == LedgerState::kRecovered; }
  bool IsClosed() const { return state != LedgerState::kOpen && state != LedgerState::kRecovering; }
  // False also for a ledger that was closed without the answer of a replica, which can return with more
  // segments.
  bool IsFinal() const { return IsClosed() && write_set.empty(); }
  // True if the writer is gone, and only nodes that have not answered can tell which segments it saved.
  bool IsEndUnknown() const {
    return state != LedgerState::kOpen && !write_set.empty() &&
           !has_end_answer.value_or(!fenced_nodes.empty());
  }
  // True if the writer has finished, and a successor was refused afterwards.
  bool PrecedesRefusal() const {
    return state == LedgerState::kFinished && refusal_time &&
           (!end_time || end_time->time_since_epoch() < refusal_time->time_since_epoch());
  }
  // Returns the number of segments in `fragments`.
  uint32_t GetSealedCount() const { return fragments.empty() ? 0 : fragments.back().end_index; }
  // Declares the segments from `GetSealedCount()` to `end_index` saved on `replicas`, if there are any.
  void SealSegments(uint32_t end_index, const std::vector<NodeIdentity>& replicas);
  // Appends the part of `fragment` from `GetSealedCount()` on.
  void ExtendFragments(const Fragment& fragment);
  // Sets the nodes of the sealed range of `fragment`. Returns false and changes nothing unless that whole
  // range is still on `fragment.nodes`.
  bool MoveFragment(const Fragment& fragment, const std::vector<NodeIdentity>& replicas);
  // Declares the sealed segments before `end_index` to be only in object storage. Returns true after a
  // change.
  bool DropReplicas(uint32_t end_index);
  void CloseLedger(LedgerState closed_state);

  RONDE_SERIALIZE(epoch, state, writer, writer_sequence, open_time, end_time, fragments, write_set,
                  has_dropped_frames, recovery_start_time, fenced_nodes, has_end_answer, refusal_time,
                  last_activity_time, undecodable_intervals, has_separate_audio, is_forwarded)
};

// The call of an active recording is empty. The recording stops at `deadline`, unless its meeting continues.
struct PendingStop {
  WallTime empty_time;
  WallTime deadline;
  StopReason reason = StopReason::kParticipantsLeft;

  bool operator==(const PendingStop&) const = default;
  RONDE_SERIALIZE(empty_time, deadline, reason)
};

struct UploadState {
  // Each attempt writes its own objects, so two uploaders never write the same key.
  uint32_t attempt_count = 0;
  std::string key_prefix;
  std::optional<NodeIdentity> uploader;  // Of the last attempt, while it runs.
  std::optional<UploadedCopy> copy;
  // The webhook of `copy` is queued, and the objects of earlier attempts are deleted.
  bool is_announced = false;
  // The buckets of all attempts. Release 0.2.0 neither writes nor keeps it, so `copy` can name another one.
  std::set<std::string> bucket_urls;

  // Of `copy`, or zero.
  uint64_t CountUploadedSegments() const { return copy ? copy->segment_count - copy->lost_segment_count : 0; }
  // Returns the URL of the bucket that holds `copy`.
  std::string GetCopyBucketUrl() const;
  std::set<std::string> ListBucketUrls() const;

  RONDE_SERIALIZE(attempt_count, key_prefix, uploader, copy, is_announced, bucket_urls)
};

// Speech that an edge may have received before it failed.
struct LostSpeech {
  std::optional<NodeIdentity> edge_node;  // Absent if it is unknown.
  WallTime start_time;
  WallTime end_time;
  // A remote edge has reported it, and can lose speech again.
  bool is_edge_alive = false;
};

// Edges that have not confirmed their speech, each with a time before which all of it is in a ledger or
// marker.
using SpeechEdges = std::map<NodeIdentity, WallTime>;

// The encoder of a recording's composite.
struct CompositeWriter {
  NodeIdentity node;
  Epoch epoch{};

  bool operator==(const CompositeWriter&) const = default;
  RONDE_SERIALIZE(node, epoch)
};

// The value of a recording's metadata key.
struct RecordingRecord {
  WallTime start_time;
  std::optional<WallTime> stop_time;
  // Set in a tombstone, which has no ledgers.
  std::optional<WallTime> deletion_time;
  std::vector<Ledger> ledgers;
  // Every node that a ledger has ever named as a replica, and that may therefore hold files.
  std::set<NodeId> storage_nodes;
  // When the call first had video during the recording, whether or not a writer received it.
  std::optional<WallTime> video_start_time;
  StopReason stop_reason = StopReason::kRequested;
  // The cluster generation in which the record was created.
  uint32_t cluster_generation = 0;
  // Of the last start request, until the controller has seen a participant. Meanwhile any meeting is
  // recorded.
  std::optional<WallTime> pending_start_time;
  // When the controller saw that participant.
  std::optional<WallTime> meeting_time;
  std::optional<PendingStop> pending_stop;
  std::optional<SaveFault> save_fault;
  // Raised before a node removes surplus copies, which invalidates every earlier listing of copies.
  uint32_t trim_count = 0;
  // As of the last repair: the segments without an intact copy, and whether it failed to restore others.
  uint32_t lost_segment_count = 0;
  bool has_failed_repair = false;
  // In a tombstone, it is set until the objects are deleted.
  std::optional<UploadState> upload;
  // Only release 0.2.1 stored it.
  std::optional<uint32_t> meeting_change_count;
  // When a participant requested the start, which can be long before `start_time`. Absent after the stop.
  std::optional<WallTime> request_time;
  // The recording in a lost cell that this one continues. `start_time` is then the time of that loss.
  std::optional<RecordingId> continued_id;
  // The stop moves them here from the call's state. The recording is not stopped until none is left.
  SpeechEdges pending_edges;
  // Likewise for a writer that had no ledger at the stop.
  std::optional<CompositeWriter> pending_writer;
  // How often a cancelled join has cleared `meeting_time` and `video_start_time`.
  uint32_t unbind_count = 0;
  // Playback includes the speech before the first frame and after the last. A recording that started up to
  // release 0.3.0 keeps its timeline, which its uploads and exports have.
  bool plays_all_speech = false;
  Bytes unknown_fields;

  LedgerId GetLedgerId(const RecordingId& recording_id, uint32_t number) const {
    return {recording_id, ledgers.at(number).epoch, number};
  }
  // Returns null if the record does not contain `ledger_id`.
  Ledger* FindLedger(const LedgerId& ledger_id);
  // Returns the number of the last ledger before `end_number` that is not a track ledger.
  std::optional<uint32_t> FindLastCompositeNumber(uint32_t end_number = UINT32_MAX) const;
  const Ledger* FindLastCompositeLedger() const;
  // Counts those before `end_number`.
  size_t CountOpenCompositeLedgers(uint32_t end_number = UINT32_MAX) const;
  // Returns the index in the recording of the first segment of ledger `number`: see kMaxLedgerSegments.
  uint64_t GetFirstSegmentIndex(uint32_t number) const;
  std::optional<uint32_t> FindLedgerNumber(uint64_t segment_index) const;
  RecordingState GetState() const;
  bool HasPendingNodes() const { return !pending_edges.empty() || pending_writer; }
  // Whether a composite ledger has `epoch` or a later one.
  bool HasCompositeLedger(Epoch epoch) const;
  // A pending edge of another cell may still be sending speech.
  bool MayFinishLedger(const Ledger& ledger) const {
    return stop_time && (!ledger.is_forwarded || pending_edges.empty());
  }
  void UpdateStorageNodes();
  uint64_t CountSealedSegments() const;
  // Does nothing if the recording is stopped already. Returns true if it was active.
  bool SetStopTime(WallTime time, StopReason reason);
  void MarkDeleted(WallTime time);
  // The composite was refused from `refusal_start_time` until at least `refusal_end_time`. Gives that cause
  // to the holes between the writers of that time, also to those that have ended. Returns true after a
  // change.
  bool MarkMissingEncoder(WallTime refusal_start_time, WallTime refusal_end_time);
  // Returns the time until which speech that a failure has lost can belong to the recording. A meeting whose
  // edge has failed stops at its last known activity, which the failure follows.
  WallTime GetLostSpeechLimit() const;
  // Appends a recovered track ledger without segments, unless a ledger of that edge has saved `speech` or
  // marks its loss. Returns true after a change.
  bool MarkLostSpeech(const LostSpeech& speech);
  // True if any segment is only in object storage. A restore can add others afterwards, which have replicas.
  bool HasDroppedReplicas() const;
  // True if all are.
  bool AreReplicasDropped() const;
  void DropReplicas();

  RONDE_SERIALIZE(start_time, stop_time, deletion_time, ledgers, storage_nodes, video_start_time, stop_reason,
                  cluster_generation, pending_start_time, meeting_time, pending_stop, save_fault, trim_count,
                  lost_segment_count, has_failed_repair, upload, meeting_change_count, request_time,
                  continued_id, pending_edges, unbind_count, pending_writer, plays_all_speech)
};

// Returns the sorted IDs of `replicas`.
std::vector<NodeId> GetNodeIds(const std::vector<NodeIdentity>& replicas);

}  // namespace ronde
