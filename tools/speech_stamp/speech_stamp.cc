#include "tools/speech_stamp/speech_stamp.h"

#include <opus.h>

#include <algorithm>

#include "base/check.h"
#include "base/hash.h"
#include "pipeline/audio/audio_codec.h"

namespace ronde::tools {
namespace {

constexpr size_t kStampSize = 12;
constexpr size_t kTrailerSize = 1 + sizeof(uint64_t);
// The most that padding adds to the packet's header: the frame count and the padding length.
constexpr size_t kPaddingHeaderSize = 4;
// The padding length of this many stamps fits the header.
constexpr size_t kMaxStampCount = 40;

}  // namespace

size_t GetSpeechStampOverhead(size_t stamp_count) {
  return kPaddingHeaderSize + stamp_count * kStampSize + kTrailerSize;
}

void AddSpeechStamps(std::span<const SpeechStamp> stamps, Bytes& payload) {
  stamps = stamps.first(std::min(stamps.size(), kMaxStampCount));
  const size_t overhead = GetSpeechStampOverhead(stamps.size());
  const auto unpadded_size = static_cast<opus_int32>(payload.size());
  payload.resize(payload.size() + overhead);
  const int status = opus_packet_pad(payload.data(), unpadded_size, static_cast<opus_int32>(payload.size()));
  RONDE_CHECK(status == OPUS_OK);
  payload.resize(unpadded_size + kPaddingHeaderSize);
  for (const SpeechStamp& stamp : stamps) {
    AppendBigEndian(payload, ToInteger(stamp.participant_id));
    AppendBigEndian(payload, stamp.packet_number);
  }
  payload.push_back(stamps.size());
  AppendBigEndian(payload, ComputeHash(payload));
}

std::vector<SpeechStamp> ReadSpeechStamps(ByteView payload) {
  if (payload.size() < kTrailerSize) return {};
  ByteReader trailer(payload.last(kTrailerSize));
  const size_t stamp_count = trailer.ReadInteger<uint8_t>();
  const size_t block_size = stamp_count * kStampSize + kTrailerSize;
  if (block_size > payload.size() ||
      trailer.ReadInteger<uint64_t>() != ComputeHash(payload.first(payload.size() - sizeof(uint64_t)))) {
    return {};
  }
  ByteReader reader(payload.last(block_size));
  std::vector<SpeechStamp> stamps(stamp_count);
  for (SpeechStamp& stamp : stamps)
    stamp = {ParticipantId{reader.ReadInteger<uint64_t>()}, reader.ReadInteger<uint32_t>()};
  return stamps;
}

void CopySpeechStamps(std::span<const FramePointer> inputs, Frame& mix) {
  std::vector<SpeechStamp> stamps;
  for (const FramePointer& input : inputs) {
    if (IsLossPacket(input->payload))
      stamps.push_back({input->participant_id, SpeechStamp::kConcealedPacketNumber});
    std::ranges::copy(ReadSpeechStamps(input->payload), std::back_inserter(stamps));
  }
  if (mix.codec == Codec::kOpus && !stamps.empty()) AddSpeechStamps(stamps, mix.payload);
}

}  // namespace ronde::tools
