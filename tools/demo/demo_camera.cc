#include "tools/demo/demo_camera.h"

#include "media/video_codec/image_encoder.h"

namespace ronde::tools {
namespace {

constexpr std::array<VideoFormat, kMaxSimulcastLayers> kFormats = {{
    {320, 180, DemoCamera::kFrameRate, 3, DataRate::FromKbps(150)},
    {640, 360, DemoCamera::kFrameRate, 3, DataRate::FromKbps(500)},
    {1280, 720, DemoCamera::kFrameRate, 3, DataRate::FromKbps(1500)},
}};

}  // namespace

struct DemoCamera::LayerEncoder {
  explicit LayerEncoder(const VideoFormat& format)
      : image(format.width, format.height), encoder(Codec::kVp8, format) {}

  Image image;
  ImageEncoder encoder;
};

std::vector<std::string> DemoCamera::ListRids() { return {"q", "h", "f"}; }

std::vector<VideoFormat> DemoCamera::ListFormats() { return {kFormats.begin(), kFormats.end()}; }

DemoCamera::DemoCamera(Scheduler& scheduler, WorkerPool& worker_pool, MediaConnection& connection,
                       int track_index, PictureSource draw_picture)
    : worker_pool_(worker_pool),
      connection_(connection),
      track_index_(track_index),
      draw_picture_(std::move(draw_picture)),
      frame_timer_(scheduler, [this, &scheduler] {
        const TimeDelta capture_time = scheduler.GetNow().time_since_epoch();
        for (int layer_index = 0; layer_index < std::ssize(layers_); ++layer_index) {
          EncodeLayer(layer_index, capture_time);
        }
      }) {
  for (const VideoFormat& format : kFormats) layers_.push_back({std::make_shared<LayerEncoder>(format)});
  frame_timer_.StartPeriodic(TimeDelta(1s) / kFrameRate);
}

void DemoCamera::SetActiveLayers(const std::vector<bool>& active_layers) {
  for (size_t index = 0; index < std::min(layers_.size(), active_layers.size()); ++index) {
    layers_[index].is_active = active_layers[index];
  }
}

void DemoCamera::EncodeLayer(int layer_index, TimeDelta capture_time) {
  Layer& layer = layers_[layer_index];
  if (!layer.is_active || std::exchange(layer.is_encoding, true)) return;
  const auto frame = std::make_shared<Result<Frame>>(Frame());
  worker_pool_.SubmitWork(
      {.work =
           [frame, state = layer.encoder, draw_picture = draw_picture_, capture_time,
            force_keyframe = std::exchange(layer.needs_keyframe, false)] {
             draw_picture(state->image.GetView(), ToSeconds(capture_time));
             *frame = state->encoder.EncodeImage(state->image.GetView(), {.capture_time = capture_time},
                                                 force_keyframe);
           },
       .on_complete = guard_.Bind([this, &layer, layer_index, frame, capture_time] {
         layer.is_encoding = false;
         const auto rtp_timestamp = static_cast<uint32_t>(
             std::chrono::floor<std::chrono::duration<int64_t, std::ratio<1, 90'000>>>(capture_time).count());
         if (!*frame || !connection_.SendFrame(track_index_, layer_index, FramePointer(frame, &**frame),
                                               rtp_timestamp)) {
           layer.needs_keyframe = true;
         }
       })});
}

}  // namespace ronde::tools
