#include "rtc/rtp/payload_format.h"

#include <algorithm>

#include "base/check.h"
#include "rtc/rtp/av1_payload.h"
#include "rtc/rtp/h264_payload.h"
#include "rtc/rtp/vp8_payload.h"
#include "rtc/rtp/vp9_payload.h"

namespace ronde {
namespace {

// RFC 7587 and RFC 3551: one audio packet per RTP packet, without a payload header.
class AudioPacketizer : public Packetizer {
 public:
  void SplitFrame(const Frame& frame, size_t /*max_size*/, std::vector<PayloadFragment>& fragments) override {
    // The largest Opus frame and its TOC byte (RFC 6716, section 3.4). It cannot be fragmented.
    constexpr size_t kMaxOpusPacketSize = 1276;
    if (frame.payload.size() <= kMaxOpusPacketSize)
      fragments.push_back({.size = static_cast<uint16_t>(frame.payload.size())});
  }
};

}  // namespace

ByteView Packetizer::WritePayload(const Frame& frame, const PayloadFragment& fragment, Bytes& prefix) const {
  AppendBytes(prefix, {fragment.prefix.data(), fragment.prefix_size});
  return ByteView(frame.payload).subspan(fragment.offset, fragment.size);
}

std::unique_ptr<Packetizer> CreatePacketizer(Codec codec, uint64_t random_seed) {
  if (codec == Codec::kVp8) return std::make_unique<Vp8Packetizer>(random_seed);
  if (codec == Codec::kVp9) return std::make_unique<Vp9Packetizer>(random_seed);
  if (codec == Codec::kAv1) return std::make_unique<Av1Packetizer>();
  if (codec == Codec::kH264) return std::make_unique<H264Packetizer>();
  RONDE_CHECK(IsAudioCodec(codec));
  return std::make_unique<AudioPacketizer>();
}

std::unique_ptr<Depacketizer> CreateDepacketizer(Codec codec) {
  if (codec == Codec::kVp8) return std::make_unique<Vp8Depacketizer>();
  if (codec == Codec::kVp9) return std::make_unique<Vp9Depacketizer>();
  if (codec == Codec::kAv1) return std::make_unique<Av1Depacketizer>();
  RONDE_CHECK(codec == Codec::kH264);
  return std::make_unique<H264Depacketizer>();
}

void SplitEvenly(size_t offset, size_t size, size_t max_size, PayloadFragment prototype,
                 std::vector<PayloadFragment>& fragments) {
  const size_t capacity = max_size - prototype.prefix_size;
  const size_t fragment_count = (size + capacity - 1) / capacity;
  const size_t fragment_size = (size + fragment_count - 1) / fragment_count;
  for (size_t covered_size = 0; covered_size < size; covered_size += fragment_size) {
    prototype.offset = offset + covered_size;
    prototype.size = std::min(fragment_size, size - covered_size);
    fragments.push_back(prototype);
  }
}

}  // namespace ronde
