#include "gateway/webhook/event_owner.h"

#include <spdlog/spdlog.h>

#include <ranges>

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
// A join that is first reported this late shows that edges could not reach a controller.
constexpr TimeDelta kMaxJoinReportDelay = 1s;
// The other edges repeat their reports within this time.
constexpr TimeDelta kDeferralDuration = 2s;
// Lets events be delivered if joins are always overdue.
constexpr TimeDelta kMinDeferralSpacing = 1s;
// Finds a recording that started and stopped while no owner could look.
constexpr TimeDelta kRecordingLookback = 1min;

// Beyond the first, each call of the node is limited to the second.
constexpr size_t kMaxEventsPerNode = 100'000;
constexpr size_t kMinEventsPerCall = 10;
// A receiver that is gone for good keeps at most this many ended calls in memory, for their `events.lost`.
constexpr size_t kMaxRetainedCallCount = 10'000;
constexpr TimeDelta kMinRetryDelay = 1s;
constexpr TimeDelta kMaxRetryDelay = 1min;

bool IsFromPreviousRelease(const FetchEventsRequest::Response& response) {
  return !response || (!response->log_id && !response->is_uncommitted);
}

}  // namespace

EventOwner::EventOwner(WebhookContext& context, CallId call_id, std::optional<CallEventState> local_copy)
    : context_(context),
      call_id_(std::move(call_id)),
      fetched_state_(std::move(local_copy)),
      backlog_(std::in_place, context.scheduler, context.membership.GetSelf().identity) {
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

bool EventOwner::HasPreviousReleasePeer() const {
  return std::ranges::any_of(peers_, [](const auto& entry) { return entry.second.drops_log_id; });
}

std::vector<Departure> EventOwner::GetUnappliedDepartures() const {
  if (!backlog_) return {};
  uint64_t copied_count = 0;
  for (const auto& [node_id, peer] : peers_) {
    if (node_id != context_.membership.GetSelf().identity.id)
      copied_count = std::max(copied_count, peer.backlog_version.input_count);
  }
  return backlog_->GetRecord().ListDepartures(HasPreviousReleasePeer() ? 0 : copied_count);
}

void EventOwner::HandleReport(const EdgeReport& report, const CallSettings& settings) {
  if (!backlog_) log_->ApplySettings(settings);
  BacklogRecord::Report resolved = ResolveLosses(report, settings);
  if (HasOverdueStay(resolved)) DeferReports();
  if (backlog_) return backlog_->AddReport(std::move(resolved), settings);
  log_->ApplyReport(resolved.participants, resolved.departures);
  log_->RemoveReplacedMembers(resolved.lost_ids);
}

bool EventOwner::HasOverdueStay(const BacklogRecord::Report& report) const {
  const WallTime min_join_time = context_.scheduler.GetWallTime() - kMaxJoinReportDelay;
  const auto is_overdue = [&](const Participant& participant) {
    return !participant.meeting && !participant.is_dialling && !participant.IsResumed() &&
           participant.join_time < min_join_time &&
           !(log_ && log_->GetState().members.contains(participant.id));
  };
  return std::ranges::any_of(report.participants, is_overdue) ||
         std::ranges::any_of(report.departures, is_overdue, &Departure::participant);
}

void EventOwner::DeferReports() {
  const Timestamp now = context_.scheduler.GetNow();
  if (now < deferral_end_time_ + kMinDeferralSpacing) return;
  deferral_end_time_ = now + kDeferralDuration;
  if (backlog_) return;
  RestartTimeoutsAfterPause();
  next_expiry_time_ = deferral_end_time_;
  backlog_.emplace(context_.scheduler, context_.membership.GetSelf().identity);
  for (auto& [node_id, peer] : peers_) peer.backlog_version = {};
}

// After a pause or a partition, the edges need time to report again.
void EventOwner::RestartTimeoutsAfterPause() {
  const Timestamp now = context_.scheduler.GetNow();
  if (next_expiry_time_ < now - kExpiryInterval) log_->RestartTimeouts(now);
}

BacklogRecord::Report EventOwner::ResolveLosses(const EdgeReport& report, const CallSettings& settings) {
  const WallTime wall_time = context_.scheduler.GetWallTime();
  BacklogRecord::Report resolved{.departures = report.departures};
  for (const Departure& loss : report.unreported_losses) {
    // An earlier report had a participant who names a meeting.
    if (loss.participant.meeting || settings.FindEviction(loss.participant, wall_time)) continue;
    resolved.participants.push_back(loss.participant);
    resolved.lost_ids.insert(loss.participant.id);
  }
  for (const Participant& participant : report.participants) {
    if (const auto loss = report.loss_times.find(participant.id); loss != report.loss_times.end()) {
      const TimeDelta age = std::clamp(wall_time - loss->second, TimeDelta(), kResumeGracePeriod);
      if (log_ && log_->ExtendTimeout(participant, context_.scheduler.GetNow() - age)) continue;
      resolved.lost_ids.insert(participant.id);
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
  if (backlog_) AdvanceBacklog();
  if (backlog_) return true;
  RestartTimeoutsAfterPause();
  if (now >= next_expiry_time_) {
    next_expiry_time_ = now + kExpiryInterval;
    ReadSettings();
    log_->ExpireParticipants();
  }
  log_->ExpireReplacements();
  // A successor that drops `log_id` cannot note the log's delivery, so no disk may keep the log.
  if (HasPreviousReleasePeer() || GetCommittedSequence() > 0) log_->SetCommitted(!HasPreviousReleasePeer());
  ProbeNewPeers();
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
    source.drops_log_id = IsFromPreviousRelease(state);
    if (!state) return;
    std::ranges::move(std::exchange(state->delivered_versions, {}), std::back_inserter(delivered_versions_));
    source.unfetched_backlog_ids = std::exchange(state->held_backlog_ids, {});
    source.may_hold_copy |= !source.unfetched_backlog_ids.empty();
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

void EventOwner::FetchBacklogPage(NodeId node_id, WallTime backlog_id) {
  CallPeer(node_id, FetchBacklogRequest{call_id_, backlog_id, fetched_backlogs_[backlog_id].inputs.size()},
           [this, backlog_id](Peer& source, std::optional<BacklogRecord> page) {
             if (!page || page->inputs.empty()) source.unfetched_backlog_ids.erase(backlog_id);
             if (page) fetched_backlogs_[backlog_id].AddPage(*std::move(page));
           });
}

bool EventOwner::FetchCopies() {
  bool is_complete = true;
  for (const auto& [node_id, peer] : peers_) {
    if (peer.is_fetched && peer.unfetched_backlog_ids.empty()) continue;
    is_complete = false;
    if (!IsDue(peer)) continue;
    peer.is_fetched ? FetchBacklogPage(node_id, *peer.unfetched_backlog_ids.begin())
                    : FetchPage(node_id, /*is_recovered=*/false);
  }
  return is_complete;
}

void EventOwner::ProbeNewPeers() {
  for (const auto& [node_id, peer] : peers_) {
    if (peer.is_fetched || !IsDue(peer)) continue;
    CallPeer(node_id, FetchEventsRequest{call_id_, std::numeric_limits<uint64_t>::max()},
             [](Peer& source, const std::optional<CallEventState>& response) {
               source.is_fetched = true;
               source.drops_log_id = IsFromPreviousRelease(response);
             });
  }
}

void EventOwner::AdvanceBacklog() {
  backlog_->RecordTick();
  const bool is_fetched = log_ || FetchCopies();
  // Beside release 0.2.0 the backlog has no copies, so a crash would lose the deferred reports.
  const bool is_deferred = context_.scheduler.GetNow() < deferral_end_time_ && !HasPreviousReleasePeer();
  if (!is_fetched || is_deferred) return ReplicateBacklog();
  if (!log_) StartLog();
  if (std::exchange(is_backlog_sent_, false)) log_->AddReplayedBacklog(backlog_->GetRecord().id);
  backlog_->ReplayInputs(*log_);
  backlog_.reset();
  log_->FinishReplay();
  replayed_version_ = log_->GetState().version;
}

void EventOwner::ReplicateBacklog() {
  const BacklogRecord& record = backlog_->GetRecord();
  // A successor of release 0.2.0 would neither replay nor delete the copies.
  if (record.inputs.empty() || HasPreviousReleasePeer()) return;
  const auto holder_count = std::ranges::count_if(
      peers_, [](const auto& entry) { return entry.second.backlog_version.input_count > 0; });
  if (std::cmp_greater(holder_count, kBackupCount)) backlog_->MarkCommitted();
  for (auto& [node_id, peer] : peers_) {
    if ((!log_ && !peer.is_fetched) || !IsDue(peer) || peer.backlog_version == record.GetVersion()) continue;
    is_backlog_sent_ = peer.may_hold_copy = true;
    const StoreBacklogRequest request{
        call_id_, record.CreatePage(peer.backlog_version.input_count), {node_id, peer.incarnation}};
    CallPeer(node_id, request,
             [version = request.page.GetVersion(), id = record.id, this](Peer& holder, uint64_t input_count) {
               if (!backlog_ || backlog_->GetRecord().id != id) return;
               holder.backlog_version = version;
               holder.backlog_version.input_count = input_count;
             });
  }
}

void EventOwner::StartLog() {
  CallEventState state = std::exchange(fetched_state_, {}).value_or(CallEventState());
  const NodeIdentity previous_owner = std::exchange(state.owner, context_.membership.GetSelf().identity);
  const BacklogRecords backlogs = std::exchange(fetched_backlogs_, {});
  // Of the backlogs that need a replay. Each ends before the next one, even if their clocks differed.
  std::map<WallTime, Timestamp> start_times;
  Timestamp start_time = backlog_->GetStartTime();
  for (const auto& [id, record] : backlogs | std::views::reverse) {
    if (record.inputs.empty() || state.replayed_backlog_ids.contains(id) || IsDelivered({id})) continue;
    start_time =
        std::min(start_time - record.duration, backlog_->GetStartTime() - (backlog_->GetRecord().id - id));
    start_times[id] = start_time;
  }
  log_.emplace(
      call_id_, std::move(state), context_.scheduler, context_.counters,
      [this] {
        return context_.pending_event_count < kMaxEventsPerNode ? kMaxEventsPerCall : kMinEventsPerCall;
      },
      start_time);
  if (!context_.membership.IsLive(previous_owner)) log_->ReportRecovery();
  for (const auto& [id, record] : backlogs) {
    log_->AddReplayedBacklog(id);
    if (!start_times.contains(id)) continue;
    log_->RestartTimeouts(start_times.at(id));
    record.ReplayInputs(*log_, start_times.at(id));
    if (record.owner != previous_owner && !context_.membership.IsLive(record.owner)) log_->ReportRecovery();
  }
  log_->RestartTimeouts(backlog_->GetStartTime());
  // A holder that has restarted offers the own backlog as a recovered state.
  if (is_backlog_sent_) log_->AddReplayedBacklog(backlog_->GetRecord().id);
  AppendRecoveredCopies();
}

bool EventOwner::IsDelivered(const EventLogVersion& log_version) const {
  return std::ranges::any_of(
      delivered_versions_, [&](const EventLogVersion& delivered) { return delivered.Includes(log_version); });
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
                              state.replayed_backlog_ids.contains(log_version.log_id) ||
                              (state.session_id != 0 && state.session_id == copy->state->session_id);
    if (!is_continued && !IsDelivered(log_version)) {
      // A listing that is in progress may omit the copy's recordings.
      if (state.session_id != 0 || is_reading_recordings_) continue;
      log_->AppendRecoveredState(*std::move(copy->state));
      delivered_versions_.push_back(log_version);
      HandleRecordingChange();
    }
    copy->state.reset();
    copy->removal.is_delivered = !is_continued || state.replayed_backlog_ids.contains(log_version.log_id);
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
  const bool is_replicated = std::ranges::all_of(peers_, [this](const auto& entry) {
    return !entry.second.is_backup || entry.second.version >= replayed_version_;
  });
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
      StoreEventsRequest request{.call_id = call_id_, .replayed_backlog_ids = state.replayed_backlog_ids};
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
