#pragma once

#include <map>

#include "base/crypto/key_ring.h"
#include "call/protocol/dialog_messages.h"
#include "gateway/sip/room_record.h"

namespace ronde {

// Converts between a RoomRecord and the StoredDialog of its session, and has the changes of this node's
// dialogs committed. An update is repeated until it is committed, and never delays a response to the room.
class DialogStore {
 public:
  DialogStore(const EdgeContext& context, KeyRing token_key)
      : context_(context), token_key_(std::move(token_key)) {}

  // A record has the room's SRTP keys, so it is stored under the token key.
  std::string EncryptRecord(const RoomRecord& record) const;
  // Fails for another token key, session or format version.
  Result<RoomRecord> DecryptRecord(const CallId& call_id, ParticipantId participant_id,
                                   std::string_view ciphertext) const;
  // After a change, each record must be stored again, so that it outlives the earlier key.
  uint32_t GetKeyVersion() const { return token_key_.GetVersion(); }

  // `on_committed` runs once this or a later update is committed, unless another callback has replaced it.
  void StoreRecord(const RoomRecord& record, std::function<void()> on_committed = {});
  // For a dialog that has ended without a leave.
  void DeleteDialog(const CallId& call_id, ParticipantId participant_id, uint32_t term);

 private:
  void QueueUpdate(UpdateDialogRequest request);
  void SendUpdate(ParticipantId participant_id);

  const EdgeContext& context_;
  const KeyRing token_key_;
  // Each has a request in flight or a retry scheduled.
  std::map<ParticipantId, UpdateDialogRequest> updates_;
  std::map<ParticipantId, std::function<void()>> commit_callbacks_;  // Each has an entry in `updates_`.
  CallbackGuard guard_;
};

}  // namespace ronde
