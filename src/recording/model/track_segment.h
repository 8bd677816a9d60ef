#pragma once

// A segment of a track ledger holds the Opus packets of one edge's speakers. Its SegmentInfo has:
//
//   start_time      No packet of this segment, or of a later one from a known speaker, starts earlier.
//   end_time        No packet of this segment ends later.
//   frame_count     The number of packets, which may be zero.
//   video_checksum  The identity mask: the `GetIdentityBit` of each track, and kNewIdentityBit.

#include <map>
#include <string>

#include "media/model/audio_packet.h"
#include "recording/model/segment.h"

namespace ronde {

struct SpeechPacket {
  CaptureTime time;  // On the recording's timeline, at a multiple of kAudioPacketDuration.
  uint8_t audio_level = kSilentAudioLevel;
  Bytes payload;
  // Together they identify the packet in any ledger: a hash of the sender's connection, and its own timeline.
  uint32_t connection_hash = 0;
  CaptureTime capture_time;
};

// The packets of each identity.
using SpeechTracks = std::map<std::string, std::vector<SpeechPacket>>;

// No earlier segment of the ledger has one of the segment's identities.
inline constexpr uint64_t kNewIdentityBit = uint64_t{1} << 63;
// One of the other 63 bits.
uint64_t GetIdentityBit(std::string_view identity);

// Widens the interval to contain the packets, and does not set kNewIdentityBit. `provisional_tracks` has the
// packets whose time is not known yet. A later segment repeats them, unless the writer fails.
Segment EncodeTrackSegment(SpeechTracks tracks, CaptureTime start_time, CaptureTime end_time,
                           SpeechTracks provisional_tracks = {});
// The segment that `ends_ledger` also yields its provisional packets.
Result<SpeechTracks> DecodeTrackSegment(ByteView data, bool ends_ledger = false);

}  // namespace ronde
