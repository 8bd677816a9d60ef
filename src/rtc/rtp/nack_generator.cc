#include "rtc/rtp/nack_generator.h"

#include <algorithm>

namespace ronde {
namespace {

// A keyframe is cheaper than retransmitting more packets than this.
constexpr int64_t kMaxMissingPackets = 1000;
constexpr int kMaxAttempts = 10;
// Added to the round-trip time between attempts, for the sender's pacer and jitter.
constexpr TimeDelta kRetryMargin = 10ms;

}  // namespace

void NackGenerator::AddMissingRange(int64_t begin, int64_t end) {
  if (std::ssize(missing_packets_) + end - begin > kMaxMissingPackets) return;
  for (int64_t number = begin; number < end; ++number) missing_packets_.try_emplace(number);
}

std::optional<NackGenerator::Request> NackGenerator::RemovePacket(int64_t sequence_number) {
  const auto node = missing_packets_.extract(sequence_number);
  return node ? std::optional(node.mapped()) : std::nullopt;
}

void NackGenerator::RemovePacketsBefore(int64_t sequence_number) {
  missing_packets_.erase(missing_packets_.begin(), missing_packets_.lower_bound(sequence_number));
}

std::vector<uint16_t> NackGenerator::PollDueRequests(Timestamp now, TimeDelta round_trip_time) {
  std::vector<uint16_t> sequence_numbers;
  for (auto& [sequence_number, request] : missing_packets_) {
    // Attempts after the fourth back off, because a persistent loss usually means congestion.
    const TimeDelta retry_delay = (round_trip_time + kRetryMargin) * std::max(request.attempt_count - 2, 1);
    if (request.attempt_count == kMaxAttempts ||
        (request.attempt_count > 0 && now - request.last_attempt_time < retry_delay)) {
      continue;
    }
    request = {request.attempt_count + 1, now};
    sequence_numbers.push_back(sequence_number);
  }
  return sequence_numbers;
}

}  // namespace ronde
