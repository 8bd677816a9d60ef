#pragma once

#include <vector>

namespace ronde::h264 {

// In bytes.
struct FrameBudget {
  int target_size = 0;
  int max_size = 0;
};

// Shares a stream's rate among its frames: on average they get `mean_size`, and those of any second at most
// `kMaxRateFactor` times that.
class RateWindow {
 public:
  // A second of real time can hold one frame more, and must stay within 1.2.
  static constexpr double kMaxRateFactor = 1.15;

  RateWindow(int frame_rate, int mean_size);

  // Of the next frame.
  FrameBudget GetBudget(bool is_keyframe) const;
  void AddFrame(int size, bool is_keyframe);

 private:
  const int frame_rate_;
  const int mean_size_;
  // Of the frames that share a second with the next one, the oldest first.
  std::vector<int> recent_sizes_;
  // What keyframes took beyond the mean, and how much of it each frame returns.
  int keyframe_debt_ = 0;
  int repayment_ = 0;
  // The same for the other frames, which is repaid sooner.
  int debt_ = 0;
  double keyframe_room_ = 0;
  int frames_since_keyframe_ = 0;
};

}  // namespace ronde::h264
