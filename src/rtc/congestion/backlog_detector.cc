#include "rtc/congestion/backlog_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ronde {
namespace {

// A packet with less delay ends a backlog. A lower value reacts sooner, but fits lines to more noise.
constexpr TimeDelta kMinQueueingDelay = 20ms;
// Ever longer intervals are tried, up to this one, while noise makes them inconclusive.
constexpr TimeDelta kMaxInterval = 1600ms;
constexpr size_t kMinPacketCount = 8;
constexpr size_t kMaxPacketCount = 2048;

// The largest standard deviation from the line, as a share of the interval and of the delay's standard
// deviation. The first bounds the error of the rate, and the second rejects delay with another cause.
constexpr double kMaxResidualPerInterval = 0.025;
constexpr double kMaxResidualPerDelayDeviation = 0.3;
constexpr double kMinDelayDeviationSeconds = 0.008;
// A full queue has a constant delay, and is recognized by this share of lost packets instead.
constexpr double kFullQueueLossShare = 0.2;

}  // namespace

void BacklogDetector::AddPacket(const DeliveredPacket& packet) {
  const Losses losses = std::exchange(pending_losses_, {});
  if (packet.queueing_delay < kMinQueueingDelay) {
    backlog_.clear();
    return;
  }
  if (!backlog_.empty() && packet.send_time > backlog_.back().packet.GetDepartureTime()) backlog_.clear();
  if (backlog_.size() == kMaxPacketCount)
    backlog_.erase(backlog_.begin(), backlog_.begin() + kMaxPacketCount / 2);
  backlog_.push_back({packet, losses});
}

void BacklogDetector::AddLoss(int64_t ip_size) {
  ++pending_losses_.packet_count;
  pending_losses_.byte_count += ip_size;
}

std::optional<DataRate> BacklogDetector::MeasureCapacity(TimeDelta min_interval) const {
  TimeDelta interval = min_interval;
  for (size_t count = kMinPacketCount; count <= backlog_.size() && interval <= kMaxInterval; ++count) {
    const std::span<const Entry> entries = std::span(backlog_).last(count);
    const TimeDelta duration =
        entries.back().packet.GetDepartureTime() - entries.front().packet.GetDepartureTime();
    if (duration < interval) continue;
    if (const std::optional<DataRate> capacity = FitCapacity(entries)) return capacity;
    interval = duration * 5 / 4;
  }
  return std::nullopt;
}

std::optional<DataRate> BacklogDetector::FitCapacity(std::span<const Entry> entries) {
  const std::optional<Fit> fit = FitLine(entries, LossLocation::kQueue);
  if (!fit) return std::nullopt;
  const std::optional<Fit> other_fit = FitLine(entries, LossLocation::kAfterLink);
  return other_fit && other_fit->residual_seconds < fit->residual_seconds ? other_fit->capacity
                                                                          : fit->capacity;
}

// Least squares, with x in bytes, and with the departure time y and the delay d in seconds.
std::optional<BacklogDetector::Fit> BacklogDetector::FitLine(std::span<const Entry> entries,
                                                             LossLocation loss_location) {
  const DeliveredPacket& first = entries.front().packet;
  double x = 0, y = 0, loss_count = 0;
  double sum_x = 0, sum_y = 0, sum_d = 0, sum_xx = 0, sum_xy = 0, sum_yy = 0, sum_dd = 0;
  for (const auto& [packet, preceding_losses] : entries) {
    x += static_cast<double>(packet.ip_size);
    if (loss_location == LossLocation::kAfterLink) x += static_cast<double>(preceding_losses.byte_count);
    y = ToSeconds(packet.GetDepartureTime() - first.GetDepartureTime());
    const double d = ToSeconds(packet.queueing_delay - first.queueing_delay);
    loss_count += preceding_losses.packet_count;
    sum_x += x;
    sum_y += y;
    sum_d += d;
    sum_xx += x * x;
    sum_xy += x * y;
    sum_yy += y * y;
    sum_dd += d * d;
  }
  const auto count = static_cast<double>(entries.size());
  const double covariance = sum_xy - sum_x * sum_y / count;
  const double seconds_per_byte = covariance / (sum_xx - sum_x * sum_x / count);
  if (!(seconds_per_byte > 0)) return std::nullopt;

  const double residual_sum = sum_yy - sum_y * sum_y / count - seconds_per_byte * covariance;
  const double residual = std::sqrt(std::max(residual_sum, 0.0) / (count - 2));
  const double delay_deviation = std::sqrt(std::max(sum_dd - sum_d * sum_d / count, 0.0) / (count - 1));
  const bool does_line_explain_delay = delay_deviation >= kMinDelayDeviationSeconds &&
                                       residual <= kMaxResidualPerDelayDeviation * delay_deviation;
  const bool is_queue_full = loss_count >= kFullQueueLossShare * (count + loss_count);
  if (residual > kMaxResidualPerInterval * y || !(does_line_explain_delay || is_queue_full))
    return std::nullopt;
  return Fit{DataRate::FromBitsPerSecond(static_cast<int64_t>(8 / seconds_per_byte)), residual};
}

}  // namespace ronde
