#include "pipeline/audio/repair_buffer.h"

#include <algorithm>

#include "media/model/audio_packet.h"

namespace ronde {
namespace {

// Three losses within this time start the delay. Rarer ones are concealed, which harms less than the delay.
constexpr TimeDelta kLossWindow = 700ms;
constexpr TimeDelta kHoldTime = 8s;
// The delay covers all repairs of this window but the two slowest, which leaves 0.4% of the packets lost.
constexpr TimeDelta kRepairWindow = 10s;
constexpr size_t kIgnoredRepairCount = 2;
// The same for a sender with RED. It covers the time until RED starts, and leaves up to 7% to the FEC of
// Opus.
constexpr size_t kIgnoredCountWithRedundancy = 36;
constexpr size_t kMaxRepairCount = 256;
// Per packet of speech. A browser follows by stretching the speech, and would conceal a larger step.
constexpr TimeDelta kMaxDelayIncrease = 4ms;
constexpr TimeDelta kMaxDelayDecrease = 1ms;
// Packets that arrive in a burst beyond this count are not delayed.
constexpr size_t kMaxEntryCount = 64;

}  // namespace

RepairBuffer::RepairBuffer(Scheduler& scheduler, bool has_redundancy, PacketCallback on_packet)
    : scheduler_(scheduler),
      has_redundancy_(has_redundancy),
      on_packet_(std::move(on_packet)),
      timer_(scheduler, [this] { ReleaseDuePackets(); }) {}

bool RepairBuffer::AddPacket(Packet packet) {
  const Timestamp now = scheduler_.GetNow();
  const bool is_repair = packet.repair_time > 0us;
  if (is_repair) RecordRepair(packet.repair_time, now);
  if (packet.fills_gap) {
    const auto entry = std::ranges::find_if(entries_, [&](const Entry& candidate) {
      return !candidate.packet.frame && candidate.packet.sequence_number == packet.sequence_number;
    });
    if (entry == entries_.end()) return std::erase(lost_numbers_, packet.sequence_number) > 0;
    entry->packet = std::move(packet);
    ReleaseDuePackets();
    return false;
  }
  const Timestamp arrival_time = now - packet.repair_time;
  const uint16_t previous_number = packet.sequence_number - packet.lost_packet_count - 1;
  if (std::exchange(last_sequence_number_, packet.sequence_number) == previous_number &&
      packet.lost_packet_count <= static_cast<int>(kMaxAudioRepairPacketCount)) {
    RecordLosses(packet.lost_packet_count + (is_repair ? 1 : 0), now);
    for (int age = std::exchange(packet.lost_packet_count, 0); age > 0; --age) {
      entries_.push_back({arrival_time - age * kAudioPacketDuration,
                          {.sequence_number = static_cast<uint16_t>(packet.sequence_number - age)}});
    }
  }
  entries_.push_back({arrival_time, std::move(packet)});
  ReleaseDuePackets();
  return false;
}

void RepairBuffer::Flush() {
  while (!entries_.empty()) ReleaseFirstPacket(scheduler_.GetNow());
}

void RepairBuffer::RecordLosses(int count, Timestamp now) {
  for (; count > 0; --count) {
    std::shift_left(loss_times_.begin(), loss_times_.end(), 1);
    loss_times_.back() = now;
    if (now - loss_times_.front() <= kLossWindow) loss_expiry_time_ = now + kHoldTime;
  }
}

void RepairBuffer::RecordRepair(TimeDelta duration, Timestamp now) {
  std::erase_if(repairs_, [&](const Repair& repair) { return now - repair.time > kRepairWindow; });
  if (repairs_.size() == kMaxRepairCount) repairs_.erase(repairs_.begin());
  repairs_.push_back({now, duration});
  std::vector<Repair> slowest(1 + (has_redundancy_ ? kIgnoredCountWithRedundancy : kIgnoredRepairCount));
  if (has_redundancy_ && repairs_.size() < slowest.size()) {
    repair_time_ = {};
    return;
  }
  const auto end =
      std::ranges::partial_sort_copy(repairs_, slowest, std::greater(), &Repair::duration, &Repair::duration)
          .out;
  repair_time_ = std::min(std::prev(end)->duration, kMaxAudioRepairTime);
}

// A gap is given up when the packet behind it is due.
void RepairBuffer::ReleaseDuePackets() {
  const Timestamp now = scheduler_.GetNow();
  while (!entries_.empty()) {
    const Timestamp due_time =
        std::ranges::find_if(entries_, [](const Entry& entry) { return entry.packet.frame != nullptr; })
            ->arrival_time +
        delay_;
    if (now < due_time && entries_.size() <= kMaxEntryCount) return timer_.StartAt(due_time);
    ReleaseFirstPacket(now);
  }
}

void RepairBuffer::ReleaseFirstPacket(Timestamp now) {
  int lost_count = 0;
  for (; !entries_[lost_count].packet.frame; ++lost_count)
    lost_numbers_.push_back(entries_[lost_count].packet.sequence_number);
  Entry entry = std::move(entries_[lost_count]);
  std::erase_if(lost_numbers_, [&](uint16_t number) {
    return static_cast<uint16_t>(entry.packet.sequence_number - number) > kMaxEntryCount;
  });
  entries_.erase(entries_.begin(), entries_.begin() + lost_count + 1);
  entry.packet.lost_packet_count += lost_count;
  entry.packet.frame->repair_delay = now - entry.arrival_time;
  AdjustDelay(*entry.packet.frame, now);
  on_packet_(entry.packet);
}

void RepairBuffer::AdjustDelay(const Frame& released_frame, Timestamp now) {
  const TimeDelta target = now < loss_expiry_time_ ? repair_time_ : 0us;
  delay_ = IsSpeechLevel(released_frame.audio_level)
               ? std::clamp(target, delay_ - kMaxDelayDecrease, delay_ + kMaxDelayIncrease)
               : target;
}

}  // namespace ronde
