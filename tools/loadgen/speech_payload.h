#pragma once

#include "tools/speech_stamp/speech_stamp.h"

namespace ronde::tools {

inline constexpr uint8_t kSpeechLevel = 25;  // In -dBov.

// Returns one 20 ms Opus packet of the workload's bitrate, which decodes to a tone at kSpeechLevel.
Bytes WriteSpeechPayload(const SpeechStamp& stamp);

// The same from a looped voice-like signal in the speech mode of Opus, as endpoints send it. It takes several
// times as long to decode as the tone.
Bytes WriteVoicePayload(const SpeechStamp& stamp);

// A TOC byte without a frame: discontinuous transmission (RFC 6716, section 3.2.1).
Bytes WriteDtxPayload();
bool IsDtxPayload(ByteView payload);

}  // namespace ronde::tools
