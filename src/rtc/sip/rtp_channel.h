#pragma once

#include <memory>

#include "base/io/timer.h"
#include "rtc/congestion/path_estimator.h"
#include "rtc/sip/keyframe_request_aligner.h"
#include "rtc/sip/mirroring_socket.h"
#include "rtc/sip/remote_address_latch.h"
#include "rtc/sip/sdes_receiver.h"
#include "rtc/sip/sip_sdp.h"
#include "rtc/srtp/srtp_sender.h"

namespace ronde {

// The local sockets of one media section.
struct RtpSockets {
  std::unique_ptr<DatagramSocket> rtp;
  std::unique_ptr<DatagramSocket> rtcp;  // May be null if RTCP is always multiplexed.
  // Streams that arrived before the ports were announced, and so belong to another dialog.
  std::set<uint32_t> foreign_ssrcs;
};

// Of an RTP or RTCP packet, which may be encrypted.
std::optional<uint32_t> ReadSenderSsrc(ByteView datagram);

// Returns the sent and the received track of a media section, without SSRCs.
std::array<TrackParameters, 2> CreateSipTracks(MediaKind kind, const SipStream& local,
                                               const SipStream& remote);

// How far a sent SRTP stream has got. With it, another process can continue the stream under the same key.
struct SentSrtpStream {
  // Moves above all that the stream can have sent within `duration`, so that no packet index is used twice.
  // Returns false if the step is too large for a receiver to follow.
  bool SkipAhead(MediaKind kind, TimeDelta duration);

  uint32_t ssrc = 0;
  uint64_t last_rtp_index = 0;
  uint32_t next_rtcp_index = 0;
  uint32_t rtp_timestamp = 0;
  uint32_t clock_rate = 0;

  RONDE_SERIALIZE(ssrc, last_rtp_index, next_rtcp_index, rtp_timestamp, clock_rate)
};

// One media section of a SIP call: sockets, optional SRTP, and an RtpSession with one track per direction.
class RtpChannel : private PacketSink {
 public:
  static constexpr int kSendTrack = 0;
  static constexpr int kReceiveTrack = 1;

  struct Options {
    std::string cname;
    // Besides the signalled one, the IP addresses from which packets are accepted, whatever the port. If it
    // is empty, only the signalled address and port are accepted.
    std::vector<SocketAddress> peer_addresses;
    // In IP bytes.
    std::optional<DataRate> pacing_rate;
    TimeDelta pacing_burst_duration = RtpSessionOptions().pacing_burst_duration;
    // For a SipMediaConnection without `pacing_rate`: it paces video to a peer that gives no transport-wide
    // feedback.
    bool selects_pacing_rate = false;
    bool merges_keyframe_requests = false;  // See RtpSessionOptions.
    // Checked before each packet, also of RTCP and of retransmissions.
    std::function<bool()> may_send = [] { return true; };
  };

  // `sockets` must outlive this object.
  RtpChannel(Scheduler& scheduler, Counters& counters, MediaKind kind, const RtpSockets& sockets,
             Options options, RtpSessionCallbacks callbacks);
  ~RtpChannel() override;

  // Applies addresses, keys and the received formats. The RTP session continues.
  void SetTransport(const SipStream& local, const SipStream& remote);
  void SetPeerAddresses(std::vector<SocketAddress> addresses) {
    options_.peer_addresses = std::move(addresses);
  }
  // Whether another room has signalled the same address and port, which shows a NAT.
  void SetAddressShared(bool is_shared) { is_address_shared_ = is_shared; }
  // Starts a new RTP session, with a new SSRC unless it continues `predecessor`. Call `SetTransport` first.
  void StartSession(std::optional<DataRate> pacing_rate, const SentSrtpStream* predecessor);

  // See SdesReceiver.
  SdesReceiver::Indexes GetSrtpIndexes() const;
  void ContinueSrtpStreams(const SdesReceiver::Indexes& indexes);
  std::optional<SentSrtpStream> DescribeSentStream() const;
  // The next frame starts another timeline, and its RTP timestamp continues that of the previous frame.
  void RebaseTimestamps() { needs_timestamp_offset_ = last_timestamp_.has_value(); }

  const RtpParameters& GetParameters() const { return session_->GetParameters(); }
  // Of the last accepted packet, or else the creation time.
  Timestamp GetLastReceiveTime() const { return last_receive_time_; }
  // Returns false, and sends nothing, before `StartSession`, unless `may_send`, or while the peer's address
  // is unknown.
  bool SendFrame(const FramePointer& frame, uint32_t rtp_timestamp, std::optional<uint32_t> csrc);
  // From now on, only RTCP is sent.
  void StopRtp() { is_rtp_stopped_ = true; }
  bool RequestKeyframe();
  // These require a session.
  void SendDueProbe(PathEstimator& estimator);
  PathStatistics GetPathStatistics() const { return session_->GetPathStatistics(); }
  void DiscardHistory() { session_->DiscardHistory(kSendTrack); }
  void SetPacingRate(DataRate rate);

 private:
  void SendRtpPackets(std::span<const OutgoingPacket> packets) override;
  void SendRtcpPacket(ByteView packet) override;
  void QueueRtpPackets(const SocketAddress& destination, std::span<const OutgoingPacket> packets);
  // Behind a NAT, the signalled port may lead to another room.
  std::optional<SocketAddress> FindMirrorAddress(const RemoteAddressLatch& latch) const {
    return remote_.is_behind_nat || is_address_shared_ ? std::nullopt : latch.FindAlternativeAddress();
  }
  RemoteAddressLatch::Trust AssessSource(const SocketAddress& source, uint32_t ssrc) const;
  void ReceiveDatagram(RemoteAddressLatch& latch, const SocketAddress& source, MutableByteView datagram,
                       Timestamp arrival_time);
  // Returns the RTP timestamp that a frame would have now. Requires `last_timestamp_`.
  uint32_t ExtrapolateTimestamp() const;
  uint32_t GenerateSsrc() { return static_cast<uint32_t>(scheduler_.GenerateRandom()) | 1; }
  void ScheduleTimer();

  Scheduler& scheduler_;
  Counters& counters_;
  const MediaKind kind_;
  const RtpSockets& sockets_;
  MirroringSocket rtp_output_{sockets_.rtp};
  MirroringSocket rtcp_output_{sockets_.rtcp};
  Options options_;
  const RtpSessionCallbacks callbacks_;
  SipStream local_;
  SipStream remote_;
  RemoteAddressLatch rtp_latch_;
  RemoteAddressLatch rtcp_latch_;
  std::optional<SrtpSender> srtp_sender_;
  std::optional<SdesReceiver> srtp_receiver_;
  std::unique_ptr<RtpSession> session_;
  std::optional<std::pair<uint32_t, Timestamp>> last_timestamp_;  // Of the latest frame, with its send time.
  uint32_t timestamp_offset_ = 0;
  bool needs_timestamp_offset_ = false;
  bool is_rtp_stopped_ = false;
  bool is_address_shared_ = false;
  Timestamp last_receive_time_;
  Timer timer_;
  KeyframeRequestAligner keyframe_requests_{scheduler_,
                                            [this] { return session_->RequestKeyframe(kReceiveTrack, 0); }};
};

}  // namespace ronde
