#pragma once

#include <string>

#include "rtc/rtp/packet_sink.h"
#include "rtc/rtp/rtcp_messages.h"
#include "rtc/rtp/transport_feedback.h"

namespace ronde {

// Combines RTCP messages into as few packets as possible. A packet starts with a report and a CNAME if it has
// reports, or if reduced-size RTCP was not negotiated. Add reports before feedback.
class RtcpWriter {
 public:
  static constexpr size_t kMaxPacketSize = 1200;

  RtcpWriter(uint32_t local_ssrc, std::string cname, bool is_reduced_size, PacketSink& sink);

  void AddSenderReport(const SenderReport& report);
  void AddReportBlocks(std::span<const ReportBlock> blocks);
  // `nack.sequence_numbers` is in ascending order, modulo 2^16.
  void AddNack(const Nack& nack);
  void AddPli(uint32_t media_ssrc);
  void AddFir(uint32_t media_ssrc);
  void AddTmmbn(const BitrateLimit& limit);
  void AddTransportFeedback(uint32_t media_ssrc, const TransportFeedback& feedback);

  // Sends about `size` bytes at once, in packets that end with an APP message (RFC 3550, section 6.7).
  void SendPadding(size_t size);

  // Makes `AddNack` do nothing.
  void DisableNack() { is_nack_enabled_ = false; }

  // Sends the messages that were added, if any.
  void Flush();

 private:
  void BeginMessage(RtcpType type, uint8_t count, uint32_t ssrc);
  void BeginFeedback(RtcpType type, uint8_t format, uint32_t media_ssrc);
  // Moves `message_` to the end of `section`.
  void FinishMessage(Bytes& section);

  uint32_t local_ssrc_;
  bool is_reduced_size_;
  bool is_nack_enabled_ = true;
  uint8_t next_fir_sequence_number_ = 0;
  PacketSink& sink_;
  Bytes empty_report_;
  Bytes source_description_;
  Bytes message_;
  Bytes reports_;
  Bytes feedback_;
};

}  // namespace ronde
