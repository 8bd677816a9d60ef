#include "call/controller/breakout_watcher.h"

#include "call/protocol/breakout_id.h"
#include "call/protocol/controller_link.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr TimeDelta kPollInterval = 1s;
// A client repeats a refused join within this time.
constexpr TimeDelta kJoinRepeatInterval = 3s;

// A room cannot resume by itself, so its next call replaces the resume that a failed node has prevented.
bool MayRedial(const ControllerContext& context, const SessionRecord& session) {
  return session.dialog && (session.dialog->term > 0 || context.membership.IsRevoked(session.dialog->owner));
}

}  // namespace

BreakoutPresence DescribeBreakout(const ControllerContext& context, const BreakoutPresenceRequest& request,
                                  const CallRecord& record, const PresenceTracker& presence) {
  const WallTime now = context.scheduler.GetWallTime();
  BreakoutPresence response{.has_head = record.head.sequence != 0};
  for (const std::string& identity : request.identities) {
    if (const auto series = presence.GetRefusedJoins().FindSeries(identity, now);
        series && series->first_time <= request.max_join_time)
      response.has_connected_participant |= now - series->last_time <= kJoinRepeatInterval;
    const SessionRecord* session = record.FindSession(identity);
    if (session == nullptr || session->is_moved) {
      const auto move = record.settings.moves.find(identity);
      if (move != record.settings.moves.end() && !move->second.has_returned)
        response.destinations[identity] = move->second.destination;
    } else if (record.IsAdmitted(*session) && !presence.HasLeft(session->id)) {
      const std::optional<Timestamp> loss_time = presence.GetPresence(session->id).loss_time;
      // Without a report, a connected session has just joined, and a lost one is inherited.
      const WallTime join_time = presence.FindJoinTime(session->id).value_or(loss_time ? WallTime() : now);
      if (session->origin_time.value_or(join_time) > request.max_join_time) continue;
      response.has_connected_participant |= !loss_time;
      if (loss_time && now - presence.ToWallTime(*loss_time) <= kResumeTimeout &&
          MayRedial(context, *session))
        response.lost_rooms.insert(identity);
      if (loss_time)
        response.loss_age =
            std::min(response.loss_age.value_or(TimeDelta::max()), now - presence.ToWallTime(*loss_time));
    }
  }
  return response;
}

bool IsPromptRejoin(const ControllerContext& context, const CallRecord& record,
                    const PresenceTracker& presence, const std::string& identity) {
  const SessionRecord* session = record.FindSession(identity);
  if (session == nullptr || !session->origin_time) return false;
  const bool is_redial = MayRedial(context, *session);
  WallTime loss_time;
  if (session->timeout) {
    loss_time = session->timeout->loss_time;
  } else {
    const PresenceTracker::Presence state = presence.GetPresence(session->id);
    if (!state.loss_time) return true;
    loss_time = state.is_inherited && !(is_redial && presence.IsTakeoverPrompt())
                    ? record.head.presence_time
                    : presence.ToWallTime(*state.loss_time);
  }
  return std::chrono::abs(context.scheduler.GetWallTime() - loss_time) <=
         (is_redial ? kResumeTimeout : kRejoinTimeout);
}

BreakoutWatcher::BreakoutWatcher(const ControllerContext& context, const CallId& call_id,
                                 std::function<void()> on_changed)
    : context_(context), call_id_(call_id), on_changed_(std::move(on_changed)), tasks_(context.scheduler) {}

BreakoutWatcher::IdentitiesByCall BreakoutWatcher::ListMovedIdentities(const CallRecord& record,
                                                                       uint64_t end_sequence) const {
  IdentitiesByCall identities;
  for (const auto& [identity, destination] : record.settings.ListDestinations()) {
    if (IsBreakoutOf(destination, call_id_) && record.settings.moves.at(identity).sequence < end_sequence)
      identities[destination].insert(identity);
  }
  return identities;
}

