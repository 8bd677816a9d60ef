#include "sip/sip_media_connection.h"

namespace ronde {
namespace {

// Above every rung.
constexpr DataRate kUnlimitedRate = DataRate::FromKbps(10'000);

constexpr TimeDelta kMeasurementTime = 1500ms;

// Adds the headers of 30 frames/s in packets of up to 1,200 bytes.
DataRate AddPacketOverhead(DataRate payload_rate) { return payload_rate * 1.06 + DataRate::FromKbps(17); }

}  // namespace

SipMediaConnection::SipMediaConnection(Scheduler& scheduler, Counters& counters,
                                       const PerMediaKind<RtpSockets>& sockets, RtpChannel::Options options,
                                       Callbacks callbacks)
    : scheduler_(scheduler),
      counters_(counters),
      sockets_(sockets),
      options_(std::move(options)),
      callbacks_(std::move(callbacks)) {}

bool SipMediaConnection::RequiresRestart(const SipDescription& remote) const {
  // Only the first format is in use.
  const auto get_encoding = [](const std::optional<SipStream>& stream) {
    SipEncoding encoding = stream ? stream->encoding : SipEncoding();
    encoding.formats.resize(stream ? 1 : 0);
    return std::pair(encoding,
                     stream && stream->crypto ? std::optional(stream->crypto->key.profile) : std::nullopt);
  };
  return !std::ranges::equal(remote.streams, remote_.streams, {}, get_encoding, get_encoding);
}

void SipMediaConnection::Negotiate(const SipDescription& local, const SipDescription& remote) {
  const bool is_restart = RequiresRestart(remote);
  remote_ = remote;
  parameters_.tracks.resize(kVideoReceiveTrack + 1);
  for (const MediaKind kind : kMediaKinds) {
    std::unique_ptr<RtpChannel>& channel = channels_[kind];
    const auto tracks =
        parameters_.tracks.begin() + (kind == MediaKind::kAudio ? kAudioSendTrack : kVideoSendTrack);
    if (!remote.streams[kind]) {
      channel.reset();
      tracks[RtpChannel::kSendTrack] = tracks[RtpChannel::kReceiveTrack] = {.kind = kind};
      continue;
    }
    if (!channel) channel = CreateChannel(kind);
    channel->SetTransport(*local.streams[kind], *remote.streams[kind]);
    if (!is_restart) continue;
    channel->StartSession(local.streams[kind]->encoding, remote.streams[kind]->encoding);
    std::ranges::copy(channel->GetParameters().tracks, tracks);
  }
  if (!is_restart) return;
  tmmbr_limit_.reset();
  estimator_.reset();
  first_frame_time_.reset();
  measured_rate_.reset();
  probe_timer_.Stop();
}

std::unique_ptr<RtpChannel> SipMediaConnection::CreateChannel(MediaKind kind) {
  RtpChannel::Options options = options_;
  RtpSessionCallbacks callbacks{.on_frame = [this, kind](ReceivedFrame received) {
    received.track_index = kind == MediaKind::kAudio ? kAudioReceiveTrack : kVideoReceiveTrack;
    callbacks_.on_frame(received);
  }};
  if (kind == MediaKind::kAudio) {
    options.pacing_rate.reset();
  } else {
    callbacks.on_keyframe_needed = [this](int, int) { callbacks_.on_keyframe_needed(); };
    callbacks.on_keyframe_requested = [this](int, int) { callbacks_.on_keyframe_requested(); };
    callbacks.on_packet_results = std::bind_front(&SipMediaConnection::HandlePacketResults, this);
    callbacks.on_loss_report = std::bind_front(&SipMediaConnection::HandleLossReport, this);
    callbacks.on_bitrate_limit = [this](uint32_t ssrc, DataRate limit) {
      if (ssrc == GetVideoSsrc() && std::exchange(tmmbr_limit_, limit) != limit)
        callbacks_.on_estimate_changed();
    };
  }
  return std::make_unique<RtpChannel>(scheduler_, counters_, kind, sockets_[kind], std::move(options),
                                      std::move(callbacks));
}

void SipMediaConnection::SetDesiredRate(DataRate rate) {
  const TrackParameters& track = parameters_.tracks[kVideoSendTrack];
  if (track.extension_ids.transport_sequence_number == 0 || !track.layers.front().rtx_ssrc) return;
  if (!estimator_) estimator_.emplace();
  estimator_->SetDesiredRate(rate);
  ScheduleProbe();
}

void SipMediaConnection::HandlePacketResults(std::span<const PacketResult> results) {
  if (!estimator_ || !first_frame_time_) return;
  estimator_->HandlePacketResults(results, scheduler_.GetNow());
  ScheduleProbe();
  if (scheduler_.GetNow() - *first_frame_time_ >= kMeasurementTime &&
      std::exchange(measured_rate_, estimator_->GetEstimate()) != estimator_->GetEstimate())
    callbacks_.on_estimate_changed();
}

void SipMediaConnection::SendDueProbe() {
  const std::optional<Probe> probe = estimator_->PollProbe(scheduler_.GetNow());
  if (probe && remote_.streams[MediaKind::kVideo]->is_receiving)
    channels_[MediaKind::kVideo]->SendPadding(probe->packet_count, probe->packet_size, probe->id);
  ScheduleProbe();
}

void SipMediaConnection::ScheduleProbe() {
  if (const auto deadline = estimator_ && first_frame_time_ ? estimator_->GetNextDeadline() : std::nullopt)
    probe_timer_.StartNoLaterThan(std::max(*deadline, scheduler_.GetNow()));
}

void SipMediaConnection::HandleLossReport(uint32_t ssrc, double loss_share) {
  if (ssrc != GetVideoSsrc() || measured_rate_) return;
  const DataRate previous_estimate = GetBandwidthEstimate();
  loss_limit_.HandleReport(loss_share, scheduler_.GetNow());
  if (GetBandwidthEstimate() != previous_estimate) callbacks_.on_estimate_changed();
}

Timestamp SipMediaConnection::GetLastReceiveTime() const {
  Timestamp time;
  for (const std::unique_ptr<RtpChannel>& channel : channels_) {
    if (channel) time = std::max(time, channel->GetLastReceiveTime());
  }
  return time;
}

bool SipMediaConnection::SendFrame(int track_index, int /*layer_index*/, const FramePointer& frame,
                                   uint32_t rtp_timestamp, std::optional<uint32_t> csrc) {
  const MediaKind kind = parameters_.tracks[track_index].kind;
  if (!channels_[kind] || !remote_.streams[kind]->is_receiving) return false;
  if (kind == MediaKind::kVideo) loss_limit_.RecordSentBytes(std::ssize(frame->payload), scheduler_.GetNow());
  if (kind == MediaKind::kVideo && !first_frame_time_) {
    first_frame_time_ = scheduler_.GetNow();
    ScheduleProbe();
  }
  return channels_[kind]->SendFrame(frame, rtp_timestamp, csrc);
}

bool SipMediaConnection::RequestKeyframe(int /*track_index*/, int /*layer_index*/) {
  const std::optional<SipStream>& video = remote_.streams[MediaKind::kVideo];
  return video && (video->encoding.has_pli || video->encoding.has_fir) &&
         channels_[MediaKind::kVideo]->RequestKeyframe();
}

DataRate SipMediaConnection::GetBandwidthEstimate() const {
  const std::optional<SipStream>& video = remote_.streams[MediaKind::kVideo];
  DataRate rate = kUnlimitedRate;
  for (const std::optional<DataRate>& limit :
       {video ? video->max_bitrate : std::nullopt, tmmbr_limit_, loss_limit_.GetLimit(scheduler_.GetNow())})
    rate = std::min(rate, limit.value_or(rate));
  return AddPacketOverhead(rate);
}

}  // namespace ronde
