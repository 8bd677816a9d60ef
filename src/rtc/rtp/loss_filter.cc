#include "rtc/rtp/loss_filter.h"

#include <utility>

#include "rtc/rtp/rtp_parameters.h"

namespace ronde {
namespace {

// A 7-bit picture ID wraps around after 2.1 s at 60 frames/s, so it proves nothing across a longer gap.
constexpr uint32_t kMaxGapTicks = 2 * GetRtpClockRate(MediaKind::kVideo);

}  // namespace

bool LossFilter::AcceptFrame(const PayloadDescriptor& descriptor, uint32_t rtp_timestamp) {
  // A sender that discards a frame before it numbers the packets leaves a gap only in the picture IDs.
  if (std::exchange(has_gap_, false) || CountPicturesSinceLast(descriptor) > 1)
    broken_layers_ |= FindLostLayers(descriptor, rtp_timestamp);
  if (descriptor.is_keyframe) broken_layers_ = 0;
  last_descriptor_ = descriptor;
  last_rtp_timestamp_ = rtp_timestamp;

  const uint8_t own_layer = 1 << descriptor.temporal_layer;
  const uint8_t referenced_layers = descriptor.is_layer_sync ? 1 : 2 * own_layer - 1;
  const bool is_decodable = (broken_layers_ & referenced_layers) == 0;
  broken_layers_ = is_decodable ? broken_layers_ & ~own_layer : broken_layers_ | own_layer;
  return is_decodable;
}

int LossFilter::CountPicturesSinceLast(const PayloadDescriptor& descriptor) const {
  return (descriptor.picture_id - last_descriptor_.picture_id) & descriptor.picture_id_mask &
         last_descriptor_.picture_id_mask;
}

uint8_t LossFilter::FindLostLayers(const PayloadDescriptor& descriptor, uint32_t rtp_timestamp) const {
  if (rtp_timestamp - last_rtp_timestamp_ > kMaxGapTicks) return kAllLayers;
  if (CountPicturesSinceLast(descriptor) == 1) return 0;
  if (!descriptor.base_layer_index || !last_descriptor_.base_layer_index) return kAllLayers;
  const uint8_t expected_index =
      *last_descriptor_.base_layer_index + (descriptor.temporal_layer == 0 ? 1 : 0);
  return *descriptor.base_layer_index == expected_index ? kAllLayers & ~1 : kAllLayers;
}

}  // namespace ronde
