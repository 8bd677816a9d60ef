#pragma once

#include "base/bytes.h"

namespace ronde {

// Appends one NAL unit to an Annex B stream, with emulation prevention (ITU-T H.264, sections 7.3.1 and 9.1).
class NalUnitWriter {
 public:
  // Writes a four-byte start code and the NAL unit header.
  NalUnitWriter(Bytes& output, uint8_t nal_unit_type, bool is_reference);

  // `bit_count` is at most 32.
  void WriteBits(uint32_t value, int bit_count);
  void WriteFlag(bool value) { WriteBits(value ? 1 : 0, 1); }
  // ue(v). `value` is below 2^31. It is also se(v) for the value 0.
  void WriteExpGolomb(uint32_t value);
  // Ends the NAL unit.
  void WriteTrailingBits();

 private:
  Bytes& output_;
  uint64_t pending_bits_ = 0;
  int pending_bit_count_ = 0;
  int zero_byte_count_ = 0;
};

}  // namespace ronde
