#pragma once

#include <map>

#include "gateway/sip/room_context.h"
#include "gateway/sip/room_record.h"
#include "gateway/sip/rtp_port_pool.h"

namespace ronde {

// The copies of a node's previous incarnation. A restore of the metadata store revokes all holders at once.
struct RoomHandoff {
  std::vector<RestoreRoomMessage> rooms;
};

// Holds the records of other nodes' rooms. When an owner is revoked, each of its standbys in turn tries a
// compare-and-swap of the room's claim, for many rooms at once. The winner takes over. The others keep their
// copy and treat the winner as the owner, so the room survives the winner's failure too. A standby claims
// only the rooms for which it has reserved ports.
class RoomStandby {
 public:
  // `relay_node` is the owner that has released the room, if one has.
  using TakeOverCallback = std::function<void(RoomRecord record, std::optional<NodeIdentity> relay_node,
                                              RtpPortPool::Reservation ports)>;

  RoomStandby(const RoomContext& context, RoomHandoff& handoff, TakeOverCallback take_over);
  ~RoomStandby();

  size_t GetRecordCount() const { return replicas_.size(); }

 private:
  struct Replica {
    RoomRecord record;
    NodeIdentity owner;
    Timestamp receive_time;
    // The local time to which `record.composite_time` corresponds.
    Timestamp composite_update_time;
    bool is_claiming = false;
    std::optional<RtpPortPool::Reservation> port_reservation;  // Only while `is_claiming`.
    std::optional<Timestamp> orphan_time;                      // When `owner` was found revoked.
    std::optional<NodeIdentity> releasing_owner;
    Timestamp next_forward_time;
    size_t forward_count = 0;
  };
  struct ClaimBatch {
    std::map<ParticipantId, Revision> revisions;  // Expected of the claims.
    std::vector<MetadataWrite> writes;
  };

  Status StoreRecord(const NodeIdentity& owner, RoomRecord record);
  void HandleRelease(const NodeIdentity& owner, RoomRecord record);
  void RestoreRecord(RestoreRoomMessage message);
  // Returns by how much the cluster generation has risen since `node` registered.
  uint32_t CountRestoresSince(const NodeIdentity& node) const;
  bool IsClaimDue(Replica& replica);
  void AdvanceCompositeTime(Replica& replica) const;
  // Leaves a room for which this node has no ports to others. Returns false if none is expected to claim it.
  bool ForwardRecord(Replica& replica);
  void ClaimOrphanedRooms();
  void SendClaims(ClaimBatch batch);
  // `response` is the claim's key after the transaction, or null if that failed.
  void HandleClaimResult(ParticipantId participant_id, Revision expected_revision,
                         const std::vector<MetadataEntry>* response);

  const RoomContext& context_;
  RoomHandoff& handoff_;
  const TakeOverCallback take_over_;
  std::map<ParticipantId, Replica> replicas_;
  Timer claim_timer_;
  Timer expiry_timer_;
  Registration store_handler_;
  Registration restore_handler_;
  Registration release_handler_;
  Registration end_handler_;
  Registration membership_observer_;
  CallbackGuard guard_;
};

}  // namespace ronde
