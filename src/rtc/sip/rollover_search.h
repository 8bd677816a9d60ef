#pragma once

#include <set>

#include "rtc/srtp/srtp_receiver.h"

namespace ronde {

// Finds the rollover counters (RFC 3711, section 3.3.1) of SRTP streams that another process has received so
// far. The inherited ones may be hours old, and a peer may have reset them while it kept its key.
class RolloverSearch {
 public:
  RolloverSearch(const SrtpMasterKey& key, Counters& counters) : key_(key), counters_(counters) {}

  // As `receiver->DecryptRtpPacket`. Until a stream has had an authentic packet, it tries a few other
  // counters too, and replaces `receiver` if one fits.
  std::optional<ByteView> DecryptRtpPacket(std::unique_ptr<SrtpReceiver>& receiver, MutableByteView packet);

 private:
  const SrtpMasterKey key_;
  Counters& counters_;
  std::set<uint32_t> authenticated_ssrcs_;
  uint64_t searched_packet_count_ = 0;
};

}  // namespace ronde
