#include "recording/writer/recording_writer.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "recording/model/track_timeline.h"
#include "recording/repair/recording_repair.h"
#include "recording/repair/replica_client.h"

namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

// A predecessor on a live node is fenced once it has not reported unsaved segments for this long.
constexpr TimeDelta kHandoverTimeout = 1s;
constexpr BackoffPolicy kHandoverPolicy = {.initial_delay = 50ms, .max_delay = 400ms};
constexpr BackoffPolicy kRetryPolicy = {.initial_delay = 50ms, .max_delay = 1s};
// A writer is behind once a complete segment has waited this long, and until none waits for half of it. A
// lower value would report the replacement of a replica that hangs.
constexpr TimeDelta kMaxSaveDelay = kStoreTimeout + 400ms;
// A composite has its own clock, so it pauses for this long only without a lease or without CPU time.
constexpr TimeDelta kMaxEncoderPause = 1s;
constexpr TimeDelta kFinishedTailInterval = 500ms;

bool IsRetryable(const Status& status) {
  return !status && status.GetError().code == ErrorCode::kUnavailable;
}

Error CreateStoppedError() { return {ErrorCode::kConflict, "the recording is stopped"}; }

// Returns the latency of an append that succeeds.
Task<Result<TimeDelta>> MeasureAppend(Scheduler& scheduler, Task<Status> call) {
  const Timestamp start_time = scheduler.GetNow();
  const Status status = co_await call;
  if (!status) co_return status.GetError();
  co_return scheduler.GetNow() - start_time;
}

}  // namespace

RecordingWriter::RecordingWriter(RecordingContext& context, Config config)
    : context_(context),
      config_(std::move(config)),
      ledger_id_{config_.recording_id, config_.epoch},
      tail_sender_(context),
      selector_(config_.recording_id),
      last_frame_time_(context.scheduler.GetNow()),
      membership_observer_(
          context.membership.AddObserver({.on_node_revoked =
                                              [this](const NodeIdentity& node) {
                                                if (std::ranges::count(write_set_, node) > 0) WakeTask();
                                              },
                                          .on_schedulability_changed =
                                              [this](const NodeRecord& node) {
                                                if (std::ranges::count(write_set_, node.identity) > 0)
                                                  WakeTask();
                                              }})),
      background_tasks_(context.scheduler) {}

Task<Status> RecordingWriter::WriteLedger() {
  Result<StoredRecording> stored = co_await OpenLedger();
  is_open_ = true;
  if (stored) {
    closed_ledger_count_ = std::ranges::count_if(stored->record.ledgers, [this](const Ledger& ledger) {
      return ledger.IsTrack() && ledger.IsClosed() && ledger.writer == context_.membership.GetSelf().identity;
    });
  }
  if (config_.on_opened) config_.on_opened();
  if (stored) tail_sender_.AddStorageNodes(stored->record.storage_nodes);
  // Only memory holds the media of an outage of the metadata store.
  if (flush_deadline_) flush_deadline_ = context_.scheduler.GetNow() + kFlushTimeout;
  if (stored && !ledger_id_.IsTrack()) stored = co_await WaitForPredecessors(*stored);
  Status status = kOk;
  if (!stored) status = stored.GetError();
  if (status && !ledger_id_.IsTrack()) status = co_await AdoptUnsavedTail(*stored);
  if (stored && std::ranges::count(stored->record.ledgers, LedgerState::kRecovering, &Ledger::state) > 0)
    config_.schedule_check(0s);
  if (status) status = co_await SaveSegments();
  is_closing_ = true;
  if (status) status = co_await CloseLedger();
  spdlog::log(status ? spdlog::level::info : spdlog::level::warn,
              "event=recording_writer_ended recording_id={} epoch={} saved_segments={} result={:?}",
              config_.recording_id, ToInteger(config_.epoch), saved_count_,
              status ? "closed" : status.GetError().message);
  co_return status;
}

