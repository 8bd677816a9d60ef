#include "rtc/congestion/report_prober.h"

#include <algorithm>
#include <utility>

namespace ronde {
namespace {

// Every link passes the first packet at once.
constexpr int64_t kPacketSize = 1'200;
// A deeper token bucket than this makes a path seem unlimited.
constexpr int64_t kMaxSize = 32 * kPacketSize;
// A probe grows until it queues this long. Twice that must fit a queue of 100 ms.
constexpr TimeDelta kTargetDelay = 40ms;
constexpr TimeDelta kMaxDelay = 110ms;
// A shorter delay may be noise, and says only that the probe has hardly queued.
constexpr TimeDelta kMinDelay = 8ms;
// For the largest probe: above 15 Mbps.
constexpr TimeDelta kMaxUnlimitedDelay = 20ms;
// Smaller increases are within the error of a measurement, and rarely reach the next rung.
constexpr double kMinIncreaseRatio = 1.25;
// On an unchanged path, probes take at most this share of the capacity.
constexpr double kCapacityShare = 0.1;
constexpr TimeDelta kMinSteadyInterval = 1500ms;
constexpr TimeDelta kFirstLossInterval = 4s;
constexpr int kMaxLossDoublingCount = 5;

DataRate ComputeRate(int64_t size, TimeDelta delay) {
  return DataRate::FromBytes(size, std::max<TimeDelta>(delay, 1ms));
}

}  // namespace

ReportProber::ReportProber(DataRate capacity)
    : capacity_(capacity),
      min_size_(std::min(kPacketSize + capacity.GetBytesIn(kTargetDelay), kMaxSize / 2)),
      size_(min_size_) {}

std::optional<DataRate> ReportProber::HandleResult(std::optional<TimeDelta> delay) {
  interval_ = std::max(kMinSteadyInterval, (capacity_ * kCapacityShare).GetTransmissionTime(size_));
  needs_base_round_trip_ = false;
  if (!delay || *delay > kMaxDelay) {
    overflowing_size_ = size_;
    size_ = std::max(min_size_, previous_sample_ ? (previous_sample_->size + size_) / 2 : size_ * 3 / 4);
    if (previous_sample_ && previous_sample_->size >= size_) previous_sample_.reset();
    if (!delay) interval_ = kFirstLossInterval * (1 << std::min(loss_count_++, kMaxLossDoublingCount));
    return std::nullopt;
  }
  const Sample sample{size_, *delay};
  const std::optional<DataRate> capacity = MeasureCapacity(sample);
  if (capacity > capacity_ * kMinIncreaseRatio) return capacity;
  previous_sample_.reset();
  if (*delay >= kTargetDelay) overflowing_size_.reset();
  if (ComputeRate(size_ - kPacketSize, *delay) <= capacity_ * kMinIncreaseRatio) return std::nullopt;
  if (*delay < kTargetDelay && size_ < kMaxSize) {
    GrowProbe(sample);
  } else if (*delay < kTargetDelay && (capacity || has_restarted_)) {
    size_ /= 2;
  } else if (!capacity) {
    // This size alone can never show the capacity, so the next pair starts below it.
    size_ = std::max(min_size_, size_ / 4);
    needs_base_round_trip_ = !std::exchange(has_restarted_, true);
    if (needs_base_round_trip_) interval_ = {};
  }
  return std::nullopt;
}

std::optional<DataRate> ReportProber::MeasureCapacity(Sample sample) const {
  const DataRate rate = ComputeRate(sample.size - kPacketSize, sample.delay);
  if (sample.size == kMaxSize && sample.delay < kMaxUnlimitedDelay) return rate;
  // How full a bucket was would dominate the slope between two similar sizes.
  if (!previous_sample_ || 2 * sample.size < 3 * previous_sample_->size ||
      previous_sample_->delay < kMinDelay || sample.delay < previous_sample_->delay + kMinDelay)
    return std::nullopt;
  // A larger probe has overflowed the queue, so this delay may be the queue's limit, which overstates the
  // slope.
  if (overflowing_size_ && sample.delay > 2 * kTargetDelay) return std::nullopt;
  const DataRate slope =
      ComputeRate(sample.size - previous_sample_->size, sample.delay - previous_sample_->delay);
  // A bucket makes the slope lower than the rate. A higher one shows that the queue dropped part of the
  // probe.
  return slope <= rate * kMinIncreaseRatio ? std::optional(std::min(slope, rate)) : std::nullopt;
}

void ReportProber::GrowProbe(Sample sample) {
  previous_sample_ = sample;
  interval_ = {};
  size_ *= sample.delay < kMinDelay ? 4 : 2;
  if (size_ > kMaxSize * 2 / 3) size_ = kMaxSize;
  // Just below the size that overflowed, the path must have changed.
  if (overflowing_size_ && sample.size + kPacketSize >= *overflowing_size_) overflowing_size_.reset();
  if (overflowing_size_) size_ = std::min(size_, (sample.size + *overflowing_size_) / 2);
}

}  // namespace ronde
