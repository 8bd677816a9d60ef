#pragma once

#include <map>

#include "call/edge/admission.h"
#include "call/protocol/call_settings.h"
#include "gateway/sip/camera_clock.h"
#include "media/model/composite_time.h"
#include "rtc/bfcp/floor_session.h"
#include "rtc/sip/rtp_channel.h"
#include "rtc/sip/sip_dialog.h"

namespace ronde {

// Each term has its own range of CSeq numbers, which suffice for 2,147 terms.
inline constexpr uint32_t kSequenceNumbersPerTerm = 1'000'000;

// RFC 4028.
struct SessionTimer {
  TimeDelta interval{};  // Zero without a timer.
  bool is_local_refresher = false;

  RONDE_SERIALIZE(interval, is_local_refresher)
};

// All that another node needs to continue a room's call. DialogStore has its format version.
struct RoomRecord {
  Admission admission;
  SipDialog dialog;
  // The number of takeovers. Each term has its own ranges of CSeq numbers and participant
  // generations, so a successor exceeds its predecessor's even if its copy is not the latest.
  uint32_t term = 0;
  uint64_t version = 0;  // Rises with each change that is committed.
  std::vector<NodeIdentity> standbys;

  std::string remote_sdp;  // With the room's keys. Empty until the room has sent one.
  // With this side's keys. A successor keeps them, because some rooms ignore a new key.
  std::string local_sdp;
  SdpOrigin origin;
  std::vector<SocketAddress> peer_addresses;  // See RtpChannel::Options.
  SessionTimer session_timer;
  std::string reported_video_status;
  std::map<SipStreamKind, std::map<uint32_t, uint64_t>> srtp_indexes;
  // Of the last composite frame that was sent. A room cannot report it, as a resuming browser does.
  std::optional<CaptureTime> composite_time;
  CameraClock camera_clock;
  // As far as they can have got when the record was sent. Empty in a copy that is too old to tell.
  std::map<SipStreamKind, SentSrtpStream> sent_streams;
  uint16_t reported_video_height = 0;
  // A former owner whose SIP address the room's firewall or NAT admits. Set from a drain until the room has
  // answered a direct request of the owner, or has sent it one.
  std::optional<NodeId> relay_node_id;
  std::string reported_recording_fault;  // Empty for none.
  bool is_self_muted = false;            // By a key, or because its microphone was forbidden.
  FloorState floor;
  CompositeVariant composite_variant = CompositeVariant::kShared;  // Of `composite_time`.
  // Of a dialled room's 200, which is acknowledged only after the join is committed, or together with a BYE.
  // A room without an ACK hangs up by itself (RFC 3261, section 13.3.1.4).
  std::optional<SipMessage> unsent_ack;
  bool is_camera_off = false;           // Because it was forbidden.
  bool is_started_by_trunk = false;     // See `DialPolicy::IsSentByTrunk`.
  bool supports_session_timer = false;  // According to the room's first INVITE.
  Bytes unknown_fields;
  // Not serialized. When this node sent its claim, by which time the previous owner had stopped sending.
  std::optional<Timestamp> claim_time;
  // Not serialized. If `AdvanceTerm` has skipped versions: the one that follows this copy's.
  std::optional<uint64_t> consecutive_sdp_version;
  // Not serialized. The claim has found the room moved to another call.
  std::optional<Forwarding> forwarding;
  // Not serialized. Those of the claimed session, which a move passes on.
  JoinCredentials credentials;
  // Not serialized. The failed owner whose ports `local_sdp` has named at the claim.
  std::optional<NodeIdentity> failed_owner;

