#pragma once

#include "rtc/rtp/frame_assembler.h"
#include "rtc/rtp/nack_generator.h"

namespace ronde {

// The round-trip time that loss recovery assumes.
struct RoundTripEstimate {
  TimeDelta GetValue() const { return from_reports.value_or(from_retransmissions); }

  std::optional<TimeDelta> from_reports;
  // For an endpoint that sends no media, and so gets no receiver reports.
  TimeDelta from_retransmissions = 100ms;
};

// Loss recovery for one received video SSRC: retransmission first, then skipping frames, then a keyframe.
class VideoReceiveStream {
 public:
  // Without `sends_nack`, a missing packet is awaited only as long as reordering can delay it.
  VideoReceiveStream(RoundTripEstimate& round_trip, RtpCounters& counters, bool sends_nack)
      : round_trip_(round_trip), assembler_(counters), sends_nack_(sends_nack) {}

  void AddH264ParameterSets(ByteView units) { assembler_.AddH264ParameterSets(units); }

  // `packet.sequence_number` is the 16-bit value.
  void AddPacket(VideoPacket packet, FrameAssembler::Output& output);

  // For evidence that `packet_count` packets are missing. If the stream stays silent, they are requested as
  // its next packets, because a whole frame may have been lost before a pause.
  void SuspectTailLoss(int packet_count, Timestamp now);

  std::optional<Timestamp> GetNextDeadline() const { return deadline_; }
  // Returns the sequence numbers to request.
  std::vector<uint16_t> HandleTimeout(Timestamp now, FrameAssembler::Output& output);

  // Returns true if a keyframe should be requested now; at most twice a second for one loss.
  bool PollKeyframeNeeded(Timestamp now);
  void PrefetchBuffers() const { assembler_.PrefetchBuffers(); }
  bool IsReceivingKeyframe() const { return assembler_.IsReceivingKeyframe(); }
  // True while the packets of a keyframe keep arriving, with none missing.
  bool IsKeyframeProgressing() const {
    return IsReceivingKeyframe() && !assembler_.GetGapStartTime() && !is_stalled_;
  }

 private:
  // Since when packets after the highest received one may be missing.
  std::optional<Timestamp> GetTailLossTime() const;
  void UpdateDeadline(Timestamp now, TimeDelta gap_check_delay);

  RoundTripEstimate& round_trip_;
  FrameAssembler assembler_;
  const bool sends_nack_;
  NackGenerator nack_generator_;
  std::optional<int64_t> highest_sequence_number_;
  std::optional<Timestamp> deadline_;
  std::optional<Timestamp> suspected_loss_time_;  // Reset by any packet.
  int suspected_packet_count_ = 0;
  bool is_stalled_ = false;  // A tail loss has been assumed since the latest packet.
  std::optional<Timestamp> last_keyframe_needed_time_;
};

}  // namespace ronde
