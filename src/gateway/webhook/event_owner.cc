#include "gateway/webhook/event_owner.h"

#include <spdlog/spdlog.h>

#include "cluster/membership/messenger.h"
#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

constexpr size_t kBackupCount = 2;
// More than the backups, because nodes that were just added outrank those that hold the copies.
constexpr size_t kFetchCount = 6;
constexpr TimeDelta kPeerTimeout = 2s;
// Each change copies all members, so this bounds the traffic of a large call to a few MB per second.
constexpr TimeDelta kStoreSpacingPerEntry = 50us;
// A shorter backlog is copied with each change, which release 0.2.0 understands.
constexpr size_t kMinOmittedEventCount = 100;
constexpr TimeDelta kExpiryInterval = 1s;
// Finds a recording that started and stopped while no owner could look.
constexpr TimeDelta kRecordingLookback = 1min;

constexpr size_t kMaxEventsPerCall = 20'000;
// Beyond the first, each call of the node is limited to the second.
constexpr size_t kMaxEventsPerNode = 100'000;
constexpr size_t kMinEventsPerCall = 10;
// A receiver that is gone for good keeps at most this many ended calls in memory, for their `events.lost`.
constexpr size_t kMaxRetainedCallCount = 10'000;
constexpr TimeDelta kMinRetryDelay = 1s;
constexpr TimeDelta kMaxRetryDelay = 1min;

}  // namespace

EventOwner::EventOwner(WebhookContext& context, CallId call_id, std::optional<CallEventState> local_copy)
    : context_(context),
      call_id_(std::move(call_id)),
      fetched_state_(std::move(local_copy)),
      backlog_(context.scheduler) {
  HandleRecordingChange();
  HandleMembershipChange();
}

EventOwner::Peer& EventOwner::GetPeer(const NodeRecord& node) {
  return peers_.try_emplace(node.identity.id, Peer{node.identity.incarnation}).first->second;
}

void EventOwner::HandleMembershipChange() {
  const Membership& membership = context_.membership;
  std::erase_if(
      peers_, [&](const auto& entry) { return !membership.IsLive({entry.first, entry.second.incarnation}); });
  for (auto& [node_id, peer] : peers_) peer.is_backup = false;
  const std::vector<const NodeRecord*> nodes = RankNodesByHash(membership.GetSchedulableNodes(), call_id_);
  for (size_t rank = 0; rank < nodes.size() && rank <= kFetchCount; ++rank)
    GetPeer(*nodes[rank]).is_backup = rank > 0 && rank <= kBackupCount;
}

void EventOwner::AddCopyHolder(NodeId node_id, bool is_recovered) {
  const NodeRecord* node = context_.membership.FindNode(node_id);
  if (node == nullptr) return;
  Peer& peer = GetPeer(*node);
  (is_recovered ? peer.may_hold_recovered_copy : peer.may_hold_copy) = true;
}

const CallEventState* EventOwner::FindState() const {
  if (log_) return &log_->GetState();
  return fetched_state_ ? &*fetched_state_ : nullptr;
}

void EventOwner::HandleReport(const EdgeReport& report, const CallSettings& settings) {
  if (log_) log_->ApplySettings(settings);
  if (!report.loss_times.empty() || !report.unreported_losses.empty())
    return ApplyReport(ResolveLosses(report, settings), settings);
  ApplyReport(report, settings);
}

void EventOwner::ApplyReport(const EdgeReport& report, const CallSettings& settings) {
  log_ ? log_->ApplyReport(report.participants, report.departures) : backlog_->AddReport(report, settings);
}

