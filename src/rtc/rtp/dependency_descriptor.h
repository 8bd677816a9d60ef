#pragma once

#include <array>
#include <bitset>
#include <boost/container/small_vector.hpp>
#include <optional>
#include <vector>

#include "rtc/rtp/bit_reader.h"
#include "rtc/rtp/layer_frame.h"
#include "rtc/rtp/picture_size.h"

namespace ronde {

// Reads the dependency descriptor header extension (RTP Payload Format for AV1, appendix A) of the
// consecutive packets of one stream. A keyframe's first packet defines the templates that later packets refer
// to.
class DependencyDescriptorReader {
 public:
  // Describes the packet's frame, without `offset` and `size`. Returns nothing if `extension` is malformed or
  // its template is unknown.
  std::optional<LayerFrame> ReadDescriptor(ByteView extension);
  // Whether the frame of the last valid descriptor references one that had no descriptor.
  bool IsReferenceMissing() const { return is_reference_missing_; }

 private:
  static constexpr size_t kMaxSpatialLayers = 4;
  // Exceeds the largest distance of a reference.
  static constexpr size_t kFrameWindowSize = 8192;

  using FrameDistances = boost::container::small_vector<uint16_t, 4>;

  struct FrameTemplate {
    uint8_t spatial_layer = 0;
    uint8_t temporal_layer = 0;
    uint64_t indications = 0;  // Two bits per decode target.
    FrameDistances reference_distances;
  };
  struct Structure {
    uint8_t template_id_offset = 0;
    int decode_target_count = 0;
    std::vector<FrameTemplate> templates;
    // For each spatial layer, its decode target with the most temporal layers.
    std::array<std::optional<int>, kMaxSpatialLayers> full_rate_targets;
    std::array<PictureSize, kMaxSpatialLayers> layer_sizes{};
  };

  static std::optional<Structure> ReadStructure(BitReader& reader);
  static void FindFullRateTargets(Structure& structure);
  void RecordFrame(uint16_t frame_number, const FrameDistances& reference_distances);

  Structure structure_;
  std::bitset<kFrameWindowSize> received_frames_;  // By frame number.
  uint16_t last_frame_number_ = 0;
  bool is_reference_missing_ = false;
};

}  // namespace ronde
