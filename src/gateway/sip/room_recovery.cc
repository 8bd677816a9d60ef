#include "gateway/sip/room_recovery.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// The standbys, whose copies are newer, claim their rooms in this time. It delays the rooms that have none.
constexpr TimeDelta kScanDelay = 250ms;
// While records only wait to be moved by their new owners. After a zone loss, each scan reads 15 MB.
constexpr TimeDelta kCleanupScanDelay = 3s;
// Of the nodes that scan, and of those that receive one record. One of them may have failed just now.
constexpr size_t kRedundancy = 2;
constexpr int kPageSize = 64;

}  // namespace

RoomRecovery::RoomRecovery(const RoomContext& context, const RoomRecordStore& record_store)
    : context_(context),
      record_store_(record_store),
      scan_timer_(context.scheduler, [this] { ScanOwners(); }),
      membership_observer_(context.membership.AddObserver(
          {.on_node_revoked = [this](const NodeIdentity&) { ScheduleScan(kScanDelay); }})) {
  ScheduleScan(kScanDelay);
}

bool RoomRecovery::IsResponsible() const {
  const auto nodes = RankNodesByHash(context_.membership.GetSchedulableNodes(), kRecordOwnerPrefix);
  return std::ranges::count(nodes | std::views::take(kRedundancy), context_.membership.GetSelf().identity,
                            &NodeRecord::identity) > 0;
}

void RoomRecovery::ScheduleScan(TimeDelta delay) {
  scan_timer_.StartNoLaterThan(context_.scheduler.GetNow() + delay);
}

// The scan repeats until no revoked owner has a key.
void RoomRecovery::ScanOwners() {
  if (!IsResponsible()) return;
  context_.metadata_store.ExecuteTransaction(
      {.reads = {{std::string(kRecordOwnerPrefix), true}}},
      guard_.Bind([this](const Result<MetadataResponse>& response) {
        if (!response) return ScheduleScan(kScanDelay);
        for (const MetadataEntry& entry : response->reads.front()) {
          const Result<NodeIdentity> owner = OwnerLayout::Deserialize<NodeIdentity>(AsBytes(entry.value));
          if (owner && context_.membership.IsRevoked(*owner)) RecoverRooms(*owner, "");
        }
      }));
}

void RoomRecovery::RecoverRooms(const NodeIdentity& owner, const std::string& start_after) {
  context_.metadata_store.ExecuteTransaction(
      {.reads = {{GetRecordPrefix(owner), true, start_after, kPageSize}}},
      guard_.Bind([this, owner, start_after](const Result<MetadataResponse>& response) {
        if (!response) return ScheduleScan(kScanDelay);
        const std::vector<MetadataEntry>& entries = response->reads.front();
        // A revoked owner cannot write, so its prefix stays empty.
        if (entries.empty() && start_after.empty()) return DeleteKey(GetRecordOwnerKey(owner));
        ReadClaims(owner, entries);
        std::ssize(entries) == kPageSize ? RecoverRooms(owner, entries.back().key)
                                         : ScheduleScan(kCleanupScanDelay);
      }));
}

void RoomRecovery::ReadClaims(const NodeIdentity& owner, const std::vector<MetadataEntry>& entries) {
  MetadataTransaction transaction;
  std::vector<RoomRecord> records;
  for (const MetadataEntry& entry : entries) {
    Result<RoomRecord> record = record_store_.DecryptRecord(entry);
    if (!record) {
      spdlog::warn("deleting a persisted room: {}", record.GetError().message);
      DeleteKey(entry.key);
      continue;
    }
    transaction.reads.push_back({GetRoomClaimKey(record->GetId())});
    records.push_back(*std::move(record));
  }
  if (records.empty()) return;
  context_.metadata_store.ExecuteTransaction(
      std::move(transaction), guard_.Bind([this, owner, records = std::move(records)](
                                              const Result<MetadataResponse>& response) mutable {
        if (!response) return ScheduleScan(kScanDelay);
        for (size_t index = 0; index < records.size(); ++index)
          HandleClaim(owner, std::move(records[index]), response->reads.at(index));
      }));
}

void RoomRecovery::HandleClaim(const NodeIdentity& owner, RoomRecord record,
                               const std::vector<MetadataEntry>& claim_entries) {
  const std::string key = GetRoomRecordKey(owner, record.GetId());
  if (claim_entries.empty()) {
    const bool has_ended = record.claim_revision != 0;
    return has_ended ? DeleteKey(key) : RestoreRecord(owner, std::move(record));
  }
  const Result<RoomClaim> claim = ClaimLayout::Deserialize<RoomClaim>(AsBytes(claim_entries.front().value));
  if (!claim || claim->owner == owner) return RestoreRecord(owner, std::move(record));
  // An owner moves only its predecessor's record, so that of an owner before it can remain.
  const MetadataCondition is_superseded{GetRoomRecordKey(claim->owner, record.GetId()), 0,
                                        MetadataCondition::Comparison::kNotEqual};
  context_.metadata_store.ExecuteTransaction(
      {.conditions = {is_superseded}, .writes = {{key}}, .priority = MetadataPriority::kBackground},
      guard_.Bind([this, owner, claim_owner = claim->owner,
                   record = std::move(record)](const Result<MetadataResponse>& response) mutable {
        if ((!response || !response->conditions_held) && context_.membership.IsRevoked(claim_owner))
          RestoreRecord(owner, std::move(record));
      }));
}

void RoomRecovery::RestoreRecord(const NodeIdentity& owner, RoomRecord record) {
  ScheduleScan(kScanDelay);
  record.DiscardOutdatedState(context_.scheduler.GetWallTime());
  const auto nodes =
      RankNodesByHash(context_.membership.GetSchedulableNodes(), GetRoomRecordKey(owner, record.GetId()));
  for (const NodeRecord* node : nodes | std::views::take(kRedundancy))
    context_.messenger.Send(node->identity.id, RestoreRoomMessage{owner, record});
}

void RoomRecovery::DeleteKey(const std::string& key) {
  context_.metadata_store.ExecuteTransaction({.writes = {{key}}, .priority = MetadataPriority::kBackground},
                                             guard_.Bind([this](const Result<MetadataResponse>& response) {
                                               if (!response) ScheduleScan(kScanDelay);
                                             }));
}

}  // namespace ronde
