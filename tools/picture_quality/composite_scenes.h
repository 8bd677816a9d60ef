#pragma once

#include <string>

#include "tools/loadgen/footage.h"

namespace ronde::tools {

inline constexpr VideoFormat kSceneFormat{1280, 720, 30, 1, DataRate::FromKbps(1500)};

// One source of a composite, as its sender encodes it.
struct SceneInput {
  Rectangle cell;
  SourceKind kind = SourceKind::kCamera;
  Codec codec = Codec::kVp8;
  VideoFormat format;
  const Clip* clip = nullptr;
  EncodedClip frames;
};

struct CompositeScene {
  std::string name;
  // Then it has a keyframe every 2 s.
  bool is_recorded = false;
  std::vector<SceneInput> inputs;
};

// Returns the usual layouts of the peak's mix, with the layers that a node selects for them. The tiles take
// `camera_clips` in turn. The clips outlive the result.
Result<std::vector<CompositeScene>> CreateCompositeScenes(std::span<const Clip> camera_clips,
                                                          const Clip& screen_clip, TimeDelta duration);

}  // namespace ronde::tools
