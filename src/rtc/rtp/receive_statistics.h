#pragma once

#include "base/units.h"
#include "rtc/rtp/rtcp_messages.h"
#include "rtc/rtp/rtp_packet.h"

namespace ronde {

// Loss and jitter of one received SSRC (RFC 3550, section 6.4.1).
class ReceiveStatistics {
 public:
  explicit ReceiveStatistics(int64_t clock_rate) : clock_rate_(clock_rate) {}

  // True if the packet can be neither a later nor a delayed one of the recorded sequence.
  bool IsOutOfSequence(const RtpHeader& header) const {
    const int step = GetSequenceStep(header);
    return step != 1 && IsImplausibleStep(step, header.timestamp);
  }
  // From the highest recorded sequence number. Returns 1 for the first packet.
  int GetSequenceStep(const RtpHeader& header) const {
    return received_count_ > 0 ? static_cast<int16_t>(header.sequence_number - highest_sequence_number_) : 1;
  }
  // Returns true if the packet has the highest sequence number so far.
  bool RecordPacket(const RtpHeader& header, Timestamp arrival_time);
  // Returns how many more packets were sent than received since the previous report. May be negative.
  int32_t RecordSenderReport(const SenderReport& report, Timestamp arrival_time);

  // Returns nothing if no packet arrived since the previous block.
  std::optional<ReportBlock> CreateReportBlock(uint32_t ssrc, Timestamp now);

 private:
  bool IsImplausibleStep(int sequence_step, uint32_t rtp_timestamp) const;

  int64_t clock_rate_;
  int64_t first_sequence_number_ = 0;
  int64_t highest_sequence_number_ = 0;
  int64_t received_count_ = 0;
  int64_t reported_expected_count_ = 0;
  int64_t reported_received_count_ = 0;
  uint32_t last_rtp_timestamp_ = 0;
  Timestamp last_arrival_time_;
  double jitter_ticks_ = 0;
  uint32_t missing_count_ = 0;  // At the latest sender report.
  uint32_t sender_report_ntp_ = 0;
  Timestamp sender_report_time_;
};

}  // namespace ronde
