#include "rtc/rtp/dependency_descriptor.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace ronde {
namespace {

constexpr size_t kMandatoryFieldsSize = 3;
constexpr size_t kMaxTemplates = 64;

// How a frame relates to a decode target.
enum class Indication : uint8_t { kNotPresent, kDiscardable, kSwitch, kRequired };

// The field next_layer_idc.
enum class NextTemplate : uint8_t { kSameLayer, kNextTemporalLayer, kNextSpatialLayer, kNone };

Indication GetIndication(uint64_t indications, int decode_target) {
  return static_cast<Indication>(indications >> 2 * decode_target & 3);
}

uint64_t ReadIndications(BitReader& reader, int decode_target_count) {
  uint64_t indications = 0;
  for (int index = 0; index < decode_target_count; ++index)
    indications |= uint64_t{reader.ReadBits(2)} << 2 * index;
  return indications;
}

// Reads a value below `value_count` in truncated binary encoding, which the specification calls ns(n).
uint32_t ReadTruncatedBinary(BitReader& reader, uint32_t value_count) {
  const int width = std::bit_width(value_count);
  const uint32_t short_code_count = (1U << width) - value_count;
  const uint32_t value = reader.ReadBits(width - 1);
  return value < short_code_count ? value : 2 * value - short_code_count + reader.ReadFlag();
}

void SkipChains(BitReader& reader, size_t template_count, int decode_target_count) {
  const uint32_t chain_count = ReadTruncatedBinary(reader, decode_target_count + 1);
  if (chain_count == 0) return;
  for (int index = 0; index < decode_target_count; ++index) ReadTruncatedBinary(reader, chain_count);
  reader.SkipBits(4 * template_count * chain_count);
}

}  // namespace

std::optional<LayerFrame> DependencyDescriptorReader::ReadDescriptor(ByteView extension) {
  BitReader reader(extension);
  reader.SkipBits(2);  // start_of_frame and end_of_frame.
  const uint32_t template_id = reader.ReadBits(6);
  const auto frame_number = static_cast<uint16_t>(reader.ReadBits(16));
  std::optional<FrameDistances> custom_distances;
  std::optional<uint64_t> custom_indications;
  if (extension.size() > kMandatoryFieldsSize) {
    const bool has_structure = reader.ReadFlag();
    const bool has_active_targets = reader.ReadFlag();
    const bool has_custom_indications = reader.ReadFlag();
    const bool has_custom_references = reader.ReadFlag();
    reader.SkipBits(1);  // The flag of the custom chains, which come last and are not used.
    if (has_structure) structure_ = ReadStructure(reader).value_or(Structure{});
    if (has_active_targets) reader.SkipBits(structure_.decode_target_count);
    if (has_custom_indications) custom_indications = ReadIndications(reader, structure_.decode_target_count);
    if (has_custom_references) {
      custom_distances.emplace();
      while (const auto nibble_count = static_cast<int>(reader.ReadBits(2)))
        custom_distances->push_back(reader.ReadBits(4 * nibble_count) + 1);
    }
  }
  const size_t template_index = (template_id - structure_.template_id_offset) % kMaxTemplates;
  if (reader.HasFailed() || template_index >= structure_.templates.size()) return std::nullopt;

  const FrameTemplate& frame_template = structure_.templates[template_index];
  RecordFrame(frame_number, custom_distances ? *custom_distances : frame_template.reference_distances);
  const PictureSize size = structure_.layer_sizes[frame_template.spatial_layer];
  LayerFrame frame{.spatial_layer = frame_template.spatial_layer,
                   .temporal_layer = frame_template.temporal_layer,
                   .width = size.width,
                   .height = size.height};
  for (size_t layer = frame.spatial_layer; layer < kMaxSpatialLayers; ++layer) {
    const std::optional<int> target = structure_.full_rate_targets[layer];
    if (!target) continue;
    const Indication indication =
        GetIndication(custom_indications.value_or(frame_template.indications), *target);
    if (indication != Indication::kNotPresent) frame.dependent_layers |= 1 << layer;
    if (layer == frame.spatial_layer) frame.is_switch_point = indication == Indication::kSwitch;
  }
  return frame;
}

void DependencyDescriptorReader::RecordFrame(uint16_t frame_number,
                                             const FrameDistances& reference_distances) {
  const uint16_t step = frame_number - std::exchange(last_frame_number_, frame_number);
  if (step >= kFrameWindowSize) {
    received_frames_.reset();
  } else {
    for (size_t distance = 1; distance < step; ++distance)
      received_frames_.reset((frame_number - distance) % kFrameWindowSize);
  }
  received_frames_.set(frame_number % kFrameWindowSize);
  is_reference_missing_ = std::ranges::any_of(reference_distances, [&](size_t distance) {
    return !received_frames_.test((frame_number - distance) % kFrameWindowSize);
  });
}

std::optional<DependencyDescriptorReader::Structure> DependencyDescriptorReader::ReadStructure(
    BitReader& reader) {
  Structure structure{.template_id_offset = static_cast<uint8_t>(reader.ReadBits(6)),
                      .decode_target_count = static_cast<int>(reader.ReadBits(5) + 1)};
  FrameTemplate current;
  for (auto next = NextTemplate::kSameLayer; next != NextTemplate::kNone;
       next = static_cast<NextTemplate>(reader.ReadBits(2))) {
    if (next == NextTemplate::kNextTemporalLayer) ++current.temporal_layer;
    if (next == NextTemplate::kNextSpatialLayer) current = {static_cast<uint8_t>(current.spatial_layer + 1)};
    if (structure.templates.size() == kMaxTemplates || current.spatial_layer == kMaxSpatialLayers)
      return std::nullopt;
    structure.templates.push_back(current);
  }
  for (FrameTemplate& frame_template : structure.templates)
    frame_template.indications = ReadIndications(reader, structure.decode_target_count);
  for (FrameTemplate& frame_template : structure.templates) {
    while (reader.ReadFlag()) frame_template.reference_distances.push_back(reader.ReadBits(4) + 1);
  }
  SkipChains(reader, structure.templates.size(), structure.decode_target_count);
  if (const bool has_sizes = reader.ReadFlag(); has_sizes) {
    for (int layer = 0; layer <= current.spatial_layer; ++layer) {
      structure.layer_sizes[layer] = {static_cast<uint16_t>(reader.ReadBits(16) + 1),
                                      static_cast<uint16_t>(reader.ReadBits(16) + 1)};
    }
  }
  if (reader.HasFailed()) return std::nullopt;
  FindFullRateTargets(structure);
  return structure;
}

void DependencyDescriptorReader::FindFullRateTargets(Structure& structure) {
  std::array<uint8_t, kMaxSpatialLayers> highest_temporal_layers{};
  for (int target = 0; target < structure.decode_target_count; ++target) {
    uint8_t spatial_layer = 0;
    uint8_t temporal_layer = 0;
    for (const FrameTemplate& frame_template : structure.templates) {
      if (GetIndication(frame_template.indications, target) == Indication::kNotPresent) continue;
      spatial_layer = std::max(spatial_layer, frame_template.spatial_layer);
      temporal_layer = std::max(temporal_layer, frame_template.temporal_layer);
    }
    if (structure.full_rate_targets[spatial_layer] &&
        temporal_layer <= highest_temporal_layers[spatial_layer])
      continue;
    structure.full_rate_targets[spatial_layer] = target;
    highest_temporal_layers[spatial_layer] = temporal_layer;
  }
}

}  // namespace ronde
