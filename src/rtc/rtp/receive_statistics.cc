#include "rtc/rtp/receive_statistics.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "rtc/rtp/rtp_time.h"
#include "rtc/rtp/wraparound.h"

namespace ronde {
namespace {

// RFC 3550, appendix A.1. Its limit of 100 for a step back would reject retransmissions without RTX.
constexpr int kMaxSequenceStep = 3000;
// A delayed packet has a timestamp in this range around the newest packet's. Only B-frames put it ahead.
constexpr TimeDelta kMaxDelayedPacketAge = 5s;
constexpr TimeDelta kMaxDelayedPacketLead = 250ms;

}  // namespace

bool ReceiveStatistics::IsImplausibleStep(int sequence_step, uint32_t rtp_timestamp) const {
  if (std::abs(sequence_step) > kMaxSequenceStep) return true;
  const TimeDelta lead =
      ConvertFromRtpTicks(static_cast<int32_t>(rtp_timestamp - last_rtp_timestamp_), clock_rate_);
  return sequence_step <= 0 && (lead > kMaxDelayedPacketLead || lead < -kMaxDelayedPacketAge);
}

bool ReceiveStatistics::RecordPacket(const RtpHeader& header, Timestamp arrival_time) {
  if (received_count_++ == 0) {
    first_sequence_number_ = highest_sequence_number_ = header.sequence_number;
  } else {
    const int64_t sequence_number = UnwrapNear<16>(header.sequence_number, highest_sequence_number_);
    if (sequence_number <= highest_sequence_number_) return false;
    highest_sequence_number_ = sequence_number;
    if (header.timestamp == last_rtp_timestamp_) return true;
    const int64_t transit_change = ConvertToRtpTicks(arrival_time - last_arrival_time_, clock_rate_) -
                                   static_cast<int32_t>(header.timestamp - last_rtp_timestamp_);
    // A change of a second or more is a timestamp discontinuity, not jitter.
    if (std::abs(transit_change) < clock_rate_)
      jitter_ticks_ += (std::abs(transit_change) - jitter_ticks_) / 16;
  }
  last_rtp_timestamp_ = header.timestamp;
  last_arrival_time_ = arrival_time;
  return true;
}

int32_t ReceiveStatistics::RecordSenderReport(const SenderReport& report, Timestamp arrival_time) {
  sender_report_ntp_ = GetCompactNtp(report.ntp_time);
  sender_report_time_ = arrival_time;
  const auto missing_count = static_cast<uint32_t>(report.packet_count - received_count_);
  return static_cast<int32_t>(missing_count - std::exchange(missing_count_, missing_count));
}

std::optional<ReportBlock> ReceiveStatistics::CreateReportBlock(uint32_t ssrc, Timestamp now) {
  if (received_count_ == reported_received_count_) return std::nullopt;
  const int64_t expected_count = highest_sequence_number_ - first_sequence_number_ + 1;
  const int64_t newly_expected = expected_count - std::exchange(reported_expected_count_, expected_count);
  const int64_t newly_received = received_count_ - std::exchange(reported_received_count_, received_count_);
  const int64_t newly_lost = newly_expected - newly_received;
  return ReportBlock{
      .ssrc = ssrc,
      .fraction_lost = static_cast<uint8_t>(newly_lost > 0 ? newly_lost * 256 / newly_expected : 0),
      .cumulative_lost =
          static_cast<int32_t>(std::clamp<int64_t>(expected_count - received_count_, -0x800000, 0x7fffff)),
      .highest_sequence_number = static_cast<uint32_t>(highest_sequence_number_),
      .jitter = static_cast<uint32_t>(jitter_ticks_),
      .last_sender_report = sender_report_ntp_,
      .delay_since_sender_report =
          sender_report_ntp_ == 0 ? 0 : ConvertToCompactNtp(now - sender_report_time_)};
}

}  // namespace ronde
