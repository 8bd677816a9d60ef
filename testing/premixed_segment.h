#pragma once

#include <map>

#include "base/fixed_layout.h"
#include "base/hash.h"
#include "media/model/audio_packet.h"
#include "recording/model/segment.h"

namespace ronde {

using TimedPackets = std::map<CaptureTime, Bytes>;

// Converts `segments`, which are a whole ledger, to those of release 0.2.1. Each gets its part of `mix`, and
// the last one gets `late_packets` too.
inline void AddPremixedAudio(const TimedPackets& mix, const TimedPackets& late_packets,
                             std::vector<Segment>& segments) {
  const auto create_track = [](auto begin, auto end) {
    SegmentTrack track{Codec::kOpus};
    for (; begin != end; ++begin)
      track.AddSample(std::chrono::floor<AudioPacketCount>(begin->first), begin->second, true);
    return track;
  };
  const auto find_packet = [&](CaptureTime time) {
    return mix.lower_bound(std::chrono::ceil<AudioPacketCount>(time));
  };
  uint64_t file_offset = 0;
  for (auto segment = segments.begin(); segment != segments.end(); ++segment) {
    auto& [info, data] = *segment;
    const bool is_last = segment + 1 == segments.end();
    const bool has_successor = !is_last && segment[1].info.start_time == info.end_time;
    std::vector<SegmentTrack> tracks = *DecodeTracks(data);
    if (is_last && !late_packets.empty())
      tracks.push_back(create_track(late_packets.begin(), late_packets.end()));
    tracks.push_back(create_track(find_packet(info.start_time - kSegmentAudioLag),
                                  find_packet(info.end_time - (has_successor ? kSegmentAudioLag : 0ms))));
    data = FixedLayout<Fields<SegmentTrack, 3>, Fields<SegmentSample, 3>>::Serialize(
        std::tuple(uint8_t{1}, tracks));
    if (tracks.size() > 2) data.resize((data.size() + 4095) / 4096 * 4096);
    info.size = static_cast<uint32_t>(data.size());
    info.checksum = ComputeHash(data);
    info.file_offset = std::exchange(file_offset, file_offset + data.size());
  }
}

}  // namespace ronde
