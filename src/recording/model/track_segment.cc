#include "recording/model/track_segment.h"

#include <algorithm>

#include "base/hash.h"
#include "base/record_format.h"

namespace ronde {
namespace {

struct StoredPacket {
  AudioPacketCount step{};  // From the track's previous packet, or from time zero.
  uint8_t audio_level = 0;
  Bytes payload;

  RONDE_SERIALIZE(step, audio_level, payload)
};

struct StoredTracks {
  std::map<std::string, std::vector<StoredPacket>> tracks;

  RONDE_SERIALIZE(tracks)
};

// A composite segment has version 1.
using TrackFormat = RecordFormat<StoredTracks, 2>;

}  // namespace

void RemoveRepeatedPackets(std::vector<SpeechPacket>& packets) {
  // Each ledger estimates a packet's time by itself.
  constexpr TimeDelta kMaxTimeDifference = 300ms;
  std::ranges::stable_sort(packets, {}, &SpeechPacket::time);
  std::vector<bool> is_repeated(packets.size());
  for (size_t index = 0; index < packets.size(); ++index) {
    const SpeechPacket& packet = packets[index];
    for (size_t later_index = index + 1;
         later_index < packets.size() && packets[later_index].time - packet.time <= kMaxTimeDifference;
         ++later_index) {
      const SpeechPacket& later = packets[later_index];
      if (later.ledger_number != packet.ledger_number && later.payload == packet.payload)
        is_repeated[later.ledger_number > packet.ledger_number ? later_index : index] = true;
    }
  }
  std::vector<SpeechPacket> unique_packets;
  unique_packets.reserve(packets.size());
  for (size_t index = 0; index < packets.size(); ++index) {
    if (!is_repeated[index]) unique_packets.push_back(std::move(packets[index]));
  }
  packets = std::move(unique_packets);
}

uint64_t GetIdentityBit(std::string_view identity) {
  return uint64_t{1} << (ComputeHash(AsBytes(identity)) % 63);
}

Segment EncodeTrackSegment(SpeechTracks tracks, CaptureTime start_time, CaptureTime end_time) {
  SegmentInfo info{.start_time = start_time, .end_time = end_time};
  StoredTracks stored;
  for (auto& [identity, packets] : tracks) {
    info.video_checksum |= GetIdentityBit(identity);
    info.frame_count += packets.size();
    std::vector<StoredPacket>& stored_packets = stored.tracks[identity];
    CaptureTime previous_time;
    for (SpeechPacket& packet : packets) {
      info.start_time = std::min(info.start_time, packet.time);
      info.end_time = std::max(info.end_time, packet.time + kAudioPacketDuration);
      stored_packets.push_back({std::chrono::floor<AudioPacketCount>(packet.time - previous_time),
                                packet.audio_level, std::move(packet.payload)});
      previous_time = packet.time;
    }
  }
  const std::string data = TrackFormat::Encode(stored);
  info.size = static_cast<uint32_t>(data.size());
  info.checksum = ComputeHash(AsBytes(data));
  return {info, Bytes(data.begin(), data.end())};
}

Result<SpeechTracks> DecodeTrackSegment(ByteView data) {
  Result<StoredTracks> stored = TrackFormat::Decode(AsText(data), "track segment");
  if (!stored) return stored.GetError();
  SpeechTracks tracks;
  for (auto& [identity, stored_packets] : stored->tracks) {
    std::vector<SpeechPacket>& packets = tracks[identity];
    CaptureTime time;
    for (StoredPacket& packet : stored_packets)
      packets.push_back({time += packet.step, packet.audio_level, std::move(packet.payload)});
  }
  return tracks;
}

}  // namespace ronde
