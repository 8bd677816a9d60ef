// The methods of RoomSession that pass a room to another node, in a drain or a relocation.

#include <spdlog/spdlog.h>

#include "gateway/sip/room_session.h"

namespace ronde {
namespace {

// After this long, an offer goes to the other standby. The first may have no ports.
constexpr TimeDelta kOfferInterval = 1s;

}  // namespace

bool RoomSession::CanStartHandover() const {
  return state_ == State::kEstablished && !pending_ack_ && !is_reinvite_pending_ && !eviction_ &&
         !move_follower_ && !is_superseded_ && (!dial_ || HasJoined()) && context_.membership.HasLease();
}

bool RoomSession::StartHandover(RoomHandover::RecordCallback on_released) {
  if (!CanStartHandover()) return false;
  ReplicateRecord();
  if (record_.standbys.empty()) return false;
  state_ = State::kHandingOver;
  handover_.emplace(context_, record_, media_, std::bind_front(&RoomSession::SendRequest, this),
                    std::move(on_released), std::bind_front(&RoomSession::FinishHandover, this));
  return true;
}

bool RoomSession::Relocate() {
  const Timestamp now = context_.scheduler.GetNow();
  if (state_ == State::kHandingOver || (offer_time_ && now - *offer_time_ < kOfferInterval)) return true;
  if (!CanStartHandover() || !record_.admission.MayRelocate(context_.scheduler.GetWallTime())) return false;
  ReplicateRecord();
  if (record_.standbys.empty()) return false;
  offer_time_ = now;
  context_.messenger.Send(record_.standbys[offer_count_++ % record_.standbys.size()].id,
                          RoomCopyMessage{.record = record_, .is_offered = true});
  return true;
}

void RoomSession::HandleReleaseRequest(const ReleaseRoomRequest& request,
                                       const std::function<void(Result<RoomRecord>)>& responder) {
  if (state_ == State::kEnded || request.call_id != record_.admission.call_id ||
      request.session_number != record_.admission.participant.session_number)
    return responder(Error{ErrorCode::kNotFound, "the room's session has ended"});
  if (!StartHandover(responder))
    return responder(Error{ErrorCode::kUnavailable, "the room cannot be released now"});
  record_.admission.RecordRelocation(context_.scheduler.GetWallTime());
}

void RoomSession::FinishHandover(bool is_successful) {
  if (state_ != State::kHandingOver) return;
  // A successor uses the same relay node, and may have reached the room without this node.
  const bool may_have_moved = handover_->HasSuccessor() && SelectRelayNode();
  has_moved_ = is_successful || may_have_moved;
  if (!has_moved_) {
    SendBye("no other node took the call over: dial again");
    replicator_.DeleteRecord(/*has_left=*/false);
  }
  spdlog::info("room released call_id={} participant_id={} has_successor={}", record_.admission.call_id,
               ToInteger(record_.GetId()), is_successful);
  state_ = State::kEnded;
  end_timer_.StartAfter({});
}

}  // namespace ronde
