#include "rtc/rtp/path_meter.h"

namespace ronde {
namespace {

// A peer chooses the SSRCs of its blocks.
constexpr size_t kMaxStreamCount = 128;
// A larger step is a restart of the sequence numbers.
constexpr uint32_t kMaxPacketsPerReport = 20'000;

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

PathStatistics PathMeter::GetStatistics() const {
  return {{sent_.expected_count, sent_.lost_256ths / 256},
          {received_.expected_count, received_.lost_256ths / 256},
          round_trip_};
}

}  // namespace ronde
