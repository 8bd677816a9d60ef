#include "media/stamp/nal_unit_writer.h"

#include <bit>

namespace ronde {
namespace {

constexpr uint8_t kHighestNalRefIdc = 3 << 5;
constexpr uint8_t kEmulationPreventionByte = 3;

}  // namespace

NalUnitWriter::NalUnitWriter(Bytes& output, uint8_t nal_unit_type, bool is_reference) : output_(output) {
  AppendBigEndian<uint32_t>(output_, 1);
  output_.push_back((is_reference ? kHighestNalRefIdc : 0) | nal_unit_type);
}

void NalUnitWriter::WriteBits(uint32_t value, int bit_count) {
  pending_bits_ = pending_bits_ << bit_count | (value & ((uint64_t{1} << bit_count) - 1));
  pending_bit_count_ += bit_count;
  while (pending_bit_count_ >= 8) {
    pending_bit_count_ -= 8;
    const auto byte = static_cast<uint8_t>(pending_bits_ >> pending_bit_count_);
    if (zero_byte_count_ == 2 && byte <= kEmulationPreventionByte) {
      output_.push_back(kEmulationPreventionByte);
      zero_byte_count_ = 0;
    }
    output_.push_back(byte);
    zero_byte_count_ = byte == 0 ? zero_byte_count_ + 1 : 0;
  }
}

void NalUnitWriter::WriteExpGolomb(uint32_t value) {
  const int bit_count = std::bit_width(value + 1);
  WriteBits(0, bit_count - 1);
  WriteBits(value + 1, bit_count);
}

void NalUnitWriter::WriteTrailingBits() {
  WriteFlag(true);
  WriteBits(0, (8 - pending_bit_count_) % 8);
}

}  // namespace ronde
