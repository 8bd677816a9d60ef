#pragma once

#include <boost/json/array.hpp>
#include <memory>
#include <vector>

#include "base/lifetime.h"
#include "io/timer.h"
#include "io/worker_pool.h"
#include "rtp/media_connection.h"

namespace ronde {

// Sends a moving test pattern as three VP8 simulcast layers, and encodes only the active ones.
class DemoCamera {
 public:
  static std::vector<std::string> ListRids();
  // The `layers` of its entry in a `join` message.
  static boost::json::array DescribeLayers();

  // Starts to send at once. The references outlive this object.
  DemoCamera(Scheduler& scheduler, WorkerPool& worker_pool, MediaConnection& connection, int track_index,
             int pattern_index);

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
  const int pattern_index_;
  std::vector<Layer> layers_;
  Timer frame_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
