#pragma once

#include "pipeline/audio/audio_codec.h"
#include "rtc/sip/sip_sdp.h"

namespace ronde {

// Fits the packets of a mix, which other listeners share, into the limits of one room's audio stream.
class AudioLimiter {
 public:
  struct Packet {
    FramePointer frame;
    uint32_t rtp_timestamp = 0;
  };

  explicit AudioLimiter(const SipStream& stream)
      : max_opus_bitrate_(stream.max_opus_bitrate),
        packet_duration_(stream.max_packet_duration.value_or(kAudioPacketDuration)) {}

  bool HasLimitsOf(const SipStream& stream) const;
  std::vector<Packet> ConvertPacket(const FramePointer& frame, uint32_t rtp_timestamp);

 private:
  // Both return nothing if the payload fits.
  std::optional<std::vector<Bytes>> TranscodeOpus(ByteView payload);
  std::optional<std::vector<Bytes>> SplitPayload(ByteView payload) const;

  const std::optional<DataRate> max_opus_bitrate_;
  const TimeDelta packet_duration_;
  // Present from the first Opus packet that does not fit.
  std::unique_ptr<AudioDecoder> decoder_;
  std::unique_ptr<AudioEncoder> encoder_;
};

}  // namespace ronde
