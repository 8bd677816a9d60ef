#include "rtc/rtp/late_packet_run.h"

#include <utility>

namespace ronde {
namespace {

// A shorter run could be reordered packets at the end of a talkspurt.
constexpr TimeDelta kMinRunDuration = 100ms;
constexpr size_t kMinPacketCount = 3;
// A keyframe, and the frames of kMinRunDuration.
constexpr size_t kMaxPacketCount = 500;
// A run survives the loss of two packets in a row.
constexpr int kMaxSequenceStep = 3;
// A run that alternates with new packets is a copy of the stream, which takes a slower route.
constexpr int kMaxInterruptionCount = 2;
constexpr TimeDelta kMaxRetransmissionDelay = 2s;

}  // namespace

std::unique_ptr<HeldPacket> HeldPacket::CopyPacket(const RtpPacketView& packet, Timestamp arrival_time) {
  auto held = std::make_unique<HeldPacket>(
      HeldPacket{packet,
                 arrival_time,
                 {packet.payload.begin(), packet.payload.end()},
                 {packet.dependency_descriptor.begin(), packet.dependency_descriptor.end()}});
  held->packet.payload = held->payload;
  held->packet.dependency_descriptor = held->dependency_descriptor;
  held->packet.header.mid = held->packet.header.rid = held->packet.header.repaired_rid = {};
  return held;
}

std::vector<std::unique_ptr<HeldPacket>> LatePacketRun::AddLatePacket(const RtpPacketView& packet,
                                                                      Timestamp arrival_time) {
  if (arrival_time - kMaxRetransmissionDelay < nack_time_) return {};
  const uint16_t sequence_number = packet.header.sequence_number;
  const std::optional<uint16_t> previous_number = std::exchange(sequence_number_, sequence_number);
  if (previous_number == sequence_number) return {};
  if (!previous_number || static_cast<uint16_t>(sequence_number - *previous_number) > kMaxSequenceStep) {
    packets_.clear();
    interruption_count_ = 0;
  }
  if (interruption_count_ > kMaxInterruptionCount) return {};
  if (packets_.size() == kMaxPacketCount) packets_.clear();
  packets_.push_back(HeldPacket::CopyPacket(packet, arrival_time));
  if (packets_.size() < kMinPacketCount || arrival_time - packets_.front()->arrival_time < kMinRunDuration)
    return {};
  return std::exchange(packets_, {});
}

}  // namespace ronde
