#pragma once

#include "base/bytes.h"

namespace ronde {

// Reads bit fields, most significant bit first. A read past the end returns zeros and sets a sticky failure
// flag.
class BitReader {
 public:
  explicit BitReader(ByteView input) : input_(input) {}

  bool ReadFlag() {
    const size_t index = bit_count_++;
    return index < 8 * input_.size() && (input_[index / 8] >> (7 - index % 8) & 1) != 0;
  }

  // `count` is at most 32.
  uint32_t ReadBits(int count) {
    uint32_t value = 0;
    while (count-- > 0) value = value << 1 | ReadFlag();
    return value;
  }

  void SkipBits(size_t count) { bit_count_ += count; }
  bool HasFailed() const { return bit_count_ > 8 * input_.size(); }

 private:
  ByteView input_;
  size_t bit_count_ = 0;
};

}  // namespace ronde