bool RecordingWriter::AddFrame(const FramePointer& frame) {
  if (flush_deadline_ || (is_suspended_ && !frame->is_keyframe)) return false;
  if (!std::exchange(is_suspended_, false) && IsEncoderStalled(kMaxEncoderPause))
    assembler_.MarkMissingFrames();
  last_frame_time_ = context_.scheduler.GetNow();
  if (last_activity_time_) {
    const CaptureTime time = frame->position.capture_time - (last_frame_time_ - *last_activity_time_);
    assembler_.SetLastActivityTime(time);
    tail_sender_.SetLastActivityTime(time);
  }
  const uint64_t previous_dropped_count = assembler_.GetDroppedFrameCount();
  const bool needs_keyframe = assembler_.AddFrame(frame);
  if (const uint64_t dropped_count = assembler_.GetDroppedFrameCount() - previous_dropped_count) {
    context_.counters.GetCounter("recording_frames_dropped") += dropped_count;
  }
  if (assembler_.HasDroppedFrames()) MarkDroppedFrames();
  tail_sender_.AddFrame(*frame);
  if (assembler_.GetOldestSegment()) WakeTask();
  if (tail_sender_.IsSendDue()) tail_sender_.SendFrames(ledger_id_, write_set_);
  return needs_keyframe;
}

bool RecordingWriter::AddTrackSegment(Segment segment) {
  track_end_time_ = std::max(track_end_time_, segment.info.end_time);
  if (!assembler_.GetOldestSegment()) wait_start_time_ = context_.scheduler.GetNow();
  const bool is_queued = assembler_.AddSegment(std::move(segment));
  if (assembler_.HasDroppedFrames()) MarkDroppedFrames();
  WakeTask();
  return is_queued;
}

void RecordingWriter::MarkReducedRate() { MarkDroppedFrames(); }

void RecordingWriter::MarkDroppedFrames() {
  if (!flush_deadline_ && !std::exchange(has_dropped_frames_, true)) background_tasks_.AddTask(StoreFaults());
}

void RecordingWriter::MarkUndecodableSource(CaptureTime time, std::optional<CaptureTime> start_time) {
  constexpr size_t kMaxIntervalCount = 32;
  auto& intervals = undecodable_intervals_;
  const bool was_undecodable = !intervals.empty() && !intervals.back().second;
  if (flush_deadline_ || start_time.has_value() == was_undecodable) return;
  if (start_time) {
    intervals.emplace_back(*start_time, std::nullopt);
  } else {
    intervals.back().second = time;
  }
  if (intervals.size() > kMaxIntervalCount) {
    // Joins the two closest intervals, which marks the least decodable video.
    const size_t index =
        std::ranges::min(std::views::iota(size_t{1}, intervals.size()), {},
                         [&](size_t next) { return intervals[next].first - *intervals[next - 1].second; });
    intervals[index - 1].second = intervals[index].second;
    intervals.erase(intervals.begin() + static_cast<ptrdiff_t>(index));
  }
  // Bounds the writes to the metadata store. Closing the ledger stores the later changes.
  if (++undecodable_change_count_ >= 2 * kMaxIntervalCount) return;
  background_tasks_.AddTask(StoreFaults());
}

Task<Status> RecordingWriter::StoreFaults() {
  const RecordingCatalog::Mutation mark_ledger = [&](RecordingRecord& record) -> Result<Change> {
    Ledger* ledger = record.FindLedger(ledger_id_);
    if (ledger == nullptr || ledger->state != LedgerState::kOpen) return Change::kNone;
    auto faults = std::tie(ledger->has_dropped_frames, ledger->undecodable_intervals);
    if (faults == std::tie(has_dropped_frames_, undecodable_intervals_)) return Change::kNone;
    faults = std::tie(has_dropped_frames_, undecodable_intervals_);
    return Change::kWrite;
  };
  Backoff backoff(kRetryPolicy);
  while (!is_closing_) {
    if (is_open_) {
      const Result<StoredRecording> stored =
          co_await context_.catalog.UpdateRecording(config_.recording_id, mark_ledger);
      if (stored) break;
      if (!IsRetryable(stored.GetError())) co_return stored.GetError();
    }
    co_await SleepFor(context_.scheduler, backoff.TakeDelay(context_.scheduler));
  }
  co_return kOk;
}

