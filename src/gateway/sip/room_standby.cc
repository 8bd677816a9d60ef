#include "gateway/sip/room_standby.h"

#include <spdlog/spdlog.h>

#include "call/protocol/controller_link.h"
#include "gateway/sip/dial_attempt.h"
#include "gateway/sip/dialog_store.h"
#include "gateway/sip/room_responses.h"
#include "media/model/composite_time.h"

namespace ronde {
namespace {

// The first retry covers the milliseconds for which two views of the membership differ.
constexpr BackoffPolicy kClaimRetryPolicy{.initial_delay = 10ms, .max_delay = 200ms};
// A lost claim costs a transaction, so the first standby gets this long to claim alone.
constexpr TimeDelta kSecondStandbyDelay = 250ms;
// An owner refreshes its copies each second. After this long, the room has hung up or has other standbys.
constexpr TimeDelta kCopyLifetime = 60s;
// With the time for which a port is observed, it bounds how long a new room's takeover would wait for ports.
constexpr TimeDelta kPreparationInterval = 250ms;
// An older copy may be of a room that has other standbys by now.
constexpr TimeDelta kMaxPreparedCopyAge = 3s;
// After this long, a node claims a room without ports, so that the room gets a BYE.
constexpr TimeDelta kPortShortageTimeout = 10s;

}  // namespace

RoomStandby::RoomStandby(const RoomContext& context, RoomHandoff& handoff, TakeOverCallback take_over)
    : context_(context),
      handoff_(handoff),
      take_over_(std::move(take_over)),
      claim_timer_(context.scheduler, [this] { ClaimDueRooms(); }),
      preparation_timer_(context.scheduler, [this] { PrepareTakeovers(); }),
      expiry_timer_(context.scheduler, [this] {
        std::erase_if(rooms_, [now = context_.scheduler.GetNow()](const auto& entry) {
          const Room& room = entry.second;
          return !room.claim && (!room.copy || now - room.copy->receive_time > kCopyLifetime);
        });
      }) {
  Messenger& messenger = context.messenger;
  registrations_.push_back(messenger.RegisterHandler<RoomCopyMessage>(
      [this](const MessageSender& sender, RoomCopyMessage message) {
        if (!context_.membership.IsRevoked(sender))
          StoreCopy({std::move(message.record), sender, context_.scheduler.GetNow()}, message.is_released,
                    message.is_offered);
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<RoomCopyRequest>(
      [this](const MessageSender& sender, RoomCopyRequest request, const auto& responder) {
        if (context_.membership.IsRevoked(sender))
          return responder(Error{ErrorCode::kConflict, "the room's owner is revoked"});
        StoreCopy({std::move(request.record), sender, context_.scheduler.GetNow()}, /*is_released=*/false);
        responder(kOk);
      }));
  registrations_.push_back(messenger.RegisterHandler<OrphanedDialogMessage>(
      [this](const MessageSender&, const OrphanedDialogMessage& message) { HandleOrphan(message); }));
  registrations_.push_back(
      messenger.RegisterHandler<RoomEnded>([this](const MessageSender&, const RoomEnded& message) {
        const auto entry = rooms_.find(message.participant_id);
        if (entry != rooms_.end() && !entry->second.claim && entry->second.term <= message.term)
          rooms_.erase(entry);
      }));
  registrations_.push_back(context.membership.AddObserver(
      {.on_view_changed = [this] { ClaimDueRooms(); },
       .on_remote_controller_changed = [this](const CallId&) { claim_timer_.StartAfter({}); }}));
  expiry_timer_.StartPeriodic(kCopyLifetime / 4);
  for (RoomCopy& copy : std::exchange(handoff_.copies, {})) StoreCopy(std::move(copy), /*is_released=*/false);
  claim_timer_.StartAfter({});
}

RoomStandby::~RoomStandby() {
  for (auto& [participant_id, room] : rooms_) {
    if (room.copy) handoff_.copies.push_back(*std::move(room.copy));
  }
}

RoomStandby::Room* RoomStandby::UpdateRoom(const CallId& call_id, ParticipantId participant_id,
                                           const NodeIdentity& owner, uint32_t term) {
  const auto [entry, is_new] = rooms_.try_emplace(participant_id);
  Room& room = entry->second;
  if (is_new || room.term < term) room = {call_id, owner, term, false, std::nullopt, std::move(room.copy)};
  return room.term == term ? &room : nullptr;
}

void RoomStandby::StoreCopy(RoomCopy copy, bool is_released, bool is_offered) {
  Room* room = UpdateRoom(copy.record.admission.call_id, copy.record.GetId(), copy.owner, copy.record.term);
  // A released record is final.
  if (room == nullptr || (room->is_released && !is_released)) return;
  if (!is_released && room->copy && room->copy->record.GetOrder() > copy.record.GetOrder()) return;
  room->copy = std::move(copy);
  // Keeps the call's home known, so that a takeover needs no directory.
  if (RemoteNodes* nodes = context_.membership.GetRemoteNodes()) nodes->FindRemoteController(room->call_id);
  room->is_released = is_released;
  if (!room->claim) room->is_offered = is_offered;
  if (is_released || is_offered) claim_timer_.StartNoLaterThan(context_.scheduler.GetNow());
  preparation_timer_.StartNoLaterThan(context_.scheduler.GetNow() + kPreparationInterval);
}

// For the rooms that the loss of any one zone would move to this node.
void RoomStandby::PrepareTakeovers() {
  const Membership& membership = context_.membership;
  const Timestamp now = context_.scheduler.GetNow();
  std::map<std::string_view, size_t> pair_counts;
  size_t max_pair_count = 0;
  for (const auto& [participant_id, room] : rooms_) {
    const NodeRecord* owner = membership.FindNode(room.owner.id);
    if (owner != nullptr && room.copy && !room.claim && now - room.copy->receive_time < kMaxPreparedCopyAge &&
        IsFirstStandby(*room.copy))
      max_pair_count =
          std::max(max_pair_count, pair_counts[owner->zone] += room.copy->record.CountPortPairs());
  }
  if (context_.port_pool.PrepareTakeovers(max_pair_count))
    preparation_timer_.StartAfter(kPreparationInterval);
}

bool RoomStandby::IsFirstStandby(const RoomCopy& copy) const {
  const std::vector<NodeIdentity>& standbys = copy.record.standbys;
  const auto first_standby = std::ranges::find_if(
      standbys, [this](const NodeIdentity& node) { return !context_.membership.IsRevoked(node); });
  return first_standby == standbys.end() || *first_standby == context_.membership.GetSelf().identity;
}

void RoomStandby::HandleOrphan(const OrphanedDialogMessage& message) {
  Room* room = UpdateRoom(message.call_id, message.participant_id, message.owner, message.term);
  if (room != nullptr && !room->claim)
    StartClaim(message.participant_id, *room, /*needs_ports=*/message.age < kPortShortageTimeout);
}

bool RoomStandby::IsServedByOwner(const Room& room) const {
  return room.is_offered && !room.is_released && !context_.membership.IsRevoked(room.owner);
}

bool RoomStandby::IsClaimDue(Room& room) {
  if (room.is_released || room.is_offered) return true;
  if (!room.copy || !context_.membership.IsRevoked(room.owner)) return false;
  const Timestamp now = context_.scheduler.GetNow();
  if (!room.orphan_time) room.orphan_time = now;
  if (IsFirstStandby(*room.copy) || now >= *room.orphan_time + kSecondStandbyDelay) return true;
  claim_timer_.StartNoLaterThan(*room.orphan_time + kSecondStandbyDelay);
  return false;
}

void RoomStandby::ClaimDueRooms() {
  bool has_ports = true;
  for (auto& [participant_id, room] : rooms_) {
    if (room.claim) {
      if (room.claim->controller != FindCallController(context_.membership, room.call_id))
        SendClaim(participant_id, room);
    } else if (has_ports && IsClaimDue(room)) {
      has_ports = StartClaim(participant_id, room, /*needs_ports=*/true);
    }
  }
}

bool RoomStandby::StartClaim(ParticipantId participant_id, Room& room, bool needs_ports) {
  RtpPortPool::Reservation ports = context_.port_pool.ReservePorts(
      room.copy ? room.copy->record.CountPortPairs() : kMainStreamKinds.size());
  if (needs_ports && !ports.has_ports) return false;
  room.claim.emplace(Claim{context_.scheduler.GenerateRandom() | 1, context_.scheduler.GetNow(),
                           std::move(ports), Backoff(kClaimRetryPolicy)});
  SendClaim(participant_id, room);
  return true;
}

std::function<RoomStandby::Room*()> RoomStandby::CreateAttemptLookup(ParticipantId participant_id,
                                                                     const Claim& claim) {
  return [this, participant_id, attempt = std::pair(claim.id, claim.attempt_count)] {
    const auto entry = rooms_.find(participant_id);
    const bool is_latest = entry != rooms_.end() && entry->second.claim &&
                           attempt == std::pair(entry->second.claim->id, entry->second.claim->attempt_count);
    return is_latest ? &entry->second : nullptr;
  };
}

void RoomStandby::RetryClaim(ParticipantId participant_id, Claim& claim) {
  Scheduler& scheduler = context_.scheduler;
  scheduler.ScheduleTask(
      scheduler.GetNow() + claim.backoff.TakeDelay(scheduler),
      guard_.Bind([this, participant_id, find_room = CreateAttemptLookup(participant_id, claim)] {
        if (Room* claimed = find_room()) SendClaim(participant_id, *claimed);
      }));
}

void RoomStandby::SendClaim(ParticipantId participant_id, Room& room) {
  Claim& claim = *room.claim;
  claim.controller = FindCallController(context_.membership, room.call_id);
  ++claim.attempt_count;
  // The ports need a commit too, and a room has no media from its release until they are ready.
  if (IsServedByOwner(room) && !context_.port_pool.IsReady(claim.ports))
    return RetryClaim(participant_id, claim);
  context_.messenger.Call(
      claim.controller.id,
      ClaimDialogRequest{room.call_id,
                         {participant_id, room.term, context_.membership.GetSelf().identity, claim.id},
                         room.copy ? std::optional(room.copy->record.admission.participant) : std::nullopt},
      kControlChannelLifetime,
      guard_.Bind([this, participant_id, find_room = CreateAttemptLookup(participant_id, claim)](
                      const Result<ClaimOutcome>& outcome) {
        Room* claimed = find_room();
        if (claimed == nullptr) return;
        if (outcome) return HandleOutcome(participant_id, *claimed, *outcome);
        HandleWrongHome(context_.membership, claimed->call_id, outcome.GetError());
        RetryClaim(participant_id, *claimed->claim);
      }));
}

void RoomStandby::RequestRelease(ParticipantId participant_id, Room& room, const ClaimOutcome& outcome) {
  const SipDialog& dialog = room.copy->record.dialog;
  context_.messenger.Call(
      room.owner.id,
      ReleaseRoomRequest{dialog.call_id, dialog.remote.tag, room.call_id, outcome.session_number},
      kControlChannelLifetime,
      guard_.Bind(
          [this, participant_id, outcome,
           find_room = CreateAttemptLookup(participant_id, *room.claim)](const Result<RoomRecord>& record) {
            Room* claimed = find_room();
            if (claimed == nullptr) return;
            if (record) {
              claimed->copy = {*record, claimed->owner, context_.scheduler.GetNow()};
              claimed->is_released = true;
              return HandleOutcome(participant_id, *claimed, outcome);
            }
            // The answer may be that of the owner's next incarnation.
            if (record.GetError().code != ErrorCode::kNotFound || claimed->is_released ||
                context_.membership.IsRevoked(claimed->owner))
              return RetryClaim(participant_id, *claimed->claim);
            context_.dialog_store.DeleteDialog(claimed->call_id, participant_id, outcome.dialog->term);
            rooms_.erase(participant_id);
          }));
}

void RoomStandby::HandleOutcome(ParticipantId participant_id, Room& room, const ClaimOutcome& outcome) {
  const std::optional<StoredDialog>& dialog = outcome.dialog;
  if (dialog && dialog->claim_id != room.claim->id && dialog->term > room.term) {
    // The copy stays, because the winner may fail before it sends one.
    UpdateRoom(CallId(room.call_id), participant_id, dialog->owner, dialog->term);
    return claim_timer_.StartNoLaterThan(context_.scheduler.GetNow());
  }
  if (IsServedByOwner(room)) {
    if (dialog && dialog->claim_id == room.claim->id) return RequestRelease(participant_id, room, outcome);
    // The owner ends the dialog, or continues it in another call.
    rooms_.erase(participant_id);
    return;
  }
  // The owner of an offered room has sent media until now.
  if (room.is_offered) room.claim->start_time = context_.scheduler.GetNow();
  Room claimed = std::move(rooms_.extract(participant_id).mapped());
  // The dialog of a session that was moved continues in the destination.
  if (outcome.session_number == 0 && !outcome.forwarding && claimed.copy && !claimed.is_released) {
    claimed.copy->record.term = claimed.term;
    SendBye(claimed.copy->record);
  }
  if (!dialog || dialog->claim_id != claimed.claim->id) return;
  Result<RoomRecord> record = CreateRecord(participant_id, claimed, *dialog);
  if (!record) {
    spdlog::warn("ending a room's dialog: {}", record.GetError().message);
    return context_.dialog_store.DeleteDialog(claimed.call_id, participant_id, dialog->term);
  }
  record->admission.participant.session_number = outcome.session_number;
  record->admission.participant.has_joined_waiting = outcome.has_joined_waiting;
  record->forwarding = outcome.forwarding;
  record->credentials = outcome.credentials;
  take_over_(*std::move(record), claimed.is_released ? std::optional(claimed.owner) : std::nullopt,
             std::move(claimed.claim->ports));
}

Result<RoomRecord> RoomStandby::CreateRecord(ParticipantId participant_id, Room& room,
                                             const StoredDialog& dialog) const {
  Result<RoomRecord> record =
      context_.dialog_store.DecryptRecord(room.call_id, participant_id, dialog.ciphertext);
  if (room.copy && (!record || room.copy->record.GetOrder() >= record->GetOrder())) {
    record = std::move(room.copy->record);
    // The timeline has advanced at most this far while an owner had its lease.
    const TimeDelta duration = std::max(room.claim->start_time - room.copy->receive_time, TimeDelta());
    if (std::optional<CaptureTime>& time = record->composite_time)
      time = AlignCompositeTime(*time + duration, GetCompositeRung(*time));
    // A later owner may have sent any number of packets.
    if (record->term != room.term) record->sent_streams.clear();
    // The room may have left the ports of any other owner, which has then reused them.
    if (record->term == room.term && !room.is_released) record->failed_owner = room.copy->owner;
    record->SkipSentStreamsAhead(context_.scheduler.GetNow() - room.copy->receive_time +
                                 kControlChannelLifetime);
  } else if (record) {
    context_.counters.Increment("sip_restored_records");
    record->DiscardOutdatedState(context_.scheduler.GetWallTime());
  } else {
    return record;
  }
  record->AdvanceTerm(dialog.term, /*is_final_record=*/room.is_released);
  record->claim_time = room.claim->start_time;
  return record;
}

// The session has ended while the room had no owner that could tell it.
void RoomStandby::SendBye(RoomRecord& record) const {
  // Another node may have claimed the room since.
  record.dialog.local_sequence_number = (record.term + 2) * kSequenceNumbersPerTerm;
  SipMessage bye = CreateBye(record.dialog, "this participant is no longer in the call");
  if (record.AnswersChallenges()) {
    SendRequestWithDigest(context_, std::move(bye), record.dialog.next_hop, [](const SipMessage&) {});
  } else {
    context_.endpoint.SendRequest(std::move(bye), record.dialog.next_hop, [](const SipMessage&) {});
  }
  for (const NodeIdentity& standby : record.standbys)
    context_.messenger.Send(standby.id, RoomEnded{record.GetId(), record.term});
}

}  // namespace ronde
