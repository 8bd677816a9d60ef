#include "rtc/sip/rtp_channel.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "rtc/ice/datagram_kind.h"
#include "rtc/rtp/rtp_time.h"

namespace ronde {
namespace {

std::optional<SrtpMasterKey> GetKey(const SipStream& stream) {
  return stream.crypto ? std::optional(stream.crypto->key) : std::nullopt;
}

}  // namespace

std::optional<uint32_t> ReadSenderSsrc(ByteView datagram) {
  const DatagramKind kind = ClassifyDatagram(datagram);
  const size_t offset = kind == DatagramKind::kRtp ? 8 : 4;
  if ((kind != DatagramKind::kRtp && kind != DatagramKind::kRtcp) || datagram.size() < offset + 4)
    return std::nullopt;
  return boost::endian::load_big_u32(&datagram[offset]);
}

std::array<TrackParameters, 2> CreateSipTracks(MediaKind kind, const SipStream& local,
                                               const SipStream& remote) {
  // A payload type belongs to its receiver, and an answer may renumber the offer's.
  const SipFormat& sent_format = remote.encoding.formats.front();
  const TrackParameters sent_track{.kind = kind,
                                   .direction = TrackDirection::kSend,
                                   .formats = {sent_format.payload},
                                   .extension_ids = remote.encoding.extension_ids,
                                   .layers = {{}}};
  // A peer may send any format of this side's description, and some send one that only theirs has.
  TrackParameters received_track = sent_track;
  received_track.direction = TrackDirection::kReceive;
  for (const SipStream* stream : {&local, &remote}) {
    for (const SipFormat& format : stream->encoding.formats) received_track.formats.push_back(format.payload);
  }
  received_track.h264_parameter_sets = sent_format.parameter_sets;
  if (local.telephone_event)
    received_track.telephone_event_payload_type = local.telephone_event->payload_type;
  return {sent_track, received_track};
}

bool SentSrtpStream::SkipAhead(MediaKind kind, TimeDelta duration) {
  // Four to five times the packet rate of the highest rung and of audio. RTCP has a fraction of either.
  const int64_t max_packet_rate = kind == MediaKind::kVideo ? 1000 : 200;
  // A receiver derives the rollover counter from a step below 2^15 (RFC 3711, section 3.3.1), and
  // the owner and the standby each add one.
  constexpr int64_t kMaxStep = 12'000;
  const int64_t step = max_packet_rate * duration / 1s;
  last_rtp_index += step;
  next_rtcp_index += step;
  rtp_timestamp += ConvertToRtpTicks(duration, clock_rate);
  return step <= kMaxStep;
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
    if (local.crypto) srtp_sender_.emplace(local.crypto->key, rtp_output_, counters_);
  }
  if (remote.crypto != remote_.crypto) {
    SdesReceiver::Indexes indexes = GetSrtpIndexes();
    srtp_receiver_.reset();
    if (remote.crypto) srtp_receiver_.emplace(*remote.crypto, std::move(indexes), counters_);
  }
  if (srtp_receiver_) srtp_receiver_->HandleNegotiation(scheduler_.GetNow());
  local_ = local;
  remote_ = remote;
  rtp_latch_.SetSignalledAddress(remote.rtp_address, scheduler_.GetNow());
  rtcp_latch_.SetSignalledAddress(remote.rtcp_address, scheduler_.GetNow());
  if (session_)
    session_->SetReceivedFormats(kReceiveTrack, CreateSipTracks(kind_, local, remote)[kReceiveTrack]);
}