std::optional<WallTime> RecordingWriter::GetLastActivityTime() const {
  if (!last_activity_time_) return std::nullopt;
  return context_.scheduler.GetWallTime() - (context_.scheduler.GetNow() - *last_activity_time_);
}

void RecordingWriter::FinishLedger() {
  if (flush_deadline_) return;
  if (on_finish_) on_finish_();
  flush_deadline_ = context_.scheduler.GetNow() + kFlushTimeout;
  finish_time_ = context_.scheduler.GetWallTime();
  is_suspended_ || ledger_id_.IsTrack() ? WakeTask() : SuspendWriting();
}

void RecordingWriter::SuspendWriting() {
  if (std::exchange(is_suspended_, true)) return;
  if (IsEncoderStalled(kMaxEncoderPause)) assembler_.MarkMissingFrames();
  if (is_behind_) background_tasks_.AddTask(SendTailUntilClosed());
  assembler_.FlushSegment();
  WakeTask();
}

Task<Status> RecordingWriter::SendTailUntilClosed() {
  while (is_suspended_ && !is_closing_) {
    tail_sender_.SendFrames(ledger_id_, write_set_);
    co_await SleepFor(context_.scheduler, kFinishedTailInterval);
  }
  co_return kOk;
}

std::optional<WriterStatus> RecordingWriter::UpdateStatus() {
  if (is_suspended_) return std::nullopt;
  TimeDelta delay{};
  if (const std::shared_ptr<const Segment> segment = assembler_.GetOldestSegment()) {
    delay = ledger_id_.IsTrack()
                ? context_.scheduler.GetNow() - wait_start_time_
                : assembler_.GetEndTime().value_or(segment->info.end_time) - segment->info.end_time +
                      (context_.scheduler.GetNow() - last_frame_time_);
  }
  is_behind_ = delay > (is_behind_ ? kMaxSaveDelay / 2 : kMaxSaveDelay);
  WriterStatus status{config_.recording_id, config_.epoch};
  if (ledger_id_.IsTrack()) {
    if (!is_behind_) return std::nullopt;
    status = {.recording_id = config_.recording_id, .is_track = true};
  }
  if (!is_behind_) {
    if (IsEncoderStalled(kMaxSaveDelay)) {
      status.fault = SaveFault::kNoWriter;
      status.detail = "the composite produces no frames";
    }
    return status;
  }
  status.fault =
      !is_open_ || is_write_set_uncertain_ ? SaveFault::kMetadataUnavailable : SaveFault::kStorageUnavailable;
  status.detail = last_error_;
  return status;
}

// It outlasts the flush deadline: without a ledger, nothing would mark the unsaved frames as a gap.
Task<Result<StoredRecording>> RecordingWriter::OpenLedger() {
  Backoff backoff(kRetryPolicy);
  const WallTime open_time = config_.open_time.value_or(context_.scheduler.GetWallTime());
  const RecordingCatalog::Mutation append_ledger = [&](RecordingRecord& record) {
    return AppendLedger(record, open_time);
  };
  while (true) {
    const Result<StoredRecording> stored =
        co_await context_.catalog.UpdateRecording(config_.recording_id, append_ledger);
    if (stored || !IsRetryable(stored.GetError())) co_return stored;
    last_error_ = stored.GetError().message;
    co_await SleepFor(context_.scheduler, backoff.TakeDelay(context_.scheduler));
  }
}

