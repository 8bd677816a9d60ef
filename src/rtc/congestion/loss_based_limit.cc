#include "rtc/congestion/loss_based_limit.h"

#include <algorithm>
#include <utility>

namespace ronde {
namespace {

// Lower losses are taken as random, and left to retransmission.
constexpr double kCongestionLossShare = 0.15;
// A shorter interval has too few packets.
constexpr TimeDelta kMinReportInterval = 400ms;
// The report after a reduction still counts packets that were sent before it.
constexpr TimeDelta kSettleTime = 1500ms;
constexpr TimeDelta kMinLimitDuration = 4s;
constexpr TimeDelta kMaxLimitDuration = 32s;

// A round trip that starts sooner after a reduction may include the queue that caused it.
constexpr TimeDelta kQueueDrainTime = 500ms;
// A probe has two packets more than the limit allows in this time. It must fit the queue of a slow link.
constexpr TimeDelta kProbeDuration = 100ms;
constexpr int kMaxProbePacketCount = 7;
// A sample's send time includes the local processing delay.
constexpr TimeDelta kSendTimeTolerance = 200ms;
// Of a measured capacity, what remains for payload after packet headers and the measurement's error.
constexpr double kUsableShare = 0.85;
constexpr DataRate kAudioRate = DataRate::FromKbps(80);
constexpr double kMinRaiseRatio = 1.25;
// Above the highest rung.
constexpr DataRate kSufficientRate = DataRate::FromKbps(1'600);
// Congestion this soon after a raise shows that the path passes bursts faster than a steady stream. It
// exceeds the longest interval between reports, 7.5 s.
constexpr TimeDelta kRaiseTrialDuration = 8s;

}  // namespace

void LossBasedLimit::RecordSentBytes(int64_t byte_count, Timestamp now) {
  if (!interval_start_time_) interval_start_time_ = now;
  sent_byte_count_ += byte_count;
}

void LossBasedLimit::HandleReport(double loss_share, std::optional<RoundTripSample> round_trip,
                                  Timestamp now) {
  if (round_trip && loss_share < kCongestionLossShare) HandleRoundTrip(*round_trip, now);
  if (!interval_start_time_ || now - *interval_start_time_ < kMinReportInterval) return;
  const DataRate sent_rate =
      DataRate::FromBytes(std::exchange(sent_byte_count_, 0), now - *interval_start_time_);
  interval_start_time_.reset();
  if (loss_share >= kCongestionLossShare && now >= settle_time_)
    HandleCongestion(sent_rate * (1 - loss_share), now);
}

void LossBasedLimit::HandleCongestion(DataRate delivered_rate, Timestamp now) {
  const bool has_raise_failed = raise_time_ && now - *raise_time_ < kRaiseTrialDuration;
  if (now >= expiry_time_ || has_raise_failed) {
    const bool has_returned = limit_ && now - expiry_time_ < kMaxLimitDuration / 2;
    limit_duration_ = has_returned ? std::min(2 * limit_duration_, kMaxLimitDuration) : kMinLimitDuration;
    are_probes_trusted_ = !has_raise_failed && (are_probes_trusted_ || !has_returned);
  }
  limit_ = std::max(delivered_rate - kAudioRate * 0.5, delivered_rate * 0.5);
  expiry_time_ = now + limit_duration_;
  settle_time_ = now + kSettleTime;
  probe_packet_count_ = 0;
  first_probe_time_.reset();
  raise_time_.reset();
}

int LossBasedLimit::StartProbe(Timestamp now) {
  if (!GetLimit(now) || probe_packet_count_ == 0) return 0;
  if (!first_probe_time_) first_probe_time_ = now;
  return probe_packet_count_;
}

void LossBasedLimit::HandleRoundTrip(RoundTripSample sample, Timestamp now) {
  min_round_trip_time_ = std::min(min_round_trip_time_, sample.round_trip_time);
  if (!GetLimit(now) || !are_probes_trusted_) return;
  if (probe_packet_count_ == 0) {
    if (sample.send_time < settle_time_ - kSettleTime + kQueueDrainTime) return;
    const int64_t byte_count = limit_->GetBitsPerSecond() / 8 * kProbeDuration / 1s;
    probe_packet_count_ =
        std::clamp(static_cast<int>(byte_count / kProbePacketSize) + 2, 3, kMaxProbePacketCount);
    // From here on, a trial without evidence is the last resort.
    expiry_time_ = settle_time_ + kMaxLimitDuration;
    return;
  }
  if (!first_probe_time_ || sample.send_time < *first_probe_time_ - kSendTimeTolerance) return;
  // A token bucket passes the first packet at once.
  const DataRate capacity =
      DataRate::FromBytes((probe_packet_count_ - 1) * int64_t{kProbePacketSize},
                          std::max<TimeDelta>(sample.round_trip_time - min_round_trip_time_, 1ms));
  const DataRate limit = capacity * kUsableShare - kAudioRate;
  if (limit < std::min(*limit_ * kMinRaiseRatio, kSufficientRate)) return;
  limit_ = limit;
  raise_time_ = now;
  if (limit >= kSufficientRate) expiry_time_ = now;
}

}  // namespace ronde
