#pragma once

#include "rtc/rtp/payload_format.h"

namespace ronde {

// Decides from payload descriptors which complete frames of one stream remain decodable after a loss.
class LossFilter {
 public:
  // Records that any number of packets before the next frame are lost.
  void RecordGap() { has_gap_ = true; }
  // Records that only a keyframe can be decodable next.
  void RecordMissingReference() { broken_layers_ = kAllLayers; }

  // Records the next complete frame, and returns true if it is decodable.
  bool AcceptFrame(const PayloadDescriptor& descriptor, uint32_t rtp_timestamp);

  // True if a frame is missing since the last keyframe, or there has been none.
  bool HasLoss() const { return has_gap_ || broken_layers_ != 0; }
  // True if only a keyframe can be decodable.
  bool IsBaseLayerBroken() const { return (broken_layers_ & 1) != 0; }

 private:
  static constexpr uint8_t kAllLayers = (1 << kMaxTemporalLayers) - 1;

  // Returns zero if either frame has no picture ID.
  int CountPicturesSinceLast(const PayloadDescriptor& descriptor) const;
  // Returns the mask of the temporal layers that may have lost a frame before this one.
  uint8_t FindLostLayers(const PayloadDescriptor& descriptor, uint32_t rtp_timestamp) const;

  bool has_gap_ = false;
  uint8_t broken_layers_ = kAllLayers;
  PayloadDescriptor last_descriptor_;
  uint32_t last_rtp_timestamp_ = 0;
};

}  // namespace ronde
