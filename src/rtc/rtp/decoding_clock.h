#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>

namespace ronde {

// With B-frames, frames arrive in decoding order and carry their display times. This gives each frame the
// timestamp of the picture that a decoder shows after it, so the results advance evenly.
class DecodingClock {
 public:
  // Without B-frames it returns `rtp_timestamp`.
  uint32_t AddFrame(uint32_t rtp_timestamp);

 private:
  // The timestamps of the pictures that the decoder holds back. Their number grows when one is out of order.
  boost::container::static_vector<uint32_t, 5> held_timestamps_;
  uint32_t shown_timestamp_ = 0;
  bool has_started_ = false;
};

}  // namespace ronde
