#pragma once

#include <map>

#include "base/io/backoff.h"
#include "call/protocol/dialog_messages.h"
#include "gateway/sip/room_context.h"
#include "gateway/sip/room_record.h"
#include "gateway/sip/rtp_port_pool.h"
#include "gateway/sip/unmatched_answers.h"

namespace ronde {

// What an owner has last sent to a standby.
struct RoomCopy {
  RoomRecord record;
  NodeIdentity owner;
  Timestamp receive_time;
};

// The copies of a node's previous incarnation.
struct RoomHandoff {
  std::vector<RoomCopy> copies;
  SentDials sent_dials;
  PortQuarantine rtp_ports;
};

// Takes over the rooms of other nodes. Each takeover is a ClaimDialog command, and continues the dialog that
// its outcome returns. A node claims a room once it has reserved ports, if the call's controller asks it to,
// or without waiting for that if it has a copy whose owner is revoked, or has released or offered the room.
class RoomStandby {
 public:
  // `relay_node` is the owner that has released the room, if one has.
  using TakeOverCallback = std::function<void(RoomRecord record, std::optional<NodeIdentity> relay_node,
                                              RtpPortPool::Reservation ports)>;

  RoomStandby(const RoomContext& context, RoomHandoff& handoff, TakeOverCallback take_over);
  ~RoomStandby();

  size_t GetRecordCount() const { return rooms_.size(); }

 private:
  // It is repeated until its outcome is known, because it may have made this node the owner.
  struct Claim {
    uint64_t id = 0;
    Timestamp start_time;
    RtpPortPool::Reservation ports;
    Backoff backoff;
    NodeIdentity controller;
    uint32_t attempt_count = 0;
  };
  struct Room {
    CallId call_id;
    // The latest that this node knows of.
    NodeIdentity owner;
    uint32_t term = 0;
    bool is_released = false;
    std::optional<Timestamp> orphan_time;  // When `owner` was found revoked.
    std::optional<RoomCopy> copy;
    std::optional<Claim> claim;
    bool is_offered = false;  // See `RoomCopyMessage`.
  };

  // Returns null if the room has a later term.
  Room* UpdateRoom(const CallId& call_id, ParticipantId participant_id, const NodeIdentity& owner,
                   uint32_t term);
  void StoreCopy(RoomCopy copy, bool is_released, bool is_offered = false);
  void HandleOrphan(const OrphanedDialogMessage& message);
  void PrepareTakeovers();
  bool IsFirstStandby(const RoomCopy& copy) const;
  // True for an offered room until its owner has released it or is revoked.
  bool IsServedByOwner(const Room& room) const;
  bool IsClaimDue(Room& room);
  void ClaimDueRooms();
  // Returns false if the room should be left to a node that has ports.
  bool StartClaim(ParticipantId participant_id, Room& room, bool needs_ports);
  void SendClaim(ParticipantId participant_id, Room& room);
  // Returns a function that returns null unless the room's current attempt to claim it is still the latest.
  std::function<Room*()> CreateAttemptLookup(ParticipantId participant_id, const Claim& claim);
  void RetryClaim(ParticipantId participant_id, Claim& claim);
  // For a successful claim of an offered room, whose owner is still sending.
  void RequestRelease(ParticipantId participant_id, Room& room, const ClaimOutcome& outcome);
  void HandleOutcome(ParticipantId participant_id, Room& room, const ClaimOutcome& outcome);
  // Returns the later of the copy and the committed record, in the term of `dialog`.
  Result<RoomRecord> CreateRecord(ParticipantId participant_id, Room& room, const StoredDialog& dialog) const;
  void SendBye(RoomRecord& record) const;

  const RoomContext& context_;
  RoomHandoff& handoff_;
  const TakeOverCallback take_over_;
  std::map<ParticipantId, Room> rooms_;
  Timer claim_timer_;
  Timer preparation_timer_;
  Timer expiry_timer_;
  std::vector<Registration> registrations_;
  CallbackGuard guard_;
};

}  // namespace ronde
