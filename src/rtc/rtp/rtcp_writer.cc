#include "rtc/rtp/rtcp_writer.h"

#include <algorithm>

namespace ronde {
namespace {

constexpr size_t kMaxBlocksPerReport = 31;
constexpr size_t kMaxNackMessageSize = 800;
constexpr size_t kMaxCnameSize = 255;
constexpr uint8_t kCnameItemType = 1;

}  // namespace

RtcpWriter::RtcpWriter(uint32_t local_ssrc, std::string cname, bool is_reduced_size, PacketSink& sink)
    : local_ssrc_(local_ssrc), is_reduced_size_(is_reduced_size), sink_(sink) {
  BeginMessage(RtcpType::kReceiverReport, 0, local_ssrc_);
  FinishMessage(empty_report_);

  cname.resize(std::min(cname.size(), kMaxCnameSize));
  BeginMessage(RtcpType::kSourceDescription, 1, local_ssrc_);
  message_.push_back(kCnameItemType);
  message_.push_back(cname.size());
  AppendBytes(message_, AsBytes(cname));
  message_.push_back(0);  // Ends the item list.
  FinishMessage(source_description_);
}

void RtcpWriter::AddSenderReport(const SenderReport& report) {
  BeginMessage(RtcpType::kSenderReport, 0, report.ssrc);
  AppendBigEndian(message_, report.ntp_time);
  AppendBigEndian(message_, report.rtp_timestamp);
  AppendBigEndian(message_, report.packet_count);
  AppendBigEndian(message_, report.payload_byte_count);
  FinishMessage(reports_);
}

void RtcpWriter::AddReportBlocks(std::span<const ReportBlock> blocks) {
  while (!blocks.empty()) {
    const size_t block_count = std::min(blocks.size(), kMaxBlocksPerReport);
    BeginMessage(RtcpType::kReceiverReport, block_count, local_ssrc_);
    for (const ReportBlock& block : blocks.first(block_count)) {
      AppendBigEndian(message_, block.ssrc);
      message_.push_back(block.fraction_lost);
      AppendBigEndian<int32_t, 3>(message_, block.cumulative_lost);
      AppendBigEndian(message_, block.highest_sequence_number);
      AppendBigEndian(message_, block.jitter);
      AppendBigEndian(message_, block.last_sender_report);
      AppendBigEndian(message_, block.delay_since_sender_report);
    }
    FinishMessage(reports_);
    blocks = blocks.subspan(block_count);
  }
}

void RtcpWriter::AddNack(const Nack& nack) {
  if (!is_nack_enabled_) return;
  auto next = nack.sequence_numbers.begin();
  const auto end = nack.sequence_numbers.end();
  while (next != end) {
    BeginFeedback(RtcpType::kTransportLayerFeedback, kNackFormat, nack.ssrc);
    while (next != end && message_.size() < kMaxNackMessageSize) {
      const uint16_t first_number = *next++;
      uint16_t mask = 0;
      for (; next != end; ++next) {
        const uint16_t bit_index = *next - first_number - 1;
        if (bit_index >= 16) break;
        mask |= 1 << bit_index;
      }
      AppendBigEndian(message_, first_number);
      AppendBigEndian(message_, mask);
    }
    FinishMessage(feedback_);
  }
}

void RtcpWriter::AddPli(uint32_t media_ssrc) {
  BeginFeedback(RtcpType::kPayloadSpecificFeedback, kPliFormat, media_ssrc);
  FinishMessage(feedback_);
}

void RtcpWriter::AddFir(uint32_t media_ssrc) {
  BeginFeedback(RtcpType::kPayloadSpecificFeedback, kFirFormat, 0);
  AppendBigEndian(message_, media_ssrc);
  message_.push_back(next_fir_sequence_number_++);
  FinishMessage(feedback_);
}

void RtcpWriter::AddTmmbn(const BitrateLimit& limit) {
  BeginFeedback(RtcpType::kTransportLayerFeedback, kTmmbnFormat, 0);
  AppendBigEndian(message_, limit.requester_ssrc);
  AppendBigEndian(message_, limit.encoded_limit);
  FinishMessage(feedback_);
}

void RtcpWriter::AddTransportFeedback(uint32_t media_ssrc, const TransportFeedback& feedback) {
  BeginFeedback(RtcpType::kTransportLayerFeedback, kTransportFeedbackFormat, media_ssrc);
  AppendTransportFeedback(message_, feedback);
  FinishMessage(feedback_);
}

void RtcpWriter::SendPadding(size_t size) {
  Flush();
  const size_t packet_count = (size + kMaxPacketSize - 1) / kMaxPacketSize;
  const size_t prefix_size = empty_report_.size() + source_description_.size();
  for (size_t index = 0; index < packet_count; ++index) {
    reports_ = empty_report_;
    BeginMessage(RtcpType::kApplication, 0, local_ssrc_);
    AppendBytes(message_, AsBytes(std::string_view("PADD")));
    message_.resize(std::max(size / packet_count, prefix_size + message_.size()) - prefix_size);
    FinishMessage(feedback_);
    Flush();
  }
}

void RtcpWriter::Flush() {
  if (reports_.empty() && feedback_.empty()) return;
  if (reports_.empty() && !is_reduced_size_) reports_ = empty_report_;
  if (!reports_.empty()) AppendBytes(reports_, source_description_);
  AppendBytes(reports_, feedback_);
  sink_.SendRtcpPacket(reports_);
  reports_.clear();
  feedback_.clear();
}

void RtcpWriter::BeginMessage(RtcpType type, uint8_t count, uint32_t ssrc) {
  message_.assign({static_cast<uint8_t>(0x80 | count), static_cast<uint8_t>(type), 0, 0});
  AppendBigEndian(message_, ssrc);
}

void RtcpWriter::BeginFeedback(RtcpType type, uint8_t format, uint32_t media_ssrc) {
  BeginMessage(type, format, local_ssrc_);
  AppendBigEndian(message_, media_ssrc);
}

void RtcpWriter::FinishMessage(Bytes& section) {
  const size_t word_count = (message_.size() + 3) / 4;
  message_.resize(4 * word_count);
  StoreBigEndian<uint16_t>(&message_[2], word_count - 1);
  const size_t prefix_size = empty_report_.size() + source_description_.size();
  if (prefix_size + reports_.size() + feedback_.size() + message_.size() > kMaxPacketSize) Flush();
  AppendBytes(section, message_);
}

}  // namespace ronde
