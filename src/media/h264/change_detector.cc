#include "media/h264/change_detector.h"

#include <algorithm>

namespace ronde::h264 {
namespace {

// A static macroblock is examined again once its quantizer has fallen by 2 to 4, which differs between
// macroblocks so that one frame does not refine them all.
constexpr int kMinRefinementQpStep = 2;
constexpr unsigned kRefinementQpStepCount = 3;

}  // namespace

ChangeDetector::ChangeDetector(int column_count, int row_count)
    : column_count_(column_count),
      accepted_sads_(static_cast<size_t>(column_count) * row_count),
      row_sads_(column_count),
      accepted_qps_(accepted_sads_.size()),
      change_rates_(accepted_sads_.size(), 128),
      is_settled_(accepted_sads_.size()) {
  for (unsigned index = 0; index < accepted_sads_.size(); ++index)
    refinement_steps_.push_back(kMinRefinementQpStep + (index * 0x9e3779b9U >> 16) % kRefinementQpStepCount);
}

void ChangeDetector::MarkAreas(std::span<const Rectangle> areas) {
  for (const Rectangle& area : areas) {
    const int first_column = area.x / kMacroblockSize;
    const int count = (area.x + area.width + kMacroblockSize - 1) / kMacroblockSize - first_column;
    for (int row = area.y / kMacroblockSize; row * kMacroblockSize < area.y + area.height; ++row)
      std::fill_n(&is_settled_[row * column_count_ + first_column], count, 0);
  }
}

void ChangeDetector::CountChange(int index) {
  change_rates_[index] = std::min(255, change_rates_[index] + 256 / kChangeRateFrameCount);
}

void ChangeDetector::AcceptMacroblock(int index, int qp) {
  AcceptMacroblock(index, qp, row_sads_[index % column_count_]);
}

void ChangeDetector::AcceptMacroblock(int index, int qp, const BlockSads& sads) {
  accepted_sads_[index] = sads;
  accepted_qps_[index] = static_cast<uint8_t>(qp);
  is_settled_[index] = 0;
}

}  // namespace ronde::h264