void RtpChannel::StartSession(std::optional<DataRate> pacing_rate, const SentSrtpStream* predecessor) {
  auto [sent_track, received_track] = CreateSipTracks(kind_, local_, remote_);
  auto& layer = sent_track.layers.front();
  layer.ssrc = GenerateSsrc();
  if (sent_track.formats.front().rtx_payload_type) layer.rtx_ssrc = GenerateSsrc();
  last_timestamp_.reset();
  timestamp_offset_ = 0;
  if (predecessor != nullptr && srtp_sender_) {
    layer.ssrc = predecessor->ssrc;
    layer.first_sequence_number = predecessor->last_rtp_index + 1;
    srtp_sender_->ContinueStream(predecessor->ssrc,
                                 {predecessor->last_rtp_index, predecessor->next_rtcp_index});
    last_timestamp_ = {predecessor->rtp_timestamp, scheduler_.GetNow()};
  }
  RebaseTimestamps();
  timer_.Stop();
  const SipEncoding& encoding = remote_.encoding;
  constexpr size_t kIpAndUdpHeaderSize = 20 + 8;
  RtpSessionCallbacks callbacks = callbacks_;
  callbacks.on_frame = [this](const ReceivedFrame& received) {
    if (received.frame->is_keyframe) keyframe_requests_.HandleKeyframe();
    callbacks_.on_frame(received);
  };
  session_ = std::make_unique<RtpSession>(
      RtpParameters{.tracks = {sent_track, received_track},
                    .cname = options_.cname,
                    .is_reduced_size_rtcp = false,
                    .sends_nack = encoding.has_nack,
                    .requests_keyframes_by_fir = encoding.has_fir && !encoding.has_pli},
      RtpSessionOptions{
          .random_seed = scheduler_.GenerateRandom(),
          .get_wall_time = [this] { return scheduler_.GetWallTime(); },
          .transport_overhead = kIpAndUdpHeaderSize + (srtp_receiver_ ? srtp_receiver_->GetTagSize() : 0),
          .pacing_rate = pacing_rate,
          .pacing_burst_duration = options_.pacing_burst_duration,
          .may_send = options_.may_send,
          .merges_keyframe_requests = options_.merges_keyframe_requests},
      std::move(callbacks), static_cast<PacketSink&>(*this), counters_);
}

SdesReceiver::Indexes RtpChannel::GetSrtpIndexes() const {
  return srtp_receiver_ ? srtp_receiver_->GetIndexes() : SdesReceiver::Indexes();
}

void RtpChannel::ContinueSrtpStreams(const SdesReceiver::Indexes& indexes) {
  if (srtp_receiver_) srtp_receiver_->ContinueStreams(indexes);
}

std::optional<SentSrtpStream> RtpChannel::DescribeSentStream() const {
  if (!srtp_sender_ || !last_timestamp_) return std::nullopt;
  const TrackParameters& track = GetParameters().tracks[kSendTrack];
  const uint32_t ssrc = *track.layers.front().ssrc;
  const std::optional<SrtpSender::Indexes> indexes = srtp_sender_->GetIndexes(ssrc);
  if (!indexes) return std::nullopt;
  return SentSrtpStream{ssrc, indexes->last_rtp_index, indexes->next_rtcp_index, ExtrapolateTimestamp(),
                        static_cast<uint32_t>(GetRtpClockRate(track))};
}

uint32_t RtpChannel::ExtrapolateTimestamp() const {
  const int64_t clock_rate = GetRtpClockRate(GetParameters().tracks[kSendTrack]);
  return last_timestamp_->first +
         std::max<int64_t>(ConvertToRtpTicks(scheduler_.GetNow() - last_timestamp_->second, clock_rate), 1);
}

bool RtpChannel::SendFrame(const FramePointer& frame, uint32_t rtp_timestamp, std::optional<uint32_t> csrc) {
  if (!session_ || rtp_latch_.GetAddress().port == 0 || !options_.may_send()) return false;
  if (std::exchange(needs_timestamp_offset_, false))
    timestamp_offset_ = ExtrapolateTimestamp() - rtp_timestamp;
  last_timestamp_ = {rtp_timestamp + timestamp_offset_, scheduler_.GetNow()};
  const bool was_sent =
      session_->SendFrame(kSendTrack, 0, frame, last_timestamp_->first, csrc, last_timestamp_->second);
  ScheduleTimer();
  return was_sent;
}

bool RtpChannel::RequestKeyframe() { return session_ && keyframe_requests_.RequestKeyframe(); }