void BreakoutWatcher::RunMaintenance(IdentitiesByCall identities, WallTime max_join_time) {
  if (tasks_.GetTaskCount() > 0) return;
  const Timestamp now = context_.scheduler.GetNow();
  if (identities.empty()) {
    poll_time_ = silence_time_ = loss_time_ = std::nullopt;
    has_connected_participant_ = false;
    lost_rooms_.clear();
    return;
  }
  if (poll_time_ && now - *poll_time_ < kPollInterval) return;
  if (!std::exchange(poll_time_, now)) silence_time_ = now;
  tasks_.AddTask(PollBreakouts(std::move(identities), max_join_time), [this](bool is_complete) {
    if (is_complete) answered_poll_time_ = poll_time_;
    silence_time_ = is_complete ? std::nullopt : std::optional(silence_time_.value_or(*poll_time_));
    on_changed_();
  });
}

Task<bool> BreakoutWatcher::PollBreakouts(IdentitiesByCall identities, WallTime max_join_time) {
  using Answer = std::pair<CallId, Result<BreakoutPresence>>;
  const Membership& membership = context_.membership;
  std::set<std::pair<CallId, std::string>> visited;
  std::set<std::string> lost_rooms;
  std::optional<Timestamp> loss_time;
  bool has_connected_participant = false;
  bool is_complete = true;
  while (!identities.empty()) {
    Channel<Answer> answers;
    const size_t request_count = identities.size();
    for (auto& [call_id, call_identities] : std::exchange(identities, {})) {
      const NodeId node_id = FindCallController(membership, call_id).id;
      BreakoutPresenceRequest request{call_id, std::move(call_identities), max_join_time};
      if (membership.IsRemote(node_id)) request.send_time = context_.scheduler.GetWallTime();
      context_.messenger.Call(
          node_id, request, BreakoutPresenceRequest::kTimeout + 2 * membership.GetRoundTrip(node_id),
          [breakout_id = call_id,
           callback = answers.CreateCallback()](Result<BreakoutPresence> response) mutable {
            callback(Answer(breakout_id, std::move(response)));
          });
    }
    for (size_t index = 0; index < request_count; ++index) {
      const Answer answer = co_await answers.Receive();
      const Result<BreakoutPresence>& response = answer.second;
      is_complete &= static_cast<bool>(response);
      if (!response) continue;
      if (!response->has_head && membership.GetRemoteNodes() != nullptr)
        membership.GetRemoteNodes()->RefreshHome(answer.first);
      has_connected_participant |= response->has_connected_participant;
      if (response->has_connected_participant) presence_time_ = context_.scheduler.GetWallTime();
      lost_rooms.insert(response->lost_rooms.begin(), response->lost_rooms.end());
      if (response->loss_age)
        loss_time = std::max(loss_time, std::optional(context_.scheduler.GetNow() - *response->loss_age));
      for (const auto& [identity, destination] : response->destinations) {
        if (IsBreakoutOf(destination, call_id_) && visited.emplace(destination, identity).second)
          identities[destination].insert(identity);
      }
    }
  }
  loss_time_ = loss_time;
  lost_rooms_ = std::move(lost_rooms);
  has_connected_participant_ = has_connected_participant;
  co_return is_complete;
}

bool BreakoutWatcher::IsPresenceKnown() const {
  return poll_time_ && (!silence_time_ || context_.scheduler.GetNow() - *silence_time_ >= kResumeGracePeriod);
}

bool BreakoutWatcher::IsPresenceKnownSince(Timestamp time) const {
  return IsPresenceKnown() && (silence_time_ || answered_poll_time_ >= time);
}

bool BreakoutWatcher::HasRecentLoss(TimeDelta timeout) const {
  const std::optional<Timestamp> time = std::max(loss_time_, silence_time_);
  return !poll_time_ || (time && context_.scheduler.GetNow() - *time < timeout);
}

}  // namespace ronde
