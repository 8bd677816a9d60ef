#include "rtc/congestion/report_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ronde {
namespace {

// A shorter interval has too few packets to measure a rate.
constexpr TimeDelta kMinInterval = 400ms;
// Slight loss adds up over this time.
constexpr TimeDelta kWindowDuration = 4s;
// A report that arrives this much early still completes the window.
constexpr TimeDelta kReportJitter = 100ms;
// Without retransmissions, more loss than this freezes or smears the picture every second.
constexpr double kToleratedLossShare = 0.008;
constexpr int64_t kMinLostCount = 3;
// Random loss spares a window in which this many losses are expected once in 3,000 times.
constexpr double kMinExpectedLostCount = 8;
// Of the capacity. Each rung uses more than this of a capacity that selects it.
constexpr double kMinTestedRateShare = 0.25;
// More loss than this is never taken as random, nor as caused by a probe.
constexpr double kHeavyLossShare = 0.12;
// A queue that is always full admits mostly small packets, so it drops a larger share of the bytes than of
// the packets.
constexpr double kMinBiasedLossShare = 0.6;
constexpr double kSizeBiasSlope = 0.8;
// Packets of equal size need no correction, so it must not cost them the 180p rung.
constexpr DataRate kMinCorrectedCapacity = DataRate::FromKbps(300);
// Above the highest rung. It is also the capacity from which slight loss can take at most half.
constexpr DataRate kMaxCapacity = DataRate::FromKbps(4'000);
constexpr DataRate kNominalRate = DataRate::FromKbps(1'800);
// Carries the lowest rung with audio, so that reports continue.
constexpr DataRate kMinCapacity = DataRate::FromKbps(160);
constexpr double kMinDecreaseRatio = 0.85;
// Covers the packets that wait in the pacer, and those sent until the lower rate applies.
constexpr uint32_t kSettlingPacketCount = 10;
constexpr TimeDelta kQueueDrainTime = 500ms;
constexpr TimeDelta kStandingQueueDelay = 40ms;
// A report that arrives this long after a probe, and does not answer it, shows that the path dropped its end.
constexpr TimeDelta kMaxProbeRoundTripTime = 700ms;
// Per second: a third of the lowest rung's.
constexpr double kMinActivePacketRate = 5;
// Congestion that starts within this time shows that an increase was wrong.
constexpr TimeDelta kTrialDuration = 8s;
constexpr double kMaxOutageRatio = 0.5;
// Reaches the next rung.
constexpr double kTrialRatio = 1.8;
// A wrong increase costs a report interval of loss. A shorter time follows a recovered path sooner.
constexpr TimeDelta kMinIncreaseBackoff = 60s;
constexpr TimeDelta kMaxIncreaseBackoff = 480s;

}  // namespace

void ReportEstimator::HandleReport(const ReceptionReport& report, Timestamp now) {
  // A stream without frames has no sender reports, so a probe has no answer whatever the path does.
  const auto sent_count = static_cast<int32_t>(report.sent_packet_count - report_.sent_packet_count);
  if (probe_time_ && sent_count < kMinActivePacketRate * ToSeconds(now - report_time_) &&
      (!report.round_trip || report.round_trip->send_time < *probe_time_))
    next_probe_time_ = *std::exchange(probe_time_, std::nullopt) + kQueueDrainTime;
  const std::optional<Window> interval = CloseInterval(report, now);
  const bool is_caused_by_probe = HandleRoundTrip(report.round_trip, interval, now);
  if (!interval || is_caused_by_probe) return;
  window_.packet_count += interval->packet_count;
  window_.lost_count += interval->lost_count;
  window_.sent_byte_count += interval->sent_byte_count;
  const bool refutes_random_loss =
      decrease_ && window_.lost_count == 0 &&
      decrease_->loss_share * static_cast<double>(window_.packet_count) >= kMinExpectedLostCount;
  const bool is_complete = refutes_random_loss || now - window_.start_time >= kWindowDuration - kReportJitter;
  const bool is_lossy = HasExcessLoss(*interval) || HasExcessLoss(window_);
  if (!is_complete && !is_lossy) return;
  if (!DetectRandomLoss(now) && is_lossy) {
    LowerCapacity(HasExcessLoss(*interval) ? *interval : window_, now);
  } else if (random_loss_share_ > 0) {
    random_loss_share_ += (window_.GetLossShare() - random_loss_share_) / 4;
  }
  window_ = {now};
  // This report may have ended the test for random loss, which defers the first probe.
  if (!probe_time_) HandleRoundTrip(report.round_trip, interval, now);
}

std::optional<ReportEstimator::Window> ReportEstimator::CloseInterval(const ReceptionReport& report,
                                                                      Timestamp now) {
  if (now - report_time_ < kMinInterval) return std::nullopt;
  const ReceptionReport previous = std::exchange(report_, report);
  const auto subtract = [](uint32_t left, uint32_t right) {
    return int64_t{static_cast<int32_t>(left - right)};
  };
  Window interval{std::exchange(report_time_, now),
                  subtract(report.reported_packet_count, previous.reported_packet_count),
                  std::max<int64_t>(subtract(report.lost_packet_count, previous.lost_packet_count), 0),
                  std::exchange(other_byte_count_, 0)};
  const int64_t sent_count = subtract(report.sent_packet_count, previous.sent_packet_count);
  if (sent_count <= 0 || interval.packet_count <= 0 || interval.lost_count >= interval.packet_count)
    return std::nullopt;
  interval.sent_byte_count +=
      subtract(report.sent_byte_count, previous.sent_byte_count) * interval.packet_count / sent_count;
  const int64_t unsettled_count =
      std::max<int64_t>(subtract(settled_packet_count_, previous.reported_packet_count), 0);
  // After slight loss, few of the unsettled packets are lost. Excusing all of them would hide random loss.
  const double unsettled_loss_share = decrease_ ? 4 * decrease_->loss_share : 1;
  interval.lost_count -=
      std::min<int64_t>(interval.lost_count,
                        std::lround(std::ceil(static_cast<double>(unsettled_count) * unsettled_loss_share)));
  if (unsettled_count == 0) settled_packet_count_ = report.reported_packet_count;
  return interval;
}

bool ReportEstimator::HandleRoundTrip(const std::optional<RoundTripSample>& sample,
                                      const std::optional<Window>& interval, Timestamp now) {
  if (sample) min_round_trip_time_ = std::min(min_round_trip_time_, sample->round_trip_time);
  if (!probe_time_) {
    if (!sample) return false;
    is_queue_standing_ = sample->round_trip_time - min_round_trip_time_ >= kStandingQueueDelay;
    if (prober_ && !next_probe_time_ && !IsTestingRandomLoss(interval, now) &&
        sample->send_time >= drained_time_ && sample->send_time > min_base_send_time_)
      next_probe_time_ = std::max(now, drained_time_ + increase_backoff_);
    return false;
  }
  const bool is_answered = sample && sample->send_time >= *probe_time_;
  if (!is_answered && now - *probe_time_ < kMaxProbeRoundTripTime) return false;
  const bool has_loss = interval && interval->lost_count > 0 && random_loss_share_ < kToleratedLossShare / 2;
  const bool is_caused_by_probe = has_loss && !is_answered && interval->GetLossShare() < kHeavyLossShare;
  const std::optional<DataRate> capacity = prober_->HandleResult(
      is_answered && !has_loss ? std::optional(sample->round_trip_time - min_round_trip_time_)
                               : std::nullopt);
  next_probe_time_ = *std::exchange(probe_time_, std::nullopt) + prober_->GetProbeInterval();
  trial_time_ = std::max(now, *next_probe_time_) + kMinIncreaseBackoff;
  if (prober_->NeedsBaseRoundTrip()) {
    next_probe_time_.reset();
    min_base_send_time_ = sample->send_time;
  }
  if (capacity) RaiseCapacity(*capacity, now);
  return is_caused_by_probe;
}

// A stream far below the capacity, such as a substitute camera, has too few packets for that test.
bool ReportEstimator::IsTestingRandomLoss(const std::optional<Window>& interval, Timestamp now) const {
  return decrease_ && (!interval || interval->lost_count + window_.lost_count > 0 ||
                       DataRate::FromBytes(interval->sent_byte_count, now - interval->start_time) >
                           *capacity_ * kMinTestedRateShare);
}

bool ReportEstimator::HasExcessLoss(const Window& window) const {
  const double random_count = random_loss_share_ * static_cast<double>(window.packet_count);
  return window.lost_count >= kMinLostCount &&
         static_cast<double>(window.lost_count) >
             kToleratedLossShare * static_cast<double>(window.packet_count) + 1.3 * random_count +
                 3 * std::sqrt(random_count);
}

bool ReportEstimator::DetectRandomLoss(Timestamp now) {
  if (!decrease_) return false;
  const Decrease decrease = *std::exchange(decrease_, std::nullopt);
  const double loss_share = window_.GetLossShare();
  const bool is_rate_lower = DataRate::FromBytes(window_.sent_byte_count, now - window_.start_time) <
                             decrease.send_rate * kMinDecreaseRatio;
  // A decrease that did not change the rung has tested nothing, so it is undone together with the next one.
  if (!is_rate_lower && HasExcessLoss(window_)) decrease_ = decrease;
  if (!is_rate_lower || is_queue_standing_ || window_.lost_count < 2 ||
      loss_share < decrease.loss_share / 4 || loss_share >= kHeavyLossShare)
    return false;
  random_loss_share_ = (loss_share + decrease.loss_share) / 2;
  RaiseCapacity(decrease.previous_capacity.value_or(kMaxCapacity), now);
  increase_time_.reset();
  return true;
}

void ReportEstimator::LowerCapacity(const Window& window, Timestamp now) {
  const double loss_share = window.GetLossShare();
  const DataRate send_rate = DataRate::FromBytes(window.sent_byte_count, now - window.start_time);
  DataRate capacity = send_rate * std::min(1 - loss_share + random_loss_share_, 1.0);
  capacity = std::max(capacity * (1 - kSizeBiasSlope * std::max(loss_share - kMinBiasedLossShare, 0.0)),
                      std::min(capacity, kMinCorrectedCapacity));
  const std::optional<Decrease> untested_decrease = std::exchange(decrease_, std::nullopt);
  if (loss_share < kHeavyLossShare) {
    decrease_ = {untested_decrease ? untested_decrease->previous_capacity : capacity_, send_rate, loss_share};
    // A simple picture needs far less than its rung, and then delivers less than the capacity.
    capacity = std::max(capacity, std::min(capacity_.value_or(kNominalRate), kNominalRate) * 0.5);
  }
  capacity_ =
      std::max(std::min(capacity, capacity_.value_or(kMaxCapacity) * kMinDecreaseRatio), kMinCapacity);
  if (const std::optional<Timestamp> increase_time = std::exchange(increase_time_, std::nullopt)) {
    // After a wrong increase, the path still delivers what it did before, and its queue is full. A policer
    // has no queue either, so only the first loss without one is taken for an outage.
    const bool was_increase_wrong =
        window.start_time - *increase_time < kTrialDuration &&
        send_rate * (1 - loss_share) >= capacity_before_increase_ * kMaxOutageRatio &&
        (is_queue_standing_ || std::exchange(has_assumed_outage_, true));
    increase_backoff_ =
        was_increase_wrong ? std::clamp(2 * increase_backoff_, kMinIncreaseBackoff, kMaxIncreaseBackoff) : 0s;
  }
  settled_packet_count_ = report_.sent_packet_count + kSettlingPacketCount;
  prober_.emplace(*capacity_);
  drained_time_ = now + kQueueDrainTime;
  next_probe_time_.reset();
  probe_time_.reset();
  trial_time_ = now + increase_backoff_ + kMinIncreaseBackoff;
}

void ReportEstimator::RaiseCapacity(DataRate capacity, Timestamp now) {
  capacity_before_increase_ = capacity_.value_or(capacity);
  capacity_ = capacity;
  increase_time_ = now;
  prober_.emplace(capacity);
  probe_time_.reset();
  next_probe_time_.reset();
  drained_time_ = now + kQueueDrainTime;
  trial_time_ = now + kMinIncreaseBackoff;
  if (capacity < kMaxCapacity) return;
  capacity_.reset();
  prober_.reset();
}

std::optional<Timestamp> ReportEstimator::GetNextDeadline() const {
  if (!capacity_) return std::nullopt;
  return next_probe_time_ && !probe_time_ ? std::min(*next_probe_time_, trial_time_) : trial_time_;
}

std::optional<int64_t> ReportEstimator::PollProbe(Timestamp now) {
  if (GetNextDeadline().value_or(Timestamp::max()) > now) return std::nullopt;
  if (now < trial_time_) {
    probe_time_ = now;
    return prober_->GetProbeSize();
  }
  RaiseCapacity(*capacity_ * kTrialRatio, now);
  trial_time_ = now + kTrialDuration + kWindowDuration;
  return std::nullopt;
}

}  // namespace ronde
