#pragma once

#include <bit>
#include <boost/endian/conversion.hpp>
#include <cstdint>

namespace ronde::h264 {

// Maps the value of an se(v) code to that of its ue(v) code (section 9.1.1).
constexpr uint32_t MapSignedValue(int value) { return value > 0 ? 2 * value - 1 : -2 * value; }
constexpr int CountSignedGolombBits(int value) { return 2 * std::bit_width(MapSignedValue(value) + 1) - 1; }

// Writes bits without emulation prevention. A copy of the writer is a position to which it can return.
class BitWriter {
 public:
  // `buffer` has 8 bytes of room beyond the last one that is written.
  explicit BitWriter(uint8_t* buffer) : buffer_(buffer) {}

  // `value` fits `bit_count` bits, of which there are 0 to 32.
  void WriteBits(uint32_t value, int bit_count) {
    const int used_count = bit_count_ % 8 + bit_count;
    recent_bits_ = recent_bits_ << bit_count | value;
    boost::endian::store_big_u64(buffer_ + bit_count_ / 8, recent_bits_ << 1 << (63 - used_count));
    bit_count_ += bit_count;
  }
  // `value` is below 65535.
  void WriteGolomb(uint32_t value) {
    WriteBits(value + 1, 2 * static_cast<int>(std::bit_width(value + 1)) - 1);
  }
  void WriteSignedGolomb(int value) { WriteGolomb(MapSignedValue(value)); }
  int GetBitCount() const { return static_cast<int>(bit_count_); }

 private:
  uint8_t* buffer_;
  uint64_t recent_bits_ = 0;
  unsigned bit_count_ = 0;
};

}  // namespace ronde::h264
