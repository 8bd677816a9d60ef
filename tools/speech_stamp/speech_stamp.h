#pragma once

#include <span>
#include <vector>

#include "media/model/frame.h"

namespace ronde::tools {

// Identifies one speech packet of a synthetic client. A mix carries the stamps of the packets in it, so that
// a listener can account for each. Real clients write none.
struct SpeechStamp {
  // In a mix: the speaker's packet was lost and is concealed, so it does not count as received.
  static constexpr uint32_t kConcealedPacketNumber = UINT32_MAX;

  ParticipantId participant_id{};
  uint32_t packet_number = 0;

  bool operator==(const SpeechStamp&) const = default;
};

// The bytes that `AddSpeechStamps` adds.
size_t GetSpeechStampOverhead(size_t stamp_count);
// Pads the valid Opus packet `payload` (RFC 6716, section 3.2.5). The padding, which decoders skip, ends
// with:
//
//   | ( participant_id (8) | packet_number (4) ) ... | count (1) | XXH3 of the packet before it (8) |
void AddSpeechStamps(std::span<const SpeechStamp> stamps, Bytes& payload);
// Returns none if `payload` has no stamps or its checksum is wrong.
std::vector<SpeechStamp> ReadSpeechStamps(ByteView payload);
// A `MixObserver` that gives an Opus mix the stamps of its inputs.
void CopySpeechStamps(std::span<const FramePointer> inputs, Frame& mix);

}  // namespace ronde::tools