void RtpChannel::SendDueProbe(PathEstimator& estimator) {
  estimator.SendDueProbe(*session_, scheduler_.GetNow());
  ScheduleTimer();
}

void RtpChannel::SetPacingRate(DataRate rate) {
  session_->SetPacingRate(rate);
  ScheduleTimer();
}

void RtpChannel::SendRtpPackets(std::span<const OutgoingPacket> packets) {
  const SocketAddress& destination = rtp_latch_.GetAddress();
  if (destination.port == 0 || is_rtp_stopped_ || !options_.may_send()) return;
  rtp_output_.SendMirrored(FindMirrorAddress(rtp_latch_), [&] { QueueRtpPackets(destination, packets); });
}

void RtpChannel::QueueRtpPackets(const SocketAddress& destination, std::span<const OutgoingPacket> packets) {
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
    auto output = rtp_output_
                      .QueueMessage(destination, (count - 1) * segment_size + packets[count - 1].GetSize(),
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
  const bool is_multiplexed = !sockets_.rtcp || (local_.has_rtcp_mux && remote_.has_rtcp_mux);
  const RemoteAddressLatch& latch = is_multiplexed ? rtp_latch_ : rtcp_latch_;
  const SocketAddress& destination = latch.GetAddress();
  MirroringSocket& socket = is_multiplexed ? rtp_output_ : rtcp_output_;
  if (destination.port == 0 || !remote_.accepts_rtcp || !options_.may_send()) return;
  socket.SendMirrored(FindMirrorAddress(latch), [&] {
    srtp_sender_ ? srtp_sender_->SendRtcpPacket(socket, destination, packet)
                 : socket.SendDatagram(destination, packet);
  });
}

RemoteAddressLatch::Trust RtpChannel::AssessSource(const SocketAddress& source, uint32_t ssrc) const {
  using enum RemoteAddressLatch::Trust;
  const std::vector<SocketAddress>& addresses = options_.peer_addresses;
  if (addresses.empty()) return kNone;
  if (srtp_receiver_) return kAuthenticated;
  const bool has_peer_address =
      source.ip == remote_.rtp_address.ip || std::ranges::count(addresses, source.ip, &SocketAddress::ip) > 0;
  return has_peer_address && !sockets_.foreign_ssrcs.contains(ssrc) ? kPeerAddress : kNone;
}

void RtpChannel::ReceiveDatagram(RemoteAddressLatch& latch, const SocketAddress& source,
                                 MutableByteView datagram, Timestamp arrival_time) {
  const DatagramKind kind = ClassifyDatagram(datagram);
  const std::optional<uint32_t> ssrc = ReadSenderSsrc(datagram);
  if (!session_ || !ssrc) return;
  std::optional<ByteView> packet = datagram;
  if (srtp_receiver_)
    packet = kind == DatagramKind::kRtp ? srtp_receiver_->DecryptRtpPacket(datagram, arrival_time)
                                        : srtp_receiver_->DecryptRtcpPacket(datagram);
  if (!packet) return;
  const SocketAddress previous_destination = rtp_latch_.GetAddress();
  if (!latch.AcceptSource(source, *ssrc, AssessSource(source, *ssrc), arrival_time))
    return counters_.Increment("sip_foreign_rtp_packets");
  last_receive_time_ = arrival_time;
  // The frames so far went to an address where the peer may not be.
  if (rtp_latch_.GetAddress() != previous_destination && callbacks_.on_keyframe_requested)
    callbacks_.on_keyframe_requested(kSendTrack, 0);
  if (kind == DatagramKind::kRtp) keyframe_requests_.HandleRtpPacket(*packet);
  kind == DatagramKind::kRtp ? session_->ReceiveRtpPacket(*packet, arrival_time)
                             : session_->ReceiveRtcpPacket(*packet, arrival_time);
  ScheduleTimer();
}

void RtpChannel::ScheduleTimer() {
  if (const std::optional<Timestamp> deadline = session_->GetNextDeadline())
    timer_.StartNoLaterThan(*deadline);
}

}  // namespace ronde
