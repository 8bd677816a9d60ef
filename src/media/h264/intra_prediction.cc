#include "media/h264/intra_prediction.h"

#include <algorithm>
#include <climits>
#include <cstring>
#include <numeric>

#include "media/h264/sample_kernels.h"

namespace ronde::h264 {
namespace {

enum LumaMode { kLumaVertical, kLumaHorizontal, kLumaDc, kLumaPlane };
enum ChromaMode { kChromaDc, kChromaHorizontal, kChromaVertical };

// The samples above and to the left of a block of one plane.
template <int kSize>
struct Border {
  Border(const uint8_t* left_block, ptrdiff_t left_stride, const uint8_t* top_block, ptrdiff_t top_stride)
      : has_left(left_block != nullptr), has_top(top_block != nullptr) {
    if (has_top) std::memcpy(top, top_block + (kSize - 1) * top_stride, kSize);
    for (int row = 0; has_left && row < kSize; ++row) left[row] = left_block[row * left_stride + kSize - 1];
  }

  // Of `count` samples of each side that is used.
  int ComputeMean(int x, int y, int count, bool uses_top, bool uses_left) const {
    if (!uses_top && !uses_left) return 128;
    const int total_count = uses_top && uses_left ? 2 * count : count;
    return ((uses_top ? std::reduce(top + x, top + x + count, 0) : 0) +
            (uses_left ? std::reduce(left + y, left + y + count, 0) : 0) + total_count / 2) /
           total_count;
  }

  const bool has_left;
  const bool has_top;
  uint8_t left[kSize]{};
  uint8_t top[kSize]{};
};

Border<16> ReadLumaBorder(const IntraNeighbours& neighbours) {
  return {neighbours.left.luma, neighbours.left.luma_stride, neighbours.top.luma, neighbours.top.luma_stride};
}

std::array<Border<8>, 2> ReadChromaBorders(const IntraNeighbours& neighbours) {
  const auto& [left, top, top_left] = neighbours;
  return {{{left.blue, left.chroma_stride, top.blue, top.chroma_stride},
           {left.red, left.chroma_stride, top.red, top.chroma_stride}}};
}

void PredictLumaPlane(const Border<16>& border, int corner, uint8_t* samples) {
  int horizontal = 8 * (border.top[15] - corner);
  int vertical = 8 * (border.left[15] - corner);
  for (int distance = 1; distance < 8; ++distance) {
    horizontal += distance * (border.top[7 + distance] - border.top[7 - distance]);
    vertical += distance * (border.left[7 + distance] - border.left[7 - distance]);
  }
  const int column_step = (5 * horizontal + 32) >> 6;
  const int row_step = (5 * vertical + 32) >> 6;
  for (int y = 0; y < 16; ++y, samples += 16) {
    const int first = 16 * (border.left[15] + border.top[15]) - 7 * column_step + (y - 7) * row_step + 16;
    for (int x = 0; x < 16; ++x)
      samples[x] = std::clamp<int16_t>(
          static_cast<int16_t>(static_cast<int16_t>(first + x * column_step) >> 5), 0, 255);
  }
}

void PredictLuma(const Border<16>& border, LumaMode mode, const PlanePointers& top_left, uint8_t* samples) {
  if (mode == kLumaPlane)
    return PredictLumaPlane(border, top_left.luma[15 * top_left.luma_stride + 15], samples);
  const int mean = mode == kLumaDc ? border.ComputeMean(0, 0, 16, border.has_top, border.has_left) : 0;
  for (int row = 0; row < 16; ++row, samples += 16) {
    if (mode == kLumaVertical) {
      std::memcpy(samples, border.top, 16);
    } else {
      std::memset(samples, mode == kLumaDc ? mean : border.left[row], 16);
    }
  }
}

void PredictChromaPlane(const Border<8>& border, ChromaMode mode, uint8_t* samples) {
  for (int y = 0; y < 8; y += 4) {
    int means[2]{};
    for (int x = 0; x < 8 && mode == kChromaDc; x += 4) {
      // A block off the diagonal prefers the side that it touches.
      means[x / 4] = border.ComputeMean(x, y, 4, border.has_top && (x >= y || !border.has_left),
                                        border.has_left && (x <= y || !border.has_top));
    }
    for (int row = y; row < y + 4; ++row, samples += 16) {
      if (mode == kChromaVertical) {
        std::memcpy(samples, border.top, 8);
        continue;
      }
      std::memset(samples, mode == kChromaDc ? means[0] : border.left[row], 4);
      std::memset(samples + 4, mode == kChromaDc ? means[1] : border.left[row], 4);
    }
  }
}

void PredictChroma(const std::array<Border<8>, 2>& borders, ChromaMode mode, MacroblockSamples& samples) {
  PredictChromaPlane(borders[0], mode, samples.GetPlanes().blue);
  PredictChromaPlane(borders[1], mode, samples.GetPlanes().red);
}

}  // namespace

int PredictIntraLuma(const MacroblockSamples& source, const IntraNeighbours& neighbours, IntraModes& modes,
                     MacroblockSamples& prediction) {
  const Border<16> border = ReadLumaBorder(neighbours);
  const bool is_available[] = {border.has_top, border.has_left, true,
                               border.has_left && neighbours.top_left.luma != nullptr};
  int best_satd = INT_MAX;
  MacroblockSamples candidate;
  for (const LumaMode mode : {kLumaVertical, kLumaHorizontal, kLumaDc, kLumaPlane}) {
    if (!is_available[mode] || best_satd == 0) continue;
    PredictLuma(border, mode, neighbours.top_left, candidate.data);
    const int satd = ComputeLumaSatd(source, candidate);
    if (satd >= best_satd) continue;
    best_satd = satd;
    modes.luma = mode;
    CopyLuma(candidate.GetLuma(), prediction);
  }
  return best_satd;
}

void PredictIntraChroma(const MacroblockSamples& source, const IntraNeighbours& neighbours, IntraModes& modes,
                        MacroblockSamples& prediction) {
  // The other modes have longer codes.
  constexpr int kModePenalty = 24;
  const std::array<Border<8>, 2> borders = ReadChromaBorders(neighbours);
  const bool is_available[] = {true, borders[0].has_left, borders[0].has_top};
  int best_cost = INT_MAX;
  int last_mode = kChromaDc;
  for (const ChromaMode mode : {kChromaDc, kChromaHorizontal, kChromaVertical}) {
    if (!is_available[mode] || best_cost <= kModePenalty) continue;
    PredictChroma(borders, mode, prediction);
    last_mode = mode;
    const int cost = ComputeChromaSad(source, prediction) + (mode == kChromaDc ? 0 : kModePenalty);
    if (cost >= best_cost) continue;
    best_cost = cost;
    modes.chroma = mode;
  }
  if (modes.chroma != last_mode) PredictChroma(borders, static_cast<ChromaMode>(modes.chroma), prediction);
}

IntraModes PredictIntraDc(const IntraNeighbours& neighbours, MacroblockSamples& prediction) {
  PredictLuma(ReadLumaBorder(neighbours), kLumaDc, {}, prediction.data);
  PredictChroma(ReadChromaBorders(neighbours), kChromaDc, prediction);
  return {kLumaDc, kChromaDc};
}

}  // namespace ronde::h264
