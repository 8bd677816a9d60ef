#pragma once

#include "gateway/sip/room_archive.h"

namespace ronde {

// Finds the archived rooms of revoked nodes that no standby has claimed, and gives their records to new
// standbys. Two nodes of the cluster do this, after each change of the membership.
class RoomRecovery {
 public:
  RoomRecovery(const RoomContext& context, const RoomArchive& archive);

 private:
  bool IsResponsible() const;
  void ScheduleScan();
  void ScanOwners();
  void RecoverRooms(const NodeIdentity& owner, const std::string& start_after);
  void RestoreRecord(const NodeIdentity& owner, const MetadataEntry& entry);
  void DeleteKey(const std::string& key);

  const RoomContext& context_;
  const RoomArchive& archive_;
  Timer scan_timer_;
  Registration membership_observer_;
  CallbackGuard guard_;
};

}  // namespace ronde
