#include "rtc/rtp/rtcp_messages.h"

namespace ronde {
namespace {

void ParseReportBlocks(ByteReader& reader, int block_count, RtcpMessages& messages) {
  for (int index = 0; index < block_count; ++index) {
    messages.report_blocks.push_back({.ssrc = reader.ReadInteger<uint32_t>(),
                                      .fraction_lost = reader.ReadInteger<uint8_t>(),
                                      .cumulative_lost = reader.ReadInteger<int32_t, 3>(),
                                      .highest_sequence_number = reader.ReadInteger<uint32_t>(),
                                      .jitter = reader.ReadInteger<uint32_t>(),
                                      .last_sender_report = reader.ReadInteger<uint32_t>(),
                                      .delay_since_sender_report = reader.ReadInteger<uint32_t>()});
  }
}

Nack ParseNack(ByteReader& reader, uint32_t media_ssrc) {
  Nack nack{.ssrc = media_ssrc};
  while (!reader.GetRemaining().empty()) {
    auto sequence_number = reader.ReadInteger<uint16_t>();
    for (uint32_t mask = reader.ReadInteger<uint16_t>() << 1 | 1; mask != 0; mask >>= 1, ++sequence_number) {
      if ((mask & 1) != 0) nack.sequence_numbers.push_back(sequence_number);
    }
  }
  return nack;
}

void ParseFeedback(ByteReader& reader, RtcpType type, uint8_t format, RtcpMessages& messages) {
  const auto sender_ssrc = reader.ReadInteger<uint32_t>();
  const auto media_ssrc = reader.ReadInteger<uint32_t>();
  if (type == RtcpType::kTransportLayerFeedback) {
    if (format == kNackFormat) messages.nacks.push_back(ParseNack(reader, media_ssrc));
    if (format == kTransportFeedbackFormat) messages.transport_feedback.push_back(reader.GetRemaining());
    while (format == kTmmbrFormat && !reader.GetRemaining().empty()) {
      messages.bitrate_limits.push_back(
          {sender_ssrc, reader.ReadInteger<uint32_t>(), reader.ReadInteger<uint32_t>()});
    }
  } else if (format == kPliFormat) {
    messages.keyframe_requests.push_back({.ssrc = media_ssrc});
  } else if (format == kFirFormat) {
    while (!reader.GetRemaining().empty()) {
      messages.keyframe_requests.push_back(
          {.ssrc = reader.ReadInteger<uint32_t>(), .fir_sequence_number = reader.ReadInteger<uint8_t>()});
      reader.ReadBytes(3);
    }
  }
}

bool ParseMessage(RtcpType type, uint8_t count, ByteView body, RtcpMessages& messages) {
  ByteReader reader(body);
  if (type == RtcpType::kSenderReport) {
    messages.sender_reports.push_back({.ssrc = reader.ReadInteger<uint32_t>(),
                                       .ntp_time = reader.ReadInteger<uint64_t>(),
                                       .rtp_timestamp = reader.ReadInteger<uint32_t>(),
                                       .packet_count = reader.ReadInteger<uint32_t>(),
                                       .payload_byte_count = reader.ReadInteger<uint32_t>()});
    ParseReportBlocks(reader, count, messages);
  } else if (type == RtcpType::kReceiverReport) {
    reader.ReadInteger<uint32_t>();  // The sender's SSRC.
    ParseReportBlocks(reader, count, messages);
  } else if (type == RtcpType::kTransportLayerFeedback || type == RtcpType::kPayloadSpecificFeedback) {
    ParseFeedback(reader, type, count, messages);
  }
  return !reader.HasFailed();
}

}  // namespace

bool ParseRtcpPacket(ByteView packet, RtcpMessages& messages) {
  messages.sender_reports.clear();
  messages.report_blocks.clear();
  messages.nacks.clear();
  messages.bitrate_limits.clear();
  messages.keyframe_requests.clear();
  messages.transport_feedback.clear();
  ByteReader reader(packet);
  do {
    const auto first_byte = reader.ReadInteger<uint8_t>();
    const auto type = static_cast<RtcpType>(reader.ReadInteger<uint8_t>());
    ByteView body = reader.ReadBytes(4 * reader.ReadInteger<uint16_t>());
    if (reader.HasFailed() || first_byte >> 6 != 2) return false;
    if (const bool has_padding = (first_byte & 0x20) != 0; has_padding) {
      if (body.empty() || body.back() > body.size()) return false;
      body = body.first(body.size() - body.back());
    }
    if (!ParseMessage(type, first_byte & 0x1f, body, messages)) return false;
  } while (!reader.GetRemaining().empty());
  return true;
}

}  // namespace ronde
