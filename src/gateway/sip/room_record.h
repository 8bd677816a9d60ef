#pragma once

#include <map>

#include "call/edge/admission.h"
#include "gateway/sip/camera_clock.h"
#include "rtc/sip/sip_dialog.h"
#include "rtc/sip/sip_sdp.h"

namespace ronde {

// RFC 4028.
struct SessionTimer {
  TimeDelta interval{};  // Zero without a timer.
  bool is_local_refresher = false;

  RONDE_SERIALIZE(interval, is_local_refresher)
};

// All that a standby needs to continue a room's call. RoomArchive stores it, and has its format version.
struct RoomRecord {
  Admission admission;
  SipDialog dialog;
  // The number of takeovers. Each term has its own ranges of CSeq numbers, SDP versions and participant
  // generations, so a successor exceeds its predecessor's even if its copy is not the latest.
  uint32_t term = 0;
  Revision claim_revision = 0;  // Of the owner's claim; zero in term 0, which has none.
  std::vector<NodeIdentity> standbys;

  std::string remote_sdp;  // With the room's keys. Empty until the room has sent one.
  // With this side's keys. A successor keeps them, under new SSRCs, because some rooms ignore a new key.
  std::string local_sdp;
  SdpOrigin origin;
  std::vector<SocketAddress> peer_addresses;  // See RtpChannel::Options.
  SessionTimer session_timer;
  std::string reported_video_status;
  std::map<MediaKind, std::map<uint32_t, uint64_t>> srtp_indexes;
  // Of the last composite frame that was sent. A room cannot report it, as a resuming browser does.
  std::optional<CaptureTime> composite_time;
  CameraClock camera_clock;
  Bytes unknown_fields;

  ParticipantId GetId() const { return admission.participant.id; }
  RONDE_SERIALIZE(admission, dialog, term, claim_revision, standbys, remote_sdp, local_sdp, origin,
                  peer_addresses, session_timer, reported_video_status, srtp_indexes, composite_time,
                  camera_clock)
};

struct StoreRoomRequest {
  static constexpr MessageType kType{"room.store", Lane::kControl};
  using Response = std::monostate;

  RoomRecord record;
  RONDE_SERIALIZE(record)
};

// Makes the recipient a standby for a room whose owner is revoked.
struct RestoreRoomMessage {
  static constexpr MessageType kType{"room.restore", Lane::kControl};

  NodeIdentity owner;
  RoomRecord record;
  RONDE_SERIALIZE(owner, record)
};

struct RoomEnded {
  static constexpr MessageType kType{"room.ended", Lane::kControl};

  ParticipantId participant_id{};
  RONDE_SERIALIZE(participant_id)
};

}  // namespace ronde
