#include "srtp/srtp_receiver.h"

#include <algorithm>

namespace ronde {
namespace {

// Returns the size of the header with its CSRCs and extension (RFC 3550, section 5.1), if `packet` has room
// for that and a tag.
std::optional<size_t> ParseRtpHeaderSize(ByteView packet) {
  ByteReader reader(packet);
  const auto first_byte = reader.ReadInteger<uint8_t>();
  const size_t csrc_count = first_byte & 0x0F;
  reader.ReadBytes(kRtpFixedHeaderSize - 1 + 4 * csrc_count);
  if (const bool has_extension = (first_byte & 0x10) != 0; has_extension) {
    reader.ReadInteger<uint16_t>();
    reader.ReadBytes(size_t{4} * reader.ReadInteger<uint16_t>());
  }
  if (reader.GetRemaining().size() < AesGcm::kTagSize) return std::nullopt;
  return packet.size() - reader.GetRemaining().size();
}

// Returns the non-negative index nearest to `highest_index` (RFC 3711, section 3.3.1).
uint64_t EstimateIndex(uint64_t highest_index, uint16_t sequence_number) {
  const int64_t index =
      static_cast<int64_t>(highest_index) + static_cast<int16_t>(sequence_number - highest_index);
  return index < 0 ? sequence_number : index;
}

}  // namespace

bool SrtpReceiver::ReplayWindow::IsReplay(uint64_t index) const {
  return index <= highest_index_ &&
         (highest_index_ - index >= kReplayWindowSize || received_[index % kReplayWindowSize]);
}

void SrtpReceiver::ReplayWindow::AddIndex(uint64_t index) {
  if (index >= highest_index_ + kReplayWindowSize) {
    received_.reset();
    highest_index_ = index;
  }
  while (highest_index_ < index) received_[++highest_index_ % kReplayWindowSize] = false;
  received_[index % kReplayWindowSize] = true;
}

SrtpReceiver::ReplayWindow* SrtpReceiver::Protocol::FindWindow(uint32_t ssrc) {
  const auto position = std::ranges::find(ssrcs, ssrc);
  return position == ssrcs.end() ? nullptr : &windows[position - ssrcs.begin()];
}

SrtpReceiver::SrtpReceiver(const SrtpMasterKey& master_key, Counters& counters)
    : rtp_{.cipher = SrtpCipher(master_key, SrtpCipher::Protocol::kRtp)},
      rtcp_{.cipher = SrtpCipher(master_key, SrtpCipher::Protocol::kRtcp)},
      malformed_packet_count_(counters.GetCounter("srtp_malformed_packets")),
      replayed_packet_count_(counters.GetCounter("srtp_replayed_packets")),
      authentication_failure_count_(counters.GetCounter("srtp_authentication_failures")),
      stream_limit_drop_count_(counters.GetCounter("srtp_stream_limit_drops")) {}

std::optional<ByteView> SrtpReceiver::DecryptRtpPacket(MutableByteView packet) {
  const std::optional<size_t> header_size = ParseRtpHeaderSize(packet);
  if (!header_size) {
    ++malformed_packet_count_;
    return std::nullopt;
  }
  const auto ssrc = LoadBigEndian<uint32_t>(&packet[kRtpSsrcOffset]);
  ReplayWindow* const window = rtp_.FindWindow(ssrc);
  const uint64_t index = EstimateIndex(window != nullptr ? window->GetHighestIndex() : 0,
                                       LoadBigEndian<uint16_t>(&packet[kRtpSequenceNumberOffset]));
  if (!Decrypt(rtp_, window, ssrc, index, packet.first(*header_size), packet.subspan(*header_size))) {
    return std::nullopt;
  }
  return packet.first(packet.size() - AesGcm::kTagSize);
}

std::optional<ByteView> SrtpReceiver::DecryptRtcpPacket(MutableByteView packet) {
  if (packet.size() < kSrtcpHeaderSize + AesGcm::kTagSize + kSrtcpIndexSize) {
    ++malformed_packet_count_;
    return std::nullopt;
  }
  // WebRTC requires encrypted SRTCP. A packet without the E flag fails authentication here.
  const uint32_t index = LoadBigEndian<uint32_t>(packet.last(kSrtcpIndexSize).data()) & ~kSrtcpEncryptedFlag;
  const auto ssrc = LoadBigEndian<uint32_t>(&packet[kRtcpSsrcOffset]);
  const MutableByteView without_index = packet.first(packet.size() - kSrtcpIndexSize);
  if (!Decrypt(rtcp_, rtcp_.FindWindow(ssrc), ssrc, index, GetSrtcpAssociatedData(packet),
               without_index.subspan(kSrtcpHeaderSize))) {
    return std::nullopt;
  }
  return without_index.first(without_index.size() - AesGcm::kTagSize);
}

bool SrtpReceiver::Decrypt(Protocol& protocol, ReplayWindow* window, uint32_t ssrc, uint64_t index,
                           ByteView associated_data, MutableByteView ciphertext_and_tag) {
  if (window == nullptr && protocol.ssrcs.size() == kMaxStreamCount) {
    ++stream_limit_drop_count_;
    return false;
  }
  if (window != nullptr && window->IsReplay(index)) {
    ++replayed_packet_count_;
    return false;
  }
  if (!protocol.cipher.GetAesGcm().DecryptInPlace(protocol.cipher.ComputeNonce(ssrc, index), associated_data,
                                                  ciphertext_and_tag)) {
    ++authentication_failure_count_;
    return false;
  }
  if (window == nullptr) {
    protocol.ssrcs.push_back(ssrc);
    window = &protocol.windows.emplace_back();
  }
  window->AddIndex(index);
  return true;
}

}  // namespace ronde
