#pragma once

#include <set>

#include "recording/catalog/recording_context.h"
#include "recording/model/replica_selector.h"
#include "recording/model/segment_assembler.h"
#include "recording/writer/append_timeout.h"
#include "recording/writer/unsaved_tail.h"

namespace ronde {

// Writes one ledger. It has one segment in flight at a time, and buffers frames while it opens the ledger
// or replaces a replica.
class RecordingWriter {
 public:
  struct Config {
    RecordingId recording_id;
    Epoch epoch{};
    uint64_t sequence = 0;  // See `Ledger::writer_sequence`.
    // Has the recording checked for abandoned ledgers and missing copies, within the given delay.
    std::function<void(TimeDelta)> schedule_check;
    // Set for a writer without an encoder, which only saves the unsaved tail of this ledger.
    std::optional<LedgerId> failed_ledger;
    // Of a track ledger: the time of its first packet.
    std::optional<WallTime> open_time;
    // Runs once the ledger is committed, or the record has refused it. May be null.
    std::function<void()> on_opened;
    bool is_forwarded = false;  // See `Ledger`.
  };

  RecordingWriter(RecordingContext& context, Config config);

  // Opens, writes and closes the ledger. Call it once; the task must not outlive the writer.
  Task<Status> WriteLedger();

  // Returns true if the caller should request a keyframe.
  [[nodiscard]] bool AddFrame(const FramePointer& frame);
  // For a track ledger. Returns false if the segment is dropped.
  bool AddTrackSegment(Segment segment);
  void MarkReducedRate();
  // See `RecordingSink::MarkUndecodableSource`.
  void MarkUndecodableSource(CaptureTime time, std::optional<CaptureTime> start_time);
  void MarkActivity(Timestamp time) {
    last_activity_time_ = std::max(time, last_activity_time_.value_or(time));
  }
  std::optional<WallTime> GetLastActivityTime() const;
  // `callback` runs at the start of the first `FinishLedger`, and may still add a track segment.
  void SetFinishCallback(std::function<void()> callback) { on_finish_ = std::move(callback); }
  // See `RecordingSink::SuspendWriting`.
  void SuspendWriting();
  // Takes no more frames, saves the buffered ones for at most kFlushTimeout and closes the ledger.
  void FinishLedger();
  bool IsOpening() const { return !is_open_; }
  bool IsFlushing() const { return flush_deadline_ && !is_closing_ && !IsFlushTimedOut(); }
  bool AdoptsTail(const LedgerId& ledger_id) const { return config_.failed_ledger == ledger_id; }
  // The saved segments that readers may be told of.
  uint32_t GetConfirmedCount() const { return confirmed_count_; }
  // The track ledgers that this incarnation had closed in the recording when this one was opened.
  uint32_t GetClosedLedgerCount() const { return closed_ledger_count_; }
  // Returns nothing while a composite's writer is suspended or finishing, or a track ledger has no fault.
  std::optional<WriterStatus> UpdateStatus();
  bool HasUnsavedSegment() const { return assembler_.GetOldestSegment() != nullptr; }
  bool IsFinished() const { return flush_deadline_ || is_closing_; }

 private:
  Task<Result<StoredRecording>> OpenLedger();
  Result<RecordingCatalog::Change> AppendLedger(RecordingRecord& record, WallTime open_time);
  // Returns the record once no earlier ledger is open.
  Task<Result<StoredRecording>> WaitForPredecessors(StoredRecording recording);
  // Returns true if the writer of an earlier ledger answers that it still has segments to save.
  Task<bool> IsPredecessorFlushing(RecordingRecord record);
  // Marks the earlier ledgers that are open as recovering.
  RecordingCatalog::Change FencePredecessors(RecordingRecord& record, bool may_fence_live_writer) const;
  Task<Status> AdoptUnsavedTail(StoredRecording recording);
  Task<Status> SaveSegments();
  Task<Status> AppendSegment(std::shared_ptr<const Segment> segment);
  Task<Status> ConfirmSegments();
  Task<Status> ProbeNewReplicas(std::vector<NodeIdentity> write_set, std::shared_ptr<const Segment> segment);
  Task<Status> ReplaceWriteSet(std::vector<NodeIdentity> write_set);
  // Sets the open ledger's `has_dropped_frames`, from which the listing computes the health.
  void MarkDroppedFrames();
  // Copies `has_dropped_frames_` and `undecodable_intervals_` to the open ledger.
  Task<Status> StoreFaults();
  // Keeps a replica node for the backlog of a writer that gets no more frames.
  Task<Status> SendTailUntilClosed();
  Task<Status> CloseLedger();
  // Returns the ledger if this writer may still change it, with the saved segments sealed.
  Result<Ledger*> SealOwnLedger(RecordingRecord& record) const;

  std::vector<NodeIdentity> SelectWriteSet();
  CaptureTime GetTrackEndTime(const RecordingRecord& record) const;
  bool IsFlushTimedOut() const;
  bool IsEncoderStalled(TimeDelta min_duration) const;
  void WakeTask();

  RecordingContext& context_;
  const Config config_;
  LedgerId ledger_id_;
  SegmentAssembler assembler_;
  TailSender tail_sender_;
  ReplicaSelector selector_;
  uint32_t closed_ledger_count_ = 0;
  uint32_t saved_count_ = 0;
  uint32_t confirmed_count_ = 0;
  AppendTimeout append_timeout_;
  std::optional<Timestamp> flush_deadline_;
  std::function<void()> on_finish_;
  CaptureTime track_end_time_;
  WallTime finish_time_;
  // A stop is answered only after the writers of the open ledgers have finished. If that is this prompt, the
  // speech ends with the video.
  TimeDelta max_stop_delay_ = 500ms;

  std::vector<NodeIdentity> write_set_;
  // True while the metadata store may hold another write set. No segment can then be saved.
  bool is_write_set_uncertain_ = false;
  // True while a change of the write set may still be applied, so that a read cannot end the uncertainty.
  bool has_unanswered_write_ = false;
  std::set<NodeIdentity> acknowledging_nodes_;  // Of the oldest unsaved segment.

  Timestamp last_frame_time_;
  // Of a track ledger: since when the oldest unsaved segment has been the next one to save.
  Timestamp wait_start_time_;
  std::optional<Timestamp> last_activity_time_;
  bool is_open_ = false;
  bool is_suspended_ = false;
  bool is_closing_ = false;
  bool is_behind_ = false;
  bool has_dropped_frames_ = false;
  decltype(Ledger::undecodable_intervals) undecodable_intervals_;
  size_t undecodable_change_count_ = 0;
  std::string last_error_;

  Channel<bool> wakeups_;
  bool is_idle_ = false;
  Registration membership_observer_;
  TaskSet background_tasks_;
};

}  // namespace ronde
