#include "loadgen/speech_payload.h"

#include "base/hash.h"
#include "workload/client_profile.h"

namespace ronde {
namespace {

constexpr uint8_t kTableOfContents = 15 << 3;  // Hybrid, fullband, 20 ms, mono, one frame.
constexpr auto kPayloadSize = static_cast<size_t>(kSpeechBitrate.GetBytesIn(kSpeechPacketInterval));
constexpr size_t kChecksumOffset = kPayloadSize - sizeof(uint64_t);

}  // namespace

Bytes WriteSpeechPayload(const SpeechStamp& stamp) {
  Bytes payload(kPayloadSize);
  payload[0] = kTableOfContents;
  StoreBigEndian(&payload[1], ToInteger(stamp.participant_id));
  StoreBigEndian(&payload[9], stamp.packet_number);
  StoreBigEndian(&payload[kChecksumOffset], ComputeHash(ByteView(payload).first(kChecksumOffset)));
  return payload;
}

std::optional<SpeechStamp> ReadSpeechPayload(ByteView payload) {
  if (payload.size() != kPayloadSize ||
      LoadBigEndian<uint64_t>(&payload[kChecksumOffset]) != ComputeHash(payload.first(kChecksumOffset))) {
    return std::nullopt;
  }
  return SpeechStamp{ParticipantId{LoadBigEndian<uint64_t>(&payload[1])},
                     LoadBigEndian<uint32_t>(&payload[9])};
}

Bytes WriteDtxPayload() { return {kTableOfContents}; }

bool IsDtxPayload(ByteView payload) { return payload.size() == 1 && payload[0] == kTableOfContents; }

}  // namespace ronde
