#pragma once

#include <map>

#include "call/edge/admission.h"
#include "gateway/sip/camera_clock.h"
#include "rtc/sip/rtp_channel.h"
#include "rtc/sip/sip_dialog.h"

namespace ronde {

// RFC 4028.
struct SessionTimer {
  TimeDelta interval{};  // Zero without a timer.
  bool is_local_refresher = false;

  RONDE_SERIALIZE(interval, is_local_refresher)
};

// All that a standby needs to continue a room's call. RoomRecordStore stores it, and has its format version.
struct RoomRecord {
  Admission admission;
  SipDialog dialog;
  // The number of takeovers. Each term has its own ranges of CSeq numbers and participant
  // generations, so a successor exceeds its predecessor's even if its copy is not the latest.
  uint32_t term = 0;
  Revision claim_revision = 0;  // Of the owner's claim; zero in term 0, which has none.
  std::vector<NodeIdentity> standbys;

  std::string remote_sdp;  // With the room's keys. Empty until the room has sent one.
  // With this side's keys. A successor keeps them, because some rooms ignore a new key.
  std::string local_sdp;
  SdpOrigin origin;
  std::vector<SocketAddress> peer_addresses;  // See RtpChannel::Options.
  SessionTimer session_timer;
  std::string reported_video_status;
  std::map<MediaKind, std::map<uint32_t, uint64_t>> srtp_indexes;
  // Of the last composite frame that was sent. A room cannot report it, as a resuming browser does.
  std::optional<CaptureTime> composite_time;
  CameraClock camera_clock;
  // As far as they can have got when the record was sent. Empty in a copy that is too old to tell.
  std::map<MediaKind, SentSrtpStream> sent_streams;
  uint16_t reported_video_height = 0;
  // False if the room may have seen a higher `origin.version`.
  bool is_sdp_version_current = false;
  Bytes unknown_fields;
  // Not serialized. When this node sent its claim, by which time the previous owner had stopped sending.
  std::optional<Timestamp> claim_time;

  ParticipantId GetId() const { return admission.participant.id; }
  // Each owner's first offer has the next version, so a successor can tell it even from a copy of an earlier
  // term.
  void AdvanceTerm(uint32_t new_term) {
    origin.version += new_term - term;
    term = new_term;
  }
  void SkipSentStreamsAhead(TimeDelta duration) {
    for (auto entry = sent_streams.begin(); entry != sent_streams.end();)
      entry = entry->second.SkipAhead(entry->first, duration) ? std::next(entry) : sent_streams.erase(entry);
  }
  RONDE_SERIALIZE(admission, dialog, term, claim_revision, standbys, remote_sdp, local_sdp, origin,
                  peer_addresses, session_timer, reported_video_status, srtp_indexes, composite_time,
                  camera_clock, sent_streams, reported_video_height, is_sdp_version_current)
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

// From a draining owner that has stopped sending: the recipient claims the room at once.
struct ReleaseRoomMessage {
  static constexpr MessageType kType{"room.release", Lane::kControl};

  RoomRecord record;
  RONDE_SERIALIZE(record)
};

// Asks the owner that has released a room to send it a request. A firewall or NAT may admit only that node.
struct RelaySipRequest {
  static constexpr MessageType kType{"room.relay", Lane::kControl};
  using Response = SipMessage;

  SipMessage request;
  RONDE_SERIALIZE(request)
};

struct RoomEnded {
  static constexpr MessageType kType{"room.ended", Lane::kControl};

  ParticipantId participant_id{};
  RONDE_SERIALIZE(participant_id)
};

}  // namespace ronde
