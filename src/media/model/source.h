#pragma once

#include <compare>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "media/model/frame.h"

namespace ronde {

enum class SourceKind : uint8_t { kMicrophone, kCamera, kScreen, kComposite };

std::string_view GetName(SourceKind kind);
std::string_view GetName(Codec codec);
std::optional<SourceKind> ParseSourceKind(std::string_view name);

// What a subscriber watches, whichever layer or rendition carries it. Unique within a call.
struct SourceId {
  ParticipantId participant_id{};  // Zero for the composite.
  SourceKind kind = SourceKind::kCamera;

  // The text form is "composite" or "<participant_id>:<kind>".
  static std::optional<SourceId> Parse(std::string_view text);
  std::string ToString() const;

  auto operator<=>(const SourceId&) const = default;
  RONDE_SERIALIZE(participant_id, kind)
};

inline constexpr SourceId kCompositeSource{ParticipantId{}, SourceKind::kComposite};

// Names one sequence of frames in the cluster: a simulcast layer, a rendition, or one node's audio of a call.
enum class StreamId : uint64_t {};

// Where a stream is written. For one stream, the location with the higher epoch supersedes the other.
struct StreamLocation {
  StreamId stream_id{};
  NodeIdentity origin;
  Epoch epoch{};
  // Of a rendition, if it is known: the `CallHead::id` of its call. Epochs are revisions of the home's etcd,
  // so those of two heads are not comparable. It is no part of the location's value.
  std::optional<uint64_t> head_id;

  bool operator==(const StreamLocation& other) const { return (*this <=> other) == 0; }
  std::strong_ordering operator<=>(const StreamLocation& other) const {
    return std::tie(stream_id, origin, epoch) <=> std::tie(other.stream_id, other.origin, other.epoch);
  }
  RONDE_SERIALIZE(stream_id, origin, epoch, head_id)
};

struct VideoFormat {
  uint16_t width = 0;
  uint16_t height = 0;
  uint8_t frame_rate = 0;
  uint8_t temporal_layer_count = 1;
  DataRate bitrate;  // Of the payload, with all temporal layers.

  // The frame rate and the payload rate of temporal layers 0 to `max_temporal_layer`.
  double GetFrameRate(int max_temporal_layer) const;
  DataRate GetBitrate(int max_temporal_layer) const;

  auto operator<=>(const VideoFormat&) const = default;
  RONDE_SERIALIZE(width, height, frame_rate, temporal_layer_count, bitrate)
};

struct SimulcastLayer {
  VideoFormat format;
  // False while the sender does not deliver the layer although it was asked to. A layer that the
  // cluster paused is available: subscribing to it resumes it.
  bool is_available = true;
  // The mean payload rate of a screen share's smallest layer, if that is well below `format.bitrate`.
  std::optional<DataRate> measured_bitrate;

  auto operator<=>(const SimulcastLayer&) const = default;
  RONDE_SERIALIZE(format, is_available, measured_bitrate)
};

// A camera or screen share, as its ingress node announces it.
struct VideoSource {
  SourceId id;
  Codec codec = Codec::kVp8;
  NodeIdentity ingress_node;
  uint32_t generation = 0;
  std::vector<SimulcastLayer> layers;  // 1 to kMaxSimulcastLayers, smallest first.
  StreamProfile profile = StreamProfile::kBaseline;

  StreamLocation GetLayerLocation(int layer_index) const;
  // Returns the most lines at which a layer looks as good as a larger one. A screen share's low-rate layer,
  // which has fewer bits per pixel than its largest, counts half.
  int GetEffectiveHeight(int layer_index) const;

  auto operator<=>(const VideoSource&) const = default;
  RONDE_SERIALIZE(id, codec, ingress_node, generation, layers, profile)
};

}  // namespace ronde
