#include "tools/loadgen/video_sender.h"

#include <algorithm>
#include <ranges>

namespace ronde::tools {
namespace {

// Covers the time that a frame spends in the pacer and on the link, and in which it can be retransmitted.
constexpr size_t kRecentFrameCapacity = 256;
constexpr size_t kRtpHeaderSize = 12;
// Outside the media sample, so that a keyframe fits one packet.
constexpr DataRate kThinnedBitrate = DataRate::FromKbps(6);

}  // namespace

VideoSender::VideoSender(Scheduler& scheduler, const RunClock& clock, ClientHistory& history, Config config)
    : clock_(clock),
      history_(history),
      config_(std::move(config)),
      first_capture_time_(clock.GetNow()),
      timer_(scheduler, [this] { CaptureFrame(); }) {
  for (VideoFormat format : config_.formats) {
    if (!history.has_media) format.bitrate = kThinnedBitrate;
    layers_.push_back({SyntheticVideoStream(config_.codec, format, scheduler.GenerateRandom()),
                       static_cast<uint32_t>(scheduler.GenerateRandom())});
    if (history.has_media && !config_.clips.empty())
      layers_.back().stream = FootageStream(config_.codec, format, *config_.clips[layers_.size() - 1]);
  }
}

void VideoSender::StartSending(MediaConnection& connection, ParticipantId participant_id) {
  connection_ = &connection;
  participant_id_ = participant_id;
  for (size_t layer_index = 0; layer_index < layers_.size(); ++layer_index) {
    layers_[layer_index].parameters =
        connection.GetParameters().tracks[config_.track_index].layers[layer_index];
    layers_[layer_index].keyframe_time = RunTime::min();
  }
  ScheduleCapture();
}

void VideoSender::ScheduleCapture() {
  while (GetCaptureTime() < clock_.GetNow()) ++frame_index_;
  timer_.StartAt(clock_.ToTimestamp(GetCaptureTime()));
}

void VideoSender::StopSending() {
  timer_.Stop();
  connection_ = nullptr;
  for (Layer& layer : layers_) layer.is_active = true;
}

void VideoSender::SetConditions(const SenderConditions& conditions) {
  earlier_clock_drift_ = GetClockDrift(clock_.GetNow());
  conditions_time_ = clock_.GetNow();
  conditions_ = conditions;
}

TimeDelta VideoSender::GetClockDrift(RunTime time) const {
  return earlier_clock_drift_ +
         std::chrono::round<TimeDelta>((time - conditions_time_) * (conditions_.clock_rate - 1));
}

// A static screen encodes a picture only for a new slide or a keyframe.
bool VideoSender::HasNewPicture() const {
  return !config_.slide_interval ||
         (GetCaptureTime() - first_capture_time_) % *config_.slide_interval <
             TimeDelta(1s) / GetFrameRate() ||
         std::ranges::any_of(
             layers_, [this](const Layer& layer) { return layer.is_active && IsKeyframeDue(layer); });
}

void VideoSender::SetActiveLayers(const std::vector<bool>& active_layers) {
  for (size_t layer_index = 0; layer_index < std::min(layers_.size(), active_layers.size()); ++layer_index) {
    layers_[layer_index].is_active = active_layers[layer_index];
  }
}

void VideoSender::SetH264Requested(bool is_requested) {
  const Codec codec = is_requested && config_.kind == SourceKind::kCamera ? Codec::kH264 : config_.codec;
  if (std::exchange(codec_, codec) == codec) return;
  for (Layer& layer : layers_) {
    if (auto* stream = std::get_if<SyntheticVideoStream>(&layer.stream)) {
      stream->SetCodec(codec);
      layer.keyframe_time = RunTime::min();
    }
  }
  if (!history_.has_media && connection_ != nullptr) ScheduleCapture();
}

void VideoSender::HandleKeyframeRequest(int layer_index) {
  const RunTime now = clock_.GetNow();
  history_.keyframe_requests.push_back({now, config_.kind, static_cast<uint8_t>(layer_index)});
  if (conditions_.keyframe_interval && history_.has_media) return;
  Layer& layer = layers_.at(layer_index);
  layer.keyframe_time =
      std::min(layer.keyframe_time.value_or(RunTime::max()), now + TimeDelta(1s) / GetFrameRate());
  if (!history_.has_media && connection_ != nullptr) ScheduleCapture();
}

void VideoSender::CaptureFrame() {
  for (Layer& layer : layers_) {
    if (conditions_.keyframe_interval && !layer.keyframe_time)
      layer.keyframe_time = layer.last_keyframe_time + *conditions_.keyframe_interval;
  }
  const bool has_picture = history_.has_media && HasNewPicture();
  for (int layer_index = 0; layer_index < std::ssize(layers_); ++layer_index) {
    const Layer& layer = layers_[layer_index];
    if (GetCaptureTime() < layer.pause_end_time) continue;
    if (layer.is_active && (has_picture || IsKeyframeDue(layer))) SendLayerFrame(layer_index);
  }
  ++frame_index_;
  const auto needs_keyframe = [](const Layer& layer) { return layer.is_active && layer.keyframe_time; };
  if (history_.has_media || std::ranges::any_of(layers_, needs_keyframe))
    timer_.StartAt(clock_.ToTimestamp(GetCaptureTime()));
}

void VideoSender::SendLayerFrame(int layer_index) {
  Layer& layer = layers_[layer_index];
  const FrameStamp stamp{.source = {participant_id_, config_.kind},
                         .layer_index = static_cast<uint8_t>(layer_index),
                         .capture_time = GetCaptureTime()};
  const bool is_keyframe_due = IsKeyframeDue(layer);
  const auto frame = std::make_shared<const Frame>(
      std::visit([&](auto& stream) { return stream.GenerateFrame(stamp, is_keyframe_due); }, layer.stream));
  if (is_keyframe_due) layer.keyframe_time.reset();
  if (frame->is_keyframe) layer.last_keyframe_time = stamp.capture_time;

  const uint32_t rtp_timestamp =
      layer.rtp_offset +
      static_cast<uint32_t>(frame_index_ * GetRtpClockRate(MediaKind::kVideo) / GetFrameRate() +
                            GetClockDrift(stamp.capture_time) * GetRtpClockRate(MediaKind::kVideo) / 1s);
  if (layer.recent_frames.size() == kRecentFrameCapacity) layer.recent_frames.pop_front();
  layer.recent_frames.push_back({rtp_timestamp, history_.sent_frames.size()});
  history_.sent_frames.push_back({.capture_time = stamp.capture_time,
                                  .source_kind = config_.kind,
                                  .layer_index = stamp.layer_index,
                                  .is_keyframe = frame->is_keyframe});
  // Later frames would reference the one that the full pacer dropped.
  if (!connection_->SendFrame(config_.track_index, layer_index, frame, rtp_timestamp)) {
    layer.keyframe_time = RunTime::min();
    // If the last keyframe has just filled the pacer, each further one would too, and no other frame would
    // fit.
    constexpr TimeDelta kPacerDrainDuration = 500ms;
    if (!frame->is_keyframe && stamp.capture_time - layer.last_keyframe_time < kPacerDrainDuration)
      layer.pause_end_time = stamp.capture_time + kPacerDrainDuration;
  }
}

// See RFC 3550, section 5.1 for the header, and RFC 5761, section 4 for the packet types of RTCP.
void VideoSender::ObserveSentDatagram(ByteView datagram) {
  if (datagram.size() < kRtpHeaderSize) return;
  const bool is_rtp_without_padding =
      (datagram[0] & 0xe0) == 0x80 && (datagram[1] < 192 || datagram[1] > 223);
  if (!is_rtp_without_padding) return;
  const bool is_last_packet = (datagram[1] & 0x80) != 0;
  const auto rtp_timestamp = LoadBigEndian<uint32_t>(&datagram[4]);
  const auto ssrc = LoadBigEndian<uint32_t>(&datagram[8]);
  for (const Layer& layer : layers_) {
    const bool is_retransmission = layer.parameters.rtx_ssrc == ssrc;
    if (!is_retransmission && (layer.parameters.ssrc != ssrc || !is_last_packet)) continue;
    const auto newest_first = layer.recent_frames | std::views::reverse;
    const auto frame = std::ranges::find(newest_first, rtp_timestamp, &RecentFrame::rtp_timestamp);
    if (frame == newest_first.end()) continue;
    SentFrameRecord& record = history_.sent_frames[frame->record_index];
    record.was_retransmitted |= is_retransmission;
    if (is_last_packet && !record.entry_time) record.entry_time = clock_.GetNow();
  }
}

}  // namespace ronde::tools