EdgeReport EventOwner::ResolveLosses(const EdgeReport& report, const CallSettings& settings) {
  const WallTime wall_time = context_.scheduler.GetWallTime();
  EdgeReport resolved{.departures = report.departures};
  for (const Departure& loss : report.unreported_losses) {
    // An earlier report had a participant who names a meeting.
    if (!loss.participant.meeting && !settings.FindEviction(loss.participant, wall_time))
      resolved.participants.push_back(loss.participant);
  }
  for (const Participant& participant : report.participants) {
    if (const auto loss = report.loss_times.find(participant.id); log_ && loss != report.loss_times.end()) {
      const TimeDelta age = std::clamp(wall_time - loss->second, TimeDelta(), kResumeGracePeriod);
      if (log_->ExtendTimeout(participant, context_.scheduler.GetNow() - age)) continue;
    }
    resolved.participants.push_back(participant);
  }
  return resolved;
}

void EventOwner::HandleRecordingChange() {
  needs_recording_read_ = true;
  if (!recording_change_time_) recording_change_time_ = context_.scheduler.GetNow();
}

void EventOwner::HandleSaveFault(const RecordingId& recording_id, std::optional<SaveFault> fault) {
  if (log_) return log_->ReportSaveFault(recording_id, fault);
  backlog_->AddSaveFault(recording_id, fault);
}

void EventOwner::HandleUpload(const RecordingId& recording_id, const UploadedCopy& copy,
                              std::function<void(Status)> callback) {
  pending_uploads_[recording_id] = {copy, std::move(callback)};
}

uint64_t EventOwner::GetCommittedSequence() const {
  uint64_t end_sequence = log_->GetState().GetFinalSequence();
  for (const auto& [node_id, peer] : peers_) {
    if (peer.is_backup) end_sequence = std::min(end_sequence, peer.final_sequence);
  }
  return end_sequence;
}

// The event follows the recording's "recording.stopped".
void EventOwner::AnnounceUploads() {
  if (is_reading_recordings_) return;
  for (auto entry = pending_uploads_.begin(); entry != pending_uploads_.end();) {
    PendingUpload& upload = entry->second;
    if (!upload.end_sequence && log_->ReportUpload(entry->first, upload.copy))
      upload.end_sequence = log_->GetState().next_sequence;
    if (upload.end_sequence > GetCommittedSequence()) {
      ++entry;
      continue;
    }
    upload.callback(upload.end_sequence ? Status(kOk)
                                        : Error{ErrorCode::kUnavailable, "the call's webhook queue is full"});
    entry = pending_uploads_.erase(entry);
  }
}

bool EventOwner::Advance() {
  const Timestamp now = context_.scheduler.GetNow();
  if (!context_.membership.HasLease()) {
    next_expiry_time_ = Timestamp::min();
    return true;
  }
  if (!log_) FetchCopies();
  if (!log_) return true;
  // After a pause or a partition, the edges need time to report again.
  if (next_expiry_time_ < now - kExpiryInterval) log_->RestartTimeouts(now);
  if (now >= next_expiry_time_) {
    next_expiry_time_ = now + kExpiryInterval;
    ReadSettings();
    log_->ExpireParticipants();
  }
  log_->ExpireReplacements();
  // A successor that drops `log_id` cannot note the log's delivery, so no disk may keep the log.
  if (GetCommittedSequence() > 0 &&
      std::ranges::none_of(peers_, [](const auto& entry) { return entry.second.drops_log_id; }))
    log_->MarkCommitted();
  AdvanceRecovery();
  ReadRecordings();
  AnnounceUploads();
  const bool is_finished = log_->IsFinished() && !is_reading_recordings_ && !needs_recording_read_;
  ReplicateState(is_finished);
  DeliverEvents();
  return !is_finished || std::ranges::any_of(peers_, [](const auto& entry) {
    return entry.second.may_hold_copy || entry.second.may_hold_recovered_copy;
  });
}

bool EventOwner::IsDue(const Peer& peer) const {
  return !peer.is_awaited && context_.scheduler.GetNow() >= peer.next_request_time;
}

