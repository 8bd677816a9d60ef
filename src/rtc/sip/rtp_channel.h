#pragma once

#include <memory>

#include "base/io/timer.h"
#include "rtc/rtp/rtp_session.h"
#include "rtc/sip/rollover_search.h"
#include "rtc/sip/sip_sdp.h"
#include "rtc/srtp/srtp_receiver.h"
#include "rtc/srtp/srtp_sender.h"

namespace ronde {

// The local sockets of one media section.
struct RtpSockets {
  std::unique_ptr<DatagramSocket> rtp;
  std::unique_ptr<DatagramSocket> rtcp;  // May be null if RTCP is always multiplexed.
};

// Decides where the packets of one socket go, and from where they are accepted (symmetric RTP, RFC 4961).
// The signalled address always wins. Behind a NAT it is private, so the source of the peer's packets replaces
// it; another source replaces that one only after it has been silent.
class RemoteAddressLatch {
 public:
  // Forgets the learned source if `address` has changed.
  void SetSignalledAddress(const SocketAddress& address);
  // `is_trusted` says that the packet is authenticated, or comes from an IP address of the peer.
  bool AcceptSource(const SocketAddress& source, bool is_trusted, Timestamp now);
  // The port is zero if the address is unknown.
  const SocketAddress& GetAddress() const { return address_; }

 private:
  SocketAddress signalled_address_;
  SocketAddress address_;
  std::optional<Timestamp> last_receive_time_;
};

// Returns the sent and the received track of a media section, without SSRCs.
std::array<TrackParameters, 2> CreateSipTracks(MediaKind kind, const SipEncoding& local,
                                               const SipEncoding& remote);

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
    // Checked before each packet, also of RTCP and of retransmissions.
    std::function<bool()> may_send = [] { return true; };
    // Returns the number of padding packets that precede a sender report; see LossBasedLimit.
    std::function<int()> start_report_probe = [] { return 0; };
  };

  // `sockets` must outlive this object.
  RtpChannel(Scheduler& scheduler, Counters& counters, MediaKind kind, const RtpSockets& sockets,
             Options options, RtpSessionCallbacks callbacks);
  ~RtpChannel() override;

  // Applies addresses and keys. The RTP session continues.
  void SetTransport(const SipStream& local, const SipStream& remote);
  // Starts a new RTP session, with a new SSRC. Call `SetTransport` first.
  void StartSession(const SipEncoding& local, const SipEncoding& remote);

  // See SrtpReceiver and RolloverSearch.
  std::map<uint32_t, uint64_t> GetSrtpIndexes() const;
  void ContinueSrtpStreams(const std::map<uint32_t, uint64_t>& indexes);

  const RtpParameters& GetParameters() const { return session_->GetParameters(); }
  // Of the last accepted packet, or else the creation time.
  Timestamp GetLastReceiveTime() const { return last_receive_time_; }
  // Returns false, and sends nothing, before `StartSession`, unless `may_send`, or while the peer's address
  // is unknown.
  bool SendFrame(const FramePointer& frame, uint32_t rtp_timestamp, std::optional<uint32_t> csrc);
  bool RequestKeyframe();
  // See RtpSession. Requires a session.
  void SendPadding(int packet_count, size_t ip_size, uint32_t probe_id);
  PathStatistics GetPathStatistics() const { return session_->GetPathStatistics(); }
  void DiscardHistory() { session_->DiscardHistory(kSendTrack); }
  void SetPacingRate(DataRate rate);

 private:
  void SendRtpPackets(std::span<const OutgoingPacket> packets) override;
  void SendRtcpPacket(ByteView packet) override;
  void TransmitRtcpPacket(ByteView packet);
  void ReceiveDatagram(RemoteAddressLatch& latch, const SocketAddress& source, MutableByteView datagram,
                       Timestamp arrival_time);
  std::optional<ByteView> DecryptRtpPacket(MutableByteView datagram);
  uint32_t GenerateSsrc() { return static_cast<uint32_t>(scheduler_.GenerateRandom()) | 1; }
  void ScheduleTimer();

  Scheduler& scheduler_;
  Counters& counters_;
  const MediaKind kind_;
  const RtpSockets& sockets_;
  Options options_;
  const RtpSessionCallbacks callbacks_;
  SipStream local_;
  SipStream remote_;
  RemoteAddressLatch rtp_latch_;
  RemoteAddressLatch rtcp_latch_;
  std::optional<SrtpSender> srtp_sender_;
  std::unique_ptr<SrtpReceiver> srtp_receiver_;
  std::optional<RolloverSearch> rollover_search_;
  std::unique_ptr<RtpSession> session_;
  Timestamp last_receive_time_;
  Timer timer_;
};

}  // namespace ronde