Result<Change> RecordingWriter::AppendLedger(RecordingRecord& record, WallTime open_time) {
  const NodeIdentity self = context_.membership.GetSelf().identity;
  for (ledger_id_.number = 0; ledger_id_.number < record.ledgers.size(); ++ledger_id_.number) {
    Ledger& ledger = record.ledgers[ledger_id_.number];
    if (ledger.writer == self && ledger.writer_sequence == config_.sequence) {
      write_set_ = ledger.write_set;
      return Change::kNone;
    }
    if (!config_.failed_ledger && !ledger_id_.IsTrack() && !ledger.IsTrack() &&
        std::pair(ledger.epoch, ledger.writer_sequence) > std::pair(config_.epoch, config_.sequence)) {
      return Error{ErrorCode::kStaleEpoch, fmt::format("epoch={} is superseded by the writer of epoch={}",
                                                       ToInteger(config_.epoch), ToInteger(ledger.epoch))};
    }
  }
  if (config_.failed_ledger) {
    if (config_.failed_ledger->number != record.FindLastCompositeNumber())
      return Error{ErrorCode::kConflict, "the failed ledger has another successor"};
    if (record.GetState() == RecordingState::kStopped) return CreateStoppedError();
  } else if (record.stop_time) {
    // A writer can have media from before the stop, if it could not open its ledger earlier.
    if (record.deletion_time || open_time >= *record.stop_time) return CreateStoppedError();
    max_stop_delay_ = {};
    FinishLedger();
  }
  if (!ledger_id_.IsTrack()) FencePredecessors(record, config_.failed_ledger.has_value());
  write_set_ = SelectWriteSet();
  record.ledgers.push_back({.epoch = config_.epoch,
                            .writer = self,
                            .writer_sequence = config_.sequence,
                            .open_time = open_time,
                            .write_set = write_set_,
                            .has_separate_audio = true,
                            .is_forwarded = config_.is_forwarded});
  if (record.pending_writer && record.HasCompositeLedger(record.pending_writer->epoch))
    record.pending_writer.reset();
  return Change::kWrite;
}

// A store that has a segment of this ledger rejects those of earlier ones, so they must be saved first.
Task<Result<StoredRecording>> RecordingWriter::WaitForPredecessors(StoredRecording recording) {
  Timestamp handover_deadline = context_.scheduler.GetNow() + kHandoverTimeout;
  bool may_fence_live_writer = false;
  const RecordingCatalog::Mutation fence_predecessors = [&](RecordingRecord& record) -> Result<Change> {
    if (const Result<Ledger*> ledger = SealOwnLedger(record); !ledger) return ledger.GetError();
    return FencePredecessors(record, may_fence_live_writer);
  };
  Backoff backoff(kHandoverPolicy);
  while (recording.record.CountOpenCompositeLedgers(ledger_id_.number) > 0) {
    last_error_ = "the previous writer is still flushing";
    co_await SleepFor(context_.scheduler, backoff.TakeDelay(context_.scheduler));
    const bool is_flushing = co_await IsPredecessorFlushing(recording.record);
    if (is_flushing) handover_deadline = context_.scheduler.GetNow() + kHandoverTimeout;
    may_fence_live_writer = context_.scheduler.GetNow() >= handover_deadline;
    Result<StoredRecording> stored =
        co_await context_.catalog.UpdateRecording(config_.recording_id, fence_predecessors);
    if (!stored && !IsRetryable(stored.GetError())) co_return stored;
    if (stored) recording = std::move(*stored);
  }
  co_return recording;
}

Task<bool> RecordingWriter::IsPredecessorFlushing(RecordingRecord record) {
  std::vector<Task<Result<bool>>> calls;
  for (const Ledger& ledger : std::span(record.ledgers).first(ledger_id_.number)) {
    if (ledger.IsTrack() || ledger.state != LedgerState::kOpen ||
        context_.membership.IsRevoked(ledger.writer))
      continue;
    calls.push_back(context_.CallNode(
        ledger.writer.id, QueryFlushRequest{ledger.writer, ledger.writer_sequence}, kHandoverTimeout));
  }
  for (const Task<Result<bool>>& call : calls) {
    const Result<bool> is_flushing = co_await call;
    if (is_flushing && *is_flushing) co_return true;
  }
  co_return false;
}

