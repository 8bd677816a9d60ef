#include "call/controller/ended_sessions.h"

#include "base/hash.h"
#include "base/serialization.h"
#include "call/controller/settings_cache.h"
#include "call/protocol/pin_identity.h"
#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// The margin covers a token that another connection of the participant got before its node learned of the
// end.
constexpr TimeDelta kRecordLifetime = kResumeTokenLifetime + 10min;
// Beyond it, the oldest session is dropped and counted.
constexpr size_t kMaxSessionCount = 250'000;
constexpr uint64_t kMaxLogSize = 256 * kMaxSessionCount;
constexpr size_t kMaxBatchSize = 5'000;
// A node that has started may control a call at once. After a failure, the successor has its copy.
constexpr TimeDelta kCopyDelayAfterAddition = 20ms;
constexpr TimeDelta kCopyDelayAfterViewChange = 2s;
constexpr TimeDelta kCopyTimeout = 10s;
constexpr TimeDelta kRetryDelay = 5s;
// Resumes wait this long for a slow disk. A session that is read later closes its connection then.
constexpr TimeDelta kLoadTimeout = 500ms;

uint64_t ComputeIdentityHash(const CallId& call_id, const std::string& identity) {
  return ComputeHash(AsBytes(call_id + '/' + identity)) | 1;
}

// A PIN's caller has a new identity in each session. The empty call ID keeps its hash apart from those of
// identities, so that its join ends no session.
std::optional<uint64_t> ComputePinCallerHash(const CallId& call_id, const std::string& identity) {
  const std::optional<uint32_t> caller_hash = ReadCallerHash(identity);
  if (!caller_hash) return std::nullopt;
  return ComputeIdentityHash({}, call_id + '/' + std::to_string(*caller_hash));
}

}  // namespace

EndedSessions::EndedSessions(const ControllerContext& context)
    : context_(context),
      copy_timer_(context.scheduler, [this] { SendCopies(); }),
      retry_timer_(context.scheduler, [this] { RetryCopies(); }),
      copy_handler_(context.messenger.RegisterRequestHandler<EndedSessionsCopy>(
          [this](const MessageSender&, const EndedSessionsCopy& copy, const auto& responder) {
            for (const EndedSession& session : copy.sessions) StoreSession(session);
            responder(kOk);
          })),
      membership_observer_(context.membership.AddObserver(
          {.on_node_added = [this](const NodeRecord&) { ScheduleCopies(kCopyDelayAfterAddition); },
           .on_view_changed =
               [this] {
                 has_view_changed_ = true;
                 ScheduleCopies(kCopyDelayAfterViewChange);
               }})),
      load_deadline_(context.scheduler.GetNow() + kLoadTimeout) {
  if (context.disk != nullptr)
    log_.emplace(context.scheduler, *context.disk, ".sessions", kMaxLogSize,
                 std::bind_front(&EndedSessions::LoadSession, this));
}

bool EndedSessions::IsLoading() const {
  return log_ && log_->IsLoading() && context_.scheduler.GetNow() < load_deadline_;
}

void EndedSessions::AddSession(const CallId& call_id, ParticipantId participant_id) {
  StoreSession({call_id, {participant_id, context_.scheduler.GetWallTime() + kRecordLifetime}});
  CopyCall(call_id);
}

void EndedSessions::AddJoin(const CallId& call_id, const Participant& participant) {
  StoreJoin(call_id, participant, ComputeIdentityHash(call_id, participant.identity));
  if (const std::optional<uint64_t> hash = ComputePinCallerHash(call_id, participant.identity))
    StoreJoin(call_id, participant, *hash);
}

void EndedSessions::StoreJoin(const CallId& call_id, const Participant& participant, uint64_t identity_hash) {
  const WallTime now = context_.scheduler.GetWallTime();
  SessionEnd join{participant.id, now + kRecordLifetime, identity_hash, participant.join_time};
  if (const auto entry = latest_joins_.find(join.identity_hash); entry != latest_joins_.end()) {
    const SessionEnd& latest = entry->second;
    if (latest.participant_id == participant.id) return;
    // The cluster clock has stepped back since that join, or this one has replaced it although it was later.
    if (participant.generation == 1 && (latest.join_time > now || HasEnded(latest.participant_id)))
      join.join_time = std::max(join.join_time, latest.join_time + 1us);
    if (join.join_time <= latest.join_time) return;
  }
  StoreSession({call_id, join});
  CopyCall(call_id);
}

bool EndedSessions::IsRefused(const CallId& call_id, const Participant& participant) const {
  if (HasEnded(participant.id)) return true;
  if (participant.generation == 1) return false;
  const auto latest = latest_joins_.find(ComputeIdentityHash(call_id, participant.identity));
  return latest != latest_joins_.end() && latest->second.participant_id != participant.id &&
         participant.join_time < latest->second.join_time;
}

bool EndedSessions::IsKnownSession(const CallId& call_id, const Participant& participant) const {
  if (HasEnded(participant.id)) return true;
  const auto latest = latest_joins_.find(ComputeIdentityHash(call_id, participant.identity));
  return latest != latest_joins_.end() && latest->second.participant_id == participant.id;
}

bool EndedSessions::HasOtherJoin(const CallId& call_id, const Participant& participant) const {
  const auto latest = latest_joins_.find(ComputePinCallerHash(call_id, participant.identity)
                                             .value_or(ComputeIdentityHash(call_id, participant.identity)));
  return latest != latest_joins_.end() && latest->second.participant_id != participant.id;
}

void EndedSessions::StoreSession(const EndedSession& session) {
  if (InsertSession(session) && log_) log_->AppendRecord(Serialize(session), session.end.expiry_time);
}

// The call's holders may have changed, or lost their disks.
void EndedSessions::LoadSession(ByteView record) {
  const Result<EndedSession> session = Deserialize<EndedSession>(record);
  if (session && InsertSession(*session)) CopyCall(session->call_id);
}

void EndedSessions::CopyCall(const CallId& call_id) {
  changed_call_ids_.insert(call_id);
  ScheduleCopies({});
}

bool EndedSessions::InsertSession(const EndedSession& session) {
  const SessionEnd& end = session.end;
  if (end.identity_hash == 0) {
    if (!participant_ids_.insert(end.participant_id).second) return false;
  } else if (const auto [latest, is_new] = latest_joins_.try_emplace(end.identity_hash, end); !is_new) {
    if (end.join_time <= latest->second.join_time) return false;
    latest->second = end;
  }
  const auto call = calls_.try_emplace(session.call_id).first;
  call->second.sessions.push_back(end);
  insertion_order_.push_back(call);
  RemoveOldSessions();
  return true;
}

void EndedSessions::RemoveOldSessions() {
  while (!insertion_order_.empty()) {
    const auto call = insertion_order_.front();
    const SessionEnd end = call->second.sessions.front();
    if (end.expiry_time > context_.scheduler.GetWallTime()) {
      if (insertion_order_.size() <= kMaxSessionCount) return;
      context_.counters.Increment("controller_dropped_ended_sessions");
    }
    if (end.identity_hash == 0) participant_ids_.erase(end.participant_id);
    const auto latest = latest_joins_.find(end.identity_hash);
    if (latest != latest_joins_.end() && latest->second.join_time == end.join_time)
      latest_joins_.erase(latest);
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
        batch.copy.sessions.push_back({call_id, call.sessions[index - call.first_index]});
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
