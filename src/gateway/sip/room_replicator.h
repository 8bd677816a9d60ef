#pragma once

#include "call/protocol/dialog_messages.h"
#include "gateway/sip/room_context.h"
#include "gateway/sip/room_record.h"

namespace ronde {

// Has the lasting changes of a room's record committed, and caches the whole record on two standby nodes.
// The cache adds what changes with each packet, and a takeover works without it.
class RoomReplicator {
 public:
  // Maintains `record.standbys` and `record.version`.
  RoomReplicator(const RoomContext& context, RoomRecord& record);

  // Returns what the join commits.
  StoredDialog CreateDialog();
  // Call after each change of a joined room's record, and about once a second.
  void ReplicateRecord();
  // Replaces that call for a change that the room is told of. `on_durable` runs once the change is committed,
  // or each standby has it, unless this method is called again first.
  void ReplicateDurably(std::function<void()> on_durable);
  // The record belongs to another call now, which may lack its latest changes.
  void HandleMove() { durable_state_.clear(); }
  // The dialog has ended. Without `has_left`, no leave deletes it.
  void DeleteRecord(bool has_left);

 private:
  // Returns true if a takeover depends on a change since the last call.
  bool UpdateVersion();
  void UpdateStandbys();

  const RoomContext& context_;
  RoomRecord& record_;
  const Timestamp min_update_time_;
  Bytes durable_state_;
  bool needs_update_ = false;
  CallbackGuard durability_guard_;
};

}  // namespace ronde