Change RecordingWriter::FencePredecessors(RecordingRecord& record, bool may_fence_live_writer) const {
  Change change = Change::kNone;
  for (Ledger& ledger : std::span(record.ledgers).first(ledger_id_.number)) {
    if (ledger.IsTrack() || ledger.state != LedgerState::kOpen) continue;
    if (!may_fence_live_writer && !context_.membership.IsRevoked(ledger.writer)) continue;
    ledger.state = LedgerState::kRecovering;
    change = Change::kWrite;
  }
  return change;
}

Task<Status> RecordingWriter::AdoptUnsavedTail(StoredRecording recording) {
  const std::optional<uint32_t> number = recording.record.FindLastCompositeNumber(ledger_id_.number);
  if (!number || !recording.record.ledgers[*number].HasFailed()) co_return kOk;
  std::vector<Segment> segments = co_await RecoverUnsavedTails(context_, recording, *number);
  spdlog::info("event=recording_tail_recovered recording_id={} segment_count={}", recording.id,
               segments.size());
  assembler_.PrependSegments(std::move(segments));
  co_return kOk;
}

Task<Status> RecordingWriter::SaveSegments() {
  Backoff backoff(kRetryPolicy);
  while (!IsFlushTimedOut() && (!flush_deadline_ || assembler_.GetOldestSegment())) {
    const std::vector<NodeIdentity> write_set = SelectWriteSet();
    const std::shared_ptr<const Segment> segment = assembler_.GetOldestSegment();
    const bool needs_replacement = write_set != write_set_ || is_write_set_uncertain_;
    if (!segment && !needs_replacement) {
      is_idle_ = true;
      co_await wakeups_.Receive();
      continue;
    }

    Status status = Error{ErrorCode::kUnavailable, "no lease, or fewer than three live nodes"};
    if (context_.membership.HasLease() && !write_set.empty()) {
      if (needs_replacement) status = co_await ProbeNewReplicas(write_set, segment);
      if (needs_replacement && status) status = co_await ReplaceWriteSet(write_set);
      // While the metadata store is down, the old write set may still work.
      const bool can_append = segment && !is_write_set_uncertain_ && !write_set_.empty();
      if (can_append && (status || IsRetryable(status))) status = co_await AppendSegment(segment);
    }
    if (status) {
      backoff.Reset();
      last_error_.clear();
    } else if (IsRetryable(status)) {
      last_error_ = status.GetError().message;
      co_await SleepFor(context_.scheduler, backoff.TakeDelay(context_.scheduler));
    } else {
      co_return status;
    }
  }
  co_return kOk;
}

