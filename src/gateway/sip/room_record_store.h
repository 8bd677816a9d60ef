#pragma once

#include <map>

#include "base/crypto/key_ring.h"
#include "gateway/sip/room_context.h"
#include "gateway/sip/room_record.h"

namespace ronde {

// One key per incarnation that has persisted a record. Its value is the NodeIdentity.
inline constexpr std::string_view kRecordOwnerPrefix = "/ronde/room-owners/v1/";
using OwnerLayout = FixedLayout<Fields<NodeIdentity, 2>>;

std::string GetRecordOwnerKey(const NodeIdentity& owner);
// The prefix of the records that `owner` has persisted.
std::string GetRecordPrefix(const NodeIdentity& owner);
std::string GetRoomRecordKey(const NodeIdentity& owner, ParticipantId participant_id);
// The key that names the owner of a room after a takeover. Its first owner has no claim.
std::string GetRoomClaimKey(ParticipantId participant_id);

struct RoomClaim {
  NodeIdentity owner;
  uint32_t term = 0;

  RONDE_SERIALIZE(owner, term)
};
using ClaimLayout = FixedLayout<Fields<RoomClaim, 2>, Fields<NodeIdentity, 2>>;

// Fails for another token key or format version.
Result<RoomRecord> DecryptRoomRecord(const MetadataEntry& entry, const KeyRing& token_key);

// Keeps an encrypted copy of each local room's record in the metadata store, for the case that the owner and
// both standbys fail together. A room's record is under the prefix of its owner, or of an earlier one until
// it has been moved. Writes are batched, retried in the background, and never delay an answer.
class RoomRecordStore {
 public:
  RoomRecordStore(const RoomContext& context, KeyRing token_key);

  void StoreRecord(const RoomRecord& record);
  void DeleteRecord(ParticipantId participant_id, bool deletes_claim);

  // Follows a claim. The next write for this room, a deletion too, also deletes the record of
  // `previous_owner`.
  void MoveRecord(const RoomRecord& record, const NodeIdentity& previous_owner);
  Result<RoomRecord> DecryptRecord(const MetadataEntry& entry) const;
  // After a change, each record must be stored again, so that it outlives the earlier key.
  uint32_t GetKeyVersion() const { return token_key_.GetVersion(); }

  // See RtpPortPool. The list outlives the incarnation. A read is repeated until it succeeds.
  void ReadAnnouncedPorts(std::function<void(std::vector<uint16_t>)> callback);
  void StoreAnnouncedPorts(std::vector<uint16_t> ports);

 private:
  struct PendingWrite {
    std::optional<std::string> value;
    uint64_t sequence_number = 0;
    bool deletes_claim = false;
    std::optional<NodeIdentity> previous_owner;
  };

  MetadataWrite CreateRecordWrite(const RoomRecord& record) const;
  MetadataWrite CreateOwnerWrite() const;
  void QueueWrite(ParticipantId participant_id, std::optional<std::string> value, bool deletes_claim = false);
  void ScheduleBatch();
  void SendBatch();

  const RoomContext& context_;
  const NodeIdentity self_;
  const KeyRing token_key_;
  std::map<ParticipantId, PendingWrite> pending_writes_;
  std::optional<std::vector<uint16_t>> pending_ports_;
  uint64_t last_sequence_number_ = 0;
  // Each batch rewrites the owner key on the condition of this revision, so one that is applied late fails.
  Revision owner_key_revision_ = 0;
  bool is_batch_in_flight_ = false;
  Timer batch_timer_;
  Timer port_write_timer_;
  std::optional<Timer> port_read_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
