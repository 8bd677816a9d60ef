#include "media/h264/reference_picture.h"

#include <cstring>

#include "media/h264/deblocking_filter.h"
#include "media/h264/motion_search.h"
#include "media/h264/sample_kernels.h"

namespace ronde::h264 {
namespace {

constexpr int kBorderCount = ReferencePicture::kBorderCount;
static_assert(kBorderCount * kMacroblockSize >= kMaxMotion + 4);

struct Sides {
  bool is_left = false;
  bool is_right = false;
  bool is_top = false;
  bool is_bottom = false;
};

template <ptrdiff_t kSize>
void ExtendBlock(uint8_t* block, ptrdiff_t stride, Sides sides) {
  constexpr ptrdiff_t kBorder = kBorderCount * kSize;
  for (ptrdiff_t row = 0; row < kSize; ++row) {
    uint8_t* samples = block + row * stride;
    if (sides.is_left) std::memset(samples - kBorder, samples[0], kBorder);
    if (sides.is_right) std::memset(samples + kSize, samples[kSize - 1], kBorder);
  }
  for (ptrdiff_t x = sides.is_left ? -kBorder : 0; x < kSize + (sides.is_right ? kBorder : 0); x += kSize) {
    uint8_t* top = block + x;
    uint8_t* bottom = top + (kSize - 1) * stride;
    for (ptrdiff_t row = 1; sides.is_top && row <= kBorder; ++row)
      std::memcpy(top - row * stride, top, kSize);
    for (ptrdiff_t row = 1; sides.is_bottom && row <= kBorder; ++row)
      std::memcpy(bottom + row * stride, bottom, kSize);
  }
}

}  // namespace

ReferencePicture::ReferencePicture(int column_count, int row_count)
    : column_count_(column_count), row_count_(row_count) {
  const ptrdiff_t stride = ptrdiff_t{column_count + 2 * kBorderCount} * kMacroblockSize;
  const ptrdiff_t luma_size = stride * (row_count + 2 * kBorderCount) * kMacroblockSize;
  // A vector load reaches beyond the last sample.
  storage_.resize(luma_size * 3 / 2 + 32);
  planes_ =
      PlanePointers{&storage_[0], &storage_[luma_size], &storage_[luma_size * 5 / 4], stride, stride / 2}
          .GetMacroblock(kBorderCount, kBorderCount);
}

void ReferencePicture::ApplyRow(int row, std::span<const MacroblockInfo> infos, MacroblockSamples* samples) {
  const MacroblockInfo* row_infos = &infos[static_cast<size_t>(row) * column_count_];
  for (int column = 0; column < column_count_; ++column) {
    if (row_infos[column].is_changed)
      CopyMacroblock(samples[column].GetPlanes(), planes_.GetMacroblock(column, row));
  }
  for (int column = 0; column < column_count_; ++column) {
    const MacroblockInfo* info = row_infos + column;
    const MacroblockInfo* left = column > 0 ? info - 1 : nullptr;
    const MacroblockInfo* top = row > 0 ? info - column_count_ : nullptr;
    if (info->is_changed || (left != nullptr && left->is_changed) || (top != nullptr && top->is_changed))
      DeblockMacroblock(planes_.GetMacroblock(column, row), *info, left, top);
  }
  // The filter changes the row above too.
  if (row > 0) ExtendBorders(row - 1, infos);
  if (row == row_count_ - 1) ExtendBorders(row, infos);
}

void ReferencePicture::ExtendBorders(int row, std::span<const MacroblockInfo> infos) {
  const auto is_changed = [&](int x, int y) {
    return x >= 0 && x < column_count_ && y >= 0 && y < row_count_ && infos[y * column_count_ + x].is_changed;
  };
  const int step = row == 0 || row == row_count_ - 1 || column_count_ == 1 ? 1 : column_count_ - 1;
  for (int column = 0; column < column_count_; column += step) {
    // The filter also changes the neighbours of a changed macroblock.
    if (!is_changed(column, row) && !is_changed(column - 1, row) && !is_changed(column + 1, row) &&
        !is_changed(column, row - 1) && !is_changed(column, row + 1))
      continue;
    const Sides sides{column == 0, column == column_count_ - 1, row == 0, row == row_count_ - 1};
    const PlanePointers block = planes_.GetMacroblock(column, row);
    ExtendBlock<16>(block.luma, block.luma_stride, sides);
    ExtendBlock<8>(block.blue, block.chroma_stride, sides);
    ExtendBlock<8>(block.red, block.chroma_stride, sides);
  }
}

}  // namespace ronde::h264