// A later tick repeats a request that fails.
template <typename Request, typename Callback>
void EventOwner::CallPeer(NodeId node_id, const Request& request, const Callback& on_success) {
  Peer& peer = peers_.at(node_id);
  peer.is_awaited = true;
  context_.messenger.Call(node_id, request, kPeerTimeout,
                          guard_.Bind([this, node_id, incarnation = peer.incarnation,
                                       on_success](Result<typename Request::Response> response) {
                            const auto entry = peers_.find(node_id);
                            if (entry == peers_.end() || entry->second.incarnation != incarnation) return;
                            entry->second.is_awaited = false;
                            if (response) on_success(entry->second, *std::move(response));
                          }));
}

void EventOwner::FetchPage(NodeId node_id, bool is_recovered) {
  const auto on_fetched = [this](Peer& source, std::optional<CallEventState> state) {
    if (state) {
      auto whole_state = source.fetched_pages.AddPage(*std::move(state));
      if (!whole_state || !*whole_state) return;
      state = *std::move(whole_state);
    }
    source.is_fetched = true;
    source.drops_log_id = !state || (!state->log_id && !state->is_uncommitted);
    if (!state) return;
    std::ranges::move(std::exchange(state->delivered_versions, {}), std::back_inserter(delivered_versions_));
    if (state->is_recovered) {
      source.may_hold_recovered_copy = state->log_id.has_value();
      const EventLogVersion log_version = state->GetLogVersion();
      if (state->log_id) source.recovered_copy = RecoveredCopy{std::move(state), {call_id_, log_version}};
      return;
    }
    source.may_hold_copy = true;
    if (!fetched_state_ || fetched_state_->version < state->version) fetched_state_ = std::move(state);
  };
  CallPeer(node_id,
           FetchEventsRequest{call_id_, peers_.at(node_id).fetched_pages.GetEventCount(), is_recovered},
           on_fetched);
}

void EventOwner::FetchCopies() {
  backlog_->RecordTick();
  for (const auto& [node_id, peer] : peers_) {
    if (!peer.is_fetched && IsDue(peer)) FetchPage(node_id, /*is_recovered=*/false);
  }
  if (!std::ranges::all_of(peers_, [](const auto& entry) { return entry.second.is_fetched; })) return;
  CallEventState state = std::exchange(fetched_state_, {}).value_or(CallEventState());
  const NodeIdentity previous_owner = std::exchange(state.owner, context_.membership.GetSelf().identity);
  log_.emplace(
      call_id_, std::move(state), context_.scheduler, context_.counters,
      [this] {
        return context_.pending_event_count < kMaxEventsPerNode ? kMaxEventsPerCall : kMinEventsPerCall;
      },
      backlog_->GetStartTime());
  if (!context_.membership.IsLive(previous_owner)) log_->ReportRecovery();
  AppendRecoveredCopies();
  backlog_->ReplayInputs(*log_);
  backlog_.reset();
  log_->FinishReplay();
}

void EventOwner::AppendRecoveredCopies() {
  std::vector<RecoveredCopy*> copies;
  for (auto& [node_id, peer] : peers_) {
    if (peer.recovered_copy && peer.recovered_copy->state) copies.push_back(&*peer.recovered_copy);
  }
  // The oldest log is first, with its newest version.
  std::ranges::sort(copies, [](const RecoveredCopy* left, const RecoveredCopy* right) {
    return std::tie(left->state->log_id, right->state->version) <
           std::tie(right->state->log_id, left->state->version);
  });
  const CallEventState& state = log_->GetState();
  for (RecoveredCopy* copy : copies) {
    const EventLogVersion& log_version = copy->removal.log_version;
    // An owner of release 0.2.0 keeps only the session's ID.
    const bool is_continued = state.GetLogVersion().Includes(log_version) ||
                              (state.session_id != 0 && state.session_id == copy->state->session_id);
    const auto includes_copy = [&](const EventLogVersion& delivered) {
      return delivered.Includes(log_version);
    };
    if (!is_continued && std::ranges::none_of(delivered_versions_, includes_copy)) {
      // A listing that is in progress may omit the copy's recordings.
      if (state.session_id != 0 || is_reading_recordings_) continue;
      log_->AppendRecoveredState(*std::move(copy->state));
      delivered_versions_.push_back(log_version);
      HandleRecordingChange();
    }
    copy->state.reset();
    copy->removal.is_delivered = !is_continued;
    copy->end_sequence = state.next_sequence;
  }
}

