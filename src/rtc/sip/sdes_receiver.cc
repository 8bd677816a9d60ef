#include "rtc/sip/sdes_receiver.h"

namespace ronde {
namespace {

constexpr uint32_t kCandidatesPerPacket = 16;
// A video stream's counter rises every 6 minutes, so this covers a call of four days.
constexpr uint32_t kMaxRolloverCounter = 1024;
// Per negotiation. It bounds the work that packets with a wrong key cause.
constexpr uint32_t kMaxSearchedPackets = 1024;
// An endpoint may continue its old stream for a while after a negotiation, and restart it only then.
constexpr TimeDelta kRestartPeriod = 5s;
constexpr TimeDelta kMinSilenceDuration = 100ms;

}  // namespace

SdesReceiver::SdesReceiver(const SipCrypto& crypto, Indexes likely_indexes, Counters& counters)
    : crypto_(crypto), receiver_(crypto.key, counters), likely_indexes_(std::move(likely_indexes)) {}

void SdesReceiver::HandleNegotiation(Timestamp now) {
  negotiation_time_ = now;
  last_packet_times_.clear();
  searched_packet_count_ = 0;
  receiver_.RestartRtcpStreams();
}

void SdesReceiver::ContinueStreams(const Indexes& indexes) {
  receiver_.SetRtpIndexes(indexes);
  likely_indexes_ = indexes;
}

std::optional<ByteView> SdesReceiver::DecryptRtpPacket(MutableByteView packet, Timestamp now) {
  packet = RemoveKeyIdentifier(packet, receiver_.GetTagSize());
  if (packet.size() < kSrtpFixedHeaderSize) return receiver_.DecryptRtpPacket(packet);
  const auto ssrc = LoadBigEndian<uint32_t>(&packet[kSrtpSsrcOffset]);
  const auto stream = last_packet_times_.find(ssrc);
  const bool may_have_restarted =
      stream == last_packet_times_.end() ||
      (now - negotiation_time_ < kRestartPeriod && now - stream->second >= kMinSilenceDuration);
  // A failed decryption destroys the packet.
  Bytes ciphertext;
  if (may_have_restarted && searched_packet_count_ < kMaxSearchedPackets)
    ciphertext.assign(packet.begin(), packet.end());
  std::optional<ByteView> plaintext = receiver_.DecryptRtpPacket(packet);
  if (!plaintext && !ciphertext.empty()) plaintext = SearchRolloverCounter(ssrc, ciphertext, packet);
  if (plaintext) last_packet_times_[ssrc] = now;
  return plaintext;
}

std::optional<ByteView> SdesReceiver::DecryptRtcpPacket(MutableByteView packet) {
  return receiver_.DecryptRtcpPacket(RemoveKeyIdentifier(packet, kMinSrtcpTagSize));
}

MutableByteView SdesReceiver::RemoveKeyIdentifier(MutableByteView packet, size_t tag_size) const {
  const size_t identifier_size = crypto_.key_identifier_size;
  if (identifier_size == 0 || packet.size() < identifier_size + tag_size) return packet;
  if (!IsAeadProfile(crypto_.key.profile))
    std::ranges::copy(packet.last(tag_size), packet.last(identifier_size + tag_size).begin());
  return packet.first(packet.size() - identifier_size);
}

// Each packet tries zero, the likely counter and its successor, and the next part of all counters.
std::optional<ByteView> SdesReceiver::SearchRolloverCounter(uint32_t ssrc, ByteView ciphertext,
                                                            MutableByteView packet) {
  const auto try_counter = [&](uint32_t counter) {
    std::ranges::copy(ciphertext, packet.begin());
    return receiver_.RestartRtpStream(packet, counter);
  };
  const auto likely_index = likely_indexes_.find(ssrc);
  const auto likely_counter =
      static_cast<uint32_t>(likely_index != likely_indexes_.end() ? likely_index->second >> 16 : 0);
  std::optional<ByteView> plaintext;
  for (const uint32_t counter : {0U, likely_counter, likely_counter + 1}) {
    if (!plaintext) plaintext = try_counter(counter);
  }
  const uint32_t first_counter = searched_packet_count_++ * kCandidatesPerPacket;
  for (uint32_t offset = 0; offset < kCandidatesPerPacket && !plaintext; ++offset)
    plaintext = try_counter((first_counter + offset) % kMaxRolloverCounter);
  return plaintext;
}

}  // namespace ronde
