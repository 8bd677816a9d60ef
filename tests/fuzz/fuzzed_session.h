#pragma once

#include "base/check.h"
#include "rtc/rtp/rtcp_messages.h"
#include "rtc/rtp/rtp_packet.h"
#include "rtc/rtp/rtp_session.h"

namespace ronde {

inline constexpr HeaderExtensionIds kFuzzExtensionIds{1, 2, 3, 4, 5, 6, 7};
inline const std::vector<PayloadFormat> kFuzzVideoFormats = {
    {Codec::kVp8, 0, 4}, {Codec::kH264, 1, 5}, {Codec::kVp9, 2, 6}, {Codec::kAv1, 3, 7}};

// A session in virtual time. It checks that whatever it sends is well-formed.
class FuzzedSession : private PacketSink {
 public:
  FuzzedSession(std::vector<TrackParameters> tracks, RtpSessionCallbacks callbacks)
      : session_({std::move(tracks), "fuzz"},
                 {.get_wall_time = [this] { return WallTime(now_.time_since_epoch()); }},
                 std::move(callbacks), *this, counters_) {}

  RtpSession& GetSession() { return session_; }
  Timestamp GetNow() const { return now_; }

  void AdvanceTime(TimeDelta duration) {
    now_ += duration;
    if (session_.GetNextDeadline().value_or(Timestamp::max()) <= now_) session_.HandleTimeout(now_);
  }

 private:
  void SendRtpPackets(std::span<const OutgoingPacket> packets) override {
    for (const OutgoingPacket& packet : packets) {
      Bytes bytes;
      for (const ByteView part : {packet.header, packet.payload_prefix, packet.payload})
        AppendBytes(bytes, part);
      RONDE_CHECK(bytes.size() < 1400 && ParseRtpPacket(bytes, kFuzzExtensionIds));
    }
  }
  void SendRtcpPacket(ByteView packet) override {
    RtcpMessages messages;
    RONDE_CHECK(packet.size() < 1400 && ParseRtcpPacket(packet, messages));
  }

  Timestamp now_{1000s};
  Counters counters_;
  RtpSession session_;
};

}  // namespace ronde
