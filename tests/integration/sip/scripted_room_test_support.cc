#include "tests/integration/sip/scripted_room_test_support.h"

#include <fmt/format.h>

#include "rtc/sip/room_headers.h"
#include "rtc/sip/sip_credentials.h"

namespace ronde::tools {

ScriptedRoom::ScriptedRoom(simulation::SimulatedWorld& world, SimulatedCluster& cluster,
                           std::string sdp_template)
    : host(cluster.AddClientHost()),
      sip_socket(host.BindDatagramSocket(kSipPort)),
      endpoint(host, {.udp = sip_socket.get(), .address = host.GetAddress(kSipPort)}, counters,
               std::bind_front(&ScriptedRoom::HandleRequest, this)),
      connection(
          host, counters, sockets, {.cname = "room"},
          {.on_frame =
               [this](const ReceivedFrame& frame) {
                 (frame.track_index == SipMediaConnection::kSlidesReceiveTrack ? slides_frames : frames)
                     .push_back(frame);
               },
           .on_keyframe_needed =
               [this](SipStreamKind kind) {
                 if (requests_keyframes)
                   connection.RequestKeyframe(
                       SipMediaConnection::GetSendTrack(kind) + RtpChannel::kReceiveTrack, 0);
               },
           .on_keyframe_requested =
               [this](SipStreamKind kind) {
                 (kind == SipStreamKind::kSlides ? slides_ : camera_).is_keyframe_requested =
                     !ignores_keyframe_requests;
               },
           .on_estimate_changed = [] {}}),
      world_(world),
      endpoints_(cluster.GetEndpoints()),
      sdp_template_(std::move(sdp_template)) {
  sockets[MediaKind::kAudio] = {host.BindDatagramSocket(kAudioPort), host.BindDatagramSocket(kAudioPort + 1)};
  sockets[MediaKind::kVideo] = {host.BindDatagramSocket(kVideoPort), host.BindDatagramSocket(kVideoPort + 1)};
  sockets[SipStreamKind::kSlides] = {host.BindDatagramSocket(kSlidesPort),
                                     host.BindDatagramSocket(kSlidesPort + 1)};
}

SipMessage ScriptedRoom::CreateInvite(int node_index, const CallId& call_id) {
  const SocketAddress& node = endpoints_.sip_addresses.at(node_index);
  const std::string uri = fmt::format(
      "sip:{}*{}@{}", call_id, CreateSipPin(call_id, host.GetWallTime() + 24h, endpoints_.keys.token_key),
      node.ToString());
  dialog = {.call_id = GenerateSipToken(host),
            .local = {"sip:room@example.com", "room-tag"},
            .remote = {uri},
            .remote_target = {uri},
            .next_hop = {SipProtocol::kUdp, node}};
  SipMessage invite = CreateRequest("INVITE");
  invite.SetBody(kSdpContentType, FormatSdp());
  return invite;
}

SipMessage ScriptedRoom::Dial(int node_index, const CallId& call_id,
                              const std::function<void(SipMessage&)>& edit_invite) {
  SipMessage invite = CreateInvite(node_index, call_id);
  if (edit_invite) edit_invite(invite);
  return SendRequest(std::move(invite));
}

SipMessage ScriptedRoom::CreateRequest(std::string_view method) {
  SipMessage request = dialog.CreateRequest(method);
  // As behind a NAT.
  request.contact = SipUri{"sip:room@192.168.0.2:5070"};
  return request;
}

SipMessage ScriptedRoom::SendRequest(SipMessage request) {
  std::optional<SipMessage> result;
  endpoint.SendRequest(std::move(request), dialog.next_hop, [&](const SipMessage& response) {
    result = response;
    if (!response.IsSuccess() || !response.HasSdp()) return;
    dialog.remote = response.to;
    dialog.RefreshTarget(response, dialog.next_hop);
    ApplyDescription(response);
  });
  RONDE_CHECK(world_.RunUntil([&] { return result.has_value(); }, 2 * kSipTransactionTimeout));
  return *result;
}

void ScriptedRoom::RespondToCall(int status, const std::function<void(SipMessage&)>& edit_response) {
  const auto& [invite, peer] = incoming_call_.value();
  SipMessage response = CreateSipResponse(invite, status, "room-tag");
  if (response.IsSuccess()) {
    dialog = SipDialog::CreateForCallee(invite, peer, "room-tag");
    ApplyDescription(invite);
    response.contact = SipUri{"sip:room@192.168.0.2:5070"};
    response.SetBody(kSdpContentType, FormatSdp());
  }
  if (edit_response) edit_response(response);
  endpoint.SendResponse(response, peer);
}

SipMessage ScriptedRoom::SendOffer(std::string sdp_template) {
  sdp_template_ = std::move(sdp_template);
  SipMessage invite = CreateRequest("INVITE");
  invite.SetBody(kSdpContentType, FormatSdp());
  return SendRequest(std::move(invite));
}

void ScriptedRoom::StartCamera() {
  StartVideo(camera_, SourceKind::kCamera, SipMediaConnection::kVideoSendTrack);
}

void ScriptedRoom::StartSlides() {
  StartVideo(slides_, SourceKind::kScreen, SipMediaConnection::kSlidesSendTrack);
}

void ScriptedRoom::StartVideo(VideoSender& sender, SourceKind kind, int track_index) {
  sender.timer
      .emplace(host,
               [this, &sender, kind, track_index] {
                 const FrameStamp stamp{.source = {ParticipantId{1}, kind},
                                        .capture_time = host.GetNow().time_since_epoch()};
                 const auto frame = std::make_shared<Frame>(
                     sender.stream.GenerateFrame(stamp, std::exchange(sender.is_keyframe_requested, false)));
                 connection.SendFrame(track_index, 0, frame, sender.rtp_timestamp += 3000, std::nullopt);
               })
      .StartPeriodic(33'333us);
}

void ScriptedRoom::StartMicrophone() {
  microphone_timer_
      .emplace(
          host,
          [this] {
            const Codec codec =
                connection.GetParameters().tracks[SipMediaConnection::kAudioSendTrack].formats.front().codec;
            const Frame packet{
                .codec = codec,
                .payload = CreateAudioEncoder(codec, 8000)->EncodePacket(GenerateTone(400, 20, 8000))};
            connection.SendFrame(SipMediaConnection::kAudioSendTrack, 0, std::make_shared<Frame>(packet),
                                 static_cast<uint32_t>(host.GetNow().time_since_epoch() / 125us),
                                 std::nullopt);
          })
      .StartPeriodic(20ms);
}

// SipEndpoint acknowledges without a body, so this uses a socket of its own.
SipMessage ScriptedRoom::SendInviteWithoutOffer(SipMessage invite, std::string answer_template) {
  sdp_template_ = std::move(answer_template);
  const std::unique_ptr<DatagramSocket> socket = host.BindDatagramSocket();
  SipMessage offer;
  socket->SetReceiver([&](const SocketAddress& source, MutableByteView text, Timestamp) {
    if (SipMessage message = *SipMessage::Parse(AsText(text), source); !message.IsRequest())
      offer = std::move(message);
  });
  invite.SetBody("", "");
  invite.vias = {endpoint.GetTransport().FormatVia(SipProtocol::kUdp, "z9hG4bK" + GenerateSipToken(host))};
  socket->SendDatagram(dialog.next_hop.address, AsBytes(invite.ToString()));
  RONDE_CHECK(world_.RunUntil([&] { return offer.IsSuccess(); }, 2s));
  dialog.remote = invite.to = offer.to;
  invite.method = "ACK";
  invite.SetBody(kSdpContentType, FormatSdp());
  socket->SendDatagram(dialog.next_hop.address, AsBytes(invite.ToString()));
  world_.RunFor(10ms);
  return offer;
}

size_t ScriptedRoom::CountAudiblePackets() const {
  return std::ranges::count_if(frames, [](const ReceivedFrame& received) {
    const Frame& frame = *received.frame;
    return IsAudioCodec(frame.codec) &&
           ComputeAudioLevel(
               CreateAudioDecoder(frame.codec, GetSampleRate(frame.codec))->DecodePacket(frame.payload)) < 40;
  });
}

std::string ScriptedRoom::FormatSdp() const {
  return fmt::format(fmt::runtime(sdp_template_), fmt::arg("ip", host.GetAddress(0).FormatIp()),
                     fmt::arg("audio", kAudioPort), fmt::arg("video", kVideoPort),
                     fmt::arg("slides", kSlidesPort));
}

size_t ScriptedRoom::CountRequests(std::string_view method) const {
  return std::ranges::count(requests, method, &SipMessage::method);
}

size_t ScriptedRoom::CountKeyframes() const {
  return std::ranges::count_if(frames,
                               [](const ReceivedFrame& received) { return received.frame->is_keyframe; });
}

void ScriptedRoom::HandleRequest(const SipMessage& request, const SipPeer& peer) {
  if (request.method == "ACK") ++ack_count;
  if (request.method == "ACK" || (admitted_node && peer.address.ip != admitted_node->ip)) return;
  requests.push_back(request);
  for (VideoSender* sender : {&camera_, &slides_})
    sender->is_keyframe_requested |= request.body == kFastUpdateBody;
  SipMessage response = CreateSipResponse(request, request.method == "INVITE" ? reinvite_status : 200);
  if (select_status) response = CreateSipResponse(request, select_status(request));
  if (request.method == "CANCEL" && !ignores_cancel) RespondToCall(487);
  if (request.method == "INVITE" && request.to.tag.empty()) {
    incoming_call_ = {request, peer};
    return RespondToCall(180);
  }
  if (request.session_expires && request.session_expires->seconds < min_session_seconds) {
    response = CreateSipResponse(request, 422);
    response.AddHeader("Min-SE", fmt::to_string(min_session_seconds));
  }
  if (edit_dialog_response) edit_dialog_response(request, response);
  if (request.method == "INVITE" && response.IsSuccess()) {
    dialog.RefreshTarget(request, peer);
    ApplyDescription(request);
    response.session_expires = request.session_expires;
    response.SetBody(kSdpContentType, FormatSdp());
  }
  endpoint.SendResponse(response, peer);
}

void ScriptedRoom::ApplyDescription(const SipMessage& message) {
  node_sdp = message.body;
  connection.Negotiate(*ParseSipDescription(FormatSdp()), *ParseSipDescription(message.body));
}

}  // namespace ronde::tools
