#include "gateway/sip/room_handover.h"

namespace ronde {
namespace {

// A standby that has not claimed the room by then may have failed. The room has no video meanwhile.
constexpr TimeDelta kReleaseInterval = 300ms;
// Outlasts a successor's attempts with a room that refuses its re-INVITE, and ends before the drain does.
constexpr TimeDelta kHandoverTimeout = 14s;

}  // namespace

RoomHandover::RoomHandover(const RoomContext& context, RoomRecord& record, RoomMedia& media,
                           RequestSender send_request, RecordCallback on_released,
                           std::function<void(bool)> on_finished)
    : context_(context),
      record_(record),
      media_(media),
      send_request_(std::move(send_request)),
      on_released_(std::move(on_released)),
      on_finished_(std::move(on_finished)),
      release_timer_(context.scheduler, [this] { ReleaseRecord(); }),
      timeout_timer_(context.scheduler, [this] { Finish(false); }) {
  timeout_timer_.StartAfter(kHandoverTimeout);
  media.BeginHandover();
  media.GetConnection().StopSending(guard_.Bind([this] { ReleaseRecord(); }));
}

void RoomHandover::ReleaseRecord() {
  media_.UpdateRecord();
  if (on_released_) {
    std::exchange(on_released_, nullptr)(record_);
    return release_timer_.StartAfter(kReleaseInterval);
  }
  std::vector<NodeIdentity> candidates = record_.standbys;
  for (const NodeRecord* node : RankStandbys(context_.membership, record_.GetId())) {
    if (std::ranges::count(candidates, node->identity) == 0) candidates.push_back(node->identity);
  }
  std::erase_if(candidates, [this](const NodeIdentity& node) {
    return context_.membership.IsRevoked(node) || context_.membership.IsUnschedulable(node.id);
  });
  if (candidates.empty()) return Finish(false);
  context_.messenger.Send(candidates[release_count_++ % candidates.size()].id,
                          RoomCopyMessage{record_, /*is_released=*/true});
  release_timer_.StartAfter(kReleaseInterval);
}

void RoomHandover::ForwardKeypadState() {
  has_keypad_change_ = true;
  if (!successor_) return;
  context_.messenger.Send(*successor_, RoomKeypadMessage{record_.dialog.call_id, record_.dialog.remote.tag,
                                                         media_.GetKeypadState()});
}

void RoomHandover::RelayRequest(NodeId successor, SipMessage request,
                                std::function<void(const SipMessage&)> on_response) {
  release_timer_.Stop();
  if (std::exchange(successor_, successor) != successor && has_keypad_change_) ForwardKeypadState();
  // A BYE of this node must not be out of order.
  record_.dialog.local_sequence_number =
      std::max(record_.dialog.local_sequence_number, request.sequence_number);
  // The room encodes the keyframe after it has read the re-INVITE, so the successor gets it a round trip
  // sooner.
  if (request.method == "INVITE") {
    media_.GetConnection().RequestKeyframe(SipStreamKind::kVideo);
    if (record_.floor.holder == FloorState::Holder::kClient)
      media_.GetConnection().RequestKeyframe(SipStreamKind::kSlides);
  }
  send_request_(std::move(request), [on_response = std::move(on_response), finish = guard_.Bind([this] {
                  Finish(true);
                })](const SipMessage& response) mutable {
    on_response(response);
    if (response.IsSuccess() || response.method == "BYE" || response.status == 481) finish();
  });
}

void RoomHandover::Finish(bool is_successful) {
  release_timer_.Stop();
  timeout_timer_.Stop();
  if (on_finished_) std::exchange(on_finished_, nullptr)(is_successful);
}

}  // namespace ronde
