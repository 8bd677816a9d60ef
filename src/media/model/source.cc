#include "media/model/source.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace ronde {
namespace {

constexpr std::array<std::string_view, 4> kSourceKindNames = {"microphone", "camera", "screen", "composite"};
constexpr std::array<std::string_view, 8> kCodecNames = {"opus", "vp8",  "h264", "vp9",
                                                         "av1",  "pcmu", "pcma", "g722"};

// Share of the bitrate that remains after dropping 0, 1 or 2 temporal layers, as libwebrtc allocates it.
constexpr std::array<double, kMaxTemporalLayers> kBitrateShares = {1.0, 0.6, 0.4};

int CountDroppedLayers(const VideoFormat& format, int max_temporal_layer) {
  return std::clamp(format.temporal_layer_count - 1 - max_temporal_layer, 0, kMaxTemporalLayers - 1);
}

}  // namespace

std::string_view GetName(SourceKind kind) { return kSourceKindNames.at(ToInteger(kind)); }
std::string_view GetName(Codec codec) { return kCodecNames.at(ToInteger(codec)); }

std::optional<SourceKind> ParseSourceKind(std::string_view name) {
  const auto iterator = std::ranges::find(kSourceKindNames, name);
  if (iterator == kSourceKindNames.end()) return std::nullopt;
  return static_cast<SourceKind>(iterator - kSourceKindNames.begin());
}

std::optional<SourceId> SourceId::Parse(std::string_view text) {
  if (text == GetName(SourceKind::kComposite)) return kCompositeSource;
  uint64_t participant_id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), participant_id);
  if (error != std::errc() || end == text.end() || *end != ':') return std::nullopt;
  const std::optional<SourceKind> kind = ParseSourceKind({end + 1, text.end()});
  if (!kind || kind == SourceKind::kComposite) return std::nullopt;
  return SourceId{ParticipantId{participant_id}, *kind};
}

std::string SourceId::ToString() const {
  if (kind == SourceKind::kComposite) return std::string(GetName(kind));
  return fmt::format("{}:{}", ToInteger(participant_id), GetName(kind));
}

double VideoFormat::GetFrameRate(int max_temporal_layer) const {
  return static_cast<double>(frame_rate) / (1 << CountDroppedLayers(*this, max_temporal_layer));
}

DataRate VideoFormat::GetBitrate(int max_temporal_layer) const {
  return bitrate * kBitrateShares[CountDroppedLayers(*this, max_temporal_layer)];
}

int VideoSource::GetEffectiveHeight(int layer_index) const {
  const VideoFormat& format = layers[layer_index].format;
  const VideoFormat& largest = layers.back().format;
  const bool is_low_rate =
      id.kind == SourceKind::kScreen && format.bitrate.GetKbps() * largest.width * largest.height <
                                            largest.bitrate.GetKbps() * format.width * format.height;
  return is_low_rate ? format.height / 2 : format.height;
}

StreamLocation VideoSource::GetLayerLocation(int layer_index) const {
  const uint64_t stream_id = ToInteger(id.participant_id) << 8 | ToInteger(id.kind) << 4 | layer_index;
  return {StreamId{stream_id}, ingress_node, Epoch{generation}};
}

}  // namespace ronde
