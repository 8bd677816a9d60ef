#pragma once

#include <memory>
#include <vector>

#include "base/io/timer.h"
#include "base/io/worker_pool.h"
#include "base/lifetime.h"
#include "media/model/source.h"
#include "media/video_codec/image.h"
#include "rtc/rtp/media_connection.h"

namespace ronde::tools {

// Fills `destination` with the picture at `time_s`. Runs on any worker thread.
using PictureSource = std::function<void(const ImageView& destination, double time_s)>;

// Sends pictures as three VP8 simulcast layers, and encodes only the active ones.
class DemoCamera {
 public:
  static constexpr int kFrameRate = 30;

  static std::vector<std::string> ListRids();
  // The `layers` of its entry in a `join` message.
  static std::vector<VideoFormat> ListFormats();

  // Starts to send at once. The references outlive this object.
  DemoCamera(Scheduler& scheduler, WorkerPool& worker_pool, MediaConnection& connection, int track_index,
             PictureSource draw_picture);

  void SetActiveLayers(const std::vector<bool>& active_layers);
  void RequestKeyframe(int layer_index) { layers_.at(layer_index).needs_keyframe = true; }

 private:
  struct LayerEncoder;
  struct Layer {
    // Used only by the one work item in flight, which may outlive the camera.
    std::shared_ptr<LayerEncoder> encoder;
    bool is_active = true;
    bool is_encoding = false;
    bool needs_keyframe = false;
  };

  void EncodeLayer(int layer_index, TimeDelta capture_time);

  WorkerPool& worker_pool_;
  MediaConnection& connection_;
  const int track_index_;
  const PictureSource draw_picture_;
  std::vector<Layer> layers_;
  Timer frame_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde::tools
