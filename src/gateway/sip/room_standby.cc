#include "gateway/sip/room_standby.h"

#include <fmt/format.h>

#include "cluster/membership/membership_keys.h"
#include "gateway/sip/room_record_store.h"
#include "media/model/composite_time.h"

namespace ronde {
namespace {

constexpr TimeDelta kClaimRetryDelay = 100ms;
// A conflict fails a whole batch, so the first standby gets this long to claim alone.
constexpr TimeDelta kSecondStandbyDelay = 250ms;
// A claim takes two of the 64 operations with which a transaction can share a batch.
constexpr size_t kMaxBatchClaimCount = 30;
// An owner refreshes its records each second. After this long, the room has hung up or has other standbys.
constexpr TimeDelta kRecordLifetime = 60s;
// A standby without free ports gives the record to one more node after each interval. After the timeout it
// claims the room, so that the room gets a BYE.
constexpr TimeDelta kForwardInterval = 300ms;
constexpr TimeDelta kPortShortageTimeout = 10s;
// Twice the timeout of a StoreRoomRequest.
constexpr TimeDelta kMaxMessageDelay = 1s;
// An operator may raise the generation by any amount.
constexpr uint32_t kMaxSkippedTermCount = 8 * kTermsPerRestore;

}  // namespace

RoomStandby::RoomStandby(const RoomContext& context, RoomHandoff& handoff, TakeOverCallback take_over)
    : context_(context),
      handoff_(handoff),
      take_over_(std::move(take_over)),
      claim_timer_(context.scheduler, [this] { ClaimOrphanedRooms(); }),
      expiry_timer_(context.scheduler,
                    [this] {
                      std::erase_if(replicas_, [now = context_.scheduler.GetNow()](const auto& entry) {
                        return !entry.second.is_claiming && now - entry.second.receive_time > kRecordLifetime;
                      });
                    }),
      store_handler_(context.messenger.RegisterRequestHandler<StoreRoomRequest>(
          [this](const MessageSender& sender, StoreRoomRequest request, const auto& responder) {
            responder(StoreRecord(sender, std::move(request.record)));
          })),
      restore_handler_(context.messenger.RegisterHandler<RestoreRoomMessage>(
          [this](const MessageSender&, RestoreRoomMessage message) { RestoreRecord(std::move(message)); })),
      release_handler_(context.messenger.RegisterHandler<ReleaseRoomMessage>(
          [this](const MessageSender& sender, ReleaseRoomMessage message) {
            HandleRelease(sender, std::move(message.record));
          })),
      end_handler_(context.messenger.RegisterHandler<RoomEnded>(
          [this](const MessageSender& sender, RoomEnded message) {
            if (!context_.membership.IsRevoked(sender)) replicas_.erase(message.participant_id);
          })),
      membership_observer_(
          context.membership.AddObserver({.on_view_changed = [this] { ClaimOrphanedRooms(); }})) {
  expiry_timer_.StartPeriodic(kRecordLifetime / 4);
  for (RestoreRoomMessage& room : std::exchange(handoff_.rooms, {})) {
    if (CountRestoresSince(room.owner) == 0) continue;
    room.record.claim_revision = 0;  // The store reuses the revisions after its backup.
    room.record.DiscardOutdatedState(context_.scheduler.GetWallTime());
    RestoreRecord(std::move(room));
  }
}

RoomStandby::~RoomStandby() {
  for (auto& [participant_id, replica] : replicas_)
    handoff_.rooms.push_back({replica.owner, std::move(replica.record)});
}

uint32_t RoomStandby::CountRestoresSince(const NodeIdentity& node) const {
  const uint32_t generation = GetGeneration(context_.membership.GetSelf().identity.incarnation);
  return generation - std::min(generation, GetGeneration(node.incarnation));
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
  replica = {std::move(record), owner, now, now, replica.is_claiming, std::move(replica.port_reservation)};
  return kOk;
}

void RoomStandby::HandleRelease(const NodeIdentity& owner, RoomRecord record) {
  const ParticipantId participant_id = record.GetId();
  if (!StoreRecord(owner, std::move(record))) return;
  replicas_.at(participant_id).releasing_owner = owner;
  claim_timer_.StartNoLaterThan(context_.scheduler.GetNow());
}

// A copy that the owner sent is newer than the persisted one.
void RoomStandby::RestoreRecord(RestoreRoomMessage message) {
  const Timestamp now = context_.scheduler.GetNow();
  const ParticipantId participant_id = message.record.GetId();
  const auto [entry, is_new] = replicas_.try_emplace(participant_id);
  if (is_new || (!entry->second.is_claiming && entry->second.record.term < message.record.term))
    entry->second = {std::move(message.record), message.owner, now, now};
  if (is_new) context_.counters.Increment("sip_restored_records");
  claim_timer_.StartNoLaterThan(now);
}

bool RoomStandby::IsClaimDue(Replica& replica) {
  if (replica.is_claiming) return false;
  if (replica.owner == replica.releasing_owner) return true;
  if (!context_.membership.IsRevoked(replica.owner)) return false;
  const Timestamp now = context_.scheduler.GetNow();
  if (!replica.orphan_time) replica.orphan_time = now;
  const auto first_standby = std::ranges::find_if(replica.record.standbys, [this](const NodeIdentity& node) {
    return !context_.membership.IsRevoked(node);
  });
  if (first_standby == replica.record.standbys.end() ||
      *first_standby == context_.membership.GetSelf().identity ||
      now >= *replica.orphan_time + kSecondStandbyDelay)
    return true;
  claim_timer_.StartNoLaterThan(*replica.orphan_time + kSecondStandbyDelay);
  return false;
}

// The timeline has advanced at most this far while the owner had its lease.
void RoomStandby::AdvanceCompositeTime(Replica& replica) const {
  const Timestamp now = context_.scheduler.GetNow();
  if (std::optional<CaptureTime>& time = replica.record.composite_time)
    time = AlignCompositeTime(*time + (now - replica.composite_update_time), GetCompositeRung(*time));
  replica.composite_update_time = now;
}

bool RoomStandby::ForwardRecord(Replica& replica) {
  // A draining owner tries other nodes itself.
  if (!context_.membership.IsRevoked(replica.owner)) return true;
  const Timestamp now = context_.scheduler.GetNow();
  if (!replica.orphan_time) replica.orphan_time = now;
  const std::vector<const NodeRecord*> nodes = RankStandbys(context_.membership, replica.record.GetId());
  if (nodes.empty() || now - *replica.orphan_time >= kPortShortageTimeout) return false;
  if (now >= replica.next_forward_time) {
    replica.next_forward_time = now + kForwardInterval;
    AdvanceCompositeTime(replica);
    RestoreRoomMessage message{replica.owner, replica.record};
    message.record.standbys.clear();
    message.record.sent_streams.clear();
    context_.messenger.Send(nodes[replica.forward_count++ % nodes.size()]->identity.id, message);
  }
  claim_timer_.StartNoLaterThan(replica.next_forward_time);
  return true;
}

void RoomStandby::ClaimOrphanedRooms() {
  const NodeIdentity self = context_.membership.GetSelf().identity;
  ClaimBatch batch;
  bool has_ports = true;
  for (auto& [participant_id, replica] : replicas_) {
    if (!IsClaimDue(replica)) continue;
    if (has_ports) {
      replica.port_reservation = context_.port_pool.ReservePorts();
      has_ports = replica.port_reservation->has_ports;
    }
    if (!has_ports) {
      replica.port_reservation.reset();
      if (ForwardRecord(replica)) continue;
    }
    replica.is_claiming = true;
    const uint32_t skipped_term_count =
        std::min(CountRestoresSince(replica.owner) * kTermsPerRestore, kMaxSkippedTermCount);
    const RoomClaim claim{self, replica.record.term + 1 + skipped_term_count};
    batch.revisions[participant_id] = replica.record.claim_revision;
    batch.writes.push_back(
        {GetRoomClaimKey(participant_id), std::string(AsText(ClaimLayout::Serialize(claim)))});
    if (batch.revisions.size() == kMaxBatchClaimCount) SendClaims(std::exchange(batch, {}));
    AdvanceCompositeTime(replica);
    replica.record.claim_time = context_.scheduler.GetNow();
  }
  if (!batch.revisions.empty()) SendClaims(std::move(batch));
}

void RoomStandby::SendClaims(ClaimBatch batch) {
  MetadataTransaction transaction{
      .conditions = {MakeRegisteredCondition(context_.membership.GetSelf().identity)},
      .priority = MetadataPriority::kUrgent};
  for (const auto& [participant_id, revision] : batch.revisions) {
    transaction.conditions.push_back({GetRoomClaimKey(participant_id), revision});
    transaction.reads.push_back({GetRoomClaimKey(participant_id)});
  }
  transaction.writes = std::move(batch.writes);
  context_.metadata_store.ExecuteTransaction(
      std::move(transaction),
      guard_.Bind([this, revisions = std::move(batch.revisions)](const Result<MetadataResponse>& response) {
        size_t index = 0;
        for (const auto& [participant_id, revision] : revisions)
          HandleClaimResult(participant_id, revision, response ? &response->reads.at(index++) : nullptr);
      }));
}

// The stored claim decides, and not the transaction's outcome: an attempt that timed out may have been
// applied.
void RoomStandby::HandleClaimResult(ParticipantId participant_id, Revision expected_revision,
                                    const std::vector<MetadataEntry>* response) {
  const auto entry = replicas_.find(participant_id);
  if (entry == replicas_.end()) return;
  Replica& replica = entry->second;
  replica.is_claiming = false;
  std::optional<RtpPortPool::Reservation> ports = std::exchange(replica.port_reservation, std::nullopt);
  claim_timer_.StartNoLaterThan(context_.scheduler.GetNow() + kClaimRetryDelay);
  if (!response) {
    if (context_.scheduler.GetNow() - replica.receive_time > kRecordLifetime) replicas_.erase(entry);
    return;
  }
  const std::vector<MetadataEntry>& stored = *response;
  // Another claim of the batch has failed, or this incarnation is revoked and about to end.
  if ((stored.empty() ? 0 : stored.front().revision) == expected_revision) return;
  const Result<RoomClaim> claim =
      ClaimLayout::Deserialize<RoomClaim>(stored.empty() ? ByteView() : AsBytes(stored.front().value));
  // The backup has an earlier claim than this copy knows, or none.
  if (CountRestoresSince(replica.owner) > 0 &&
      (stored.empty() ||
       (claim && CountRestoresSince(claim->owner) > 0 && claim->term < replica.record.term))) {
    replica.record.claim_revision = stored.empty() ? 0 : stored.front().revision;
    return;
  }
  if (!claim) {  // The call has ended.
    replicas_.erase(entry);
    return;
  }
  if (claim->term < replica.record.term) return;
  const NodeIdentity previous_owner = std::exchange(replica.owner, claim->owner);
  replica.orphan_time.reset();
  const TimeDelta age = context_.scheduler.GetNow() - replica.receive_time;
  const bool is_winner = claim->owner == context_.membership.GetSelf().identity;
  const bool is_successor = is_winner && claim->term == replica.record.term + 1;
  // Another owner may have sent any number of packets.
  if (!is_successor) replica.record.sent_streams.clear();
  replica.record.SkipSentStreamsAhead(age + kMaxMessageDelay);
  replica.record.AdvanceTerm(claim->term, is_successor && previous_owner == replica.releasing_owner);
  replica.record.claim_revision = stored.front().revision;
  if (!is_winner) return;
  replica.record.predates_restore = CountRestoresSince(previous_owner) > 0;
  Replica claimed = std::move(replicas_.extract(entry).mapped());
  context_.record_store.MoveRecord(claimed.record, previous_owner);
  take_over_(std::move(claimed.record), claimed.releasing_owner,
             ports ? *std::move(ports) : context_.port_pool.ReservePorts());
}

}  // namespace ronde
