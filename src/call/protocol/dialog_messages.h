#pragma once

// How the SIP dialog of a session is stored, and moves between nodes.

#include "call/protocol/call_settings.h"
#include "cluster/membership/message.h"

namespace ronde {

// The committed part of a room's SIP dialog. Only `owner` may send to the room.
struct StoredDialog {
  NodeIdentity owner;
  // The number of takeovers.
  uint32_t term = 0;
  // Of the claim that began `term`. It lets the claimant recognise its own claim after an unknown outcome.
  uint64_t claim_id = 0;
  // Orders the updates of `term`.
  uint64_t version = 0;
  // Opaque outside the SIP gateway.
  std::string ciphertext;

  bool operator==(const StoredDialog&) const = default;
  RONDE_SERIALIZE(owner, term, claim_id, version, ciphertext)
};

// Has an effect only if the dialog is in `term`, at a lower version.
struct UpdateDialog {
  ParticipantId participant_id{};
  uint32_t term = 0;
  uint64_t version = 0;
  // Empty if the dialog has ended without a leave. Its session then times out.
  std::string ciphertext;

  RONDE_SERIALIZE(participant_id, term, version, ciphertext)
};

// Makes `claimant` the owner if the dialog is in `previous_term`, whose owner is revoked or has released it.
struct ClaimDialog {
  ParticipantId participant_id{};
  uint32_t previous_term = 0;
  NodeIdentity claimant;
  uint64_t claim_id = 0;

  RONDE_SERIALIZE(participant_id, previous_term, claimant, claim_id)
};

// The controller gives up on either request below after this time, with an unknown outcome.
inline constexpr TimeDelta kDialogCommitTimeout = 900ms;

struct UpdateDialogRequest {
  static constexpr MessageType kType{"call.update_dialog", PriorityChannel::kControl};
  using Response = std::monostate;

  CallId call_id;
  UpdateDialog update;

  RONDE_SERIALIZE(call_id, update)
};

// The session after a claim, which has succeeded if `dialog` has its ID.
struct ClaimOutcome {
  uint64_t session_number = 0;  // Zero if the session has ended.
  std::optional<StoredDialog> dialog;
  bool has_joined_waiting = false;  // The dialog was encrypted before the commit that decided this.
  std::optional<Forwarding> forwarding;
  JoinCredentials credentials;

  RONDE_SERIALIZE(session_number, dialog, has_joined_waiting, forwarding, credentials)
};

struct ClaimDialogRequest {
  static constexpr MessageType kType{"call.claim_dialog", PriorityChannel::kControl};
  using Response = ClaimOutcome;

  CallId call_id;
  ClaimDialog claim;
  // From the claimant's copy. If that session has ended, the outcome still has its `forwarding`.
  std::optional<Participant> participant;

  RONDE_SERIALIZE(call_id, claim, participant)
};

// From the controller: the dialog's owner is revoked, so the recipient should claim it.
struct OrphanedDialogMessage {
  static constexpr MessageType kType{"call.orphaned_dialog", PriorityChannel::kControl};

  CallId call_id;
  ParticipantId participant_id{};
  NodeIdentity owner;
  uint32_t term = 0;
  // Since the controller found the owner revoked.
  TimeDelta age{};

  RONDE_SERIALIZE(call_id, participant_id, owner, term, age)
};

}  // namespace ronde