void EventOwner::AdvanceRecovery() {
  AppendRecoveredCopies();
  for (auto& [node_id, peer] : peers_) {
    if (!peer.may_hold_recovered_copy || !IsDue(peer)) continue;
    if (!peer.recovered_copy) {
      FetchPage(node_id, /*is_recovered=*/true);
    } else if (!peer.recovered_copy->state &&
               peer.recovered_copy->end_sequence <= log_->GetState().GetFirstPendingSequence()) {
      CallPeer(node_id, peer.recovered_copy->removal,
               [](Peer& holder, std::monostate) { holder.recovered_copy.reset(); });
    }
  }
}

void EventOwner::ReadSettings() {
  if (is_reading_settings_ || context_.settings_store == nullptr || !log_->NeedsSettings()) return;
  is_reading_settings_ = true;
  context_.settings_store->ReadSettings(call_id_, guard_.Bind([this](const Result<CallSettings>& settings) {
    is_reading_settings_ = false;
    if (settings) log_->ApplySettings(*settings);
  }));
}

void EventOwner::ReadRecordings() {
  if (is_reading_recordings_ || context_.scheduler.GetNow() < next_read_time_ ||
      !std::exchange(needs_recording_read_, false))
    return;
  is_reading_recordings_ = true;
  const auto list_recordings = [this](const Result<std::optional<RecordingId>>& active_id) {
    if (!active_id) return FinishRecordingRead(false);
    const TimeDelta unread_duration = context_.scheduler.GetNow() - *recording_change_time_;
    WallTime start_time = context_.scheduler.GetWallTime() - unread_duration - kRecordingLookback;
    for (const std::optional<RecordingId>& id : {*active_id, log_->FindFirstActiveRecording()}) {
      if (id) start_time = std::min(start_time, GetCreationTime(*id) - 1ms);
    }
    context_.recording_service.ListRecordings({.call_id = call_id_,
                                               .start_after = CreateRecordingId(call_id_, start_time, 0),
                                               .limit = 1000,
                                               .includes_deleted = true},
                                              guard_.Bind([this](const Result<RecordingPage>& page) {
                                                if (page) log_->ApplyRecordings(page->recordings);
                                                FinishRecordingRead(page.IsOk());
                                              }));
  };
  context_.recording_service.FindActiveRecording(call_id_, guard_.Bind(list_recordings));
}

void EventOwner::FinishRecordingRead(bool is_ok) {
  is_reading_recordings_ = false;
  if (is_ok && !needs_recording_read_) recording_change_time_.reset();
  if (is_ok) return read_backoff_.Reset();
  needs_recording_read_ = true;
  next_read_time_ = context_.scheduler.GetNow() + read_backoff_.TakeDelay(context_.scheduler);
}

void EventOwner::ReplicateState(bool is_finished) {
  const CallEventState& state = log_->GetState();
  // A former backup keeps its copy until the current ones have one.
  const bool is_replicated = std::ranges::all_of(
      peers_, [](const auto& entry) { return !entry.second.is_backup || entry.second.version; });
  for (auto& [node_id, peer] : peers_) {
    if (!IsDue(peer)) continue;
    if (peer.is_backup && !is_finished && peer.version != state.version) {
      peer.may_hold_copy = true;
      CopyState(node_id, peer);
    } else if (peer.may_hold_copy && (is_finished || (!peer.is_backup && is_replicated))) {
      peer.version.reset();
      peer.can_update = false;
      peer.end_sequence = 0;
      peer.final_sequence = 0;
      StoreEventsRequest request{call_id_};
      if (is_finished && state.next_sequence > 0) request.delivered_version = state.GetLogVersion();
      CallPeer(node_id, request, [](Peer& holder, std::monostate) { holder.may_hold_copy = false; });
    }
  }
}