Task<Status> RecordingWriter::AppendSegment(std::shared_ptr<const Segment> segment) {
  std::vector<std::pair<NodeIdentity, Task<Result<TimeDelta>>>> calls;
  {
    const AppendSegmentRequest request{ledger_id_, write_set_, *segment};
    for (const NodeIdentity& replica : write_set_) {
      if (acknowledging_nodes_.contains(replica)) continue;
      calls.emplace_back(replica,
                         MeasureAppend(context_.scheduler,
                                       context_.CallNode(replica.id, request, append_timeout_.GetTimeout())));
    }
  }
  Status result = kOk;
  std::map<NodeIdentity, TimeDelta> latencies;
  bool has_timed_out = false;
  for (auto& call : calls) {
    const NodeIdentity replica = call.first;
    Task<Result<TimeDelta>>& response = call.second;
    const Result<TimeDelta> latency = co_await response;
    if (latency) {
      latencies[replica] = *latency;
      acknowledging_nodes_.insert(replica);
      selector_.ReportSuccess(replica);
      continue;
    }
    const Error& error = latency.GetError();
    if (error.code == ErrorCode::kStaleEpoch) co_return error;
    has_timed_out |= error.code == ErrorCode::kTimeout;
    context_.counters.Increment("recording_append_failures");
    selector_.ReportFailure(replica, context_.scheduler.GetNow());
    result =
        Error{ErrorCode::kUnavailable, fmt::format("node_id={}: {}", ToInteger(replica.id), error.message)};
  }
  if (has_timed_out) append_timeout_.ReportTimeout();
  if (latencies.size() == kReplicaCount) {
    for (const NodeIdentity& replica : append_timeout_.ReportLatencies(latencies))
      selector_.ReportFailure(replica, context_.scheduler.GetNow());
  }
  if (!result) co_return result;
  ++saved_count_;
  tail_sender_.MarkSaved(segment->info);
  context_.counters.Increment(ledger_id_.IsTrack() ? "recording_track_segments_saved"
                                                   : "recording_segments_saved");
  acknowledging_nodes_.clear();
  assembler_.RemoveOldestSegment();
  wait_start_time_ = context_.scheduler.GetNow();
  background_tasks_.AddTask(ConfirmSegments());
  co_return kOk;
}

// Recovery can then tell a last segment that a reader may have seen from one that three nodes never had.
// After a failure, the next confirmation or the next change of the record covers these segments.
Task<Status> RecordingWriter::ConfirmSegments() {
  const ConfirmSegmentsRequest request{ledger_id_, saved_count_};
  std::vector<Task<Status>> calls;
  calls.reserve(write_set_.size());
  for (const NodeIdentity& replica : write_set_)
    calls.push_back(context_.CallNode(replica.id, request, append_timeout_.GetTimeout()));
  for (const Task<Status>& call : calls) {
    const Status status = co_await call;
    if (!status) co_return status;
  }
  confirmed_count_ = std::max(confirmed_count_, request.end_index);
  co_return kOk;
}

// Once only nodes that have failed remain, each retry would write another set of them to the metadata store.
Task<Status> RecordingWriter::ProbeNewReplicas(std::vector<NodeIdentity> write_set,
                                               std::shared_ptr<const Segment> segment) {
  std::erase_if(write_set, [&](const NodeIdentity& node) {
    return !selector_.HasFailed(node) || std::ranges::count(write_set_, node) > 0;
  });
  if (write_set.empty() || !segment) co_return kOk;
  const TimeDelta timeout = append_timeout_.GetTimeout();
  const std::vector<NodeIdentity> failed_nodes =
      co_await CopySegment(context_, ledger_id_, *segment, write_set, timeout);
  for (const NodeIdentity& node : failed_nodes) selector_.ReportFailure(node, context_.scheduler.GetNow());
  if (failed_nodes.empty()) co_return kOk;
  co_return Error{ErrorCode::kUnavailable, "fewer than three nodes accept segments"};
}

