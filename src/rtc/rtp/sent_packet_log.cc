#include "rtc/rtp/sent_packet_log.h"

#include "rtc/rtp/wraparound.h"

namespace ronde {
namespace {

// About 4 s at 20 Mbps. Feedback on older packets is ignored.
constexpr size_t kMaxUnreportedPackets = 8192;

}  // namespace

void SentPacketLog::RecordPacket(Timestamp send_time, uint32_t ip_size, uint32_t probe_id) {
  if (packets_.size() == kMaxUnreportedPackets) {
    loss_expiry_time_ = packets_.front().send_time + kHistoryDuration;
    packets_.pop_front();
    ++first_sequence_number_;
  }
  PushGrowing(packets_, {send_time, ip_size, probe_id});
}

std::span<const PacketResult> SentPacketLog::ApplyFeedback(const TransportFeedback& feedback) {
  thread_local std::vector<PacketResult> results;
  results.clear();
  reference_time_ = UnwrapNear<24>(feedback.reference_time, reference_time_);
  TimeDelta arrival_time = reference_time_ * TransportFeedback::kReferenceTimeUnit;
  int64_t index =
      UnwrapNear<16>(feedback.base_sequence_number, first_sequence_number_) - first_sequence_number_;
  for (const std::optional<int16_t> delta : feedback.deltas) {
    if (index >= std::ssize(packets_)) break;
    if (delta) arrival_time += *delta * TransportFeedback::kDeltaUnit;
    if (index >= 0) {
      const SentPacket& packet = packets_[index];
      const bool follows_unreported_packets = results.empty() && index > 0;
      if (!delta || follows_unreported_packets) loss_expiry_time_ = packet.send_time + kHistoryDuration;
      if (packet.send_time > loss_expiry_time_) delivered_time_ = packet.send_time;
      results.push_back({first_sequence_number_ + index, packet.send_time, packet.ip_size,
                         delta ? std::optional(arrival_time) : std::nullopt, packet.probe_id});
    }
    ++index;
  }
  if (!results.empty()) {
    packets_.erase_begin(index);
    first_sequence_number_ += index;
  }
  return results;
}

}  // namespace ronde
