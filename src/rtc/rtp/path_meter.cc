#include "rtc/rtp/path_meter.h"

#include <algorithm>

namespace ronde {
namespace {

// A peer chooses the SSRCs of its blocks.
constexpr size_t kMaxStreamCount = 128;
// A larger step is a restart of the sequence numbers.
constexpr uint32_t kMaxPacketsPerReport = 20'000;
// In packets. A NACK for a packet this close before the last requested one is a repetition.
constexpr uint16_t kMaxRepeatedRequestAge = 2000;

}  // namespace

void PathMeter::Direction::AddBlocks(std::span<const ReportBlock> blocks) {
  for (const ReportBlock& block : blocks) {
    if (sequence_numbers_by_ssrc.size() >= kMaxStreamCount) sequence_numbers_by_ssrc.clear();
    uint32_t& previous =
        sequence_numbers_by_ssrc.try_emplace(block.ssrc, block.highest_sequence_number).first->second;
    const uint32_t packet_count = block.highest_sequence_number - previous;
    previous = block.highest_sequence_number;
    if (packet_count > kMaxPacketsPerReport) continue;
    expected_count.fetch_add(packet_count, std::memory_order_relaxed);
    lost_256ths.fetch_add(int64_t{packet_count} * block.fraction_lost, std::memory_order_relaxed);
  }
}

void PathMeter::Direction::AddNack(const Nack& nack) {
  if (last_requests_by_ssrc.size() >= kMaxStreamCount) last_requests_by_ssrc.clear();
  for (const uint16_t sequence_number : nack.sequence_numbers) {
    const auto [last, is_first] = last_requests_by_ssrc.try_emplace(nack.ssrc, sequence_number);
    if (!is_first && static_cast<uint16_t>(last->second - sequence_number) < kMaxRepeatedRequestAge) continue;
    last->second = sequence_number;
    requested_count.fetch_add(1, std::memory_order_relaxed);
  }
}

// A report counts a packet that was retransmitted without RTX as received.
PacketCounts PathMeter::Direction::GetCounts() const {
  return {expected_count, std::max<int64_t>(lost_256ths / 256, requested_count)};
}

PathStatistics PathMeter::GetStatistics() const {
  return {sent_.GetCounts(), received_.GetCounts(), round_trip_};
}

}  // namespace ronde
