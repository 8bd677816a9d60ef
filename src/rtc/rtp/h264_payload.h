#pragma once

#include "rtc/rtp/h264_parameter_sets.h"
#include "rtc/rtp/payload_format.h"

namespace ronde {

// RFC 6184, packetization modes 0 and 1:
//
//   single unit: | F NRI:2 type:5 | unit body |
//   STAP-A:      | F NRI:2 24 | size:16 | unit | size:16 | unit | ...
//   FU-A:        | F NRI:2 28 | S E R type:5 | part of the unit body |

// Writes mode 1.
class H264Packetizer : public Packetizer {
 public:
  void SplitFrame(const Frame& frame, size_t max_size, std::vector<PayloadFragment>& fragments) override;
  ByteView WritePayload(const Frame& frame, const PayloadFragment& fragment, Bytes& prefix) const override;
};

// Writes mode 0. A frame with a unit above the size limit yields no fragment.
class H264SingleUnitPacketizer : public Packetizer {
 public:
  void SplitFrame(const Frame& frame, size_t max_size, std::vector<PayloadFragment>& fragments) override;
};

// Produces access units with four-byte start codes. Parameter sets that were sent apart from the picture
// that needs them are inserted. A picture with a recovery point is a keyframe with a gradual refresh. An
// intra picture at which a decoder can start gets a recovery point if it has none.
class H264Depacketizer : public Depacketizer {
 public:
  std::optional<PayloadDescriptor> ParsePayload(ByteView payload) const override;
  bool AppendPayload(ByteView payload, const PayloadDescriptor& descriptor, Bytes& bitstream) override;
  FrameStatus FinishFrame(Frame& frame) override;
  bool IsReferenceMissing() const override { return is_reference_missing_; }

 private:
  // Returns true if the frame_num of the picture's first slice shows that a reference picture is missing.
  bool DetectFrameNumGap(ByteView slice_unit, const H264SequenceParameters& sequence,
                         const H264PictureParameters& picture);

  std::optional<int> reference_frame_num_;  // Of the last reference picture.
  // Positive while the pictures' frame_num is mostly consecutive. That of an encrypted slice is random.
  int frame_num_score_ = 0;
  bool is_reference_missing_ = false;
  bool is_inside_fragmented_unit_ = false;
  bool do_keyframes_have_parameter_sets_ = false;
  H264ParameterSets parameter_sets_;
  std::optional<uint64_t> picture_count_since_idr_;
  bool has_parameter_sets_ = false;
};

}  // namespace ronde
