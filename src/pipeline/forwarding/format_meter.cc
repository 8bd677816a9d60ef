#include "pipeline/forwarding/format_meter.h"

#include <algorithm>
#include <cmath>

namespace ronde {

bool FormatMeter::UpdateFormat(const Frame& frame, VideoFormat& format) {
  const VideoFormat previous_format = format;
  if (frame.width > 0 && frame.height > 0) {
    format.width = frame.width;
    format.height = frame.height;
  }
  format.temporal_layer_count = std::max<uint8_t>(format.temporal_layer_count, frame.temporal_layer + 1);
  const CaptureTime capture_time = frame.position.capture_time;
  if (!window_start_time_) window_start_time_ = capture_time;
  if (const TimeDelta duration = capture_time - *window_start_time_; duration >= kWindow) {
    FinishWindow(duration, format);
    window_start_time_ = capture_time;
    byte_count_ = frame_count_ = 0;
  }
  byte_count_ += std::ssize(frame.payload);
  ++frame_count_;
  return format != previous_format;
}

void FormatMeter::FinishWindow(TimeDelta duration, VideoFormat& format) {
  const double seconds = ToSeconds(duration);
  recent_bitrates_[window_count_++ % recent_bitrates_.size()] =
      DataRate::FromKbps(1 + std::llround(static_cast<double>(byte_count_) * 8 / 1000 / seconds));
  const DataRate bitrate = std::ranges::max(recent_bitrates_);
  if (bitrate > format.bitrate * 1.1 || bitrate < format.bitrate * 0.75) format.bitrate = bitrate;
  const double frame_rate = std::clamp(std::round(static_cast<double>(frame_count_) / seconds), 1.0, 120.0);
  if (std::abs(frame_rate - format.frame_rate) > 0.15 * format.frame_rate)
    format.frame_rate = static_cast<uint8_t>(frame_rate);
}

}  // namespace ronde
