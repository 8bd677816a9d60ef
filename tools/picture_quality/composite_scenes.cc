#include "tools/picture_quality/composite_scenes.h"

#include <future>

#include "pipeline/encoding/composite_layout.h"
#include "pipeline/encoding/source_input.h"

namespace ronde::tools {
namespace {

struct SceneDefinition {
  std::string_view name;
  CompositeLayout layout;
  bool is_recorded;
  // One letter per tile: the camera of a browser or a room, or a screen.
  std::string_view tiles;
};

constexpr SceneDefinition kDefinitions[] = {{"grid_4", CompositeLayout::kGrid, false, "bbbb"},
                                            {"grid_9", CompositeLayout::kGrid, true, "bbbbbbbbb"},
                                            {"speaker", CompositeLayout::kSpeaker, true, "bbbbrr"},
                                            {"screen", CompositeLayout::kSpeaker, false, "sbbbb"}};

VideoSource CreateSource(char letter) {
  const ClientProfile& profile = GetClientProfile(letter == 'r' ? ClientKind::kRoom : ClientKind::kBrowser);
  VideoSource source{{{}, letter == 's' ? SourceKind::kScreen : SourceKind::kCamera}, profile.codec};
  for (const VideoFormat& format : letter == 's' ? GetScreenShareLayers(1) : profile.camera_layers)
    source.layers.push_back({format});
  return source;
}

}  // namespace

Result<std::vector<CompositeScene>> CreateCompositeScenes(std::span<const Clip> camera_clips,
                                                          const Clip& screen_clip, TimeDelta duration) {
  std::vector<CompositeScene> scenes;
  std::vector<std::future<Result<EncodedClip>>> encodes;
  for (const SceneDefinition& definition : kDefinitions) {
    std::vector<VideoSource> sources;
    std::ranges::transform(definition.tiles, std::back_inserter(sources), CreateSource);
    const std::vector<Rectangle> cells = ComputeTileCells(definition.layout, sources, kSceneFormat, 0);
    CompositeScene& scene = scenes.emplace_back(std::string(definition.name), definition.is_recorded);
    for (size_t index = 0; index < sources.size(); ++index) {
      const VideoSource& source = sources[index];
      const int layer_index =
          SelectInputLayer(source, cells[index].height, kSceneFormat.frame_rate).layer_index.value_or(0);
      const bool is_screen = source.id.kind == SourceKind::kScreen;
      const SceneInput input{cells[index], source.id.kind, source.codec, source.layers[layer_index].format,
                             is_screen ? &screen_clip : &camera_clips[index % camera_clips.size()]};
      scene.inputs.push_back(input);
      encodes.push_back(std::async(std::launch::async, [input, duration] {
        return EncodeClip(*input.clip, input.kind, input.codec, input.format, duration);
      }));
    }
  }
  auto encode = encodes.begin();
  for (CompositeScene& scene : scenes) {
    for (SceneInput& input : scene.inputs) {
      Result<EncodedClip> frames = (encode++)->get();
      if (!frames) return frames.GetError();
      input.frames = *std::move(frames);
    }
  }
  return scenes;
}

}  // namespace ronde::tools
