#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/bytes.h"

namespace ronde {

// RFC 3550, section 6.4.1.
struct SenderReport {
  uint32_t ssrc = 0;
  uint64_t ntp_time = 0;
  uint32_t rtp_timestamp = 0;
  uint32_t packet_count = 0;
  uint32_t payload_byte_count = 0;

  bool operator==(const SenderReport&) const = default;
};

struct ReportBlock {
  uint32_t ssrc = 0;
  uint8_t fraction_lost = 0;
  int32_t cumulative_lost = 0;  // 24 bits.
  uint32_t highest_sequence_number = 0;
  uint32_t jitter = 0;
  uint32_t last_sender_report = 0;  // Compact NTP, as is the next field.
  uint32_t delay_since_sender_report = 0;

  bool operator==(const ReportBlock&) const = default;
};

// RFC 4585, section 6.2.1.
struct Nack {
  uint32_t ssrc = 0;
  std::vector<uint16_t> sequence_numbers;

  bool operator==(const Nack&) const = default;
};

// A PLI (RFC 4585, section 6.3.1) or one entry of a FIR (RFC 5104, section 4.3.1).
struct KeyframeRequest {
  uint32_t ssrc = 0;
  std::optional<uint8_t> fir_sequence_number;

  bool operator==(const KeyframeRequest&) const = default;
};

// One entry of a TMMBR or TMMBN (RFC 5104, section 4.2.1.1).
//
//   | SSRC:32 | exponent:6 | mantissa:17 | overhead per packet:9 |
struct BitrateLimit {
  uint32_t requester_ssrc = 0;
  uint32_t media_ssrc = 0;
  uint32_t encoded_limit = 0;  // The second word.

  // An exponent above 32 is clamped, so that the result cannot overflow.
  int64_t GetBitsPerSecond() const {
    return int64_t{encoded_limit >> 9 & 0x1ffff} << std::min(encoded_limit >> 26, 32U);
  }
};

// The known messages of one compound packet. Views refer to that packet.
struct RtcpMessages {
  std::vector<SenderReport> sender_reports;
  std::vector<ReportBlock> report_blocks;
  std::vector<Nack> nacks;
  std::vector<KeyframeRequest> keyframe_requests;
  std::vector<BitrateLimit> bitrate_limits;
  std::vector<ByteView> transport_feedback;  // Input of `ParseTransportFeedback`.
};

// The second byte of an RTCP header.
enum class RtcpType : uint8_t {
  kSenderReport = 200,
  kReceiverReport = 201,
  kSourceDescription = 202,
  kApplication = 204,
  kTransportLayerFeedback = 205,
  kPayloadSpecificFeedback = 206,
};

// The count field of a feedback message.
inline constexpr uint8_t kNackFormat = 1;
inline constexpr uint8_t kTmmbrFormat = 3;
inline constexpr uint8_t kTmmbnFormat = 4;
inline constexpr uint8_t kTransportFeedbackFormat = 15;
inline constexpr uint8_t kPliFormat = 1;
inline constexpr uint8_t kFirFormat = 4;

// Replaces the content of `messages`, skipping unknown types. Returns false if `packet` is malformed.
//
//   | V=2 | P | count or format:5 | type:8 | length in words after the header:16 | body | ...
bool ParseRtcpPacket(ByteView packet, RtcpMessages& messages);

}  // namespace ronde
