#include "call/edge/quality_meter.h"

#include <fmt/format.h>

namespace ronde {
namespace {

// A link counts as degraded from these values on, and as recovered below half of them.
constexpr double kDegradedLoss = 0.05;
constexpr TimeDelta kDegradedRoundTrip = 600ms;
// With fewer packets, as during silence, one loss would exceed the threshold.
constexpr int64_t kMinPacketCount = 30;
// Later freezes of the connection are only counted.
constexpr int64_t kMaxFreezeEventCount = 20;

PacketCounts ComputeIncrease(const PacketCounts& previous, const PacketCounts& next) {
  if (next.expected_count < previous.expected_count) return next;
  return {next.expected_count - previous.expected_count, next.lost_count - previous.lost_count};
}

}  // namespace

QualityMeter::QualityMeter(const EdgeContext& context, EventSink add_event)
    : context_(context),
      add_event_(std::move(add_event)),
      start_time_(context.scheduler.GetNow()),
      forward_delays_(context.counters.GetHistogram(kForwardDelayHistogram)),
      sample_time_(start_time_) {}

void QualityMeter::EndPause(const SlotMeter& slot, const DeliveryOption& option, bool has_frame) {
  const Timestamp now = context_.scheduler.GetNow();
  if (has_frame && !start_histogram_.empty())
    context_.counters.GetHistogram(std::exchange(start_histogram_, {})).AddDuration(now - start_time_);
  // A screen that does not change sends nothing.
  if (slot.last_frame_time == Timestamp::min() || option.source.kind == SourceKind::kScreen) return;
  const auto frame_interval = TimeDelta(static_cast<int64_t>(1e6 / std::max(option.frame_rate, 1.0)));
  const TimeDelta duration = now - slot.last_frame_time - frame_interval;
  if (duration < SlotMeter::kMinFreezeDuration) return;
  current_.freeze_duration += duration;
  if (total_.freeze_count + ++current_.freeze_count > kMaxFreezeEventCount) return;
  add_event_(TimelineEventType::kVideoFroze, option.source, fmt::format("for {} ms", duration / 1ms));
}

void QualityMeter::RecordForwardDelay(WallTime ingress_time) {
  // The cluster clocks of two nodes differ by a fraction of a round trip.
  forward_delays_.AddDuration(std::max(context_.scheduler.GetWallTime() - ingress_time, TimeDelta()));
}

void QualityMeter::SampleSlot(SlotMeter& slot) {
  const double seconds = std::chrono::duration<double>(context_.scheduler.GetNow() - sample_time_).count();
  if (seconds <= 0) return;
  current_.sent_video_bytes += slot.byte_count;
  slot.frame_rate = static_cast<float>(std::exchange(slot.frame_count, 0) / seconds);
  slot.rate_kbps = static_cast<uint32_t>(std::exchange(slot.byte_count, 0) / seconds / 125);
}

void QualityMeter::FinishSample(const PathStatistics& path, int64_t received_bytes) {
  const Timestamp now = context_.scheduler.GetNow();
  const PacketCounts downlink = ComputeIncrease(previous_path_.sent, path.sent);
  const PacketCounts uplink = ComputeIncrease(previous_path_.received, path.received);
  previous_path_ = path;
  recent_ = std::exchange(current_, {});
  recent_.duration = now - std::exchange(sample_time_, now);
  recent_.downlink_packet_count = downlink.expected_count;
  recent_.downlink_lost_count = downlink.lost_count;
  recent_.uplink_packet_count = uplink.expected_count;
  recent_.uplink_lost_count = uplink.lost_count;
  recent_.max_round_trip = path.round_trip;
  recent_.received_bytes = received_bytes;
  total_.Append(recent_);
  ReportLinkChange();
}

void QualityMeter::ReportLinkChange() {
  const bool has_downlink = recent_.downlink_packet_count >= kMinPacketCount;
  const bool has_uplink = recent_.uplink_packet_count >= kMinPacketCount;
  if (!has_downlink && !has_uplink) return;
  const double downlink_loss = has_downlink ? *recent_.GetDownlinkLoss() : 0;
  const double uplink_loss = has_uplink ? *recent_.GetUplinkLoss() : 0;
  const int divisor = is_link_degraded_ ? 2 : 1;
  const bool is_degraded = std::max(downlink_loss, uplink_loss) >= kDegradedLoss / divisor ||
                           recent_.max_round_trip >= kDegradedRoundTrip / divisor;
  if (std::exchange(is_link_degraded_, is_degraded) == is_degraded) return;
  add_event_(is_degraded ? TimelineEventType::kLinkDegraded : TimelineEventType::kLinkRecovered, std::nullopt,
             fmt::format("downlink loss {:.0f}%, uplink loss {:.0f}%, round trip {} ms", 100 * downlink_loss,
                         100 * uplink_loss, recent_.max_round_trip / 1ms));
}

}  // namespace ronde
