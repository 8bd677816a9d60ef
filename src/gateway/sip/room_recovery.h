#pragma once

#include "gateway/sip/room_record_store.h"

namespace ronde {

// Finds the persisted rooms of revoked nodes that no standby has claimed, and gives their records to new
// standbys. Two nodes of the cluster do this, after each change of the membership.
class RoomRecovery {
 public:
  RoomRecovery(const RoomContext& context, const RoomRecordStore& record_store);

 private:
  bool IsResponsible() const;
  void ScheduleScan(TimeDelta delay);
  void ScanOwners();
  void RecoverRooms(const NodeIdentity& owner, const std::string& start_after);
  void ReadClaims(const NodeIdentity& owner, const std::vector<MetadataEntry>& entries);
  // `claim_entries` is the result of reading the room's claim.
  void HandleClaim(const NodeIdentity& owner, RoomRecord record,
                   const std::vector<MetadataEntry>& claim_entries);
  void RestoreRecord(const NodeIdentity& owner, RoomRecord record);
  void DeleteKey(const std::string& key);

  const RoomContext& context_;
  const RoomRecordStore& record_store_;
  Timer scan_timer_;
  Registration membership_observer_;
  CallbackGuard guard_;
};

}  // namespace ronde
