#include "rtc/sip/rollover_search.h"

namespace ronde {
namespace {

constexpr uint64_t kCandidatesPerPacket = 16;
// A video stream's counter rises every 6 minutes, so this covers a call of four days.
constexpr uint64_t kMaxRolloverCounter = 1024;
// Bounds the work that packets with a wrong key cause.
constexpr uint64_t kMaxSearchedPackets = 1024;

}  // namespace

std::optional<ByteView> RolloverSearch::DecryptRtpPacket(std::unique_ptr<SrtpReceiver>& receiver,
                                                         MutableByteView packet) {
  if (packet.size() < kSrtpFixedHeaderSize) return receiver->DecryptRtpPacket(packet);
  const auto ssrc = LoadBigEndian<uint32_t>(&packet[kSrtpSsrcOffset]);
  if (authenticated_ssrcs_.contains(ssrc) || searched_packet_count_ == kMaxSearchedPackets)
    return receiver->DecryptRtpPacket(packet);

  const Bytes ciphertext(packet.begin(), packet.end());
  const auto sequence_number = LoadBigEndian<uint16_t>(&packet[kSrtpSequenceNumberOffset]);
  std::optional<ByteView> plaintext = receiver->DecryptRtpPacket(packet);
  const uint64_t first_counter = plaintext ? 0 : searched_packet_count_++ * kCandidatesPerPacket;
  for (uint64_t offset = 0; offset < kCandidatesPerPacket && !plaintext; ++offset) {
    const uint64_t index = (first_counter + offset) % kMaxRolloverCounter << 16 | sequence_number;
    std::map<uint32_t, uint64_t> indexes = receiver->GetRtpIndexes();
    indexes.erase(ssrc);
    if (index > 0) indexes[ssrc] = index - 1;
    auto candidate = std::make_unique<SrtpReceiver>(key_, counters_);
    candidate->SetRtpIndexes(indexes);
    std::ranges::copy(ciphertext, packet.begin());
    plaintext = candidate->DecryptRtpPacket(packet);
    if (plaintext) receiver = std::move(candidate);
  }
  if (plaintext) authenticated_ssrcs_.insert(ssrc);
  return plaintext;
}

}  // namespace ronde
