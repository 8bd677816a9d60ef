#include "rtc/rtp/video_receive_stream.h"

#include <algorithm>

#include "rtc/rtp/rtp_time.h"
#include "rtc/rtp/wraparound.h"

namespace ronde {
namespace {

// A longer delay avoids requests for reordered packets, and slows each recovery by as much.
constexpr TimeDelta kReorderDelay = 5ms;
// The same for a sender without retransmissions, where a request costs a keyframe.
constexpr TimeDelta kMaxReorderDelay = 30ms;
constexpr TimeDelta kGapCheckInterval = 15ms;
// No later packet reveals the loss of a frame's last packets if the stream then pauses, as a static screen
// does.
constexpr TimeDelta kTailLossDelay = 150ms;
// A sender's packet count may include retransmissions and padding, so it can overstate a loss.
constexpr int kMaxSuspectedPackets = 64;
constexpr TimeDelta kKeyframeNeededInterval = 500ms;

// Allows four retransmissions before frames of the higher temporal layers are given up.
TimeDelta GetSkipDelay(TimeDelta round_trip_time) {
  return std::clamp<TimeDelta>(4 * round_trip_time + 60ms, 100ms, 400ms);
}

// A keyframe costs every subscriber, so retransmission gets more time before one is requested.
TimeDelta GetKeyframeDelay(TimeDelta round_trip_time) {
  return std::clamp<TimeDelta>(4 * round_trip_time + 100ms, 400ms, 1s);
}

}  // namespace

void VideoReceiveStream::AddPacket(VideoPacket packet, FrameAssembler::Output& output) {
  suspected_loss_time_.reset();
  is_stalled_ = false;
  const bool is_first_packet = !highest_sequence_number_;
  if (is_first_packet) highest_sequence_number_ = packet.sequence_number;
  packet.sequence_number = UnwrapNear<16>(packet.sequence_number, *highest_sequence_number_);

  const std::optional<NackGenerator::Request> request = nack_generator_.RemovePacket(packet.sequence_number);
  if (request && request->attempt_count == 1 && packet.is_retransmission) {
    const TimeDelta sample = std::max(packet.arrival_time - request->last_attempt_time, TimeDelta::zero());
    round_trip_.from_retransmissions += (sample - round_trip_.from_retransmissions) / 4;
  }
  packet.is_retransmission |= request && request->attempt_count > 0;
  assembler_.AddPacket(packet, output);
  if (!sends_nack_ && !output.empty()) last_keyframe_needed_time_.reset();

  const int64_t next_number = assembler_.GetNextSequenceNumber();
  nack_generator_.RemovePacketsBefore(next_number);
  nack_generator_.AddMissingRange(
      is_first_packet ? next_number : std::max(next_number, *highest_sequence_number_ + 1),
      packet.sequence_number);
  highest_sequence_number_ = std::max(*highest_sequence_number_, packet.sequence_number);
  UpdateDeadline(packet.arrival_time, kReorderDelay);
}

void VideoReceiveStream::SuspectTailLoss(int packet_count, Timestamp now) {
  suspected_packet_count_ = std::min(packet_count, kMaxSuspectedPackets);
  suspected_loss_time_ = now;
  UpdateDeadline(now, kGapCheckInterval);
}

std::optional<Timestamp> VideoReceiveStream::GetTailLossTime() const {
  const std::optional<Timestamp> incomplete_time = assembler_.GetIncompleteFrameTime();
  return incomplete_time ? incomplete_time : suspected_loss_time_;
}

std::vector<uint16_t> VideoReceiveStream::HandleTimeout(Timestamp now, FrameAssembler::Output& output) {
  assembler_.SkipGaps(now, sends_nack_ ? GetSkipDelay(round_trip_.GetValue()) : kMaxReorderDelay, output);
  const int64_t next_number = assembler_.GetNextSequenceNumber();
  nack_generator_.RemovePacketsBefore(next_number);
  const std::optional<Timestamp> loss_time = GetTailLossTime();
  is_stalled_ = loss_time && now - *loss_time >= kTailLossDelay;
  if (is_stalled_)
    nack_generator_.AddMissingRange(next_number,
                                    next_number + (suspected_loss_time_ ? suspected_packet_count_ : 1));
  deadline_.reset();
  UpdateDeadline(now, kGapCheckInterval);
  if (!sends_nack_) return {};
  return nack_generator_.PollDueRequests(now, round_trip_.GetValue());
}

bool VideoReceiveStream::PollKeyframeNeeded(Timestamp now) {
  const std::optional<Timestamp> gap_time = assembler_.GetGapStartTime();
  const auto get_delay = [this] {
    return sends_nack_ ? GetKeyframeDelay(round_trip_.GetValue()) : kMaxReorderDelay;
  };
  // No later packet reveals that the last ones of a frame are lost if the stream then pauses.
  const bool has_lost_tail = !sends_nack_ && is_stalled_ && assembler_.GetIncompleteFrameTime();
  if (!assembler_.NeedsKeyframe() && !has_lost_tail && !(gap_time && now - *gap_time >= get_delay()))
    return false;
  if (last_keyframe_needed_time_ && now - *last_keyframe_needed_time_ < kKeyframeNeededInterval) return false;
  last_keyframe_needed_time_ = now;
  return true;
}

void VideoReceiveStream::UpdateDeadline(Timestamp now, TimeDelta gap_check_delay) {
  if (assembler_.GetGapStartTime()) {
    deadline_ = GetEarlierDeadline(deadline_, now + gap_check_delay);
    return;
  }
  const std::optional<Timestamp> loss_time = GetTailLossTime();
  deadline_.reset();
  if (loss_time && now - *loss_time < FrameAssembler::kMaxGapDuration)
    deadline_ = std::max(*loss_time + kTailLossDelay, now + kGapCheckInterval);
}

}  // namespace ronde
