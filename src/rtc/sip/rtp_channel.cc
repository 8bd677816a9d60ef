#include "rtc/sip/rtp_channel.h"

#include <algorithm>

#include "rtc/congestion/loss_based_limit.h"
#include "rtc/ice/datagram_kind.h"
#include "rtc/rtp/rtcp_messages.h"

namespace ronde {
namespace {

// A shorter time follows a NAT's new port sooner, and lets a stray stream displace a silent peer sooner.
constexpr TimeDelta kLatchTimeout = 1s;

std::optional<SrtpMasterKey> GetKey(const SipStream& stream) {
  return stream.crypto ? std::optional(stream.crypto->key) : std::nullopt;
}

// A compound packet that every receiver ignores: an empty receiver report, a CNAME, and an APP packet (RFC
// 3550, sections 6.1 and 6.7). Unlike RTP padding, it cannot disturb a decoder or count as lost media.
Bytes CreateRtcpPadding(uint32_t ssrc, const std::string& cname) {
  Bytes packet;
  const auto append_message = [&](uint8_t count, RtcpType type, Bytes body, size_t body_size) {
    body.resize(body_size);
    AppendBytes(packet, Bytes{static_cast<uint8_t>(0x80 | count), static_cast<uint8_t>(type)});
    AppendBigEndian(packet, static_cast<uint16_t>(1 + body_size / 4));
    AppendBigEndian(packet, ssrc);
    AppendBytes(packet, body);
  };
  Bytes cname_item = {1, static_cast<uint8_t>(cname.size())};
  AppendBytes(cname_item, AsBytes(cname));
  append_message(0, RtcpType::kReceiverReport, {}, 0);
  append_message(1, RtcpType::kSourceDescription, cname_item, (cname_item.size() / 4 + 1) * 4);
  append_message(0, RtcpType::kApplication, {'P', 'A', 'D', 'D'},
                 LossBasedLimit::kProbePacketSize - packet.size() - 8);
  return packet;
}

}  // namespace

std::array<TrackParameters, 2> CreateSipTracks(MediaKind kind, const SipEncoding& local,
                                               const SipEncoding& remote) {
  // A payload type belongs to its receiver, and an answer may renumber the offer's.
  const PayloadFormat& sent_format = remote.formats.front().payload;
  TrackParameters received_track{
      .kind = kind, .formats = {sent_format}, .extension_ids = remote.extension_ids, .layers = {{}}};
  TrackParameters sent_track = received_track;
  sent_track.direction = TrackDirection::kSend;
  for (const SipFormat& format : local.formats) {
    if (format.payload.codec == sent_format.codec) received_track.formats.push_back(format.payload);
  }
  return {sent_track, received_track};
}

void RemoteAddressLatch::SetSignalledAddress(const SocketAddress& address) {
  if (std::exchange(signalled_address_, address) == address) return;
  address_ = address;
  last_receive_time_.reset();
}

bool RemoteAddressLatch::AcceptSource(const SocketAddress& source, bool is_trusted, Timestamp now) {
  const bool is_replaceable =
      !last_receive_time_ || (address_ != signalled_address_ && now - *last_receive_time_ >= kLatchTimeout);
  if (source != address_ && source != signalled_address_ && !(is_trusted && is_replaceable)) return false;
  address_ = source;
  last_receive_time_ = now;
  return true;
}

RtpChannel::RtpChannel(Scheduler& scheduler, Counters& counters, MediaKind kind, const RtpSockets& sockets,
                       Options options, RtpSessionCallbacks callbacks)
    : scheduler_(scheduler),
      counters_(counters),
      kind_(kind),
      sockets_(sockets),
      options_(std::move(options)),
      callbacks_(std::move(callbacks)),
      last_receive_time_(scheduler.GetNow()),
      timer_(scheduler, [this] {
        session_->HandleTimeout(scheduler_.GetNow());
        ScheduleTimer();
      }) {
  sockets.rtp->SetReceiver(std::bind_front(&RtpChannel::ReceiveDatagram, this, std::ref(rtp_latch_)));
  if (sockets.rtcp)
    sockets.rtcp->SetReceiver(std::bind_front(&RtpChannel::ReceiveDatagram, this, std::ref(rtcp_latch_)));
}

RtpChannel::~RtpChannel() {
  sockets_.rtp->SetReceiver(nullptr);
  if (sockets_.rtcp) sockets_.rtcp->SetReceiver(nullptr);
}

void RtpChannel::SetTransport(const SipStream& local, const SipStream& remote) {
  if (GetKey(local) != GetKey(local_)) {
    srtp_sender_.reset();
    if (local.crypto) srtp_sender_.emplace(local.crypto->key, *sockets_.rtp, counters_);
  }
  if (GetKey(remote) != GetKey(remote_)) {
    rollover_search_.reset();
    srtp_receiver_ = remote.crypto ? std::make_unique<SrtpReceiver>(remote.crypto->key, counters_) : nullptr;
  }
  local_ = local;
  remote_ = remote;
  rtp_latch_.SetSignalledAddress(remote.rtp_address);
  rtcp_latch_.SetSignalledAddress(remote.rtcp_address);
}

void RtpChannel::StartSession(const SipEncoding& local, const SipEncoding& remote) {
  auto [sent_track, received_track] = CreateSipTracks(kind_, local, remote);
  auto& layer = sent_track.layers.front();
  layer.ssrc = GenerateSsrc();
  if (sent_track.formats.front().rtx_payload_type) layer.rtx_ssrc = GenerateSsrc();
  timer_.Stop();
  session_ = std::make_unique<RtpSession>(
      RtpParameters{.tracks = {sent_track, received_track},
                    .cname = options_.cname,
                    .is_reduced_size_rtcp = false,
                    .sends_nack = remote.has_nack,
                    .requests_keyframes_by_fir = remote.has_fir && !remote.has_pli},
      RtpSessionOptions{.random_seed = scheduler_.GenerateRandom(),
                        .get_wall_time = [this] { return scheduler_.GetWallTime(); },
                        .pacing_rate = options_.pacing_rate},
      callbacks_, static_cast<PacketSink&>(*this), counters_);
}

std::map<uint32_t, uint64_t> RtpChannel::GetSrtpIndexes() const {
  return srtp_receiver_ ? srtp_receiver_->GetRtpIndexes() : std::map<uint32_t, uint64_t>();
}

void RtpChannel::ContinueSrtpStreams(const std::map<uint32_t, uint64_t>& indexes) {
  if (!srtp_receiver_) return;
  srtp_receiver_->SetRtpIndexes(indexes);
  rollover_search_.emplace(remote_.crypto->key, counters_);
}

bool RtpChannel::SendFrame(const FramePointer& frame, uint32_t rtp_timestamp, std::optional<uint32_t> csrc) {
  if (!session_ || rtp_latch_.GetAddress().port == 0 || !options_.may_send()) return false;
  const bool was_sent = session_->SendFrame(kSendTrack, 0, frame, rtp_timestamp, csrc, scheduler_.GetNow());
  ScheduleTimer();
  return was_sent;
}

bool RtpChannel::RequestKeyframe() { return session_ && session_->RequestKeyframe(kReceiveTrack, 0); }

void RtpChannel::SendPadding(int packet_count, size_t ip_size, uint32_t probe_id) {
  session_->SendPadding(packet_count, ip_size, probe_id, scheduler_.GetNow());
}

void RtpChannel::SetPacingRate(DataRate rate) {
  options_.pacing_rate = rate;
  if (!session_) return;
  session_->SetPacingRate(rate);
  ScheduleTimer();
}

void RtpChannel::SendRtpPackets(std::span<const OutgoingPacket> packets) {
  const SocketAddress& destination = rtp_latch_.GetAddress();
  if (destination.port == 0 || !options_.may_send()) return;
  if (srtp_sender_) return srtp_sender_->SendRtpPackets(destination, packets);
  // Each run of equal-sized packets, with at most one shorter packet after it, is one GSO message.
  while (!packets.empty()) {
    const size_t segment_size = packets.front().GetSize();
    const size_t max_count = std::min(
        {packets.size(), DatagramSocket::kMaxSegmentCount, DatagramSocket::kMaxMessageSize / segment_size});
    size_t count = 1;
    while (count < max_count && packets[count - 1].GetSize() == segment_size &&
           packets[count].GetSize() <= segment_size)
      ++count;
    auto output = sockets_.rtp
                      ->QueueMessage(destination, (count - 1) * segment_size + packets[count - 1].GetSize(),
                                     segment_size)
                      .begin();
    for (const OutgoingPacket& packet : packets.first(count)) {
      for (const ByteView part : {packet.header, packet.payload_prefix, packet.payload})
        output = std::copy(part.begin(), part.end(), output);
    }
    packets = packets.subspan(count);
  }
}

void RtpChannel::SendRtcpPacket(ByteView packet) {
  for (int count = RtcpType{packet[1]} == RtcpType::kSenderReport ? options_.start_report_probe() : 0;
       count > 0; --count)
    TransmitRtcpPacket(CreateRtcpPadding(LoadBigEndian<uint32_t>(&packet[4]), options_.cname));
  TransmitRtcpPacket(packet);
}

void RtpChannel::TransmitRtcpPacket(ByteView packet) {
  const bool is_multiplexed = !sockets_.rtcp || (local_.has_rtcp_mux && remote_.has_rtcp_mux);
  const SocketAddress& destination = (is_multiplexed ? rtp_latch_ : rtcp_latch_).GetAddress();
  DatagramSocket& socket = is_multiplexed ? *sockets_.rtp : *sockets_.rtcp;
  if (destination.port == 0 || !options_.may_send()) return;
  srtp_sender_ ? srtp_sender_->SendRtcpPacket(socket, destination, packet)
               : socket.SendDatagram(destination, packet);
}

void RtpChannel::ReceiveDatagram(RemoteAddressLatch& latch, const SocketAddress& source,
                                 MutableByteView datagram, Timestamp arrival_time) {
  const DatagramKind kind = ClassifyDatagram(datagram);
  if (!session_ || (kind != DatagramKind::kRtp && kind != DatagramKind::kRtcp)) return;
  std::optional<ByteView> packet = datagram;
  if (srtp_receiver_)
    packet =
        kind == DatagramKind::kRtp ? DecryptRtpPacket(datagram) : srtp_receiver_->DecryptRtcpPacket(datagram);
  if (!packet) return;
  const std::vector<SocketAddress>& addresses = options_.peer_addresses;
  const bool is_trusted =
      !addresses.empty() && (srtp_receiver_ || source.ip == remote_.rtp_address.ip ||
                             std::ranges::count(addresses, source.ip, &SocketAddress::ip) > 0);
  const SocketAddress previous_destination = rtp_latch_.GetAddress();
  if (!latch.AcceptSource(source, is_trusted, arrival_time))
    return counters_.Increment("sip_foreign_rtp_packets");
  last_receive_time_ = arrival_time;
  // The frames so far went to an address where the peer may not be.
  if (rtp_latch_.GetAddress() != previous_destination && callbacks_.on_keyframe_requested)
    callbacks_.on_keyframe_requested(kSendTrack, 0);
  kind == DatagramKind::kRtp ? session_->ReceiveRtpPacket(*packet, arrival_time)
                             : session_->ReceiveRtcpPacket(*packet, arrival_time);
  ScheduleTimer();
}

std::optional<ByteView> RtpChannel::DecryptRtpPacket(MutableByteView datagram) {
  if (!rollover_search_) return srtp_receiver_->DecryptRtpPacket(datagram);
  return rollover_search_->DecryptRtpPacket(srtp_receiver_, datagram);
}

void RtpChannel::ScheduleTimer() {
  if (const std::optional<Timestamp> deadline = session_->GetNextDeadline())
    timer_.StartNoLaterThan(*deadline);
}

}  // namespace ronde
