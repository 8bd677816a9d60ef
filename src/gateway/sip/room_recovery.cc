#include "gateway/sip/room_recovery.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "cluster/membership/rendezvous_hash.h"
#include "media/model/composite_time.h"

namespace ronde {
namespace {

// The standbys, whose copies are newer, claim their rooms in this time. It delays the rooms that have none.
constexpr TimeDelta kScanDelay = 250ms;
// Of the nodes that scan, and of those that receive one record. One of them may have failed just now.
constexpr size_t kRedundancy = 2;
constexpr int kPageSize = 64;

}  // namespace

RoomRecovery::RoomRecovery(const RoomContext& context, const RoomRecordStore& record_store)
    : context_(context),
      record_store_(record_store),
      scan_timer_(context.scheduler, [this] { ScanOwners(); }),
      membership_observer_(context.membership.AddObserver(
          {.on_node_revoked = [this](const NodeIdentity&) { ScheduleScan(); }})) {
  ScheduleScan();
}

bool RoomRecovery::IsResponsible() const {
  const auto nodes = RankNodesByHash(context_.membership.GetSchedulableNodes(), kRecordOwnerPrefix);
  return std::ranges::count(nodes | std::views::take(kRedundancy), context_.membership.GetSelf().identity,
                            &NodeRecord::identity) > 0;
}

void RoomRecovery::ScheduleScan() { scan_timer_.StartNoLaterThan(context_.scheduler.GetNow() + kScanDelay); }

// The scan repeats until no revoked owner has a key.
void RoomRecovery::ScanOwners() {
  if (!IsResponsible()) return;
  context_.metadata_store.ExecuteTransaction(
      {.reads = {{std::string(kRecordOwnerPrefix), true}}},
      guard_.Bind([this](const Result<MetadataResponse>& response) {
        if (!response) return ScheduleScan();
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
        if (!response) return ScheduleScan();
        const std::vector<MetadataEntry>& entries = response->reads.front();
        // A revoked owner cannot write, so its prefix stays empty.
        if (entries.empty() && start_after.empty()) return DeleteKey(GetRecordOwnerKey(owner));
        for (const MetadataEntry& entry : entries) RestoreRecord(owner, entry);
        std::ssize(entries) == kPageSize ? RecoverRooms(owner, entries.back().key) : ScheduleScan();
      }));
}

void RoomRecovery::RestoreRecord(const NodeIdentity& owner, const MetadataEntry& entry) {
  Result<RoomRecord> record = record_store_.DecryptRecord(entry);
  if (!record) {
    spdlog::warn("deleting a persisted room: {}", record.GetError().message);
    return DeleteKey(entry.key);
  }
  // The stored values are old. Composites follow the cluster's clock, so the room has seen no later frame.
  const CaptureTime now(context_.scheduler.GetWallTime().time_since_epoch());
  const CaptureTime stored_time = record->composite_time.value_or(CaptureTime());
  record->composite_time = AlignCompositeTime(std::max(stored_time, now), GetCompositeRung(stored_time));
  record->reported_video_status.clear();
  record->standbys.clear();
  record->sent_streams.clear();
  const auto nodes = RankNodesByHash(context_.membership.GetSchedulableNodes(), entry.key);
  for (const NodeRecord* node : nodes | std::views::take(kRedundancy))
    context_.messenger.Send(node->identity.id, RestoreRoomMessage{owner, *record});
}

void RoomRecovery::DeleteKey(const std::string& key) {
  context_.metadata_store.ExecuteTransaction({.writes = {{key}}},
                                             guard_.Bind([this](const Result<MetadataResponse>& response) {
                                               if (!response) ScheduleScan();
                                             }));
}

}  // namespace ronde
