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
  // Each is absent if it equals that of the track's previous packet.
  std::optional<uint32_t> connection_hash;
  std::optional<TimeDelta> capture_offset;  // From the packet's capture time to its time.

  RONDE_SERIALIZE(step, audio_level, payload, connection_hash, capture_offset)
};

using PacketsByIdentity = std::map<std::string, std::vector<StoredPacket>>;

struct StoredTracks {
  PacketsByIdentity tracks;
  PacketsByIdentity provisional_tracks;

  RONDE_SERIALIZE(tracks, provisional_tracks)
};

// A composite segment has version 1.
using TrackFormat = RecordFormat<StoredTracks, 2>;

// Adds the identities and the times of the packets to `info`.
PacketsByIdentity EncodePackets(SpeechTracks tracks, SegmentInfo& info) {
  PacketsByIdentity stored;
  for (auto& [identity, packets] : tracks) {
    info.video_checksum |= GetIdentityBit(identity);
    std::vector<StoredPacket>& stored_packets = stored[identity];
    CaptureTime previous_time;
    uint32_t connection_hash = 0;
    TimeDelta capture_offset{};
    for (SpeechPacket& packet : packets) {
      info.start_time = std::min(info.start_time, packet.time);
      info.end_time = std::max(info.end_time, packet.time + kAudioPacketDuration);
      stored_packets.push_back({std::chrono::floor<AudioPacketCount>(packet.time - previous_time),
                                packet.audio_level, std::move(packet.payload)});
      previous_time = packet.time;
      if (std::exchange(connection_hash, packet.connection_hash) != packet.connection_hash)
        stored_packets.back().connection_hash = connection_hash;
      if (const TimeDelta offset = packet.time - packet.capture_time;
          std::exchange(capture_offset, offset) != offset)
        stored_packets.back().capture_offset = offset;
    }
  }
  return stored;
}

void AppendPackets(PacketsByIdentity stored, SpeechTracks& tracks) {
  for (auto& [identity, stored_packets] : stored) {
    std::vector<SpeechPacket>& packets = tracks[identity];
    CaptureTime time;
    uint32_t connection_hash = 0;
    TimeDelta capture_offset{};
    for (StoredPacket& packet : stored_packets) {
      time += packet.step;
      connection_hash = packet.connection_hash.value_or(connection_hash);
      capture_offset = packet.capture_offset.value_or(capture_offset);
      packets.push_back(
          {time, packet.audio_level, std::move(packet.payload), connection_hash, time - capture_offset});
    }
  }
}

}  // namespace

uint64_t GetIdentityBit(std::string_view identity) {
  return uint64_t{1} << (ComputeHash(AsBytes(identity)) % 63);
}

Segment EncodeTrackSegment(SpeechTracks tracks, CaptureTime start_time, CaptureTime end_time,
                           SpeechTracks provisional_tracks) {
  SegmentInfo info{.start_time = start_time, .end_time = end_time};
  for (const auto& [identity, packets] : tracks) info.frame_count += packets.size();
  const StoredTracks stored{EncodePackets(std::move(tracks), info),
                            EncodePackets(std::move(provisional_tracks), info)};
  const std::string data = TrackFormat::Encode(stored);
  info.size = static_cast<uint32_t>(data.size());
  info.checksum = ComputeHash(AsBytes(data));
  return {info, Bytes(data.begin(), data.end())};
}

Result<SpeechTracks> DecodeTrackSegment(ByteView data, bool ends_ledger) {
  Result<StoredTracks> stored = TrackFormat::Decode(AsText(data), "track segment");
  if (!stored) return stored.GetError();
  SpeechTracks tracks;
  AppendPackets(std::move(stored->tracks), tracks);
  if (ends_ledger) AppendPackets(std::move(stored->provisional_tracks), tracks);
  return tracks;
}

}  // namespace ronde
