#include "rtc/srtp/srtp_receiver.h"

#include <algorithm>

#include "base/prefetch.h"

namespace ronde {
namespace {

// Returns the size of the header with its CSRCs and extension (RFC 3550, section 5.1), if `packet` has room
// for that and a tag.
std::optional<size_t> ParseRtpHeaderSize(ByteView packet, size_t tag_size) {
  ByteReader reader(packet);
  const auto first_byte = reader.ReadInteger<uint8_t>();
  const size_t csrc_count = first_byte & 0x0F;
  reader.ReadBytes(kSrtpFixedHeaderSize - 1 + 4 * csrc_count);
  if (const bool has_extension = (first_byte & 0x10) != 0; has_extension) {
    reader.ReadInteger<uint16_t>();
    reader.ReadBytes(size_t{4} * reader.ReadInteger<uint16_t>());
  }
  if (reader.GetRemaining().size() < tag_size) return std::nullopt;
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

SrtpReceiver::ReplayWindow* SrtpReceiver::StreamTable::FindWindow(uint32_t ssrc) {
  const auto position = std::ranges::find(ssrcs, ssrc);
  return position == ssrcs.end() ? nullptr : &windows[position - ssrcs.begin()];
}

SrtpReceiver::SrtpReceiver(const SrtpMasterKey& master_key, Counters& counters)
    : cipher_(SrtpCipher::Create(master_key)),
      requires_encrypted_rtcp_(master_key.encrypts_rtcp),
      malformed_packet_count_(counters.GetCounter("srtp_malformed_packets")),
      replayed_packet_count_(counters.GetCounter("srtp_replayed_packets")),
      authentication_failure_count_(counters.GetCounter("srtp_authentication_failures")),
      stream_limit_drop_count_(counters.GetCounter("srtp_stream_limit_drops")) {}

void SrtpReceiver::PrefetchStreams(std::optional<uint32_t> ssrc) const {
  PrefetchObject(*cipher_);
  __builtin_prefetch((ssrc ? rtp_streams_ : rtcp_streams_).ssrcs.data());
}

void SrtpReceiver::PrefetchKey(std::optional<uint32_t> ssrc) const {
  ssrc ? cipher_->PrefetchRtpKey() : cipher_->PrefetchRtcpKey();
  // A peer sends most RTCP from one SSRC.
  const StreamTable& streams = ssrc ? rtp_streams_ : rtcp_streams_;
  const size_t index = ssrc ? std::ranges::find(streams.ssrcs, *ssrc) - streams.ssrcs.begin() : 0;
  if (index < streams.windows.size()) PrefetchObject(streams.windows[index]);
}

std::optional<ByteView> SrtpReceiver::DecryptRtpPacket(MutableByteView packet) {
  const std::optional<size_t> header_size = ParseRtpHeaderSize(packet, cipher_->GetTagSize());
  if (!header_size) {
    ++malformed_packet_count_;
    return std::nullopt;
  }
  const auto ssrc = LoadBigEndian<uint32_t>(&packet[kSrtpSsrcOffset]);
  ReplayWindow* const window = rtp_streams_.FindWindow(ssrc);
  const SrtpPacketId id{ssrc, EstimateIndex(window != nullptr ? window->GetHighestIndex() : 0,
                                            LoadBigEndian<uint16_t>(&packet[kSrtpSequenceNumberOffset]))};
  if (!AcceptPacket(rtp_streams_, window, id,
                    [&] { return cipher_->DecryptRtp(id, *header_size, packet); })) {
    return std::nullopt;
  }
  return packet.first(packet.size() - cipher_->GetTagSize());
}

std::optional<ByteView> SrtpReceiver::RestartRtpStream(MutableByteView packet, uint32_t rollover_counter) {
  const std::optional<size_t> header_size = ParseRtpHeaderSize(packet, cipher_->GetTagSize());
  if (!header_size || rtp_streams_.ssrcs.size() == kMaxStreamCount) return std::nullopt;
  const SrtpPacketId id{
      LoadBigEndian<uint32_t>(&packet[kSrtpSsrcOffset]),
      uint64_t{rollover_counter} << 16 | LoadBigEndian<uint16_t>(&packet[kSrtpSequenceNumberOffset])};
  if (!cipher_->DecryptRtp(id, *header_size, packet)) return std::nullopt;
  ReplayWindow* const window = rtp_streams_.FindWindow(id.ssrc);
  if (window != nullptr) *window = {};
  AcceptPacket(rtp_streams_, window, id, [] { return true; });
  return packet.first(packet.size() - cipher_->GetTagSize());
}

std::optional<ByteView> SrtpReceiver::DecryptRtcpPacket(MutableByteView packet) {
  const size_t trailer_size = cipher_->GetRtcpTagSize() + kSrtcpIndexSize;
  if (packet.size() < kSrtcpHeaderSize + trailer_size ||
      (requires_encrypted_rtcp_ && (cipher_->ReadRtcpIndexField(packet) & kSrtcpEncryptedFlag) == 0)) {
    ++malformed_packet_count_;
    return std::nullopt;
  }
  const SrtpPacketId id{LoadBigEndian<uint32_t>(&packet[kSrtcpSsrcOffset]),
                        cipher_->ReadRtcpIndexField(packet) & ~kSrtcpEncryptedFlag};
  if (!AcceptPacket(rtcp_streams_, rtcp_streams_.FindWindow(id.ssrc), id,
                    [&] { return cipher_->DecryptRtcp(id, packet); })) {
    return std::nullopt;
  }
  return packet.first(packet.size() - trailer_size);
}

std::map<uint32_t, uint64_t> SrtpReceiver::GetRtpIndexes() const {
  std::map<uint32_t, uint64_t> indexes;
  for (size_t position = 0; position < rtp_streams_.ssrcs.size(); ++position)
    indexes[rtp_streams_.ssrcs[position]] = rtp_streams_.windows[position].GetHighestIndex();
  return indexes;
}

void SrtpReceiver::SetRtpIndexes(const std::map<uint32_t, uint64_t>& indexes) {
  for (const auto& [ssrc, index] : indexes) {
    rtp_streams_.ssrcs.push_back(ssrc);
    rtp_streams_.windows.emplace_back().AddIndex(index);
  }
}

template <typename Function>
bool SrtpReceiver::AcceptPacket(StreamTable& streams, ReplayWindow* window, SrtpPacketId id,
                                Function decrypt) {
  if (window == nullptr && streams.ssrcs.size() == kMaxStreamCount) {
    ++stream_limit_drop_count_;
    return false;
  }
  if (window != nullptr && window->IsReplay(id.index)) {
    ++replayed_packet_count_;
    return false;
  }
  if (!decrypt()) {
    ++authentication_failure_count_;
    return false;
  }
  if (window == nullptr) {
    streams.ssrcs.push_back(id.ssrc);
    window = &streams.windows.emplace_back();
  }
  window->AddIndex(id.index);
  return true;
}

}  // namespace ronde
