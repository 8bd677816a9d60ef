#include "gateway/sip/room_record_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/crypto/aes_gcm.h"
#include "base/crypto/hmac.h"
#include "base/crypto/secure_random.h"
#include "base/record_format.h"

namespace ronde {
namespace {

// A value is the version, a nonce, the encrypted RoomRecord and the tag. The key is the associated data.
constexpr uint8_t kFormatVersion = 2;
constexpr uint8_t kFixedLayoutVersion = 1;
using RoomLayout = AdmissionLayout<Fields<RoomRecord, 14>, Fields<SipDialog, 8>, Fields<SipParty, 2>,
                                   Fields<SipUri, 4>, Fields<SipPeer, 3>, Fields<SocketAddress, 2>,
                                   Fields<SdpOrigin, 3>, Fields<SessionTimer, 2>, Fields<CameraClock, 2>>;
constexpr size_t kHeaderSize = 1 + AesGcm::kNonceSize;
// Between a node's transactions. A longer interval saves writes, and leaves a new room unpersisted for
// longer.
constexpr TimeDelta kBatchInterval = 100ms;
// A room takes up to three of a transaction's 128 operations, and etcd accepts requests of up to 1.5 MiB.
constexpr size_t kMaxBatchRoomCount = 40;
constexpr size_t kMaxBatchSize = 256 << 10;
// Reached only by calls that start and end while the metadata store is down.
constexpr size_t kMaxPendingWrites = 20'000;

constexpr TimeDelta kPortReadRetryDelay = 200ms;
// A change of the ports waits this long for a record's batch, which a batch of its own would delay.
constexpr TimeDelta kPortWriteDelay = 500ms;

struct AnnouncedPorts {
  std::vector<uint16_t> rtp_ports;

  RONDE_SERIALIZE(rtp_ports)
};
using AnnouncedPortsFormat = RecordFormat<AnnouncedPorts, 1>;

std::string GetAnnouncedPortsKey(NodeId node_id) {
  return fmt::format("/ronde/sip-ports/v1/{}", ToInteger(node_id));
}

AesGcm CreateCipher(std::string_view token_key) {
  const auto key = ComputeHmacSha256(AsBytes(token_key), AsBytes(std::string_view("room archive")));
  return AesGcm(ByteView(key).first(AesGcm::kKeySize));
}

AesGcm::Nonce ReadNonce(ByteView value) {
  AesGcm::Nonce nonce;
  std::ranges::copy(value.subspan(1, nonce.size()), nonce.begin());
  return nonce;
}

}  // namespace

std::string GetRecordOwnerKey(const NodeIdentity& owner) {
  return fmt::format("{}{}/{}", kRecordOwnerPrefix, ToInteger(owner.id), ToInteger(owner.incarnation));
}

std::string GetRecordPrefix(const NodeIdentity& owner) {
  return fmt::format("/ronde/room-records/v1/{}/{}/", ToInteger(owner.id), ToInteger(owner.incarnation));
}

std::string GetRoomRecordKey(const NodeIdentity& owner, ParticipantId participant_id) {
  return fmt::format("{}{}", GetRecordPrefix(owner), ToInteger(participant_id));
}

std::string GetRoomClaimKey(ParticipantId participant_id) {
  return fmt::format("/ronde/rooms/v1/{}", ToInteger(participant_id));
}

Result<RoomRecord> DecryptRoomRecord(const MetadataEntry& entry, const KeyRing& token_key) {
  Bytes value;
  const auto decrypt = [&](std::string_view key) {
    value.assign(entry.value.begin(), entry.value.end());
    return value.size() >= kHeaderSize &&
           (value.front() == kFormatVersion || value.front() == kFixedLayoutVersion) &&
           CreateCipher(key).DecryptInPlace(ReadNonce(value), AsBytes(entry.key),
                                            MutableByteView(value).subspan(kHeaderSize));
  };
  if (!token_key.VerifyWithAnyKey(decrypt)) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("key={} was not written with version<={} and this cluster's token key",
                             entry.key, kFormatVersion)};
  }
  const ByteView fields = ByteView(value).first(value.size() - AesGcm::kTagSize).subspan(kHeaderSize);
  return value.front() == kFormatVersion ? Deserialize<RoomRecord>(fields)
                                         : RoomLayout::Deserialize<RoomRecord>(fields);
}

RoomRecordStore::RoomRecordStore(const RoomContext& context, KeyRing token_key)
    : context_(context),
      self_(context.membership.GetSelf().identity),
      token_key_(std::move(token_key)),
      batch_timer_(context.scheduler, [this] { SendBatch(); }),
      port_write_timer_(context.scheduler, [this] { ScheduleBatch(); }) {}

void RoomRecordStore::StoreRecord(const RoomRecord& record) {
  QueueWrite(record.GetId(), CreateRecordWrite(record).value);
}

void RoomRecordStore::DeleteRecord(ParticipantId participant_id, bool deletes_claim) {
  QueueWrite(participant_id, std::nullopt, deletes_claim);
}

void RoomRecordStore::MoveRecord(const RoomRecord& record, const NodeIdentity& previous_owner) {
  StoreRecord(record);
  if (const auto write = pending_writes_.find(record.GetId());
      write != pending_writes_.end() && previous_owner != self_)
    write->second.previous_owner = previous_owner;
}

