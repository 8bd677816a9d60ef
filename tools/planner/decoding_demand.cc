#include "tools/planner/decoding_demand.h"

#include <algorithm>

#include "media/stamp/frame_stamp.h"
#include "pipeline/encoding/composite_layout.h"
#include "pipeline/encoding/source_input.h"

namespace ronde::tools {
namespace {

constexpr size_t kMaxThumbnailCount = 5;

VideoSource CreateSource(SourceKind kind, std::span<const VideoFormat> formats) {
  VideoSource source{{{}, kind}};
  for (const VideoFormat& format : formats) source.layers.push_back({format});
  return source;
}

}  // namespace

double ComputeCompositeInputRate(const RunPlan& plan, const PlannedCall& call,
                                 std::span<const ClientIndex> members) {
  const CallGroup& group = plan.GetGroup(call);
  std::vector<ClientKind> cameras;
  std::vector<VideoSource> sources;
  int room_count = 0;
  for (const ClientIndex index : members) {
    const PlannedClient& client = plan.clients[index];
    room_count += client.kind == ClientKind::kRoom ? 1 : 0;
    if (client.has_camera) cameras.push_back(client.kind);
    if (client.has_screen)
      sources.push_back(CreateSource(SourceKind::kScreen, GetScreenShareLayers(group.screen_layer_count)));
  }
  // A composite's only consumer gets no tile of itself.
  if (room_count == 1 && !call.is_recorded) std::erase(cameras, ClientKind::kRoom);
  const CompositeLayout layout = sources.empty() ? group.view : CompositeLayout::kSpeaker;
  std::ranges::sort(cameras);
  const bool has_main_camera = layout == CompositeLayout::kSpeaker && sources.empty() && !cameras.empty();
  std::stable_partition(cameras.begin() + (has_main_camera ? 1 : 0), cameras.end(),
                        [](ClientKind kind) { return kind == ClientKind::kRoom; });
  const size_t max_tile_count =
      layout == CompositeLayout::kGrid ? kMaxCompositeTiles : 1 + kMaxThumbnailCount;
  for (const ClientKind kind : cameras) {
    if (sources.size() < max_tile_count)
      sources.push_back(CreateSource(SourceKind::kCamera, GetClientProfile(kind).camera_layers));
  }
  const VideoFormat& output = GetClientProfile(ClientKind::kRoom).camera_layers.back();
  const std::vector<Rectangle> cells = ComputeTileCells(layout, sources, output, 0);
  double rate = 0;
  for (size_t index = 0; index < sources.size(); ++index) {
    const StreamTarget target = SelectInputLayer(sources[index], cells[index].height, output.frame_rate);
    const VideoFormat& format = sources[index].layers[target.layer_index.value_or(0)].format;
    rate += static_cast<double>(format.width) * format.height * format.frame_rate;
  }
  return rate;
}

}  // namespace ronde::tools
