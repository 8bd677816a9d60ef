#pragma once

#include <set>

#include "gateway/sip/room_context.h"
#include "gateway/sip/room_record.h"

namespace ronde {

// Keeps a room's record on two standby nodes, and replaces a standby that does not answer.
class RoomReplicator {
 public:
  // Maintains `record.standbys`. `on_stored` runs after each acknowledgement.
  RoomReplicator(const RoomContext& context, RoomRecord& record, std::function<void()> on_stored);

  // Call after each change of the record, and about once a second.
  void ReplicateRecord();
  // Writes the record to the `RoomRecordStore`, unless it has not changed in a way that a takeover depends
  // on.
  void PersistRecord();
  // True once two standbys have a copy, or all other nodes of a smaller cluster.
  bool IsReplicated() const;
  // Tells the standbys that the call has ended, and deletes the persisted record and the claim.
  void DeleteRecord();
  // After a handover: deletes only this incarnation's stored copy.
  void AbandonRecord();

 private:
  // Returns the new standbys.
  std::vector<NodeIdentity> AddStandbys();
  void SendRecord(const NodeIdentity& standby);

  const RoomContext& context_;
  RoomRecord& record_;
  const std::function<void()> on_stored_;
  std::set<NodeIdentity> confirmed_standbys_;
  std::set<NodeIdentity> failed_standbys_;
  std::optional<Bytes> persisted_state_;
  uint32_t persisted_key_version_ = 0;
  CallbackGuard guard_;
};

}  // namespace ronde
