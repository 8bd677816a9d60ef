#include "rtc/rtp/paced_packet_queue.h"

#include <algorithm>

#include "base/check.h"

namespace ronde {

void PacedPacketQueue::PushPacket(SendStream& stream, MediaPacket packet) {
  if (stream.GetTrackIndex() >= std::ssize(queues_)) queues_.resize(stream.GetTrackIndex() + 1);
  ++packet_count_;
  byte_count_ += packet.fragment.size;
  PushGrowing(queues_[stream.GetTrackIndex()], {&stream, std::move(packet)});
}

PacedPacketQueue::Entry PacedPacketQueue::PopPacket() {
  RONDE_CHECK(!IsEmpty());
  while (queues_[next_track_index_ % queues_.size()].empty()) ++next_track_index_;
  RingQueue<Entry>& queue = queues_[next_track_index_++ % queues_.size()];
  Entry entry = std::move(queue.front());
  queue.pop_front();
  --packet_count_;
  byte_count_ -= entry.packet.fragment.size;
  return entry;
}

const MediaPacket* PacedPacketQueue::FindFirstPacket(const SendStream& stream) const {
  if (stream.GetTrackIndex() >= std::ssize(queues_)) return nullptr;
  const RingQueue<Entry>& queue = queues_[stream.GetTrackIndex()];
  const auto entry = std::ranges::find(queue, &stream, &Entry::stream);
  return entry != queue.end() ? &entry->packet : nullptr;
}

void PacedPacketQueue::RemovePackets(const SendStream& stream) {
  RingQueue<Entry>& queue = queues_.at(stream.GetTrackIndex());
  const auto is_removed = [&](const Entry& entry) { return entry.stream == &stream; };
  for (const Entry& entry : queue) {
    if (!is_removed(entry)) continue;
    --packet_count_;
    byte_count_ -= entry.packet.fragment.size;
  }
  queue.erase(std::remove_if(queue.begin(), queue.end(), is_removed), queue.end());
}

}  // namespace ronde
