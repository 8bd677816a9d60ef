#include "rtc/rtp/red_encoder.h"

#include <algorithm>

#include "rtc/rtp/rtp_session.h"

namespace ronde {
namespace {

constexpr uint32_t kMaxTimestampOffset = (1 << 14) - 1;
constexpr size_t kMaxBlockSize = (1 << 10) - 1;
constexpr size_t kBlockHeaderSize = 4;
// Covers the variation of Opus packet sizes.
constexpr TimeDelta kMaxRateBurst = 500ms;

}  // namespace

std::span<const RedEncoder::SentPacket> RedEncoder::SelectRedundantPackets(size_t primary_size,
                                                                           uint32_t rtp_timestamp,
                                                                           Timestamp now) {
  size_t payload_size = 1 + primary_size;
  int count = 0;
  for (; count < settings_.packet_count; ++count) {
    const SentPacket& packet = sent_packets_.rbegin()[count];
    if (!packet.frame || packet.frame->payload.size() > kMaxBlockSize ||
        rtp_timestamp - packet.rtp_timestamp > kMaxTimestampOffset ||
        settings_.rate_limiter.GetNextBurstTime() > now + kMaxRateBurst)
      break;
    const size_t block_size = kBlockHeaderSize + packet.frame->payload.size();
    payload_size += block_size;
    if (payload_size > RtpSession::kMaxPayloadSize) break;
    settings_.rate_limiter.RecordPacket(block_size, now);
  }
  return std::span(sent_packets_).last(count);
}

void RedEncoder::WritePrefix(uint8_t primary_payload_type, const FramePointer& frame, uint32_t rtp_timestamp,
                             Timestamp now, Bytes& prefix) {
  const std::span<const SentPacket> packets =
      SelectRedundantPackets(frame->payload.size(), rtp_timestamp, now);
  for (const SentPacket& packet : packets) {
    AppendBigEndian(prefix, static_cast<uint32_t>((0x80U | primary_payload_type) << 24 |
                                                  (rtp_timestamp - packet.rtp_timestamp) << 10 |
                                                  packet.frame->payload.size()));
  }
  prefix.push_back(primary_payload_type);
  for (const SentPacket& packet : packets) AppendBytes(prefix, packet.frame->payload);
  std::shift_left(sent_packets_.begin(), sent_packets_.end(), 1);
  sent_packets_.back() = {frame, rtp_timestamp};
}

}  // namespace ronde
