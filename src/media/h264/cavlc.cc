#include "media/h264/cavlc.h"

#include <algorithm>
#include <cstdlib>

namespace ronde::h264 {
namespace {

// Each table is a pair: the lengths of its codes, and their values.

// Table 9-5, by context (0 to 1, 2 to 3, 4 to 7, chroma DC), TrailingOnes and TotalCoeff.
constexpr uint8_t kTokenLengths[4][4][17] = {
    {{1, 6, 8, 9, 10, 11, 13, 13, 13, 14, 14, 15, 15, 16, 16, 16, 16},
     {0, 2, 6, 8, 9, 10, 11, 13, 13, 14, 14, 15, 15, 15, 16, 16, 16},
     {0, 0, 3, 7, 8, 9, 10, 11, 13, 13, 14, 14, 15, 15, 16, 16, 16},
     {0, 0, 0, 5, 6, 7, 8, 9, 10, 11, 13, 14, 14, 15, 15, 16, 16}},
    {{2, 6, 6, 7, 8, 8, 9, 11, 11, 12, 12, 12, 13, 13, 13, 14, 14},
     {0, 2, 5, 6, 6, 7, 8, 9, 11, 11, 12, 12, 13, 13, 14, 14, 14},
     {0, 0, 3, 6, 6, 7, 8, 9, 11, 11, 12, 12, 13, 13, 13, 14, 14},
     {0, 0, 0, 4, 4, 5, 6, 6, 7, 9, 11, 11, 12, 13, 13, 13, 14}},
    {{4, 6, 6, 6, 7, 7, 7, 7, 8, 8, 9, 9, 9, 10, 10, 10, 10},
     {0, 4, 5, 5, 5, 5, 6, 6, 7, 8, 8, 9, 9, 9, 10, 10, 10},
     {0, 0, 4, 5, 5, 5, 6, 6, 7, 7, 8, 8, 9, 9, 10, 10, 10},
     {0, 0, 0, 4, 4, 4, 4, 4, 5, 6, 7, 8, 8, 9, 10, 10, 10}},
    {{2, 6, 6, 6, 6}, {0, 1, 6, 7, 8}, {0, 0, 3, 7, 8}, {0, 0, 0, 6, 7}}};
constexpr uint8_t kTokenValues[4][4][17] = {
    {{1, 5, 7, 7, 7, 7, 15, 11, 8, 15, 11, 15, 11, 15, 11, 7, 4},
     {0, 1, 4, 6, 6, 6, 6, 14, 10, 14, 10, 14, 10, 1, 14, 10, 6},
     {0, 0, 1, 5, 5, 5, 5, 5, 13, 9, 13, 9, 13, 9, 13, 9, 5},
     {0, 0, 0, 3, 3, 4, 4, 4, 4, 4, 12, 12, 8, 12, 8, 12, 8}},
    {{3, 11, 7, 7, 7, 4, 7, 15, 11, 15, 11, 8, 15, 11, 7, 9, 7},
     {0, 2, 7, 10, 6, 6, 6, 6, 14, 10, 14, 10, 14, 10, 11, 8, 6},
     {0, 0, 3, 9, 5, 5, 5, 5, 13, 9, 13, 9, 13, 9, 6, 10, 5},
     {0, 0, 0, 5, 4, 6, 8, 4, 4, 4, 12, 8, 12, 12, 8, 1, 4}},
    {{15, 15, 11, 8, 15, 11, 9, 8, 15, 11, 15, 11, 8, 13, 9, 5, 1},
     {0, 14, 15, 12, 10, 8, 14, 10, 14, 14, 10, 14, 10, 7, 12, 8, 4},
     {0, 0, 13, 14, 11, 9, 13, 9, 13, 10, 13, 9, 13, 9, 11, 7, 3},
     {0, 0, 0, 12, 11, 10, 9, 8, 13, 12, 12, 12, 8, 12, 10, 6, 2}},
    {{1, 7, 4, 3, 2}, {0, 1, 6, 3, 3}, {0, 0, 1, 2, 2}, {0, 0, 0, 5, 0}}};

// Tables 9-7 and 9-8 by TotalCoeff from 1, then table 9-9 for chroma DC; each by total_zeros.
constexpr int kChromaDcZerosIndex = 15;
constexpr uint8_t kZerosLengths[18][16] = {{1, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7, 8, 8, 9, 9, 9},
                                           {3, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 6, 6, 6, 6},
                                           {4, 3, 3, 3, 4, 4, 3, 3, 4, 5, 5, 6, 5, 6},
                                           {5, 3, 4, 4, 3, 3, 3, 4, 3, 4, 5, 5, 5},
                                           {4, 4, 4, 3, 3, 3, 3, 3, 4, 5, 4, 5},
                                           {6, 5, 3, 3, 3, 3, 3, 3, 4, 3, 6},
                                           {6, 5, 3, 3, 3, 2, 3, 4, 3, 6},
                                           {6, 4, 5, 3, 2, 2, 3, 3, 6},
                                           {6, 6, 4, 2, 2, 3, 2, 5},
                                           {5, 5, 3, 2, 2, 2, 4},
                                           {4, 4, 3, 3, 1, 3},
                                           {4, 4, 2, 1, 3},
                                           {3, 3, 1, 2},
                                           {2, 2, 1},
                                           {1, 1},
                                           {1, 2, 3, 3},
                                           {1, 2, 2},
                                           {1, 1}};
constexpr uint8_t kZerosValues[18][16] = {{1, 3, 2, 3, 2, 3, 2, 3, 2, 3, 2, 3, 2, 3, 2, 1},
                                          {7, 6, 5, 4, 3, 5, 4, 3, 2, 3, 2, 3, 2, 1, 0},
                                          {5, 7, 6, 5, 4, 3, 4, 3, 2, 3, 2, 1, 1, 0},
                                          {3, 7, 5, 4, 6, 5, 4, 3, 3, 2, 2, 1, 0},
                                          {5, 4, 3, 7, 6, 5, 4, 3, 2, 1, 1, 0},
                                          {1, 1, 7, 6, 5, 4, 3, 2, 1, 1, 0},
                                          {1, 1, 5, 4, 3, 3, 2, 1, 1, 0},
                                          {1, 1, 1, 3, 3, 2, 2, 1, 0},
                                          {1, 0, 1, 3, 2, 1, 1, 1},
                                          {1, 0, 1, 3, 2, 1, 1},
                                          {0, 1, 1, 2, 1, 3},
                                          {0, 1, 1, 1, 1},
                                          {0, 1, 1, 1},
                                          {0, 1, 1},
                                          {0, 1},
                                          {1, 1, 1, 0},
                                          {1, 1, 0},
                                          {1, 0}};

// Table 9-10, by zerosLeft from 1, and run_before.
constexpr uint8_t kRunLengths[7][15] = {{1, 1},
                                        {1, 2, 2},
                                        {2, 2, 2, 2},
                                        {2, 2, 2, 3, 3},
                                        {2, 2, 3, 3, 3, 3},
                                        {2, 3, 3, 3, 3, 3, 3},
                                        {3, 3, 3, 3, 3, 3, 3, 4, 5, 6, 7, 8, 9, 10, 11}};
constexpr uint8_t kRunValues[7][15] = {{1, 0},
                                       {1, 1, 0},
                                       {3, 2, 1, 0},
                                       {3, 2, 1, 1, 0},
                                       {3, 2, 3, 2, 1, 0},
                                       {3, 0, 1, 3, 2, 5, 4},
                                       {7, 6, 5, 4, 3, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1}};

// Writes coeff_token and the `signs` of the trailing ones.
void WriteToken(BitWriter& writer, int context, int one_count, int total_count, uint32_t signs) {
  if (context >= 8)
    return writer.WriteBits((total_count == 0 ? 3 : (total_count - 1) * 4 + one_count) << one_count | signs,
                            6 + one_count);
  const int table = context == kChromaDcContext ? 3 : std::min(context / 2, 2);
  writer.WriteBits(kTokenValues[table][one_count][total_count] << one_count | signs,
                   kTokenLengths[table][one_count][total_count] + one_count);
}

// Section 9.2.2.1.
void WriteLevelCode(BitWriter& writer, int code, int suffix_length) {
  constexpr int kEscapePrefix = 15;
  const int escape_code = kEscapePrefix << std::max(suffix_length, 1);
  if (code >= escape_code) return writer.WriteBits(1 << 12 | (code - escape_code), kEscapePrefix + 13);
  if (suffix_length == 0 && code >= 14) return writer.WriteBits(1 << 4 | (code - 14), 19);
  writer.WriteBits(1 << suffix_length | (code & ((1 << suffix_length) - 1)),
                   (code >> suffix_length) + 1 + suffix_length);
}

}  // namespace

int WriteResidualBlock(BitWriter& output, const int16_t* levels, uint32_t mask, int level_count,
                       int context) {
  // A local copy stays in registers.
  BitWriter writer = output;
  // The indexes of the levels, the last one first.
  int indexes[16];
  int total_count = 0;
  int one_count = 0;
  uint32_t signs = 0;
  for (; mask != 0; ++total_count) {
    const int index = indexes[total_count] = static_cast<int>(std::bit_width(mask)) - 1;
    mask ^= 1U << index;
    const int is_trailing_one = static_cast<int>(one_count == total_count) & static_cast<int>(one_count < 3) &
                                static_cast<int>(std::abs(levels[index]) == 1);
    one_count += is_trailing_one;
    signs = signs << is_trailing_one | (is_trailing_one & static_cast<int>(levels[index] < 0));
  }
  WriteToken(writer, context, one_count, total_count, signs);

  int suffix_length = total_count > 10 && one_count < 3 ? 1 : 0;
  for (int index = one_count; index < total_count; ++index) {
    const int level = levels[indexes[index]];
    const int magnitude = std::abs(level);
    WriteLevelCode(writer,
                   2 * magnitude - (level < 0 ? 1 : 2) - (index == one_count && one_count < 3 ? 2 : 0),
                   suffix_length);
    suffix_length = std::max(suffix_length, 1);
    if (magnitude > 3 << (suffix_length - 1) && suffix_length < 6) ++suffix_length;
  }

  if (total_count > 0 && total_count < level_count) {
    int zero_count = indexes[0] + 1 - total_count;
    const int table = total_count - 1 + (context == kChromaDcContext ? kChromaDcZerosIndex : 0);
    writer.WriteBits(kZerosValues[table][zero_count], kZerosLengths[table][zero_count]);
    for (int index = 1; index < total_count && zero_count > 0; ++index) {
      const int run = indexes[index - 1] - indexes[index] - 1;
      const int run_table = std::min(zero_count, 7) - 1;
      writer.WriteBits(kRunValues[run_table][run], kRunLengths[run_table][run]);
      zero_count -= run;
    }
  }
  output = writer;
  return total_count;
}

}  // namespace ronde::h264
