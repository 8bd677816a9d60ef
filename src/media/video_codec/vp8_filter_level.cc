#include "media/video_codec/vp8_filter_level.h"

namespace ronde {
namespace {

constexpr size_t kFrameTagSize = 3;
// The fields up to the level take at most 78 bits, and the decoder reads 2 bytes ahead.
constexpr size_t kMaxHeaderSize = 13;

// The boolean decoder of RFC 6386, section 7.3, for the fields whose probability is a half.
class LiteralReader {
 public:
  explicit LiteralReader(ByteView bytes) : bytes_(bytes), value_(bytes[0] << 8 | bytes[1]) {}

  int ReadLiteral(int bit_count) {
    int literal = 0;
    for (; bit_count > 0; --bit_count) {
      const int split = (range_ + 1) / 2;
      const bool bit = value_ >= split << 8;
      literal = 2 * literal + (bit ? 1 : 0);
      value_ -= bit ? split << 8 : 0;
      for (range_ = bit ? range_ - split : split; range_ < 128; range_ *= 2, ++bit_index_)
        value_ = 2 * value_ + (bytes_[bit_index_ / 8] >> (7 - bit_index_ % 8) & 1);
    }
    return literal;
  }
  // Of a field that follows its own flag.
  int ReadOptionalLiteral(int bit_count) { return ReadLiteral(1) != 0 ? ReadLiteral(bit_count) : 0; }

 private:
  const ByteView bytes_;
  int value_;
  int range_ = 255;
  size_t bit_index_ = 16;
};

}  // namespace

std::optional<int> ReadVp8FilterLevel(ByteView frame) {
  if (frame.size() < kFrameTagSize + kMaxHeaderSize || (frame[0] & 1) == 0) return std::nullopt;
  LiteralReader reader(frame.subspan(kFrameTagSize));
  if (const bool has_segments = reader.ReadLiteral(1) != 0; has_segments) {
    const bool updates_map = reader.ReadLiteral(1) != 0;
    if (const bool updates_features = reader.ReadLiteral(1) != 0; updates_features) {
      reader.ReadLiteral(1);  // segment_feature_mode
      for (int segment = 0; segment < 4; ++segment) reader.ReadOptionalLiteral(8);  // The quantizer.
      for (int segment = 0; segment < 4; ++segment) {
        if (reader.ReadLiteral(1) != 0) return std::nullopt;
      }
    }
    for (int index = 0; updates_map && index < 3; ++index) reader.ReadOptionalLiteral(8);  // segment_prob
  }
  reader.ReadLiteral(1);  // filter_type
  return reader.ReadLiteral(6);
}

}  // namespace ronde
