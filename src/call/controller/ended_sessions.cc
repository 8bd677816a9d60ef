#include "call/controller/ended_sessions.h"

#include "call/controller/settings_cache.h"
#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// The margin covers a token that another connection of the participant got before its node learned of the
// end.
constexpr TimeDelta kRecordLifetime = kResumeTokenLifetime + 10min;
// Beyond it, the oldest session is dropped and counted.
constexpr size_t kMaxSessionCount = 250'000;
constexpr size_t kMaxBatchSize = 5'000;
// A node that has started may control a call at once. After a failure, the successor has its copy.
constexpr TimeDelta kCopyDelayAfterAddition = 20ms;
constexpr TimeDelta kCopyDelayAfterViewChange = 2s;
constexpr TimeDelta kCopyTimeout = 10s;
constexpr TimeDelta kRetryDelay = 5s;

}  // namespace

EndedSessions::EndedSessions(const ControllerContext& context)
    : context_(context),
      copy_timer_(context.scheduler, [this] { SendCopies(); }),
      retry_timer_(context.scheduler, [this] { RetryCopies(); }),
      copy_handler_(context.messenger.RegisterRequestHandler<EndedSessionsCopy>(
          [this](const MessageSender&, const EndedSessionsCopy& copy, const auto& responder) {
            for (const EndedSession& session : copy.sessions) InsertSession(session);
            responder(kOk);
          })),
      membership_observer_(context.membership.AddObserver(
          {.on_node_added = [this](const NodeRecord&) { ScheduleCopies(kCopyDelayAfterAddition); },
           .on_view_changed =
               [this] {
                 has_view_changed_ = true;
                 ScheduleCopies(kCopyDelayAfterViewChange);
               }})) {}

void EndedSessions::AddSession(const CallId& call_id, ParticipantId participant_id) {
  InsertSession({call_id, participant_id, context_.scheduler.GetWallTime() + kRecordLifetime});
  changed_call_ids_.insert(call_id);
  ScheduleCopies({});
}

void EndedSessions::InsertSession(const EndedSession& session) {
  if (!participant_ids_.insert(session.participant_id).second) return;
  const auto call = calls_.try_emplace(session.call_id).first;
  call->second.sessions.emplace_back(session.participant_id, session.expiry_time);
  insertion_order_.push_back(call);
  RemoveOldSessions();
}

void EndedSessions::RemoveOldSessions() {
  while (!insertion_order_.empty()) {
    const auto call = insertion_order_.front();
    const auto [participant_id, expiry_time] = call->second.sessions.front();
    if (expiry_time > context_.scheduler.GetWallTime()) {
      if (insertion_order_.size() <= kMaxSessionCount) return;
      context_.counters.Increment("controller_dropped_ended_sessions");
    }
    participant_ids_.erase(participant_id);
    insertion_order_.pop_front();
    call->second.sessions.erase(call->second.sessions.begin());
    ++call->second.first_index;
    if (call->second.sessions.empty()) calls_.erase(call);
  }
}

void EndedSessions::ScheduleCopies(TimeDelta delay) {
  if (!calls_.empty()) copy_timer_.StartNoLaterThan(context_.scheduler.GetNow() + delay);
}

void EndedSessions::SendCopies() {
  RemoveOldSessions();
  if (std::exchange(has_view_changed_, false)) {
    for (const auto& [call_id, call] : calls_) changed_call_ids_.insert(call_id);
  }
  std::map<NodeIdentity, Batch> batches;
  for (const CallId& call_id : std::exchange(changed_call_ids_, {})) {
    const auto entry = calls_.find(call_id);
    if (entry == calls_.end()) continue;
    CallSessions& call = entry->second;
    auto holders = RankNodesByHash(context_.membership.GetSchedulableNodes(), call_id);
    holders.resize(std::min(holders.size(), kSettingsCopyCount));
    std::map<NodeIdentity, size_t> previous_end_indexes = std::exchange(call.copied_end_indexes, {});
    for (const NodeRecord* holder : holders) {
      if (holder->identity == context_.membership.GetSelf().identity) continue;
      const size_t end_index = call.copied_end_indexes[holder->identity] =
          call.first_index + call.sessions.size();
      for (size_t index = std::max(previous_end_indexes[holder->identity], call.first_index);
           index < end_index; ++index) {
        Batch& batch = batches[holder->identity];
        if (batch.copy.sessions.size() == kMaxBatchSize)
          SendBatch(holder->identity, std::exchange(batch, {}));
        const auto& [participant_id, expiry_time] = call.sessions[index - call.first_index];
        batch.copy.sessions.push_back({call_id, participant_id, expiry_time});
        if (batch.call_ids.empty() || batch.call_ids.back() != call_id) batch.call_ids.push_back(call_id);
      }
    }
  }
  for (const auto& [holder, batch] : batches) SendBatch(holder, batch);
}

void EndedSessions::SendBatch(NodeIdentity holder, const Batch& batch) {
  const auto handle_response = [this, holder, call_ids = batch.call_ids](const Status& status) {
    if (status) return;
    for (const CallId& call_id : call_ids) failed_copies_.emplace(call_id, holder);
    retry_timer_.StartNoLaterThan(context_.scheduler.GetNow() + kRetryDelay);
  };
  context_.messenger.Call(holder.id, batch.copy, kCopyTimeout, guard_.Bind(handle_response));
}

void EndedSessions::RetryCopies() {
  for (const auto& [call_id, holder] : std::exchange(failed_copies_, {})) {
    if (const auto call = calls_.find(call_id); call != calls_.end()) {
      call->second.copied_end_indexes.erase(holder);
      changed_call_ids_.insert(call_id);
    }
  }
  SendCopies();
}

}  // namespace ronde
