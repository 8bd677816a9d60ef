#include "rtc/rtp/h264_parameter_sets.h"

#include <utility>

namespace ronde {
namespace {

// One with all scaling matrices has under 1,000 bytes.
constexpr size_t kMaxUnitSize = 2048;

}  // namespace

bool H264ParameterSets::AddUnit(ByteView unit) {
  const auto store = [&](auto& entries, const auto& parameters) {
    if (!parameters || unit.size() > kMaxUnitSize) return false;
    entries[parameters->id] = {*parameters, Bytes(unit.begin(), unit.end())};
    return has_undelivered_sets_ = true;
  };
  if (GetH264UnitType(unit[0]) == H264UnitType::kSequenceParameterSet)
    return store(sequence_sets_, ParseH264SequenceParameters(unit));
  const std::optional<H264PictureParameters> parameters = ParseH264PictureParameters(unit);
  if (parameters) newest_picture_set_id_ = parameters->id;
  return store(picture_sets_, parameters);
}

const H264SequenceParameters* H264ParameterSets::FindSequence(int picture_set_id) const {
  const auto picture_set = picture_sets_.find(picture_set_id);
  if (picture_set == picture_sets_.end()) return nullptr;
  const auto sequence_set = sequence_sets_.find(picture_set->second.parameters.sequence_set_id);
  return sequence_set == sequence_sets_.end() ? nullptr : &sequence_set->second.parameters;
}

Bytes H264ParameterSets::TakeMissingSets(int picture_set_id, bool is_keyframe) {
  if (!std::exchange(has_undelivered_sets_, false) && !is_keyframe) return {};
  const int sequence_set_id = picture_sets_.at(picture_set_id).parameters.sequence_set_id;
  Bytes sets;
  bool is_any_missing = false;
  const auto visit = [&](auto& entry, bool is_active) {
    const Delivery delivery = std::exchange(entry.delivery, Delivery::kDelivered);
    if (!is_active) return;
    is_any_missing |= is_keyframe ? delivery != Delivery::kInCurrentPicture : delivery == Delivery::kDeferred;
    AppendH264Unit(sets, entry.unit);
  };
  for (auto& [id, entry] : sequence_sets_) visit(entry, id == sequence_set_id);
  for (auto& [id, entry] : picture_sets_) visit(entry, entry.parameters.sequence_set_id == sequence_set_id);
  return is_any_missing ? sets : Bytes();
}

void H264ParameterSets::DeferAddedSets() {
  const auto defer = [](auto& entries) {
    for (auto& [id, entry] : entries) {
      if (entry.delivery == Delivery::kInCurrentPicture) entry.delivery = Delivery::kDeferred;
    }
  };
  if (!has_undelivered_sets_) return;
  defer(sequence_sets_);
  defer(picture_sets_);
}

}  // namespace ronde
