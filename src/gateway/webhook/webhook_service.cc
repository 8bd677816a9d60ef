#include "gateway/webhook/webhook_service.h"

#include <fmt/format.h>

#include "call/protocol/controller_link.h"
#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

// An event takes about three ticks to reach the receiver. A shorter one batches less.
constexpr TimeDelta kTickInterval = 50ms;
// Lets the owner delete a copy that it does not know of.
constexpr TimeDelta kNoticeInterval = 1min;
constexpr TimeDelta kNoticeTimeout = 500ms;
constexpr TimeDelta kQueueWriteInterval = 500ms;
// A disk that hangs delays the events of the node's calls for this long after its start.
constexpr TimeDelta kLoadTimeout = 10s;
// After a restore, the other nodes register within this time, and bring their copies.
constexpr TimeDelta kTakeoverDelayAfterRestore = 5s;

}  // namespace

WebhookService::WebhookService(const ControllerContext& context, RecordingService& recording_service,
                               WebhookTransport& transport, std::string secret, WebhookHandoff* handoff)
    : context_{context,
               recording_service,
               {context.scheduler, context.counters, transport, std::move(secret)}},
      handoff_(handoff),
      tick_timer_(context.scheduler, [this] { RunTick(); }) {
  if (handoff_ != nullptr) AdoptHandoff();
  if (context.disk != nullptr) {
    queue_log_.emplace(context.scheduler, *context.disk, context.counters,
                       context.membership.GetSelf().identity.incarnation);
    load_deadline_ = context.scheduler.GetNow() + kLoadTimeout;
  }
  Messenger& messenger = context_.messenger;
  registrations_.push_back(messenger.RegisterRequestHandler<FetchEventsRequest>(
      [this](const MessageSender& sender, const FetchEventsRequest& request, const auto& responder) {
        responder(FetchCopy(sender, request));
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<RemoveRecoveredEventsRequest>(
      [this](const MessageSender& sender, const RemoveRecoveredEventsRequest& request,
             const auto& responder) { responder(RemoveRecoveredCopy(sender, request)); }));
  registrations_.push_back(messenger.RegisterRequestHandler<StoreEventsRequest>(
      [this](const MessageSender& sender, StoreEventsRequest request, const auto& responder) {
        responder(StoreCopy(sender, std::move(request)));
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<StoreEventPageRequest>(
      [this](const MessageSender& sender, StoreEventPageRequest request, const auto& responder) {
        responder(StoreCopy(sender, std::move(request.page)));
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<UpdateEventsRequest>(
      [this](const MessageSender& sender, UpdateEventsRequest request, const auto& responder) {
        responder(UpdateCopy(sender, std::move(request)));
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<FetchBacklogRequest>(
      [this](const MessageSender& sender, const FetchBacklogRequest& request, const auto& responder) {
        responder(FetchBacklog(sender, request));
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<StoreBacklogRequest>(
      [this](const MessageSender& sender, StoreBacklogRequest request, const auto& responder) {
        responder(StoreBacklog(sender, std::move(request)));
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<EventCopyNotice>(
      [this](const MessageSender& sender, const EventCopyNotice& notice, const auto& responder) {
        const NodeIdentity& self = context_.membership.GetSelf().identity;
        EventOwner* owner = GetOwner(notice.call_id);
        if (owner != nullptr) owner->AddCopyHolder(sender.id, notice.is_recovered);
        if (owner != nullptr) owner->HandleReport({.departures = notice.departures}, {});
        responder(CheckOwner(notice.call_id, self));
      }));
  const auto handle_change = [this](const auto&) { HandleMembershipChange(); };
  registrations_.push_back(
      context_.membership.AddObserver({handle_change, handle_change, nullptr, handle_change}));
  tick_timer_.StartPeriodic(kTickInterval);
}

WebhookService::~WebhookService() {
  if (handoff_ == nullptr) return;
  handoff_->backlogs = std::move(backlogs_);
  for (auto& [call_id, copy] : copies_) handoff_->states[call_id] = std::move(copy.state);
  for (const auto& [call_id, owner] : owners_) {
    if (const CallEventState* state = owner.FindState()) handoff_->states[call_id] = *state;
  }
}

// After any other revocation the states are stale.
void WebhookService::AdoptHandoff() {
  const uint32_t generation = GetGeneration(context_.membership.GetSelf().identity.incarnation);
  WebhookHandoff previous = std::exchange(*handoff_, {generation});
  if (previous.cluster_generation.value_or(generation) == generation) return;
  takeover_time_ = context_.scheduler.GetNow() + kTakeoverDelayAfterRestore;
  backlogs_ = std::move(previous.backlogs);
  for (const auto& [call_id, backlogs] : backlogs_) previous.states.try_emplace(call_id);
  for (auto& [call_id, state] : previous.states)
    copies_[call_id] = {std::move(state), {SelectController(context_.membership, call_id)}};
}

void WebhookService::HandleReport(const EdgeReport& report, const CallSettings& settings) {
  if (report.participants.empty() && report.departures.empty() && report.unreported_losses.empty()) return;
  if (EventOwner* owner = GetOwner(report.call_id)) owner->HandleReport(report, settings);
}

void WebhookService::HandleSettings(const CallId& call_id, const CallSettings& settings) {
  if (!owners_.contains(call_id) && !copies_.contains(call_id)) return;
  if (EventOwner* owner = GetOwner(call_id)) owner->HandleReport({}, settings);
}

void WebhookService::HandleRecordingChange(const CallId& call_id) {
  if (EventOwner* owner = GetOwner(call_id)) owner->HandleRecordingChange();
}

void WebhookService::HandleSaveFault(const RecordingId& recording_id, std::optional<SaveFault> fault) {
  if (EventOwner* owner = GetOwner(*ParseCallId(recording_id))) owner->HandleSaveFault(recording_id, fault);
}

void WebhookService::HandleUpload(const RecordingId& recording_id, const UploadedCopy& copy,
                                  std::function<void(Status)> callback) {
  const CallId call_id = *ParseCallId(recording_id);
  if (EventOwner* owner = GetOwner(call_id))
    return owner->HandleUpload(recording_id, copy, std::move(callback));
  callback(CheckOwner(call_id, context_.membership.GetSelf().identity));
}

Status WebhookService::CheckOwner(const CallId& call_id, const NodeIdentity& node) const {
  if (SelectController(context_.membership, call_id) == node) return kOk;
  return Error{ErrorCode::kUnavailable,
               fmt::format("node_id={} does not own the events of call_id={}", ToInteger(node.id), call_id)};
}

Status WebhookService::CheckHolder(const CallId& call_id, const std::optional<NodeIdentity>& holder) const {
  if (!holder || holder == context_.membership.GetSelf().identity) return kOk;
  return Error{ErrorCode::kStaleEpoch,
               fmt::format("the events of call_id={} are for an earlier incarnation", call_id)};
}

EventOwner* WebhookService::GetOwner(const CallId& call_id) {
  if (const auto owner = owners_.find(call_id); owner != owners_.end()) return &owner->second;
  if (!CheckOwner(call_id, context_.membership.GetSelf().identity)) return nullptr;
  auto copy = copies_.extract(call_id);
  EventOwner& owner = owners_
                          .try_emplace(call_id, context_, call_id,
                                       copy ? std::optional(std::move(copy.mapped().state)) : std::nullopt)
                          .first->second;
  if (copy) owner.HandleReport({.departures = std::move(copy.mapped().notice.departures)}, {});
  return &owner;
}

Result<std::optional<CallEventState>> WebhookService::FetchCopy(const NodeIdentity& sender,
                                                                const FetchEventsRequest& request) {
  if (const Status status = CheckOwner(request.call_id, sender); !status) return status.GetError();
  if (IsLoading()) return Error{ErrorCode::kUnavailable, "the node is reading its webhook queues"};
  const auto copy = request.is_recovered ? copies_.end() : copies_.find(request.call_id);
  const CallEventState* state =
      copy != copies_.end() && copy->second.state.version.first > 0 ? &copy->second.state : nullptr;
  // An owner of release 0.2.0 would continue a recovered state, and notes no delivery.
  if (!request.first_event_index) {
    if (state != nullptr && state->log_id && queue_log_)
      queue_log_->InvalidateTerm(request.call_id, state->GetLogVersion());
    return state != nullptr ? std::optional(*state) : std::nullopt;
  }
  if (state == nullptr && queue_log_) state = queue_log_->FindRecoveredState(request.call_id);
  CallEventState page = state != nullptr ? CreateEventPage(*state, *request.first_event_index)
                                         : CallEventState{.is_recovered = true};
  // Distinguishes a copy from an owner of release 0.2.0 from a response of that release.
  page.is_uncommitted |= !page.log_id;
  if (queue_log_) page.delivered_versions = queue_log_->ListDeliveredVersions(request.call_id);
  if (const auto backlogs = backlogs_.find(request.call_id); backlogs != backlogs_.end()) {
    for (const auto& [id, backlog] : backlogs->second) page.held_backlog_ids.insert(id);
  }
  return std::optional(std::move(page));
}

Status WebhookService::RemoveRecoveredCopy(const NodeIdentity& sender,
                                           const RemoveRecoveredEventsRequest& request) {
  if (Status status = CheckOwner(request.call_id, sender); !status || !queue_log_) return status;
  if (request.is_delivered) queue_log_->AddDeliveredVersion(request.call_id, request.log_version);
  queue_log_->RemoveRecoveredState(request.call_id, request.log_version);
  if (queue_log_->FindRecoveredState(request.call_id) == nullptr) recovery_notices_.erase(request.call_id);
  return kOk;
}

Status WebhookService::StoreCopy(const NodeIdentity& sender, StoreEventsRequest request) {
  if (Status status = CheckOwner(request.call_id, sender); !status) return status;
  if (Status status = CheckHolder(request.call_id, request.holder); !status) return status;
  if (!request.state) {
    copies_.erase(request.call_id);
    ReleaseBacklogs(request.call_id, request.replayed_backlog_ids);
    if (queue_log_ && request.delivered_version)
      queue_log_->AddDeliveredVersion(request.call_id, *request.delivered_version);
    return kOk;
  }
  Copy& copy = copies_[request.call_id];
  copy.notice.owner = sender;
  if (copy.notice.departures.empty()) copy.notice.time = context_.scheduler.GetNow() + kNoticeInterval;
  Result<std::optional<CallEventState>> state = copy.pages.AddPage(*std::move(request.state));
  if (!state) return state.GetError();
  if (!*state) return kOk;
  copy.state = **std::move(state);
  ReleaseBacklogs(request.call_id, copy.state.replayed_backlog_ids);
  return kOk;
}

Status WebhookService::UpdateCopy(const NodeIdentity& sender, UpdateEventsRequest request) {
  if (Status status = CheckOwner(request.call_id, sender); !status) return status;
  const auto entry = copies_.find(request.call_id);
  const uint64_t kept_count = std::exchange(request.state.preceding_event_count, 0);
  if (entry == copies_.end() || entry->second.state.owner != sender ||
      entry->second.state.version != request.base_version ||
      entry->second.state.pending_events.size() < kept_count) {
    return Error{ErrorCode::kConflict,
                 fmt::format("the copy of call_id={} is not the base of the update", request.call_id)};
  }
  Copy& copy = entry->second;
  std::vector<WebhookEvent> events = std::move(copy.state.pending_events);
  events.erase(events.begin(), events.end() - static_cast<ptrdiff_t>(kept_count));
  std::ranges::move(request.state.pending_events, std::back_inserter(events));
  copy.state = std::move(request.state);
  copy.state.pending_events = std::move(events);
  ReleaseBacklogs(request.call_id, copy.state.replayed_backlog_ids);
  return kOk;
}

Result<std::optional<BacklogRecord>> WebhookService::FetchBacklog(const NodeIdentity& sender,
                                                                  const FetchBacklogRequest& request) const {
  if (const Status status = CheckOwner(request.call_id, sender); !status) return status.GetError();
  const auto backlogs = backlogs_.find(request.call_id);
  if (backlogs == backlogs_.end() || !backlogs->second.contains(request.backlog_id))
    return std::optional<BacklogRecord>();
  return std::optional(backlogs->second.at(request.backlog_id).CreatePage(request.first_index));
}

Result<uint64_t> WebhookService::StoreBacklog(const NodeIdentity& sender, StoreBacklogRequest request) {
  if (const Status status = CheckOwner(request.call_id, sender); !status) return status.GetError();
  if (const Status status = CheckHolder(request.call_id, request.holder); !status) return status.GetError();
  if (!owners_.contains(request.call_id))
    copies_.try_emplace(request.call_id,
                        Copy{.notice = {sender, context_.scheduler.GetNow() + kNoticeInterval}});
  BacklogRecord& backlog = backlogs_[request.call_id][request.page.id];
  const size_t written_count = backlog.is_committed ? backlog.inputs.size() : 0;
  if (backlog.AddPage(std::move(request.page)) && backlog.is_committed && queue_log_)
    queue_log_->WriteBacklog(request.call_id, backlog, written_count);
  return backlog.inputs.size();
}

void WebhookService::ReleaseBacklogs(const CallId& call_id, const std::set<WallTime>& replayed_ids) {
  const auto backlogs = backlogs_.extract(call_id);
  if (!backlogs || !queue_log_) return;
  for (const auto& [id, backlog] : backlogs.mapped()) {
    if (replayed_ids.contains(id)) {
      queue_log_->RemoveBacklog(call_id, id);
    } else if (backlog.is_committed) {
      queue_log_->RecoverBacklog(call_id, backlog);
      recovery_notices_[call_id] = {SelectController(context_.membership, call_id)};
    }
  }
}

void WebhookService::HandleMembershipChange() {
  const NodeIdentity& self = context_.membership.GetSelf().identity;
  for (auto entry = owners_.begin(); entry != owners_.end();) {
    if (CheckOwner(entry->first, self)) {
      (entry++)->second.HandleMembershipChange();
      continue;
    }
    const CallEventState* state = entry->second.FindState();
    const std::vector<Departure> departures = entry->second.GetUnappliedDepartures();
    if (state != nullptr || !departures.empty() || backlogs_.contains(entry->first))
      copies_[entry->first] = {state != nullptr ? *state : CallEventState(), {self, {}, departures}};
    entry = owners_.erase(entry);
  }
  const auto update_owner = [this](const CallId& call_id, Notice& notice) {
    const NodeIdentity owner = SelectController(context_.membership, call_id);
    if (std::exchange(notice.owner, owner) != owner) notice.time = context_.scheduler.GetNow();
  };
  for (auto& [call_id, copy] : copies_) update_owner(call_id, copy.notice);
  for (auto& [call_id, notice] : recovery_notices_) update_owner(call_id, notice);
}

WebhookService::Notice* WebhookService::FindNotice(const CallId& call_id, bool is_recovered) {
  if (is_recovered) return recovery_notices_.contains(call_id) ? &recovery_notices_.at(call_id) : nullptr;
  return copies_.contains(call_id) ? &copies_.at(call_id).notice : nullptr;
}

void WebhookService::SendDueNotice(const CallId& call_id, Notice& notice, bool is_recovered) {
  if (context_.scheduler.GetNow() < notice.time) return;
  notice.time = context_.scheduler.GetNow() + kNoticeInterval;
  context_.messenger.Call(notice.owner.id, EventCopyNotice{call_id, notice.departures, is_recovered},
                          kNoticeTimeout, guard_.Bind([this, call_id, is_recovered](const Status& status) {
                            Notice* sent_notice = FindNotice(call_id, is_recovered);
                            if (sent_notice == nullptr) return;
                            if (status) return sent_notice->departures.clear();
                            sent_notice->time = context_.scheduler.GetNow();
                          }));
}

bool WebhookService::IsLoading() const { return context_.scheduler.GetNow() < load_deadline_; }

void WebhookService::FinishLoading() {
  const std::optional<std::vector<CallId>> call_ids = queue_log_->FinishLoading();
  if (!call_ids) return;
  load_deadline_ = Timestamp::min();
  for (const CallId& call_id : *call_ids)
    recovery_notices_[call_id] = {SelectController(context_.membership, call_id)};
}

void WebhookService::WriteQueues() {
  if (context_.scheduler.GetNow() < next_write_time_) return;
  next_write_time_ = context_.scheduler.GetNow() + kQueueWriteInterval;
  std::map<CallId, const CallEventState*> states;
  for (const auto& [call_id, copy] : copies_) states[call_id] = &copy.state;
  for (const auto& [call_id, owner] : owners_) {
    if (const CallEventState* state = owner.FindState()) states[call_id] = state;
  }
  queue_log_->WriteStates(states);
}

void WebhookService::RunTick() {
  if (queue_log_) {
    FinishLoading();
    WriteQueues();
  }
  if (IsLoading() || context_.scheduler.GetNow() < takeover_time_) return;
  for (auto& [call_id, copy] : copies_) SendDueNotice(call_id, copy.notice, /*is_recovered=*/false);
  for (auto& [call_id, notice] : recovery_notices_) SendDueNotice(call_id, notice, /*is_recovered=*/true);
  size_t pending_event_count = 0;
  auto entry = owners_.upper_bound(last_served_call_id_);
  for (size_t remaining_count = owners_.size(); remaining_count > 0; --remaining_count) {
    if (entry == owners_.end()) entry = owners_.begin();
    if (context_.sender.HasCapacity()) last_served_call_id_ = entry->first;
    context_.call_count = owners_.size();
    const bool is_needed = entry->second.Advance();
    if (!is_needed && queue_log_ && entry->second.FindState()->next_sequence > 0)
      queue_log_->AddDeliveredVersion(entry->first, entry->second.FindState()->GetLogVersion());
    pending_event_count += entry->second.CountPendingEvents();
    entry = is_needed ? std::next(entry) : owners_.erase(entry);
  }
  context_.pending_event_count = pending_event_count;
}

}  // namespace ronde
