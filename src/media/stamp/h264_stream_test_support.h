#pragma once

#include <bit>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace ronde {

// Writes grey H.264 pictures with the header fields that no encoder at hand writes. Bits are strings of '0'
// and '1'.
struct H264TestStream {
  static std::string EncodeBits(uint64_t value, int bit_count) {
    std::string bits;
    while (bit_count-- > 0) bits += (value >> bit_count & 1) != 0 ? '1' : '0';
    return bits;
  }

  static std::string EncodeGolomb(const std::vector<int>& values) {
    std::string bits;
    for (const unsigned value : values)
      bits += EncodeBits(value + 1, 2 * static_cast<int>(std::bit_width(value + 1)) - 1);
    return bits;
  }

  // Returns a NAL unit with its start code.
  static Bytes CreateUnit(uint8_t header, std::string bits) {
    bits += '1';
    bits.resize((bits.size() + 7) / 8 * 8, '0');
    Bytes unit = {0, 0, 0, 1, header};
    for (size_t offset = 0; offset < bits.size(); offset += 8) {
      const auto byte = static_cast<uint8_t>(std::stoi(bits.substr(offset, 8), nullptr, 2));
      if (byte <= 3 && unit.end()[-1] == 0 && unit.end()[-2] == 0) unit.push_back(3);
      unit.push_back(byte);
    }
    return unit;
  }

  // Baseline, or Main with weighted prediction. frame_num and pic_order_cnt_lsb have 8 bits.
  Bytes CreateKeyframe() const {
    Bytes frame = CreateUnit(0x67, EncodeBits(has_weights ? 77 : 66, 8) + EncodeBits(62, 16) +
                                       EncodeGolomb({0, 4, 0, 4, reference_count}) + "0" +
                                       EncodeGolomb({column_count - 1, row_count - 1}) + "1100");
    AppendBytes(frame, CreateUnit(0x68, std::string("1100111") + (has_weights ? "1" : "0") + "00111100"));
    std::string slice =
        EncodeGolomb({0, 7, 0}) + EncodeBits(0, 8) + "1" + EncodeBits(0, 8) + "00" + EncodeGolomb({0, 1});
    // Intra 16x16 with DC prediction and no residual.
    for (int index = 0; index < column_count * row_count; ++index) slice += "00100111";
    AppendBytes(frame, CreateUnit(0x65, slice));
    return frame;
  }

  // A reference picture of skipped macroblocks. `marking_codes` are its operations, each with its arguments.
  Bytes CreateSkippedFrame(int frame_num, const std::vector<int>& marking_codes = {}) const {
    const std::string weights =
        has_weights ? EncodeGolomb({0, 0}) + "1" + EncodeGolomb({1, 0}) + "1" + EncodeGolomb({1, 0, 1, 0})
                    : "";
    const std::string marking = marking_codes.empty() ? "0" : "1" + EncodeGolomb(marking_codes) + "1";
    return CreateUnit(0x41, EncodeGolomb({0, 5, 0}) + EncodeBits(frame_num, 8) +
                                EncodeBits(2 * frame_num, 8) + "00" + weights + marking +
                                EncodeGolomb({0, 1, column_count * row_count}));
  }

  int column_count = 4;
  int row_count = 3;
  int reference_count = 1;
  bool has_weights = false;
};

}  // namespace ronde
