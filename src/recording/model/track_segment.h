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
  uint32_t ledger_number = 0;  // Set by the reader.
};

// The packets of each identity.
using SpeechTracks = std::map<std::string, std::vector<SpeechPacket>>;

// A remote edge repeats its unacknowledged packets to the next controller, although the previous one may have
// saved them. Removes each packet whose payload an earlier ledger has at nearly the same time, and sorts
// `packets` by time.
void RemoveRepeatedPackets(std::vector<SpeechPacket>& packets);

// No earlier segment of the ledger has one of the segment's identities.
inline constexpr uint64_t kNewIdentityBit = uint64_t{1} << 63;
// One of the other 63 bits.
uint64_t GetIdentityBit(std::string_view identity);

// Widens the interval to contain the packets, and does not set kNewIdentityBit.
Segment EncodeTrackSegment(SpeechTracks tracks, CaptureTime start_time, CaptureTime end_time);
Result<SpeechTracks> DecodeTrackSegment(ByteView data);

}  // namespace ronde
