#pragma once

#include "gateway/sip/key_reader.h"
#include "gateway/sip/room_entry.h"
#include "gateway/sip/room_floor.h"
#include "gateway/sip/room_participant.h"
#include "gateway/sip/room_record.h"
#include "gateway/sip/telephone_controls.h"

namespace ronde {

// The offer and answer state of one room, with the connection and the participant that result.
class RoomMedia {
 public:
  // `record` must outlive this object, which maintains its media fields and the participant's generation.
  // `on_key` runs after each key in the call, instead of `on_record_change`.
  RoomMedia(const RoomContext& context, RoomRecord& record, RoomParticipant::Callbacks callbacks,
            std::function<void(bool has_changed_record)> on_key);

  // For a caller without a call: call it before `Initialize`. The caller gets the entry screen until
  // `EnterCall`.
  void OpenEntry(RoomEntry::Options options, std::function<void(Result<PinGrant>)> on_finished);
  // For a room that is dialled: call it before `Initialize`. The room gets nothing until `EnterCall`.
  void DeferCall() { is_call_deferred_ = true; }
  bool IsAtEntry() const { return entry_ || is_call_deferred_; }
  const std::string& GetEnteredPin() const { return entry_->GetPin(); }
  // The join of `record.admission` is committed.
  void EnterCall(const JoinOutcome& outcome);
  // Call after the eviction kMoved.
  const Forwarding& GetForwarding() const { return *participant_->GetForwarding(); }
  // Call once the record has the admission of the call to which the room was moved.
  void EnterDestination();
  // See `RoomParticipant::BeginHandover`.
  void BeginHandover() {
    if (participant_) participant_->BeginHandover();
  }

  // Applies `record.remote_sdp`. Without one, every supported format is assumed until the room answers.
  Status Initialize();
  // The number of port pairs that `Initialize` and the first description take.
  size_t CountPortPairs() const;
  // After an error, the previous description stays in effect.
  Status ApplyDescription(const std::string& sdp, SdpRole role);
  // The room has sent a request through these addresses, so its packets may come from them too.
  void AddPeerAddresses(std::vector<SocketAddress> addresses);
  // What the room's latest description asks for and does not get.
  const std::vector<std::string>& GetWarnings() const { return remote_.warnings; }
  std::string CreateAnswer();
  // Offers the formats in use, so that nothing but the addresses changes.
  std::string CreateOffer();
  // For an INVITE without an offer, after which another device may answer (RFC 3261, section 14.2).
  std::string CreateFullOffer();
  // Returns true if the room has floor control and no slides, which the next offer then adds. Poly's devices
  // leave that to the side that presents first.
  bool PrepareSlidesOffer();
  // For the next offer.
  void SetSdpVersion(uint64_t version);
  // Call once the room has this node's addresses.
  void Start();
  // The room's next frame makes it kSending.
  void SetPresence(RoomPresence presence);

  // See TelephoneControls for these six.
  void SetAccess(const ParticipantAccess& access);
  void SetAnnouncements(const std::set<VoicePrompt>& prompts) { controls_.SetAnnouncements(prompts); }
  void HandleHostUnmute() { controls_.HandleHostUnmute(); }
  KeypadState GetKeypadState() const { return controls_.GetKeypadState(); }
  void SetKeypadState(const KeypadState& state);
  void ConfirmMute() { controls_.ConfirmMute(); }
  void HandleKeyframeRequest();
  void HandleKey(KeyReader::Path path, char key);
  bool IsReceivingVideo() const;
  bool IsSendingMedia() const;
  RoomConnection& GetConnection() { return connection_; }
  RoomFloor& GetFloor() { return floor_; }
  // Copies what changes with each packet into the record.
  void UpdateRecord();
  // Returns false if the room has no participant on this node that could leave.
  bool MarkAsLeft(std::optional<TimeDelta> leave_age);

 private:
  Status Negotiate(SipDescription remote, SdpRole role);
  Result<SipDescription> CreateLocalDescription(SipDescription& remote, SdpRole role);
  Result<SipStream> CreateLocalStream(SipStreamKind kind, const SipStream& remote, SdpRole role);
  void OfferPresentation();
  SipCrypto SelectLocalCrypto(SipStreamKind kind, const SipStream& remote, SdpRole role) const;
  // Sets what this side decides alone.
  Status CompleteLocalStream(SipStreamKind kind, SipStream& stream);
  void KeepFormatsInUse();
  std::string WriteDescription();
  // `join` is set if it has just been committed.
  void UpdateParticipant(const JoinOutcome* join = nullptr);
  void ApplyKey(char key);
  void SaveParticipantState();
  // Returns a callback that runs `method` if there is a participant.
  std::function<void(SipStreamKind)> BindParticipant(void (RoomParticipant::*method)(SipStreamKind));
  void UpdateAudibility();
  void HandleRecordChange();
  void HandleFrame(const ReceivedFrame& received);

  const RoomContext& context_;
  RoomRecord& record_;
  const RoomParticipant::Callbacks callbacks_;
  const std::function<void(bool)> on_key_;
  SipDescription local_;
  SipDescription remote_;
  std::string last_local_sdp_;
  bool is_started_ = false;
  bool is_call_deferred_ = false;
  RoomPresence presence_ = RoomPresence::kSending;
  bool has_recent_frame_ = false;  // Since the last `SetPresence`.
  enum class SlidesOffer : uint8_t { kDue, kPending, kAnswered } slides_offer_ = SlidesOffer::kDue;
  int slides_offer_count_ = 0;
  RoomConnection connection_;
  PromptPlayer prompts_{context_, connection_};
  TelephoneControls controls_{context_.scheduler, record_, prompts_};
  KeyReader keys_{context_.scheduler, std::bind_front(&RoomMedia::ApplyKey, this)};
  // The floor and the access can change inside the participant's methods.
  Timer change_timer_{context_.scheduler, [this] { HandleRecordChange(); }};
  RoomFloor floor_{context_, record_.floor,
                   [this] { return context_.membership.HasLease() && !connection_.IsStopped(); },
                   [this] { change_timer_.StartAfter({}); }};
  // One of the two is present once a description is applied.
  std::optional<RoomEntry> entry_;
  std::optional<RoomParticipant> participant_;
};

}  // namespace ronde