void EventOwner::CopyState(NodeId node_id, Peer& backup) {
  const Timestamp now = context_.scheduler.GetNow();
  const CallEventState& state = log_->GetState();
  const size_t event_count = state.pending_events.size();
  const size_t new_event_count = std::min(state.next_sequence - backup.end_sequence, event_count);
  backup.next_request_time = now + kStoreSpacingPerEntry * std::ssize(state.members);
  if (std::exchange(backup.can_update, false) && event_count - new_event_count >= kMinOmittedEventCount) {
    UpdateEventsRequest request{call_id_, *backup.version,
                                log_->CopyStateFrom(event_count - new_event_count)};
    if (FitsInOnePage(request.state.pending_events)) {
      return CallPeer(node_id, request,
                      [version = state.version, end_sequence = state.next_sequence,
                       final_sequence = state.GetFinalSequence()](Peer& peer, std::monostate) {
                        peer.can_update = true;
                        peer.version = version;
                        peer.end_sequence = end_sequence;
                        peer.final_sequence = final_sequence;
                      });
    }
  }
  if (now < backup.next_whole_copy_time && event_count >= kMinOmittedEventCount) return;
  backup.next_whole_copy_time =
      backup.next_request_time + kStoreSpacingPerEntry * 4 * std::ssize(state.pending_events);
  StorePage(node_id, std::make_shared<CallEventState>(state), 0);
}

void EventOwner::StorePage(NodeId node_id, const std::shared_ptr<const CallEventState>& state,
                           size_t first_index) {
  StoreEventsRequest request{call_id_, CreateEventPage(*state, first_index),
                             NodeIdentity{node_id, peers_.at(node_id).incarnation}};
  const size_t end_index = first_index + request.state->pending_events.size();
  const auto on_stored = [this, node_id, state, end_index](Peer& backup, std::monostate) {
    if (end_index < state->pending_events.size()) return StorePage(node_id, state, end_index);
    backup.can_update = true;
    backup.version = state->version;
    backup.end_sequence = state->next_sequence;
    backup.final_sequence = state->GetFinalSequence();
  };
  if (end_index - first_index == state->pending_events.size()) return CallPeer(node_id, request, on_stored);
  CallPeer(node_id, StoreEventPageRequest{std::move(request)}, on_stored);
}

void EventOwner::DeliverEvents() {
  const std::vector<WebhookEvent>& events = log_->GetState().pending_events;
  if (events.empty() || is_delivering_) return;
  if (context_.scheduler.GetWallTime() - events.front().time >= kMaxEventAge) {
    spdlog::error("discarding {} webhook events of call_id={} after 24 hours", events.size(), call_id_);
    return log_->DiscardEvents(context_.call_count <= kMaxRetainedCallCount);
  }
  if (context_.scheduler.GetNow() < next_delivery_time_ || !context_.sender.HasCapacity()) return;
  const uint64_t end_sequence =
      std::min(events.front().sequence + std::min(events.size(), WebhookSender::kMaxBatchSize),
               GetCommittedSequence());
  if (end_sequence <= events.front().sequence) return;
  is_delivering_ = true;
  context_.sender.SendEvents(
      log_->ListEvents(end_sequence), guard_.Bind([this, end_sequence](const Status& status) {
        is_delivering_ = false;
        retry_delay_ = status ? TimeDelta() : std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
        if (status) return log_->AcknowledgeEvents(end_sequence);
        // The jitter keeps the calls from retrying together.
        const auto jitter = TimeDelta(context_.scheduler.GenerateRandom() % (retry_delay_ / 2).count());
        next_delivery_time_ = context_.scheduler.GetNow() + retry_delay_ - jitter;
      }));
}

}  // namespace ronde
