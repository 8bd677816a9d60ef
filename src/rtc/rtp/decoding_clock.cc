#include "rtc/rtp/decoding_clock.h"

#include <algorithm>
#include <utility>

#include "rtc/rtp/rtp_parameters.h"

namespace ronde {

uint32_t DecodingClock::AddFrame(uint32_t rtp_timestamp) {
  // A larger step is a pause, or a restart of the sender's clock.
  constexpr int64_t kMaxReorderingTicks = GetRtpClockRate(MediaKind::kVideo);
  const auto get_lead = [this](uint32_t timestamp) -> int64_t {
    return static_cast<int32_t>(timestamp - shown_timestamp_);
  };
  if (!std::exchange(has_started_, true) || std::abs(get_lead(rtp_timestamp)) > kMaxReorderingTicks) {
    held_timestamps_.clear();
    return shown_timestamp_ = rtp_timestamp;
  }
  if (get_lead(rtp_timestamp) < 0) {
    if (held_timestamps_.size() + 1 < held_timestamps_.capacity())
      held_timestamps_.push_back(shown_timestamp_);
    return shown_timestamp_ = rtp_timestamp;
  }
  held_timestamps_.push_back(rtp_timestamp);
  const auto earliest = std::ranges::min_element(held_timestamps_, {}, get_lead);
  shown_timestamp_ = *earliest;
  held_timestamps_.erase(earliest);
  return shown_timestamp_;
}

}  // namespace ronde
