#include "rtc/congestion/probe_controller.h"

#include <algorithm>
#include <utility>

namespace ronde {
namespace {

// Bounds the time to notice a recovery. At 2 s, detection costs about 11 kbps on a slow link.
constexpr TimeDelta kProbeInterval = 2s;
constexpr TimeDelta kFirstProbeTimeout = 500ms;
// An increase makes the sender switch layers. A probe right behind the keyframes could overflow the queue.
constexpr TimeDelta kKeyframeDrainTime = 500ms;
// A connection whose first probes get no feedback probes only on demand afterwards.
constexpr uint32_t kMaxUnconditionalProbeCount = 3;

// Each probe has the bytes that the estimated link carries in this time, within these sizes. The duration is
// the delay that it adds to audio, and must be long against noise. The first probe leaves room for a phone's
// keyframe in a 12 kB queue.
constexpr TimeDelta kDetectionDuration = 20ms;
// After the link's burst.
constexpr int64_t kMinDetectionTailSize = 1'200;
// A higher limit covers deeper token buckets, and makes each detection probe on them that much larger.
constexpr int64_t kMaxDetectionBurstSize = 3 * kLinkBurstSize;
constexpr TimeDelta kMinMeasurementDuration = 120ms;
constexpr TimeDelta kMaxMeasurementDuration = 600ms;
// A measurement lasts this many times the delay that earlier probes met on the path.
constexpr int kDurationPerNoise = 3;
constexpr TimeDelta kNoiseLifetime = 2 * kProbeInterval;
constexpr int64_t kMinMeasurementSize = 5'250;
constexpr int64_t kMaxProbeSize = 60'000;

// The packet size divides kLinkBurstSize where possible, so that no measurable bytes are skipped.
constexpr int64_t kSmallPacketSize = 300;
constexpr int64_t kMediumPacketSize = 750;
constexpr int64_t kLargePacketSize = 1'200;

// Ratios of the dispersion rate to the estimate. A strong result starts a measurement, as do several weak
// ones in a row.
constexpr double kRetryRatio = 4;
constexpr double kUnqueuedRatio = 16;
constexpr double kStrongRatio = 1.35;
constexpr double kWeakRatio = 1.12;
constexpr int kRequiredWeakDetectionCount = 4;
constexpr int kMaxIgnoredDetectionCount = 7;

// A link that has passed a whole detection probe at once is either fast, or has a token bucket of at least
// that size. Counting those bytes would measure a 300 kbps link with a 3 kB bucket at 500 kbps.
int64_t GetMeasurementBurstSize(int64_t detection_burst_size, bool was_detection_unqueued) {
  return detection_burst_size + (was_detection_unqueued ? kMinDetectionTailSize : 0);
}

}  // namespace

std::optional<Timestamp> ProbeController::GetNextDeadline(bool needs_more) const {
  const bool is_unconditional = !has_result_ && last_probe_id_ < kMaxUnconditionalProbeCount;
  if (needs_more) return next_probe_time_;
  return is_unconditional ? std::optional(std::max(next_probe_time_, unconditional_probe_time_))
                          : std::nullopt;
}

std::optional<Probe> ProbeController::PollProbe(Timestamp now, DataRate estimate, bool needs_more) {
  if (GetNextDeadline(needs_more).value_or(Timestamp::max()) > now) return std::nullopt;
  const bool is_starting = !has_result_ && last_probe_id_ < kMaxUnconditionalProbeCount;
  const Kind kind = is_starting ? Kind::kMeasurement : next_kind_;
  // An old delay may have been that of a keyframe, and a probe of three times its length overflows the queue.
  if (now - noise_time_ > kNoiseLifetime) noise_ = {};
  const TimeDelta measurement_duration =
      std::clamp(kDurationPerNoise * noise_, kMinMeasurementDuration, kMaxMeasurementDuration);
  const int64_t min_measurement_size =
      kMinMeasurementSize - kLinkBurstSize +
      GetMeasurementBurstSize(detection_burst_size_, was_detection_unqueued_);
  const int64_t size = std::min(
      kind == Kind::kMeasurement
          ? std::max(min_measurement_size, estimate.GetBytesIn(measurement_duration))
          : std::max(detection_burst_size_ + kMinDetectionTailSize, estimate.GetBytesIn(kDetectionDuration)),
      kMaxProbeSize);
  const int64_t packet_size = size < kMinMeasurementSize       ? kSmallPacketSize
                              : size < 2 * kMinMeasurementSize ? kMediumPacketSize
                                                               : kLargePacketSize;
  const auto packet_count = static_cast<int>(size / packet_size);

  outstanding_ = {
      .kind = kind, .send_time = now, .estimate = estimate, .unreported_packet_count = packet_count};
  next_kind_ = Kind::kDetection;
  next_probe_time_ = now + (is_starting ? kFirstProbeTimeout * (1 << last_probe_id_) : kProbeInterval);
  return Probe{
      .id = ++last_probe_id_, .packet_count = packet_count, .packet_size = static_cast<size_t>(packet_size)};
}

bool ProbeController::IsMeasurement(uint32_t probe_id) const {
  return outstanding_ && probe_id == last_probe_id_ && outstanding_->kind == Kind::kMeasurement;
}

int64_t ProbeController::GetBurstSize(uint32_t probe_id) const {
  if (IsMeasurement(probe_id)) return GetMeasurementBurstSize(detection_burst_size_, was_detection_unqueued_);
  return probe_id == 0 ? kLinkBurstSize : detection_burst_size_;
}

bool ProbeController::AddResult(uint32_t probe_id, Timestamp send_time) {
  if (!outstanding_) return false;
  if (probe_id == last_probe_id_) return --outstanding_->unreported_packet_count == 0;
  return send_time > outstanding_->send_time;
}

void ProbeController::CompleteProbe(const std::optional<ProbeResult>& result, DataRate estimate,
                                    Timestamp now) {
  const OutstandingProbe probe = *std::exchange(outstanding_, std::nullopt);
  if (!result) return;
  noise_ = std::max(result->initial_delay, noise_ / 2);
  noise_time_ = now;
  has_result_ = true;
  const std::optional<TimeDelta> measurement_delay =
      probe.kind == Kind::kDetection ? CompleteDetection(*result, estimate)
                                     : CompleteMeasurement(result->dispersion_rate, estimate, probe.estimate);
  next_kind_ = measurement_delay ? Kind::kMeasurement : Kind::kDetection;
  next_probe_time_ = measurement_delay ? now + *measurement_delay
                                       : std::max(next_probe_time_, probe.send_time + kProbeInterval);
}

void ProbeController::PostponeProbes(Timestamp earliest_time) {
  outstanding_.reset();
  has_result_ = true;
  next_kind_ = Kind::kDetection;
  next_probe_time_ = earliest_time;
}

std::optional<TimeDelta> ProbeController::CompleteDetection(const ProbeResult& result, DataRate estimate) {
  const DataRate dispersion_rate = result.dispersion_rate;
  // A stall compresses a train too, but delays its first packet.
  was_detection_unqueued_ =
      dispersion_rate >= estimate * kUnqueuedRatio && result.initial_delay < kDetectionDuration;
  if (dispersion_rate < estimate * kWeakRatio) {
    weak_detection_count_ = 0;
    failed_measurement_count_ = 0;
    detections_to_ignore_ = 0;
  } else if (dispersion_rate < estimate * kStrongRatio) {
    if (++weak_detection_count_ >= kRequiredWeakDetectionCount) return TimeDelta::zero();
  } else if (detections_to_ignore_ > 0) {
    --detections_to_ignore_;
  } else {
    weak_detection_count_ = 0;
    return TimeDelta::zero();
  }
  return std::nullopt;
}

// Noise limits what a short train proves, so measurements continue, each longer, while they make progress.
std::optional<TimeDelta> ProbeController::CompleteMeasurement(DataRate dispersion_rate, DataRate estimate,
                                                              DataRate previous_estimate) {
  const bool follows_weak_detections = std::exchange(weak_detection_count_, 0) > 0;
  const bool follows_unqueued_detection = std::exchange(was_detection_unqueued_, false);
  if (estimate >= previous_estimate * 2) {
    detection_burst_size_ = kLinkBurstSize;
  } else if (follows_unqueued_detection && dispersion_rate < estimate * kStrongRatio &&
             detection_burst_size_ < kMaxDetectionBurstSize) {
    detection_burst_size_ += kLinkBurstSize;
    return std::nullopt;
  }
  if (estimate >= previous_estimate * kMinIncreaseRatio) {
    failed_measurement_count_ = 0;
    if (dispersion_rate >= estimate * kWeakRatio) return TimeDelta::zero();
    // The train was sized for a much slower link, so even little noise could have stretched it.
    return estimate >= previous_estimate * 2 ? std::optional(kKeyframeDrainTime) : std::nullopt;
  }
  // Only a refuted strong result shows noise. Backing off after weak ones would delay noticing a recovery.
  if (follows_weak_detections) return std::nullopt;
  // One stall or lost packet can void a measurement of a fast link.
  if (++failed_measurement_count_ == 1 && dispersion_rate >= estimate * kRetryRatio) return TimeDelta::zero();
  detections_to_ignore_ = std::min(2 * (failed_measurement_count_ - 1), kMaxIgnoredDetectionCount);
  return std::nullopt;
}

}  // namespace ronde
