#include "gateway/sip/room_replicator.h"

#include <tuple>

#include "gateway/sip/dialog_store.h"

namespace ronde {
namespace {

constexpr size_t kRoomStandbyCount = 2;
// After a takeover, an update waits this long, so that it follows the claims and renditions of a zone's loss.
constexpr TimeDelta kTakeoverUpdateDelay = 2s;

}  // namespace

RoomReplicator::RoomReplicator(const RoomContext& context, RoomRecord& record)
    : context_(context),
      record_(record),
      min_update_time_(context.scheduler.GetNow() + (record.term > 0 ? kTakeoverUpdateDelay : 0s)) {}

bool RoomReplicator::UpdateVersion() {
  Bytes state = Serialize(
      std::tuple(record_.remote_sdp, record_.dialog.remote_target, record_.dialog.next_hop,
                 record_.session_timer.interval, record_.origin.version, record_.is_self_muted,
                 record_.is_camera_off, record_.admission.participant.turn_time,
                 record_.floor.holder == FloorState::Holder::kClient, context_.dialog_store.GetKeyVersion()));
  if (state == durable_state_) return false;
  durable_state_ = std::move(state);
  ++record_.version;
  return true;
}

StoredDialog RoomReplicator::CreateDialog() {
  UpdateVersion();
  return {.owner = context_.membership.GetSelf().identity,
          .version = record_.version,
          .ciphertext = context_.dialog_store.EncryptRecord(record_)};
}

void RoomReplicator::ReplicateRecord() {
  needs_update_ |= UpdateVersion();
  if (context_.scheduler.GetNow() >= min_update_time_ && std::exchange(needs_update_, false))
    context_.dialog_store.StoreRecord(record_);
  UpdateStandbys();
  for (const NodeIdentity& standby : record_.standbys)
    context_.messenger.Send(standby.id, RoomCopyMessage{record_});
}

void RoomReplicator::ReplicateDurably(std::function<void()> on_durable) {
  durability_guard_.CancelCallbacks();
  const std::function<void()> finish = durability_guard_.Bind([this, on_durable = std::move(on_durable)] {
    durability_guard_.CancelCallbacks();
    on_durable();
  });
  UpdateVersion();
  needs_update_ = false;
  UpdateStandbys();
  context_.dialog_store.StoreRecord(record_, finish);
  const auto pending_count = std::make_shared<size_t>(record_.standbys.size());
  for (const NodeIdentity& standby : record_.standbys) {
    context_.messenger.Call(standby.id, RoomCopyRequest{record_}, kControlChannelLifetime,
                            [pending_count, finish](const Status& status) {
                              if (status && --*pending_count == 0) finish();
                            });
  }
}

void RoomReplicator::UpdateStandbys() {
  std::vector<NodeIdentity>& standbys = record_.standbys;
  std::erase_if(standbys, [this](const NodeIdentity& node) {
    return context_.membership.IsRevoked(node) || context_.membership.IsUnschedulable(node.id) ||
           node == context_.membership.GetSelf().identity;
  });
  if (standbys.size() < kRoomStandbyCount) {
    for (const NodeRecord* node : RankStandbys(context_.membership, record_.GetId())) {
      if (standbys.size() < kRoomStandbyCount && std::ranges::count(standbys, node->identity) == 0)
        standbys.push_back(node->identity);
    }
  }
}

void RoomReplicator::DeleteRecord(bool has_left) {
  for (const NodeIdentity& standby : record_.standbys)
    context_.messenger.Send(standby.id, RoomEnded{record_.GetId(), record_.term});
  if (!has_left) context_.dialog_store.DeleteDialog(record_.admission.call_id, record_.GetId(), record_.term);
}

}  // namespace ronde
