#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

namespace ronde::tools {

// Models a video decoder from frame stamps: a delta frame is decodable if the frame that it references was
// decoded since the latest keyframe, and that keyframe is of the same stream.
class StampDecoder {
 public:
  // Returns true if the frame is decodable.
  bool DecodeFrame(uint64_t stream_id, bool is_keyframe, uint32_t frame_number,
                   uint32_t reference_frame_number) {
    if (is_keyframe) {
      stream_id_ = stream_id;
      frame_numbers_.fill(frame_number);
      return true;
    }
    if (stream_id != stream_id_ || std::ranges::count(frame_numbers_, reference_frame_number) == 0)
      return false;
    frame_numbers_[decoded_count_++ % frame_numbers_.size()] = frame_number;
    return true;
  }

 private:
  std::optional<uint64_t> stream_id_;
  std::array<uint32_t, 16> frame_numbers_{};  // As many reference frames as H.264 allows.
  size_t decoded_count_ = 0;
};

}  // namespace ronde::tools
