#pragma once

#include <map>

#include "rtc/sip/sip_sdp.h"
#include "rtc/srtp/srtp_receiver.h"

namespace ronde {

// Receives the SRTP of a SIP endpoint under one key.
//
// No packet reveals its rollover counter (RFC 3711, section 3.3.1). At an offer or answer, some endpoints
// keep the counter and others reset it or their sequence numbers, with or without a new key, and the counters
// that a standby inherits may be hours old. So after a negotiation, a packet that fails is tried with other
// counters. For a few seconds, that lets a replayed packet restart a stream that is silent.
class SdesReceiver {
 public:
  // The highest packet index of each SSRC.
  using Indexes = std::map<uint32_t, uint64_t>;

  // `likely_indexes` are those under the previous key or of the previous receiver.
  SdesReceiver(const SipCrypto& crypto, Indexes likely_indexes, Counters& counters);

  // Call after each offer and answer.
  void HandleNegotiation(Timestamp now);
  // Continues the streams of another receiver with this key. Call it before the first packet.
  void ContinueStreams(const Indexes& indexes);
  size_t GetTagSize() const { return receiver_.GetTagSize(); }
  Indexes GetIndexes() const { return receiver_.GetRtpIndexes(); }

  // As in SrtpReceiver.
  std::optional<ByteView> DecryptRtpPacket(MutableByteView packet, Timestamp now);
  std::optional<ByteView> DecryptRtcpPacket(MutableByteView packet);

 private:
  // `tag_size` applies to AES-CM, whose tag follows the MKI. AES-GCM has the MKI last.
  MutableByteView RemoveKeyIdentifier(MutableByteView packet, size_t tag_size) const;
  std::optional<ByteView> SearchRolloverCounter(uint32_t ssrc, ByteView ciphertext, MutableByteView packet);

  const SipCrypto crypto_;
  SrtpReceiver receiver_;
  Indexes likely_indexes_;
  Timestamp negotiation_time_;
  // Of the streams that have had an authentic packet since the negotiation.
  std::map<uint32_t, Timestamp> last_packet_times_;
  uint32_t searched_packet_count_ = 0;
};

}  // namespace ronde
