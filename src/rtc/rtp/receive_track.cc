#include "rtc/rtp/receive_track.h"

#include <opus.h>

#include <algorithm>
#include <utility>

#include "base/prefetch.h"
#include "rtc/rtp/red_parser.h"
#include "rtc/rtp/rtp_time.h"

namespace ronde {
namespace {

// RED gives a block's timestamp, but not its sequence number (RFC 2198). That is known only if the block ends
// where the next one begins, so the last block that does not is removed with all before it.
void RemoveNonadjacentBlocks(Codec codec, RedBlocks& blocks) {
  const auto is_followed_by_gap = [codec](const RedBlock& next_block, const RedBlock& block) {
    const auto size = static_cast<opus_int32>(block.payload.size());
    // G.711 has one byte per tick.
    const int tick_count =
        codec == Codec::kOpus ? opus_packet_get_nb_samples(block.payload.data(), size, GetRtpClockRate(codec))
                              : size;
    return tick_count <= 0 || block.timestamp_offset - next_block.timestamp_offset != tick_count;
  };
  const auto first_block = std::adjacent_find(blocks.rbegin(), blocks.rend(), is_followed_by_gap);
  if (first_block != blocks.rend()) blocks.erase(blocks.begin(), std::prev(first_block.base()));
}

}  // namespace

ReceiveTrack::ReceiveTrack(int track_index, const RtpParameters& parameters, const RtpSessionOptions& options,
                           const RtpSessionCallbacks& callbacks, RoundTripEstimate& round_trip,
                           LossMeter& loss_meter, RtpCounters& counters)
    : track_index_(track_index),
      sends_nack_(parameters.sends_nack),
      parameters_(parameters.tracks[track_index]),
      options_(options),
      callbacks_(callbacks),
      round_trip_(round_trip),
      loss_meter_(loss_meter),
      counters_(counters),
      clock_rate_(GetRtpClockRate(parameters_)),
      capture_clock_(clock_rate_, options.get_wall_time),
      layers_(parameters_.layers.size()) {}

void ReceiveTrack::BindSsrc(int layer_index, uint32_t ssrc) {
  Layer& layer = layers_[layer_index];
  layer.ssrc = ssrc;
  layer.statistics.emplace(clock_rate_);
  layer.video.reset();
  if (parameters_.RepairsAudio())
    layer.audio_gaps = std::make_unique<AudioGapTracker>(parameters_.retransmits_audio);
  layer.held_packet.reset();
  layer.late_packets = {};
  layer.sender_report.reset();
  capture_clock_.ResetLayer(layer_index);
}

void ReceiveTrack::ReceivePacket(int layer_index, const RtpPacketView& packet, bool is_rtx,
                                 Timestamp arrival_time) {
  const RtpHeader& header = packet.header;
  Layer& layer = layers_[layer_index];
  if (is_rtx && packet.payload.empty()) return;  // A padding probe.
  const auto match = std::ranges::find_if(parameters_.formats, [&](const PayloadFormat& candidate) {
    return is_rtx ? candidate.rtx_payload_type == header.payload_type
                  : candidate.payload_type == header.payload_type;
  });
  const PayloadFormat* const format = match == parameters_.formats.end() ? nullptr : &*match;
  if (!layer.ssrc || (is_rtx && format == nullptr)) {
    ++counters_.unroutable_packets;
    return;
  }
  if (!is_rtx) {
    if (layer.statistics->IsOutOfSequence(header))
      return HandleSequenceJump(layer_index, packet, arrival_time);
    if (layer.statistics->GetSequenceStep(header) > 0) {
      layer.late_packets.HandleNewPacket();
    } else if (HandleLatePacket(layer_index, packet, arrival_time)) {
      return;
    }
  }
  parameters_.kind == MediaKind::kAudio
      ? ReceiveAudioPacket(layer_index, packet, format, arrival_time)
      : ReceiveVideoPacket(layer_index, packet, format, is_rtx, arrival_time);
}

void ReceiveTrack::HandleSequenceJump(int layer_index, const RtpPacketView& packet, Timestamp arrival_time) {
  constexpr TimeDelta kMaxPacketInterval = 2s;
  Layer& layer = layers_[layer_index];
  std::unique_ptr<HeldPacket> held = std::move(layer.held_packet);
  if (held &&
      static_cast<uint16_t>(held->packet.header.sequence_number + 1) == packet.header.sequence_number &&
      arrival_time - held->arrival_time < kMaxPacketInterval) {
    ++counters_.sequence_restarts;
    BindSsrc(layer_index, packet.header.ssrc);
    ReceivePacket(layer_index, held->packet, /*is_rtx=*/false, held->arrival_time);
    return ReceivePacket(layer_index, packet, /*is_rtx=*/false, arrival_time);
  }
  if (held) ++counters_.late_packets;
  layer.held_packet = HeldPacket::CopyPacket(packet, arrival_time);
}

bool ReceiveTrack::HandleLatePacket(int layer_index, const RtpPacketView& packet, Timestamp arrival_time) {
  const auto sequence = layers_[layer_index].late_packets.AddLatePacket(packet, arrival_time);
  if (sequence.empty()) return false;
  ++counters_.sequence_restarts;
  BindSsrc(layer_index, packet.header.ssrc);
  for (const auto& held : sequence)
    ReceivePacket(layer_index, held->packet, /*is_rtx=*/false, held->arrival_time);
  return true;
}

void ReceiveTrack::ReceiveAudioPacket(int layer_index, const RtpPacketView& packet,
                                      const PayloadFormat* format, Timestamp arrival_time) {
  const RtpHeader& header = packet.header;
  // A sender may switch to any negotiated codec at any time (RFC 3264, section 5.1).
  if (format != nullptr && GetRtpClockRate(format->codec) != clock_rate_) {
    clock_rate_ = GetRtpClockRate(format->codec);
    capture_clock_ = CaptureClock(clock_rate_, options_.get_wall_time);
    BindSsrc(layer_index, header.ssrc);
  }
  Layer& layer = layers_[layer_index];
  if (layer.audio_gaps) return ReceiveRepairableAudio(layer_index, packet, arrival_time);
  const int lost_packet_count = layer.statistics->GetSequenceStep(header) - 1;
  if (!RecordPacket(layer, header, arrival_time)) {
    ++counters_.late_packets;
    return;
  }
  if (!packet.payload.empty() && header.payload_type == parameters_.telephone_event_payload_type)
    return ReceiveTelephoneEvent(packet);
  DeliverAudio(layer_index, header, packet.payload, {lost_packet_count}, arrival_time);
}

void ReceiveTrack::ReceiveRepairableAudio(int layer_index, const RtpPacketView& packet,
                                          Timestamp arrival_time) {
  Layer& layer = layers_[layer_index];
  // Reports give the loss before repair, by which the sender chooses its redundancy.
  if (!parameters_.retransmits_audio || layer.statistics->GetSequenceStep(packet.header) > 0)
    RecordPacket(layer, packet.header, arrival_time);
  std::optional<RedBlocks> blocks =
      packet.header.payload_type == parameters_.red_payload_type && !packet.payload.empty()
          ? ParseRedPayload(packet.payload)
          : RedBlocks{{packet.header.payload_type, 0, packet.payload}};
  if (!blocks) {
    ++counters_.malformed_packets;
    return;
  }
  if (blocks->size() > 1) RemoveNonadjacentBlocks(parameters_.formats.front().codec, *blocks);
  bool is_needed = false;
  int distance = static_cast<int>(blocks->size());
  for (const RedBlock& block : *blocks) {
    --distance;
    RtpHeader header = packet.header;
    header.payload_type = block.payload_type;
    header.sequence_number -= distance;
    header.timestamp -= block.timestamp_offset;
    const auto arrival = layer.audio_gaps->AddPacket(header.sequence_number, distance, arrival_time);
    if (!arrival) continue;
    is_needed = true;
    if (arrival->repair_time > 0us) ++counters_.repaired_audio_packets;
    DeliverAudio(layer_index, header, block.payload, *arrival, arrival_time);
  }
  if (!is_needed) ++counters_.late_packets;
}

void ReceiveTrack::DeliverAudio(int layer_index, const RtpHeader& header, ByteView payload,
                                const AudioGapTracker::Arrival& arrival, Timestamp arrival_time) {
  if (payload.empty()) return;
  const auto format =
      std::ranges::find(parameters_.formats, header.payload_type, &PayloadFormat::payload_type);
  if (format == parameters_.formats.end()) {
    ++counters_.unroutable_packets;
    return;
  }
  if (!arrival.fills_gap) capture_clock_.RecordPacket(layer_index, header.timestamp, arrival_time);
  auto frame = std::make_shared<Frame>();
  frame->codec = format->codec;
  frame->audio_level = header.audio_level.value_or(kSilentAudioLevel);
  frame->payload.assign(payload.begin(), payload.end());
  DeliverFrame(layer_index, {.frame = std::move(frame),
                             .rtp_timestamp = header.timestamp,
                             .csrc = header.csrc,
                             .arrival_time = arrival_time,
                             .packet_count = 1,
                             .lacks_audio_level = !header.audio_level,
                             .lost_packet_count = arrival.lost_packet_count,
                             .sequence_number = header.sequence_number,
                             .fills_gap = arrival.fills_gap,
                             .repair_time = arrival.repair_time});
}

bool ReceiveTrack::RecordPacket(Layer& layer, const RtpHeader& header, Timestamp arrival_time) {
  if (const int step = layer.statistics->GetSequenceStep(header); step > 0) {
    loss_meter_.AddPackets(1, step - 1, arrival_time);
    if (parameters_.kind == MediaKind::kAudio) loss_meter_.AddAudioPacket(step - 1, arrival_time);
  }
  return layer.statistics->RecordPacket(header, arrival_time);
}

// All packets of one event have its start as their timestamp (RFC 4733, section 2.5.1.2). Some gateways give
// several events one timestamp, or advance it within an event.
//
//   | event:8 | E R volume:6 | duration:16 |
void ReceiveTrack::ReceiveTelephoneEvent(const RtpPacketView& packet) {
  constexpr std::string_view kKeys = "0123456789*#";
  // A larger step back restarts the sequence (RFC 3550, appendix A.1).
  constexpr uint16_t kMaxMisorder = 100;
  const RtpHeader& header = packet.header;
  ByteReader reader(packet.payload);
  const TelephoneEvent event{.ssrc = header.ssrc,
                             .sequence_number = header.sequence_number,
                             .timestamp = header.timestamp,
                             .code = reader.ReadInteger<uint8_t>(),
                             .has_ended = (reader.ReadInteger<uint8_t>() & 0x80) != 0,
                             .duration = reader.ReadInteger<uint16_t>()};
  bool is_new = true;
  if (last_event_ && last_event_->ssrc == event.ssrc) {
    const auto age = static_cast<uint16_t>(last_event_->sequence_number - event.sequence_number);
    if (age < kMaxMisorder) return;
    const uint32_t timestamp_step = event.timestamp - last_event_->timestamp;
    // An event cannot start within the previous one.
    is_new = event.code != last_event_->code || (last_event_->has_ended && !event.has_ended) ||
             timestamp_step > last_event_->duration || (header.has_marker && timestamp_step != 0);
  }
  last_event_ = event;
  if (is_new && event.code < kKeys.size() && callbacks_.on_telephone_event)
    callbacks_.on_telephone_event(kKeys[event.code]);
}

// A packet of an unknown payload type, such as a keep-alive (RFC 6263) or FEC, counts as padding: it has a
// sequence number, and must not look lost.
void ReceiveTrack::ReceiveVideoPacket(int layer_index, const RtpPacketView& packet,
                                      const PayloadFormat* format, bool is_rtx, Timestamp arrival_time) {
  const RtpHeader& header = packet.header;
  Layer& layer = layers_[layer_index];
  if (format == nullptr) ++counters_.unroutable_packets;
  const bool is_newest = !is_rtx && RecordPacket(layer, header, arrival_time);
  if (is_newest && format != nullptr && !packet.payload.empty())
    capture_clock_.RecordPacket(layer_index, header.timestamp, arrival_time);

  // An RTX payload starts with the original sequence number (RFC 4588, section 4).
  ByteReader reader(format != nullptr ? packet.payload : ByteView());
  const uint16_t sequence_number = is_rtx ? reader.ReadInteger<uint16_t>() : header.sequence_number;
  if (reader.HasFailed()) {
    ++counters_.malformed_packets;
    return;
  }
  if (!layer.video) {
    if (is_rtx) return;  // Nothing was requested yet, so this is redundant data that serves as a probe.
    layer.video = std::make_unique<VideoReceiveStream>(round_trip_, counters_, sends_nack_);
    layer.video->AddH264ParameterSets(parameters_.h264_parameter_sets);
  }
  layer.video->AddPacket({.sequence_number = sequence_number,
                          .rtp_timestamp = header.timestamp,
                          .has_marker = header.has_marker,
                          .is_retransmission = is_rtx,
                          .codec = format != nullptr ? format->codec : Codec{},
                          .csrc = header.csrc,
                          .arrival_time = arrival_time,
                          .payload = reader.GetRemaining(),
                          .dependency_descriptor = packet.dependency_descriptor,
                          .quarter_turn_count = header.quarter_turn_count},
                         assembled_frames_);
  DeliverVideoFrames(layer_index, arrival_time);
}

void ReceiveTrack::PrefetchLayer(int layer_index, int stage) const {
  if (stage == 0) return PrefetchObject(*this);
  if (stage == 1) {
    PrefetchObjects(parameters_.kind, parameters_.formats, layers_[layer_index].statistics);
    for (const Layer& layer : layers_) PrefetchObject(layer.video);
  } else if (stage == 2) {
    __builtin_prefetch(parameters_.formats.data());
    __builtin_prefetch(assembled_frames_.data());
    for (const Layer& layer : layers_) {
      if (layer.video) PrefetchObject(*layer.video);
    }
  } else if (const auto& video = layers_[layer_index].video) {
    video->PrefetchBuffers();
  }
}

void ReceiveTrack::ReceiveSenderReport(int layer_index, const SenderReport& report, Timestamp arrival_time) {
  Layer& layer = layers_[layer_index];
  const int32_t missing_count = layer.statistics->RecordSenderReport(report, arrival_time);
  if (missing_count > 0 && layer.video) layer.video->SuspectTailLoss(missing_count, arrival_time);
  // A sender without a wall clock reports zero (RFC 3550, section 6.4.1).
  if (report.ntp_time != 0) {
    layer.sender_report = report;
    delay_detector_.AddSenderReport(report.ntp_time, arrival_time);
  }
  capture_clock_.RecordSenderReport(layer_index, report, arrival_time);
}

void ReceiveTrack::AppendReportBlocks(Timestamp now, std::vector<ReportBlock>& blocks) {
  for (Layer& layer : layers_) {
    if (!layer.ssrc) continue;
    if (const auto block = layer.statistics->CreateReportBlock(*layer.ssrc, now)) blocks.push_back(*block);
  }
}

std::optional<Timestamp> ReceiveTrack::GetNextDeadline() const {
  std::optional<Timestamp> deadline;
  for (const Layer& layer : layers_) {
    if (layer.video) deadline = GetEarlierDeadline(deadline, layer.video->GetNextDeadline());
    if (layer.audio_gaps) deadline = GetEarlierDeadline(deadline, layer.audio_gaps->GetNextDeadline());
  }
  return deadline;
}

void ReceiveTrack::HandleTimeout(Timestamp now, RtcpWriter& writer) {
  for (int layer_index = 0; layer_index < std::ssize(layers_); ++layer_index) {
    Layer& layer = layers_[layer_index];
    if (layer.audio_gaps && layer.audio_gaps->GetNextDeadline().value_or(Timestamp::max()) <= now) {
      const Nack nack{*layer.ssrc, layer.audio_gaps->PollDueRequests(now, round_trip_.GetValue())};
      if (!nack.sequence_numbers.empty()) layer.late_packets.HandleNack(now);
      counters_.nacked_packets += nack.sequence_numbers.size();
      writer.AddNack(nack);
    }
    if (!layer.video || layer.video->GetNextDeadline().value_or(Timestamp::max()) > now) continue;
    const Nack nack{*layer.ssrc, layer.video->HandleTimeout(now, assembled_frames_)};
    if (!nack.sequence_numbers.empty()) layer.late_packets.HandleNack(now);
    counters_.nacked_packets += nack.sequence_numbers.size();
    writer.AddNack(nack);
    // A lost request costs a round trip, like a lost retransmission.
    if (options_.tolerates_loss && !nack.sequence_numbers.empty() && loss_meter_.GetLevel(now) > 0) {
      writer.Flush();
      writer.AddNack(nack);
    }
    DeliverVideoFrames(layer_index, now);
  }
}

void ReceiveTrack::DeliverVideoFrames(int layer_index, Timestamp now) {
  Layer& layer = layers_[layer_index];
  for (AssembledFrame& assembled : assembled_frames_) {
    Frame& frame = *assembled.received.frame;
    for (size_t index = 0; index < layers_.size(); ++index) {
      if (layers_[index].video && layers_[index].video->IsReceivingKeyframe())
        frame.incoming_keyframe_layers |= 1 << index;
    }
    if (assembled.layer_frames.empty()) {
      layer.reference_chain.LinkFrame(frame, assembled.is_layer_sync);
      DeliverFrame(layer_index, std::move(assembled.received));
    } else {
      DeliverSpatialLayers(layer_index, assembled);
    }
  }
  assembled_frames_.clear();
  if (layer.video->PollKeyframeNeeded(now) && callbacks_.on_keyframe_needed)
    callbacks_.on_keyframe_needed(track_index_, layer_index);
}

void ReceiveTrack::DeliverSpatialLayers(int layer_index, const AssembledFrame& picture) {
  std::optional<SpatialLayerSplitter>& splitter = layers_[layer_index].splitter;
  if (!splitter) splitter.emplace(parameters_.spatial_layer_count);
  ReceivedFrame received = picture.received;
  received.track_index = track_index_;
  AssignTimes(layer_index, received);
  const std::vector<std::shared_ptr<Frame>> frames =
      splitter->SplitPicture(*received.frame, picture.layer_frames);
  for (int index = 0; index < std::ssize(frames); ++index) {
    // A track has either several RTP streams or several spatial layers, so one term is zero.
    received.layer_index = layer_index + index;
    received.frame = frames[index];
    if (received.frame && callbacks_.on_frame) callbacks_.on_frame(received);
    if (splitter->NeedsKeyframe(index) && callbacks_.on_keyframe_needed)
      callbacks_.on_keyframe_needed(track_index_, received.layer_index);
  }
}

void ReceiveTrack::DeliverFrame(int layer_index, ReceivedFrame received) {
  received.track_index = track_index_;
  received.layer_index = layer_index;
  if (received.frame->profile != StreamProfile::kBaseline)
    received.rtp_timestamp = layers_[layer_index].decoding_clock.AddFrame(received.rtp_timestamp);
  AssignTimes(layer_index, received);
  if (callbacks_.on_frame) callbacks_.on_frame(std::move(received));
}

void ReceiveTrack::AssignTimes(int layer_index, ReceivedFrame& received) {
  received.frame->position.capture_time =
      received.fills_gap ? capture_clock_.GetEarlierCaptureTime(layer_index, received.rtp_timestamp)
                         : capture_clock_.AssignCaptureTime(layer_index, received.rtp_timestamp);
  if (parameters_.kind == MediaKind::kVideo) {
    CaptureTime& capture_time = received.frame->position.capture_time;
    capture_time += layers_[layer_index].clock_corrector.AddFrame(received.rtp_timestamp, capture_time,
                                                                  received.arrival_time);
    received.frame->is_delayed = delay_detector_.AddFrame(capture_time, received.arrival_time);
    // A viewer cannot tell which frames were retransmitted on this hop, and so adds their mean delay by
    // itself.
    constexpr TimeDelta kMaxSourceDelay = 280ms;
    if (sends_nack_)
      received.frame->repair_delay = std::min(
          loss_meter_.GetRepairDelay(round_trip_.GetValue(), received.arrival_time), kMaxSourceDelay);
  }
  if (const std::optional<SenderReport>& report = layers_[layer_index].sender_report) {
    received.sender_time =
        SubtractNtp(report->ntp_time, 0) +
        ConvertFromRtpTicks(static_cast<int32_t>(received.rtp_timestamp - report->rtp_timestamp),
                            clock_rate_);
  }
}

}  // namespace ronde
