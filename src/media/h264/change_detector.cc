#include "media/h264/change_detector.h"

#include <algorithm>

namespace ronde::h264 {
namespace {

// A static macroblock is examined again once its quantizer has fallen by 2 to 4, which differs between
// macroblocks so that one frame does not refine them all.
constexpr int kMinRefinementQpStep = 2;
constexpr unsigned kRefinementQpStepCount = 3;
// For an 8 x 8 block, in quantizer steps: a SAD that is never coded, and the growth of one that was accepted.
// Higher values save time; at 12 and 8 they cost 0.1 dB.
constexpr int kSadFloor = 8;
constexpr int kSadMargin = 5;
constexpr int kMaxQpOffset = 4;
constexpr int kChangeRateFrameCount = 8;

// In sixteenths.
int GetStep(int qp) {
  constexpr int kSteps[] = {10, 11, 13, 14, 16, 18};
  return kSteps[qp % 6] << qp / 6;
}

}  // namespace

ChangeDetector::ChangeDetector(int column_count, int row_count)
    : column_count_(column_count),
      states_(static_cast<size_t>(column_count) * row_count),
      accepted_qps_(states_.size()),
      change_rates_(states_.size(), 128),
      is_settled_(states_.size()) {}

void ChangeDetector::MarkAreas(std::span<const Rectangle> areas) {
  for (const Rectangle& area : areas) {
    const int first_column = area.x / kMacroblockSize;
    const int count = (area.x + area.width + kMacroblockSize - 1) / kMacroblockSize - first_column;
    for (int row = area.y / kMacroblockSize; row * kMacroblockSize < area.y + area.height; ++row)
      std::fill_n(&is_settled_[row * column_count_ + first_column], count, 0);
  }
}

int ChangeDetector::GetQpOffset(int index) const {
  return change_rates_[index] * (2 * kMaxQpOffset + 1) / 256 - kMaxQpOffset;
}

int ChangeDetector::MeasureChange(int index, const PlanePointers& source, const PlanePointers& reference,
                                  int qp) {
  change_rates_[index] -= (change_rates_[index] + kChangeRateFrameCount - 1) / kChangeRateFrameCount;
  qp = std::clamp(qp + GetQpOffset(index), kMinQp, kMaxQp);
  const int stagger =
      static_cast<int>((static_cast<unsigned>(index) * 0x9e3779b9U >> 16) % kRefinementQpStepCount);
  const bool is_refinement_due = qp + kMinRefinementQpStep + stagger <= accepted_qps_[index];
  if (is_settled_[index] != 0 && !is_refinement_due) return 0;
  State& state = states_[index];
  state.sads = ComputeBlockSads(source, reference);
  const int step = GetStep(qp);
  const bool is_static = AreSadsWithin(state.sads, is_refinement_due ? BlockSads() : state.accepted_sads,
                                       step * kSadMargin / 16, step * kSadFloor / 16);
  is_settled_[index] = is_static ? 1 : 0;
  if (is_static && is_refinement_due) AcceptMacroblock(index, qp);
  return is_static ? 0 : state.sads.GetTotal();
}

void ChangeDetector::CountChange(int index) {
  change_rates_[index] = std::min(255, change_rates_[index] + 256 / kChangeRateFrameCount);
}

void ChangeDetector::AcceptMacroblock(int index, int qp) { AcceptMacroblock(index, qp, states_[index].sads); }

void ChangeDetector::AcceptMacroblock(int index, int qp, const BlockSads& sads) {
  states_[index].accepted_sads = sads;
  accepted_qps_[index] = static_cast<uint8_t>(qp);
  is_settled_[index] = 0;
}

}  // namespace ronde::h264
