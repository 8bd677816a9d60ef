#include "recording/model/track_order.h"

#include <algorithm>

#include "media/model/recording_sink.h"

namespace ronde {
namespace {

using PacketIterator = std::vector<SpeechPacket>::iterator;

// Between two consecutive connections of a participant. Failed attempts and standbys take generations too.
constexpr uint32_t kMaxGenerationStep = 256;

// Returns the indexes of the packets of each connection. If its timeline steps, it counts as two.
std::vector<std::vector<size_t>> GroupByTimeline(const std::vector<SpeechPacket>& packets) {
  std::vector<std::vector<size_t>> groups;
  std::map<uint32_t, size_t> group_indexes;
  const auto get_offset = [&](size_t index) { return packets[index].time - packets[index].capture_time; };
  for (size_t index = 0; index < packets.size(); ++index) {
    const auto [entry, is_new] = group_indexes.try_emplace(packets[index].connection_hash);
    if (is_new ||
        std::chrono::abs(get_offset(index) - get_offset(groups[entry->second].back())) > kMaxAudioLateness) {
      entry->second = groups.size();
      groups.emplace_back();
    }
    groups[entry->second].push_back(index);
  }
  return groups;
}

// A remote edge repeats its unacknowledged packets to the next controller, although the previous one may have
// saved them, and each ledger estimates a packet's time by itself. Returns each packet once, with the times
// of its connection reassigned in the order of capture. `packets` is sorted by time.
std::vector<SpeechPacket> MergeLedgers(std::vector<SpeechPacket> packets) {
  std::vector<CaptureTime> times(packets.size());
  std::ranges::transform(packets, times.begin(), &SpeechPacket::time);
  std::vector<SpeechPacket> merged;
  for (std::vector<size_t>& indexes : GroupByTimeline(packets)) {
    std::ranges::stable_sort(indexes, {}, [&](size_t index) { return packets[index].capture_time; });
    const auto is_repetition = [&](size_t first, size_t second) {
      return packets[first].capture_time == packets[second].capture_time &&
             packets[first].payload == packets[second].payload;
    };
    indexes.erase(std::ranges::unique(indexes, is_repetition).begin(), indexes.end());
    std::vector<size_t> time_indexes = indexes;
    std::ranges::sort(time_indexes);
    CaptureTime min_time = CaptureTime::min();
    for (size_t rank = 0; rank < indexes.size(); ++rank) {
      SpeechPacket& packet = merged.emplace_back(std::move(packets[indexes[rank]]));
      packet.time = std::max(min_time, times[time_indexes[rank]]);
      min_time = packet.time + kAudioPacketDuration;
    }
  }
  return merged;
}

// A connection's hash is a function of its participant ID, plus its generation.
bool IsEarlierGeneration(uint32_t connection_hash, uint32_t other_hash) {
  return other_hash - connection_hash - 1 < kMaxGenerationStep;
}

// `change` is the first packet of another connection than its predecessor's. Returns the end of the packets
// with which that connection continues, or `change` if it has ended or does not end.
PacketIterator FindOverlapEnd(PacketIterator change, PacketIterator end) {
  auto last = change - 1;
  for (auto packet = change; packet != end && packet->time - last->time <= kMaxAudioLateness; ++packet) {
    if (packet->connection_hash != last->connection_hash) continue;
    if (packet->time - change->time > kMaxAudioLateness &&
        !IsEarlierGeneration(last->connection_hash, change->connection_hash))
      return change;
    last = packet;
  }
  return last + 1;
}

// The previous edge can be so much further from the home that its first packets follow the next edge's.
void OrderGenerations(std::vector<SpeechPacket>& packets) {
  for (auto packet = packets.begin(); packet != packets.end(); ++packet) {
    if (packet != packets.begin() && packet[-1].connection_hash == packet->connection_hash) continue;
    auto position = packet;
    while (position != packets.begin() &&
           IsEarlierGeneration(packet->connection_hash, position[-1].connection_hash) &&
           packet->time - position[-1].time <= kMaxAudioLateness)
      --position;
    const auto end = std::find_if(packet, packets.end(), [&](const SpeechPacket& other) {
      return other.connection_hash != packet->connection_hash;
    });
    std::rotate(position, packet, end);
    packet = end - 1;
  }
}

}  // namespace

void SortTrackPackets(std::vector<SpeechPacket>& packets) {
  std::ranges::stable_sort(packets, {}, &SpeechPacket::time);
  packets = MergeLedgers(std::move(packets));
  std::ranges::stable_sort(packets, {}, &SpeechPacket::time);
  OrderGenerations(packets);
  for (auto packet = packets.begin();
       (packet = std::ranges::adjacent_find(packet, packets.end(), std::not_equal_to(),
                                            &SpeechPacket::connection_hash)) != packets.end();) {
    const uint32_t connection_hash = packet->connection_hash;
    const auto change = packet + 1;
    packet = std::stable_partition(
        change, FindOverlapEnd(change, packets.end()),
        [&](const SpeechPacket& other) { return other.connection_hash == connection_hash; });
  }
}

}  // namespace ronde
