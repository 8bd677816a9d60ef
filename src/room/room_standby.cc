#include "room/room_standby.h"

#include <fmt/format.h>

#include "cluster/rendezvous_hash.h"
#include "media/composite_time.h"

namespace ronde {
namespace {

constexpr std::string_view kClaimPrefix = "/ronde/rooms/v1/";
constexpr TimeDelta kClaimRetryDelay = 100ms;
// An owner refreshes its records each second. After this long, the room has hung up or has other standbys.
constexpr TimeDelta kRecordLifetime = 60s;
// Longer than `kRecordLifetime`, so that no standby still uses a claim that two sweeps found abandoned.
constexpr TimeDelta kSweepInterval = 5min;
constexpr size_t kMaxSweptClaims = 128;

struct Claim {
  NodeIdentity owner;
  uint32_t term = 0;

  RONDE_SERIALIZE(owner, term)
};

}  // namespace

std::string GetRoomClaimKey(ParticipantId participant_id) {
  return fmt::format("{}{}", kClaimPrefix, ToInteger(participant_id));
}

RoomStandby::RoomStandby(const RoomContext& context, std::function<void(RoomRecord)> take_over)
    : context_(context),
      take_over_(std::move(take_over)),
      claim_timer_(context.scheduler, [this] { ClaimOrphanedRooms(); }),
      expiry_timer_(context.scheduler,
                    [this] {
                      std::erase_if(replicas_, [now = context_.scheduler.GetNow()](const auto& entry) {
                        return !entry.second.is_claiming && now - entry.second.receive_time > kRecordLifetime;
                      });
                    }),
      sweep_timer_(context.scheduler, [this] { SweepClaims(); }),
      store_handler_(context.messenger.RegisterRequestHandler<StoreRoomRequest>(
          [this](const MessageSender& sender, StoreRoomRequest request, const auto& responder) {
            responder(StoreRecord(sender, std::move(request.record)));
          })),
      end_handler_(context.messenger.RegisterHandler<RoomEnded>(
          [this](const MessageSender& sender, RoomEnded message) {
            if (!context_.membership.IsRevoked(sender)) replicas_.erase(message.participant_id);
          })),
      membership_observer_(context.membership.AddObserver(
          {.on_node_revoked = [this](const NodeIdentity&) { ClaimOrphanedRooms(); }})) {
  expiry_timer_.StartPeriodic(kRecordLifetime / 4);
  sweep_timer_.StartPeriodic(kSweepInterval);
}

Status RoomStandby::StoreRecord(const NodeIdentity& owner, RoomRecord record) {
  const auto previous = replicas_.find(record.GetId());
  if (context_.membership.IsRevoked(owner) ||
      (previous != replicas_.end() && record.term < previous->second.record.term)) {
    return Error{ErrorCode::kStaleEpoch, fmt::format("node_id={} with term={} no longer owns the room",
                                                     ToInteger(owner.id), record.term)};
  }
  const Timestamp now = context_.scheduler.GetNow();
  Replica& replica = replicas_[record.GetId()];
  replica = {std::move(record), owner, now, now, replica.is_claiming};
  return kOk;
}

void RoomStandby::ClaimOrphanedRooms() {
  const NodeIdentity self = context_.membership.GetSelf().identity;
  for (auto& [participant_id, replica] : replicas_) {
    if (replica.is_claiming || !context_.membership.IsRevoked(replica.owner)) continue;
    replica.is_claiming = true;
    const std::string key = GetRoomClaimKey(participant_id);
    context_.metadata_store.ExecuteTransaction(
        {.conditions = {{key, replica.record.claim_revision}, MakeRegisteredCondition(self)},
         .writes = {{key, std::string(AsText(Serialize(Claim{self, replica.record.term + 1})))}},
         .reads = {{key}}},
        guard_.Bind(std::bind_front(&RoomStandby::HandleClaimResult, this, participant_id)));
    // The timeline has advanced at most this far while the owner had its lease.
    const Timestamp now = context_.scheduler.GetNow();
    if (std::optional<CaptureTime>& time = replica.record.composite_time)
      time = AlignCompositeTime(*time + (now - replica.composite_update_time), GetCompositeRung(*time));
    replica.composite_update_time = now;
  }
}

// The stored claim decides, and not the transaction's outcome: an attempt that timed out may have been
// applied.
void RoomStandby::HandleClaimResult(ParticipantId participant_id, const Result<MetadataResponse>& response) {
  const auto entry = replicas_.find(participant_id);
  if (entry == replicas_.end()) return;
  Replica& replica = entry->second;
  replica.is_claiming = false;
  claim_timer_.StartNoLaterThan(context_.scheduler.GetNow() + kClaimRetryDelay);
  if (!response) {
    if (context_.scheduler.GetNow() - replica.receive_time > kRecordLifetime) replicas_.erase(entry);
    return;
  }
  const std::vector<MetadataEntry>& stored = response->reads.front();
  const Result<Claim> claim = Deserialize<Claim>(stored.empty() ? ByteView() : AsBytes(stored.front().value));
  if (!claim) {  // The call has ended, or this incarnation is revoked.
    replicas_.erase(entry);
    return;
  }
  if (claim->term < replica.record.term) return;
  replica.owner = claim->owner;
  replica.record.term = claim->term;
  replica.record.claim_revision = stored.front().revision;
  if (claim->owner == context_.membership.GetSelf().identity)
    take_over_(std::move(replicas_.extract(entry).mapped().record));
}

void RoomStandby::SweepClaims() {
  const NodeRecord* sweeper = SelectNodeByHash(context_.membership.GetLiveNodes(), kClaimPrefix);
  if (sweeper == nullptr || sweeper->identity != context_.membership.GetSelf().identity) return;
  context_.metadata_store.ExecuteTransaction(
      {.reads = {{std::string(kClaimPrefix), true}}},
      guard_.Bind([this](const Result<MetadataResponse>& response) {
        if (!response) return;
        auto previous_claims = std::exchange(abandoned_claims_, {});
        MetadataTransaction deletion;
        for (const MetadataEntry& entry : response->reads.front()) {
          const Result<Claim> claim = Deserialize<Claim>(AsBytes(entry.value));
          if (!claim || !context_.membership.IsRevoked(claim->owner)) continue;
          abandoned_claims_[entry.key] = entry.revision;
          if (previous_claims[entry.key] != entry.revision || deletion.writes.size() == kMaxSweptClaims)
            continue;
          deletion.conditions.push_back({entry.key, entry.revision});
          deletion.writes.push_back({entry.key});
        }
        if (!deletion.writes.empty())
          context_.metadata_store.ExecuteTransaction(std::move(deletion),
                                                     [](const Result<MetadataResponse>&) {});
      }));
}

}  // namespace ronde
