#include "gateway/sip/room_media.h"

#include <fmt/format.h>

namespace ronde {
namespace {

constexpr uint32_t kGenerationsPerTerm = 1000;

}  // namespace

RoomMedia::RoomMedia(const RoomContext& context, RoomRecord& record, RoomParticipant::Callbacks callbacks)
    : context_(context),
      record_(record),
      callbacks_(std::move(callbacks)),
      connection_(context, {fmt::format("ronde-{}", ToInteger(record.GetId())), record.peer_addresses},
                  {.on_frame = std::bind_front(&RoomMedia::HandleFrame, this),
                   .on_keyframe_needed = [this] { participant_->HandleKeyframeNeeded(); },
                   .on_keyframe_requested = [this] { participant_->HandleKeyframeRequest(); },
                   .on_estimate_changed = [this] { participant_->HandleEstimateChange(); },
                   .on_frame_dropped = [this] { participant_->HandleFrameDropped(); }}) {
  record.admission.participant.generation = record.term * kGenerationsPerTerm;
  record.admission.participant.edge_node = context.membership.GetSelf().identity;
}

Status RoomMedia::Initialize() {
  if (Result<SipDescription> predecessor = ParseSipDescription(record_.local_sdp))
    local_ = *std::move(predecessor);
  if (record_.remote_sdp.empty()) {
    const bool is_secure = record_.dialog.next_hop.protocol == SipProtocol::kTls;
    return Negotiate(
        CreateFullDescription(is_secure ? std::optional(SrtpProfile::kAes128CmHmacSha1) : std::nullopt),
        Role::kOffer);
  }
  if (Status status = ApplyDescription(record_.remote_sdp, Role::kOffer); !status) return status;
  if (record_.term > 0) connection_.ContinueSrtpStreams(record_.srtp_indexes);
  return kOk;
}

Status RoomMedia::ApplyDescription(const std::string& sdp, Role role) {
  Result<SipDescription> remote = ParseSipDescription(sdp);
  if (!remote) return remote.GetError();
  Status status = Negotiate(*std::move(remote), role);
  if (status) record_.remote_sdp = sdp;
  return status;
}

Status RoomMedia::Negotiate(SipDescription remote, Role role) {
  SipDescription local{remote.sections};
  for (const MediaKind kind : kMediaKinds) {
    const std::optional<SipStream>& offered = local_.streams[kind];
    if (role == Role::kAnswer && !offered) remote.streams[kind].reset();
    if (!remote.streams[kind]) continue;
    const Result<uint16_t> rtp_port = connection_.BindPorts(kind);
    if (!rtp_port) return rtp_port.GetError();
    std::vector<SipFormat>& formats = local.streams[kind]
                                          .emplace(CreateLocalStream(kind, *remote.streams[kind], *rtp_port))
                                          .encoding.formats;
    // The room sends with the payload types of the offer.
    if (role == Role::kAnswer)
      formats.insert(formats.end(), offered->encoding.formats.begin(), offered->encoding.formats.end());
  }
  uint32_t& generation = record_.admission.participant.generation;
  if (connection_.IsRestart(remote)) {
    if ((generation + 1) % kGenerationsPerTerm == 0)
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("the call has changed its formats {} times", kGenerationsPerTerm)};
    if (participant_) record_.composite_time = participant_->GetCompositeTime();
    participant_.reset();
    ++generation;
  }
  const auto get_video_address = [](const SipDescription& description) {
    return description.streams[MediaKind::kVideo].value_or(SipStream()).rtp_address;
  };
  if (participant_ && get_video_address(remote) != get_video_address(remote_))
    participant_->HandleKeyframeRequest();
  local_ = std::move(local);
  remote_ = std::move(remote);
  record_.local_sdp = WriteSipDescription(local_, record_.origin);
  connection_.Negotiate(local_, remote_);
  if (!participant_)
    participant_.emplace(context_, record_.admission, connection_, record_.composite_time, callbacks_);
  participant_->ApplyDescription(remote_, is_started_);
  return kOk;
}

SipStream RoomMedia::CreateLocalStream(MediaKind kind, const SipStream& remote, uint16_t rtp_port) const {
  SipStream stream{.section_index = remote.section_index,
                   .rtp_address = {context_.network.listeners.address.ip, rtp_port},
                   .has_rtcp_mux = remote.has_rtcp_mux,
                   .is_sending = remote.is_receiving,
                   .is_receiving = remote.is_sending,
                   .encoding = remote.encoding};
  if (kind == MediaKind::kVideo) stream.max_bitrate = kRoomCameraFormat.bitrate;
  if (!remote.crypto) return stream;
  const std::optional<SipCrypto> previous =
      local_.streams[kind] ? local_.streams[kind]->crypto : std::nullopt;
  const SrtpProfile profile = remote.crypto->key.profile;
  stream.crypto = previous && previous->key.profile == profile
                      ? SipCrypto{remote.crypto->tag, previous->key}
                      : GenerateSipCrypto(remote.crypto->tag, profile);
  return stream;
}

std::string RoomMedia::CreateDescription(Role role) {
  for (std::optional<SipStream>& stream : local_.streams) {
    if (!stream) continue;
    if (!record_.remote_sdp.empty()) stream->encoding.formats.resize(1);
    // This side never holds a call. A room that does says so again in its answer.
    if (role == Role::kOffer) stream->is_sending = stream->is_receiving = true;
  }
  if (WriteSipDescription(local_, record_.origin) != last_local_sdp_) ++record_.origin.version;
  return last_local_sdp_ = WriteSipDescription(local_, record_.origin);
}

void RoomMedia::HandleFrame(const ReceivedFrame& received) {
  if (received.track_index == SipMediaConnection::kVideoReceiveTrack) {
    const TimeDelta age = context_.scheduler.GetNow() - received.arrival_time;
    received.frame->is_delayed =
        record_.camera_clock.AddFrame(received.rtp_timestamp, context_.scheduler.GetWallTime() - age);
  }
  participant_->HandleFrame(received);
}

void RoomMedia::Start() {
  if (!std::exchange(is_started_, true)) participant_->ApplyDescription(remote_, true);
}

bool RoomMedia::IsReceivingVideo() const {
  const std::optional<SipStream>& video = remote_.streams[MediaKind::kVideo];
  return video && video->is_receiving;
}

void RoomMedia::UpdateRecord() {
  record_.composite_time = participant_->GetCompositeTime();
  record_.srtp_indexes = connection_.PollProgress().srtp_indexes;
}

}  // namespace ronde