MetadataWrite RoomRecordStore::CreateRecordWrite(const RoomRecord& record) const {
  const std::string key = GetRoomRecordKey(self_, record.GetId());
  Bytes value = GenerateSecureBytes(kHeaderSize);
  value.front() = kFormatVersion;
  AppendBytes(value, Serialize(record));
  value.resize(value.size() + AesGcm::kTagSize);
  CreateCipher(token_key_.GetCurrentKey())
      .EncryptInPlace(ReadNonce(value), AsBytes(key), MutableByteView(value).subspan(kHeaderSize));
  return {key, std::string(AsText(value))};
}

MetadataWrite RoomRecordStore::CreateOwnerWrite() const {
  return {GetRecordOwnerKey(self_), std::string(AsText(OwnerLayout::Serialize(self_)))};
}

Result<RoomRecord> RoomRecordStore::DecryptRecord(const MetadataEntry& entry) const {
  return DecryptRoomRecord(entry, token_key_);
}

void RoomRecordStore::QueueWrite(ParticipantId participant_id, std::optional<std::string> value,
                                 bool deletes_claim) {
  if (pending_writes_.size() >= kMaxPendingWrites && !pending_writes_.contains(participant_id))
    return context_.counters.Increment("sip_archive_dropped_writes");
  PendingWrite& write = pending_writes_[participant_id];
  write = {std::move(value), ++last_sequence_number_, deletes_claim, write.previous_owner};
  ScheduleBatch();
}

void RoomRecordStore::ReadAnnouncedPorts(std::function<void(std::vector<uint16_t>)> callback) {
  context_.metadata_store.ExecuteTransaction(
      {.reads = {{GetAnnouncedPortsKey(self_.id)}}},
      guard_.Bind([this, callback = std::move(callback)](const Result<MetadataResponse>& response) {
        if (!response)
          return port_read_timer_
              .emplace(context_.scheduler, [this, callback] { ReadAnnouncedPorts(callback); })
              .StartAfter(kPortReadRetryDelay);
        if (response->reads.front().empty()) return callback({});
        const MetadataEntry& entry = response->reads.front().front();
        const Result<AnnouncedPorts> ports = AnnouncedPortsFormat::Decode(entry.value, entry.key);
        if (!ports) spdlog::warn("replacing the list of announced RTP ports: {}", ports.GetError().message);
        callback(ports ? ports->rtp_ports : std::vector<uint16_t>());
      }));
}

void RoomRecordStore::StoreAnnouncedPorts(std::vector<uint16_t> ports) {
  pending_ports_ = std::move(ports);
  port_write_timer_.StartNoLaterThan(context_.scheduler.GetNow() + kPortWriteDelay);
}

void RoomRecordStore::ScheduleBatch() {
  if (!is_batch_in_flight_ && !batch_timer_.IsRunning()) batch_timer_.StartAfter({});
}

void RoomRecordStore::SendBatch() {
  if (pending_writes_.empty() && (!pending_ports_ || port_write_timer_.IsRunning())) return;
  const std::string owner_key = GetRecordOwnerKey(self_);
  MetadataTransaction transaction{
      .conditions = {MakeRegisteredCondition(self_), {owner_key, owner_key_revision_}},
      .writes = {CreateOwnerWrite()},
      .reads = {{owner_key}},
      .priority = MetadataPriority::kBackground};
  std::map<ParticipantId, uint64_t> sent_writes;
  size_t batch_size = 0;
  for (const auto& [participant_id, write] : pending_writes_) {
    if (sent_writes.size() == kMaxBatchRoomCount || batch_size >= kMaxBatchSize) break;
    sent_writes[participant_id] = write.sequence_number;
    transaction.writes.push_back({GetRoomRecordKey(self_, participant_id), write.value});
    if (write.value) batch_size += write.value->size();
    if (write.previous_owner)
      transaction.writes.push_back({GetRoomRecordKey(*write.previous_owner, participant_id)});
    if (write.deletes_claim) transaction.writes.push_back({GetRoomClaimKey(participant_id)});
  }
  if (pending_ports_) {
    MetadataWrite& write = transaction.writes.emplace_back(MetadataWrite{GetAnnouncedPortsKey(self_.id)});
    if (!pending_ports_->empty()) write.value = AnnouncedPortsFormat::Encode({*pending_ports_});
  }
  is_batch_in_flight_ = true;
  context_.counters.Increment("sip_archive_transactions");
  context_.metadata_store.ExecuteTransaction(
      std::move(transaction),
      guard_.Bind([this, sent_writes = std::move(sent_writes),
                   sent_ports = pending_ports_](const Result<MetadataResponse>& response) {
        is_batch_in_flight_ = false;
        batch_timer_.StartAfter(kBatchInterval);
        if (!response) return;
        const std::vector<MetadataEntry>& stored = response->reads.front();
        const Revision revision = stored.empty() ? 0 : stored.front().revision;
        // An unanswered batch has rewritten the owner key.
        if (std::exchange(owner_key_revision_, revision) != revision && !response->conditions_held)
          batch_timer_.StartAfter({});
        if (!response->conditions_held) return;
        if (pending_ports_ == sent_ports) pending_ports_.reset();
        for (const auto& [participant_id, sequence_number] : sent_writes) {
          if (pending_writes_.at(participant_id).sequence_number == sequence_number)
            pending_writes_.erase(participant_id);
        }
      }));
}

}  // namespace ronde
