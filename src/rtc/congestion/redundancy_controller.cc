#include "rtc/congestion/redundancy_controller.h"

namespace ronde {
namespace {

// A higher weight reacts sooner, and lets fewer isolated losses start the redundancy.
constexpr double kPacketWeight = 0.01;
// Random loss at a share p leaves p^(n + 1) after n repetitions. These keep that below about 0.2%.
constexpr std::array<double, 2> kMinLossShares = {0.015, 0.045};
// Each change moves the receiver's jitter buffer and the video budget, so the redundancy outlasts the loss.
constexpr TimeDelta kHoldTime = 8s;
// The estimator notices an overflowing queue within this time.
constexpr TimeDelta kMaxDetectionTime = 2s;
// The sender needs this long to switch to a layer that fits.
constexpr TimeDelta kSettlingTime = 500ms;
// One speaker with packet headers, RTCP and probes.
constexpr DataRate kMinRemainingRate = DataRate::FromKbps(80);

}  // namespace

void RedundancyController::HandlePacketResults(std::span<const PacketResult> results, Timestamp now) {
  for (const PacketResult& result : results) {
    // A probe may overflow a queue that media fits in.
    if (result.probe_id == 0 && result.send_time >= settled_time_)
      loss_share_ += kPacketWeight * ((result.arrival_time ? 0 : 1) - loss_share_);
  }
  if (now >= expiry_times_.front()) start_time_ = now;
  for (size_t index = 0; index < kMinLossShares.size(); ++index) {
    if (loss_share_ >= kMinLossShares[index]) expiry_times_[index] = now + kHoldTime;
  }
}

void RedundancyController::HandleCongestion(Timestamp now) {
  if (now - start_time_ < kMaxDetectionTime) *this = {};
  settled_time_ = now + kSettlingTime;
}

int RedundancyController::GetRepetitionCount(DataRate estimate, Timestamp now) const {
  int count = 0;
  while (count < std::ssize(expiry_times_) && now < expiry_times_[count] &&
         kRatePerRepetition * (count + 1) + kMinRemainingRate <= estimate)
    ++count;
  return count;
}

}  // namespace ronde
