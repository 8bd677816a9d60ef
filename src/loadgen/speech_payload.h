#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/identifiers.h"

namespace ronde {

struct SpeechStamp {
  ParticipantId participant_id{};
  uint32_t packet_number = 0;

  bool operator==(const SpeechStamp&) const = default;
};

// Returns one 20 ms Opus packet of the workload's bitrate.
//
//   | TOC | participant_id (8) | packet_number (4) | zeros | XXH3 of the preceding bytes (8) |
Bytes WriteSpeechPayload(const SpeechStamp& stamp);
// Returns nothing if the size or the checksum is wrong.
std::optional<SpeechStamp> ReadSpeechPayload(ByteView payload);

// A TOC byte without a frame: discontinuous transmission (RFC 6716, section 3.2.1).
Bytes WriteDtxPayload();
bool IsDtxPayload(ByteView payload);

}  // namespace ronde