  // Any other caller could obtain a digest of the trunk's password.
  bool AnswersChallenges() const { return dialog.is_caller || is_started_by_trunk; }
  ParticipantId GetId() const { return admission.participant.id; }
  size_t CountPortPairs() const {
    return floor.conference_id != 0 ? kSipStreamKinds.size() : kMainStreamKinds.size();
  }
  std::pair<uint32_t, uint64_t> GetOrder() const { return {term, version}; }
  // Sets the SDP version of the next owner's first offer. Unless this is the previous owner's final record,
  // the room may have seen later versions, and ignores an offer that repeats one (RFC 3264, section 8).
  void AdvanceTerm(uint32_t new_term, bool is_final_record) {
    // Exceeds the offers and answers of any term.
    constexpr uint64_t kSdpVersionsPerTerm = 1'000'000;
    const uint32_t term_count = new_term - std::exchange(term, new_term);
    if (!is_final_record)
      consecutive_sdp_version = consecutive_sdp_version.value_or(origin.version) + term_count;
    origin.version += term_count * (is_final_record ? 1 : kSdpVersionsPerTerm);
  }
  // For a copy of unknown age. Composites follow the cluster's clock, so the room has seen no later frame.
  void DiscardOutdatedState(WallTime now) {
    const CaptureTime stored_time = composite_time.value_or(CaptureTime());
    composite_time = AlignCompositeTime(std::max(stored_time, CaptureTime(now.time_since_epoch())),
                                        GetCompositeRung(stored_time));
    reported_video_status.clear();
    standbys.clear();
    sent_streams.clear();
  }
  void SkipSentStreamsAhead(TimeDelta duration) {
    for (auto entry = sent_streams.begin(); entry != sent_streams.end();)
      entry = entry->second.SkipAhead(GetMediaKind(entry->first), duration) ? std::next(entry)
                                                                            : sent_streams.erase(entry);
  }
  RONDE_SERIALIZE(admission, dialog, term, version, standbys, remote_sdp, local_sdp, origin, peer_addresses,
                  session_timer, reported_video_status, srtp_indexes, composite_time, camera_clock,
                  sent_streams, reported_video_height, relay_node_id, reported_recording_fault, is_self_muted,
                  floor, composite_variant, unsent_ack, is_camera_off, is_started_by_trunk,
                  supports_session_timer)
};

// From a room's owner to a standby.
struct RoomCopyMessage {
  static constexpr MessageType kType{"room.copy", PriorityChannel::kControl};

  RoomRecord record;
  // The owner is draining and has stopped sending, so the recipient claims the room at once.
  bool is_released = false;
  // The owner is saturated. The recipient claims the room at once, and then sends a `ReleaseRoomRequest`.
  bool is_offered = false;
  RONDE_SERIALIZE(record, is_released, is_offered)
};

// From the node that has claimed an offered room. The owner stops sending, and returns its final record.
// Fails with kNotFound if the owner no longer has that session.
struct ReleaseRoomRequest {
  static constexpr MessageType kType{"room.release", PriorityChannel::kControl};
  using Response = RoomRecord;

  std::string sip_call_id;
  std::string remote_tag;
  CallId call_id;
  uint64_t session_number = 0;
  RONDE_SERIALIZE(sip_call_id, remote_tag, call_id, session_number)
};

// A standby's answer confirms that it has the copy.
struct RoomCopyRequest {
  static constexpr MessageType kType{"room.confirmed_copy", PriorityChannel::kControl};
  using Response = std::monostate;

  RoomRecord record;
  RONDE_SERIALIZE(record)
};

// What a caller has set with the keypad.
struct KeypadState {
  bool is_self_muted = false;
  bool is_camera_off = false;
  bool has_star = false;  // The last key is a recent "*".

  bool operator==(const KeypadState&) const = default;
  RONDE_SERIALIZE(is_self_muted, is_camera_off, has_star)
};

// From a draining owner, which gets the room's keys until the room has accepted its successor.
struct RoomKeypadMessage {
  static constexpr MessageType kType{"room.keypad", PriorityChannel::kControl};

  std::string sip_call_id;
  std::string remote_tag;
  KeypadState state;
  RONDE_SERIALIZE(sip_call_id, remote_tag, state)
};

// Asks a former owner of a room to send it a request. A firewall or NAT may admit only that node.
struct RelaySipRequest {
  static constexpr MessageType kType{"room.relay", PriorityChannel::kControl};
  using Response = SipMessage;

  SipMessage request;
  // For a recipient that no longer has the dialog.
  std::optional<SipPeer> next_hop;
  // If present, the room is to respond to this address, and the recipient returns no response.
  std::optional<SocketAddress> response_address;
  bool answers_challenges = false;  // See `RoomRecord::AnswersChallenges`.
  RONDE_SERIALIZE(request, next_hop, response_address, answers_challenges)
};

struct RoomEnded {
  static constexpr MessageType kType{"room.ended", PriorityChannel::kControl};

  ParticipantId participant_id{};
  uint32_t term = 0;
  RONDE_SERIALIZE(participant_id, term)
};

}  // namespace ronde