// Writes even an unchanged set: that invalidates an earlier transaction whose outcome is unknown.
Task<Status> RecordingWriter::ReplaceWriteSet(std::vector<NodeIdentity> write_set) {
  const RecordingCatalog::Mutation replace_write_set = [&](RecordingRecord& record) -> Result<Change> {
    const Result<Ledger*> ledger = SealOwnLedger(record);
    if (!ledger) return ledger.GetError();
    (*ledger)->write_set = write_set;
    is_write_set_uncertain_ = true;
    return Change::kWrite;
  };
  Result<StoredRecording> stored = co_await context_.catalog.UpdateRecording(
      config_.recording_id, replace_write_set, &has_unanswered_write_);
  if (!stored && IsRetryable(stored.GetError()) && is_write_set_uncertain_ && !has_unanswered_write_) {
    // etcd applies the write that raises its space alarm and answers with an error, so the record decides.
    const Error refusal = stored.GetError();
    stored = co_await context_.catalog.ReadRecording(config_.recording_id);
    if (!stored) co_return stored.GetError();
    const Result<Ledger*> ledger = SealOwnLedger(stored->record);
    if (!ledger) co_return ledger.GetError();
    is_write_set_uncertain_ = false;
    write_set = (*ledger)->write_set;
    if (write_set == write_set_) co_return refusal;
  }
  if (!stored) co_return stored.GetError();
  has_unanswered_write_ = false;
  write_set_ = std::move(write_set);
  tail_sender_.AddStorageNodes(stored->record.storage_nodes);
  is_write_set_uncertain_ = false;
  // A store watches the nodes that its appends name, so those that stay must receive the new write set too.
  acknowledging_nodes_.clear();
  if (saved_count_ > 0) config_.schedule_check(kRepairDelay);
  context_.counters.Increment("recording_write_set_changes");
  co_return kOk;
}

Task<Status> RecordingWriter::CloseLedger() {
  const RecordingCatalog::Mutation close_ledger = [&](RecordingRecord& record) -> Result<Change> {
    const Ledger* stored_ledger = record.FindLedger(ledger_id_);
    if (stored_ledger != nullptr && stored_ledger->state == LedgerState::kFinished) return Change::kNone;
    const Result<Ledger*> ledger = SealOwnLedger(record);
    if (!ledger) return ledger.GetError();
    (*ledger)->end_time = ledger_id_.IsTrack() ? GetTrackEndTime(record) : assembler_.GetEndTime();
    (*ledger)->last_activity_time = GetLastActivityTime();
    (*ledger)->has_dropped_frames = assembler_.HasLostFrames() || has_dropped_frames_;
    (*ledger)->undecodable_intervals = undecodable_intervals_;
    (*ledger)->CloseLedger(LedgerState::kFinished);
    return Change::kWrite;
  };
  Backoff backoff(kRetryPolicy);
  while (true) {
    const Result<StoredRecording> stored =
        co_await context_.catalog.UpdateRecording(config_.recording_id, close_ledger);
    if (stored) co_return kOk;
    if (!IsRetryable(stored.GetError())) co_return stored.GetError();
    co_await SleepFor(context_.scheduler, backoff.TakeDelay(context_.scheduler));
  }
}

Result<Ledger*> RecordingWriter::SealOwnLedger(RecordingRecord& record) const {
  Ledger* ledger = record.FindLedger(ledger_id_);
  if (ledger == nullptr || ledger->state != LedgerState::kOpen) {
    return Error{ErrorCode::kStaleEpoch, fmt::format("ledger={} is no longer open", ledger_id_.number)};
  }
  ledger->SealSegments(saved_count_, ledger->write_set);
  return ledger;
}

std::vector<NodeIdentity> RecordingWriter::SelectWriteSet() {
  return selector_.SelectReplicas(context_.membership.GetLiveNodes(), GetNodeIds(write_set_),
                                  context_.scheduler.GetNow());
}

// The edge learns of a stop late.
CaptureTime RecordingWriter::GetTrackEndTime(const RecordingRecord& record) const {
  const std::optional<WallTime> cut_time = FindSpeechCutTime(record);
  if (!cut_time) return track_end_time_;
  const TimeDelta delay = finish_time_ - *cut_time;
  return delay <= max_stop_delay_ ? track_end_time_ : track_end_time_ - delay;
}

bool RecordingWriter::IsFlushTimedOut() const {
  return flush_deadline_ && context_.scheduler.GetNow() >= *flush_deadline_;
}

bool RecordingWriter::IsEncoderStalled(TimeDelta min_duration) const {
  return context_.scheduler.GetNow() - last_frame_time_ > min_duration;
}

void RecordingWriter::WakeTask() {
  if (std::exchange(is_idle_, false)) wakeups_.CreateCallback()(true);
}

}  // namespace ronde
