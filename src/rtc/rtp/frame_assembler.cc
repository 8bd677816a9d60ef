#include "rtc/rtp/frame_assembler.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"
#include "rtc/rtp/rtp_parameters.h"

namespace ronde {
namespace {

// Past either limit, the oldest gap is skipped.
constexpr size_t kMaxBufferedPackets = 4096;
constexpr size_t kMaxBufferedBytes = 2 * kMaxFrameSize;
// If a stream starts inside a frame, this many earlier packets count as missing, so that retransmission can
// complete the first keyframe.
constexpr int64_t kInitialLookbackPackets = 16;

}  // namespace

// To the depacketizer, they are an access unit without a picture.
void FrameAssembler::AddH264ParameterSets(ByteView units) {
  if (units.empty()) return;
  Frame frame{.codec = Codec::kH264, .payload = {units.begin(), units.end()}};
  GetDepacketizer(Codec::kH264).FinishFrame(frame);
}

void FrameAssembler::AddPacket(const VideoPacket& packet, Output& output) {
  std::optional<PayloadDescriptor> descriptor;
  if (!packet.payload.empty()) {
    descriptor = GetDepacketizer(packet.codec).ParsePayload(packet.payload);
    if (!descriptor) ++counters_.malformed_packets;
  }
  if (!decoded_codec_ && packet.has_marker &&
      ComputeInitialDelay(packet.rtp_timestamp, packet.arrival_time) == 0us)
    fastest_initial_frame_ = {packet.rtp_timestamp, packet.arrival_time};
  if (!next_sequence_number_) {
    const bool is_inside_frame = descriptor && !descriptor->is_frame_start;
    next_sequence_number_ = packet.sequence_number - (is_inside_frame ? kInitialLookbackPackets : 0);
  }
  if (packet.sequence_number == *next_sequence_number_) {
    ConsumePacket(packet, descriptor, output);
    ConsumeBufferedPackets(packet.is_retransmission, output);
    return;
  }
  if (packet.sequence_number < *next_sequence_number_ || buffered_packets_.contains(packet.sequence_number)) {
    ++counters_.late_packets;
    return;
  }
  BufferedPacket& buffered = buffered_packets_[packet.sequence_number];
  buffered = {packet, descriptor, Bytes(packet.payload.begin(), packet.payload.end())};
  AppendBytes(buffered.storage, packet.dependency_descriptor);
  buffered.packet.payload = ByteView(buffered.storage).first(packet.payload.size());
  buffered.packet.dependency_descriptor = ByteView(buffered.storage).subspan(packet.payload.size());
  buffered_byte_count_ += buffered.storage.size();
  while (buffered_packets_.size() > kMaxBufferedPackets || buffered_byte_count_ > kMaxBufferedBytes)
    SkipTo(buffered_packets_.begin()->first, output);
}

void FrameAssembler::PrefetchBuffers() const {
  constexpr size_t kTypicalPayloadSize = 1024;
  if (decoded_codec_) __builtin_prefetch(depacketizers_[ToInteger(*decoded_codec_)].get());
  const size_t offset = partial_frame_ ? bitstream_.size() : 0;
  PrefetchBytes(std::as_bytes(
      std::span(bitstream_.data() + offset, std::min(bitstream_.capacity() - offset, kTypicalPayloadSize))));
}

void FrameAssembler::SkipGaps(Timestamp now, TimeDelta skip_delay, Output& output) {
  while (const std::optional<Timestamp> start_time = GetGapStartTime()) {
    const TimeDelta duration = now - *start_time;
    std::optional<int64_t> target = FindDecodableFrame(duration < skip_delay);
    if (!target && duration < kMaxGapDuration) return;
    // One scan covers all expired gaps, which keeps this loop linear.
    if (!target) {
      target = buffered_packets_.begin()->first;
      for (const auto& [sequence_number, buffered] : buffered_packets_) {
        if (now - buffered.packet.arrival_time < kMaxGapDuration) break;
        target = sequence_number;
      }
    }
    SkipTo(*target, output);
  }
  if (has_early_markers_ && partial_frame_ && is_at_frame_boundary_ &&
      now - partial_frame_->received.arrival_time >= kEarlyMarkerTimeout)
    FinishFrame(output);
}

std::optional<Timestamp> FrameAssembler::GetGapStartTime() const {
  if (buffered_packets_.empty()) return std::nullopt;
  return buffered_packets_.begin()->second.packet.arrival_time;
}

std::optional<Timestamp> FrameAssembler::GetIncompleteFrameTime() const {
  if (!partial_frame_ || !buffered_packets_.empty()) return std::nullopt;
  return partial_frame_->received.arrival_time;
}

Depacketizer& FrameAssembler::GetDepacketizer(Codec codec) {
  std::unique_ptr<Depacketizer>& depacketizer = depacketizers_.at(ToInteger(codec));
  if (!depacketizer) depacketizer = CreateDepacketizer(codec);
  return *depacketizer;
}

void FrameAssembler::ConsumePacket(const VideoPacket& packet,
                                   const std::optional<PayloadDescriptor>& descriptor, Output& output) {
  next_sequence_number_ = packet.sequence_number + 1;
  if (packet.payload.empty()) {
    // An H.264 sender may put the marker on a last packet that has only padding.
    if (packet.has_marker && partial_frame_ && partial_frame_->codec == Codec::kH264 &&
        partial_frame_->received.rtp_timestamp == packet.rtp_timestamp && packet.codec == Codec::kH264) {
      FinishFrame(output);
      is_at_frame_boundary_ = true;
    }
    return;
  }
  const bool is_h264 = packet.codec == Codec::kH264;
  if (is_h264 && descriptor && finished_frame_ && finished_frame_->rtp_timestamp == packet.rtp_timestamp)
    ResumeFinishedFrame(packet, *descriptor);
  // A sender's RTP clock can be constant.
  if (partial_frame_ &&
      (partial_frame_->received.rtp_timestamp != packet.rtp_timestamp ||
       (is_at_frame_boundary_ && partial_frame_->has_picture && descriptor && descriptor->starts_picture))) {
    // An H.264 sender may omit the marker (RFC 6184, section 5.1). In another format, the sender discarded
    // the rest of the frame before it numbered the packets, as libwebrtc does when it stops a layer.
    if (partial_frame_->codec == Codec::kH264) {
      FinishFrame(output);
    } else {
      ++counters_.truncated_frames;
      DiscardFrame();
    }
    is_at_frame_boundary_ = true;
  }
  const bool follows_frame_end = std::exchange(is_at_frame_boundary_, packet.has_marker);
  if (!descriptor) return DiscardFrame();
  if (!partial_frame_) {
    if (!follows_frame_end && !descriptor->is_frame_start) return DiscardFrame();
    if (has_early_markers_ && descriptor->continues_picture) return DiscardFrame();
    // A keyframe is several times the size of the frames that follow.
    if (finished_frame_ && finished_frame_->is_keyframe) bitstream_ = Bytes();
    partial_frame_ = {
        packet.codec, *descriptor, {.rtp_timestamp = packet.rtp_timestamp, .csrc = packet.csrc}};
    bitstream_.clear();
  }
  finished_frame_.reset();
  Depacketizer& depacketizer = GetDepacketizer(packet.codec);
  if (!packet.dependency_descriptor.empty())
    depacketizer.ReadDependencyDescriptor(packet.dependency_descriptor);
  if (packet.codec != partial_frame_->codec ||
      !depacketizer.AppendPayload(packet.payload, *descriptor, bitstream_) ||
      bitstream_.size() > kMaxFrameSize) {
    ++counters_.malformed_frames;
    return DiscardFrame();
  }
  partial_frame_->descriptor.is_keyframe |= descriptor->is_keyframe;
  ReceivedFrame& received = partial_frame_->received;
  received.arrival_time = std::max(received.arrival_time, packet.arrival_time);
  received.was_retransmitted |= packet.is_retransmission;
  ++received.packet_count;
  if (packet.quarter_turn_count) partial_frame_->quarter_turn_count = packet.quarter_turn_count;
  partial_frame_->has_picture |= descriptor->has_slice;
  // A marker cannot end a frame inside a fragmented unit.
  has_early_markers_ |= packet.has_marker && descriptor->ends_inside_unit;
  if (packet.has_marker && !(is_h264 && has_early_markers_)) FinishFrame(output);
}

void FrameAssembler::ResumeFinishedFrame(const VideoPacket& packet, const PayloadDescriptor& descriptor) {
  if (finished_frame_->has_picture) {
    if (!descriptor.continues_picture) return;
    has_early_markers_ = true;
    // The receivers have a part of the picture. Only a keyframe can be decoded a second time.
    if (!finished_frame_->is_keyframe) return loss_filter_.RecordMissingReference();
  }
  partial_frame_ = {.codec = packet.codec,
                    .descriptor = descriptor,
                    .received = {.rtp_timestamp = packet.rtp_timestamp, .csrc = packet.csrc},
                    .has_picture = finished_frame_->has_picture};
}

void FrameAssembler::ConsumeBufferedPackets(bool was_delayed_by_loss, Output& output) {
  while (!buffered_packets_.empty() && buffered_packets_.begin()->first <= *next_sequence_number_) {
    auto node = buffered_packets_.extract(buffered_packets_.begin());
    BufferedPacket& buffered = node.mapped();
    buffered_byte_count_ -= buffered.storage.size();
    if (node.key() < *next_sequence_number_) continue;
    buffered.packet.is_retransmission |= was_delayed_by_loss;
    ConsumePacket(buffered.packet, buffered.descriptor, output);
  }
}

void FrameAssembler::FinishFrame(Output& output) {
  auto frame = std::make_shared<Frame>();
  frame->codec = partial_frame_->codec;
  frame->payload = bitstream_;
  Depacketizer& depacketizer = GetDepacketizer(frame->codec);
  const FrameStatus status = depacketizer.FinishFrame(*frame);
  const bool lacks_codec_keyframe =
      status == FrameStatus::kComplete && !frame->is_keyframe && decoded_codec_ != frame->codec;
  if (status == FrameStatus::kMalformed || lacks_codec_keyframe || frame->payload.size() > kMaxFrameSize) {
    ++(lacks_codec_keyframe ? counters_.undecodable_frames : counters_.malformed_frames);
    loss_filter_ = {};
    return DiscardFrame();
  }
  PartialFrame partial = *std::exchange(partial_frame_, std::nullopt);
  finished_frame_ = {partial.received.rtp_timestamp, status != FrameStatus::kNoPicture, frame->is_keyframe};
  if (status == FrameStatus::kNoPicture) return;

  if (depacketizer.IsReferenceMissing()) loss_filter_.RecordMissingReference();
  partial.descriptor.is_keyframe = frame->is_keyframe;
  if (frame->is_keyframe) {
    partial.descriptor.temporal_layer = 0;
    if (frame->refresh == Refresh::kGradual && loss_filter_.HasLoss())
      frame->refresh = Refresh::kGradualAfterLoss;
    if (!std::exchange(decoded_codec_, frame->codec))
      partial.received.initial_delay =
          ComputeInitialDelay(partial.received.rtp_timestamp, partial.received.arrival_time);
  }
  if (frame->is_keyframe || partial.quarter_turn_count)
    rotation_ = 90 * partial.quarter_turn_count.value_or(0);
  frame->rotation = rotation_;
  const bool is_decodable = loss_filter_.AcceptFrame(partial.descriptor, partial.received.rtp_timestamp);
  needs_keyframe_ = loss_filter_.IsBaseLayerBroken();
  if (!is_decodable) {
    ++counters_.undecodable_frames;
    return;
  }
  frame->temporal_layer = partial.descriptor.temporal_layer;
  partial.received.frame = std::move(frame);
  const std::span<const LayerFrame> layer_frames = depacketizer.GetLayerFrames();
  output.push_back({std::move(partial.received),
                    partial.descriptor.is_layer_sync,
                    {layer_frames.begin(), layer_frames.end()}});
}

TimeDelta FrameAssembler::ComputeInitialDelay(uint32_t rtp_timestamp, Timestamp arrival_time) const {
  if (!fastest_initial_frame_) return 0us;
  const TimeDelta capture_interval = TimeDelta(1s) *
                                     static_cast<int32_t>(rtp_timestamp - fastest_initial_frame_->first) /
                                     GetRtpClockRate(MediaKind::kVideo);
  const TimeDelta delay = arrival_time - fastest_initial_frame_->second - capture_interval;
  // A larger one is a step of the sender's RTP clock.
  return delay > kMaxGapDuration ? 0us : std::max(0us, delay);
}

void FrameAssembler::DiscardFrame() {
  partial_frame_.reset();
  finished_frame_.reset();
  loss_filter_.RecordGap();
  needs_keyframe_ = loss_filter_.IsBaseLayerBroken();
}

void FrameAssembler::SkipTo(int64_t sequence_number, Output& output) {
  ++counters_.unrecovered_gaps;
  DiscardFrame();
  const auto previous = buffered_packets_.find(sequence_number - 1);
  is_at_frame_boundary_ = previous != buffered_packets_.end() && previous->second.packet.has_marker;
  next_sequence_number_ = sequence_number;
  ConsumeBufferedPackets(/*was_delayed_by_loss=*/true, output);
}

std::optional<int64_t> FrameAssembler::FindDecodableFrame(bool is_keyframe_required) const {
  const VideoPacket* first_packet = nullptr;
  PayloadDescriptor frame_descriptor;
  int64_t expected_number = 0;
  bool follows_frame_end = false;
  for (const auto& [sequence_number, buffered] : buffered_packets_) {
    const VideoPacket& packet = buffered.packet;
    if (std::exchange(expected_number, sequence_number + 1) != sequence_number) {
      first_packet = nullptr;
      follows_frame_end = false;
    }
    if (packet.payload.empty()) continue;
    // An H.264 packet need not show that it starts a frame.
    const bool is_h264_start =
        std::exchange(follows_frame_end, packet.has_marker) && packet.codec == Codec::kH264 &&
        !(has_early_markers_ && buffered.descriptor && buffered.descriptor->continues_picture);
    if (!buffered.descriptor || (first_packet && first_packet->rtp_timestamp != packet.rtp_timestamp))
      first_packet = nullptr;
    if (!first_packet) {
      if (!buffered.descriptor || !(buffered.descriptor->is_frame_start || is_h264_start)) continue;
      first_packet = &packet;
      frame_descriptor = *buffered.descriptor;
    }
    frame_descriptor.is_keyframe |= buffered.descriptor->is_keyframe;
    if (!packet.has_marker) continue;

    LossFilter trial_filter = loss_filter_;
    trial_filter.RecordGap();
    if (frame_descriptor.is_keyframe ||
        (!is_keyframe_required && trial_filter.AcceptFrame(frame_descriptor, packet.rtp_timestamp))) {
      return first_packet->sequence_number;
    }
    first_packet = nullptr;
  }
  return std::nullopt;
}

}  // namespace ronde
