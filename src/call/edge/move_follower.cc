#include "call/edge/move_follower.h"

#include "call/protocol/breakout_id.h"
#include "call/protocol/cell_placement.h"
#include "call/protocol/control_plane_error.h"

namespace ronde {
namespace {

// Outlasts the failover of the destination's controller.
constexpr TimeDelta kAttemptTimeout = 3s;
// A client that is disconnected after this time resumes, and so follows the move again.
constexpr TimeDelta kMoveTimeout = 60s;
constexpr BackoffPolicy kRetryPolicy{.initial_delay = 100ms, .max_delay = 1s};
// No move is followed twice, so only further requests prolong a path.
constexpr int kMaxForwardingCount = 256;

}  // namespace

MoveFollower::MoveFollower(const EdgeContext& context, Admission origin, const Forwarding& forwarding,
                           Callbacks callbacks)
    : context_(context),
      callbacks_(std::move(callbacks)),
      deadline_(context.scheduler.GetNow() + kMoveTimeout),
      admission_(std::move(origin)),
      backoff_(kRetryPolicy) {
  Participant& participant = admission_.participant;
  is_member_ = participant.entry_right == EntryRight::kMember;
  // Two nodes may follow the move, one of them for a connection that its client has left. The later
  // generation stays, in whichever order they commit.
  if (participant.session_number != 0) {
    const JoinSequence previous = participant.join_sequence.value_or(JoinSequence());
    participant.join_sequence = {
        previous.IsFollower() ? previous.client_id : ToInteger(participant.id) | JoinSequence::kFollowerBit,
        participant.generation};
    participant.origin_time = participant.GetOriginTime();
  }
  participant.join_generation = participant.generation;
  participant.session_number = 0;
  participant.is_dialling = participant.has_joined_waiting = false;
  participant.join_time = context.scheduler.GetWallTime();
  participant.turn_time = {};
  admission_.composite_time_limit = {};
  admission_.composite_time_lead = {};
  FollowForwarding(forwarding);
}

void MoveFollower::FollowForwarding(const Forwarding& forwarding) {
  path_.emplace_back(std::exchange(admission_.call_id, forwarding.destination), forwarding.source_sequence);
  uint64_t& move_number = admission_.participant.move_number = forwarding.move_number;
  // Concurrent moves can form a cycle, since each has read its destination before the other's commit.
  for (const auto& [call_id, source_sequence] : path_) {
    if (call_id == forwarding.destination) move_number = std::max(move_number, source_sequence);
  }
  admission_.participant.permissions = forwarding.permissions;
  admission_.participant.entry_right = EntryRight::kInvited;
  attempt_timer_.StartAfter({});
}

void MoveFollower::ResolveHome() {
  if (context_.remote_cells == nullptr) return CommitJoin();
  RequestCellPlacement(*context_.remote_cells, admission_.call_id, /*may_redirect=*/false, guard_,
                       [this](const Result<std::optional<CellPlacement>>& placement) {
                         placement ? CommitJoin() : HandleOutcome(placement.GetError());
                       });
}

// A stream's ID derives from its participant's, so a new ID keeps the previous call from subscribing to it.
void MoveFollower::CommitJoin() {
  admission_.participant.id = GenerateParticipantId(context_.scheduler);
  NewSession session = callbacks_.create_session(admission_);
  pending_join_ = callbacks_.get_call(admission_.call_id)
                      .CommitJoin(std::move(session), kAttemptTimeout,
                                  std::bind_front(&MoveFollower::HandleOutcome, this));
}

void MoveFollower::HandleOutcome(const Result<JoinOutcome>& outcome) {
  const bool is_transient = !outcome && (outcome.GetError().code == ErrorCode::kUnavailable ||
                                         outcome.GetError().code == ErrorCode::kTimeout);
  if (is_transient && context_.scheduler.GetNow() < deadline_)
    return attempt_timer_.StartAfter(backoff_.TakeDelay(context_.scheduler));
  if (outcome && outcome->forwarding && ++forwarding_count_ < kMaxForwardingCount)
    return FollowForwarding(*outcome->forwarding);
  // The tenant's limit applies to the previous call too.
  // kInvalidArgument: the destination's ID names an unknown region.
  const bool is_refused =
      outcome ? outcome->eviction && !outcome->forwarding && outcome->eviction != DepartureReason::kTenantFull
              : outcome.GetError().code == ErrorCode::kInvalidArgument;
  // A main call decides for its breakouts too.
  if (is_refused && !path_.empty() && !IsBreakoutOf(path_.back().first, admission_.call_id)) {
    std::tie(admission_.call_id, admission_.participant.move_number) = std::move(path_.back());
    path_.pop_back();
    // No host has asked for this join.
    admission_.participant.entry_right =
        is_member_ && path_.empty() ? EntryRight::kMember : EntryRight::kGuest;
    context_.counters.Increment("edge_refused_moves");
    return attempt_timer_.StartAfter({});
  }
  if (outcome && !outcome->eviction) {
    outcome->ApplyTo(admission_.participant);
    context_.counters.Increment("edge_followed_moves");
  }
  const auto on_finished = callbacks_.on_finished;
  on_finished(admission_, outcome);
}

}  // namespace ronde
