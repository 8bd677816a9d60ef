#include "gateway/sip/room_replicator.h"

#include <tuple>

#include "gateway/sip/room_record_store.h"

namespace ronde {
namespace {

constexpr size_t kStandbyCount = 2;
// A shorter timeout answers a call sooner when a standby has just failed, and replaces more healthy ones.
constexpr TimeDelta kStoreTimeout = 500ms;
// Failures after which the search waits for the next `ReplicateRecord`, and starts again.
constexpr size_t kMaxFailedStandbys = 8;

// A successor can do without the changes of the other fields.
Bytes SerializeDurableState(const RoomRecord& record) {
  const Participant& participant = record.admission.participant;
  return Serialize(std::tuple(record.remote_sdp, record.dialog.remote_target, record.dialog.next_hop,
                              record.session_timer.interval, record.origin.version,
                              participant.session_number, participant.is_dialling));
}

}  // namespace

RoomReplicator::RoomReplicator(const RoomContext& context, RoomRecord& record,
                               std::function<void()> on_stored)
    : context_(context), record_(record), on_stored_(std::move(on_stored)) {
  if (record.term > 0) persisted_state_ = SerializeDurableState(record);  // The standby has moved it.
}

void RoomReplicator::PersistRecord() {
  Bytes state = SerializeDurableState(record_);
  if (state == persisted_state_ && persisted_key_version_ == context_.record_store.GetKeyVersion()) return;
  persisted_key_version_ = context_.record_store.GetKeyVersion();
  persisted_state_ = std::move(state);
  context_.record_store.StoreRecord(record_);
}

void RoomReplicator::ReplicateRecord() {
  std::erase_if(record_.standbys, [this](const NodeIdentity& node) {
    return context_.membership.IsRevoked(node) || context_.membership.IsUnschedulable(node.id) ||
           node == context_.membership.GetSelf().identity;
  });
  if (record_.standbys.size() < kStandbyCount) failed_standbys_.clear();
  AddStandbys();
  for (const NodeIdentity& standby : record_.standbys) SendRecord(standby);
}

bool RoomReplicator::IsReplicated() const {
  const size_t copy_count = std::ranges::count_if(
      record_.standbys, [this](const NodeIdentity& node) { return confirmed_standbys_.contains(node); });
  return copy_count >= kStandbyCount || copy_count + 1 >= context_.membership.GetSchedulableNodes().size();
}

void RoomReplicator::DeleteRecord() {
  guard_.CancelCallbacks();
  for (const NodeIdentity& standby : record_.standbys)
    context_.messenger.Send(standby.id, RoomEnded{record_.GetId()});
  if (persisted_state_) context_.record_store.DeleteRecord(record_.GetId(), /*deletes_claim=*/true);
}

void RoomReplicator::AbandonRecord() {
  guard_.CancelCallbacks();
  context_.record_store.DeleteRecord(record_.GetId(), /*deletes_claim=*/false);
}

std::vector<NodeIdentity> RoomReplicator::AddStandbys() {
  std::vector<NodeIdentity> added;
  if (record_.standbys.size() >= kStandbyCount || failed_standbys_.size() >= kMaxFailedStandbys) return added;
  for (const NodeRecord* node : RankStandbys(context_.membership, record_.GetId())) {
    if (failed_standbys_.contains(node->identity) || std::ranges::count(record_.standbys, node->identity) > 0)
      continue;
    record_.standbys.push_back(added.emplace_back(node->identity));
    if (record_.standbys.size() == kStandbyCount) break;
  }
  return added;
}

void RoomReplicator::SendRecord(const NodeIdentity& standby) {
  context_.messenger.Call(standby.id, StoreRoomRequest{record_}, kStoreTimeout,
                          guard_.Bind([this, standby](const Status& status) {
                            if (status) {
                              confirmed_standbys_.insert(standby);
                              return on_stored_();
                            }
                            confirmed_standbys_.erase(standby);
                            if (std::erase(record_.standbys, standby) == 0) return;
                            failed_standbys_.insert(standby);
                            for (const NodeIdentity& replacement : AddStandbys()) SendRecord(replacement);
                          }));
}

}  // namespace ronde
