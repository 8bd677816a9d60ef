#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <vector>

#include "base/counters.h"
#include "rtc/srtp/srtp_cipher.h"

namespace ronde {

// Authenticates and decrypts SRTP and SRTCP packets in place, with replay protection.
class SrtpReceiver {
 public:
  // Older packets are dropped.
  static constexpr uint64_t kReplayWindowSize = 1024;
  // Of SSRCs, for RTP and for RTCP. Packets of further SSRCs are dropped.
  static constexpr size_t kMaxStreamCount = 512;

  SrtpReceiver(const SrtpMasterKey& master_key, Counters& counters);

  size_t GetTagSize() const { return cipher_->GetTagSize(); }

  // Both return the plaintext packet, which is a prefix of `packet`, or count the cause and return nothing.
  std::optional<ByteView> DecryptRtpPacket(MutableByteView packet);
  std::optional<ByteView> DecryptRtcpPacket(MutableByteView packet);

  // Decrypts the packet with the given rollover counter, whatever its stream has received. If it is
  // authentic, the stream continues from it, so this accepts a replay. Counts nothing.
  std::optional<ByteView> RestartRtpStream(MutableByteView packet, uint32_t rollover_counter);
  void RestartRtcpStreams() { rtcp_streams_ = {}; }

  // Two consecutive stages of prefetching for an RTP packet of `ssrc` or, without one, an RTCP packet.
  void PrefetchStreams(std::optional<uint32_t> ssrc) const;
  void PrefetchKey(std::optional<uint32_t> ssrc) const;

  // The highest RTP packet index of each SSRC. With them, a receiver can continue the streams of another one,
  // whose rollover counters no packet reveals. Call the setter before the first packet.
  std::map<uint32_t, uint64_t> GetRtpIndexes() const;
  void SetRtpIndexes(const std::map<uint32_t, uint64_t>& indexes);

 private:
  // RFC 3711, section 3.3.2.
  class ReplayWindow {
   public:
    uint64_t GetHighestIndex() const { return highest_index_; }
    bool IsReplay(uint64_t index) const;
    void AddIndex(uint64_t index);

   private:
    uint64_t highest_index_ = 0;
    std::bitset<kReplayWindowSize> received_;  // By index modulo the size.
  };

  struct StreamTable {
    ReplayWindow* FindWindow(uint32_t ssrc);

    // Parallel, so that a search reads few cache lines. Only an authentic packet adds an entry.
    std::vector<uint32_t> ssrcs;
    std::vector<ReplayWindow> windows;
  };

  // Calls `decrypt` unless the packet is a replay, and records the index if it returns true. `window` is null
  // for an unknown SSRC.
  template <typename Function>
  bool AcceptPacket(StreamTable& streams, ReplayWindow* window, SrtpPacketId id, Function decrypt);

  std::unique_ptr<SrtpCipher> cipher_;
  const bool requires_encrypted_rtcp_;
  StreamTable rtp_streams_;
  StreamTable rtcp_streams_;
  uint64_t& malformed_packet_count_;
  uint64_t& replayed_packet_count_;
  uint64_t& authentication_failure_count_;
  uint64_t& stream_limit_drop_count_;
};

}  // namespace ronde
