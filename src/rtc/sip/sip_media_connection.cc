#include "rtc/sip/sip_media_connection.h"

namespace ronde {
namespace {

constexpr TimeDelta kMeasurementTime = 1500ms;

}  // namespace

bool HasOtherEncoding(const SipDescription& previous, const SipDescription& next) {
  // Only the first format is in use.
  const auto get_encoding = [](const std::optional<SipStream>& stream) {
    SipEncoding encoding = stream ? stream->encoding : SipEncoding();
    encoding.formats.resize(stream ? 1 : 0);
    return std::pair(encoding,
                     stream && stream->crypto ? std::optional(stream->crypto->key.profile) : std::nullopt);
  };
  return !std::ranges::equal(previous.streams, next.streams, {}, get_encoding, get_encoding);
}

RtpParameters CreateSipRtpParameters(const SipDescription& local, const SipDescription& remote) {
  RtpParameters parameters;
  for (const MediaKind kind : kMediaKinds) {
    std::array<TrackParameters, 2> tracks = {{{.kind = kind}, {.kind = kind}}};
    if (remote.streams[kind])
      tracks = CreateSipTracks(kind, local.streams[kind]->encoding, remote.streams[kind]->encoding);
    parameters.tracks.insert(parameters.tracks.end(), tracks.begin(), tracks.end());
  }
  return parameters;
}

SipMediaConnection::SipMediaConnection(Scheduler& scheduler, Counters& counters,
                                       const PerMediaKind<RtpSockets>& sockets, RtpChannel::Options options,
                                       Callbacks callbacks)
    : scheduler_(scheduler),
      counters_(counters),
      sockets_(sockets),
      options_(std::move(options)),
      callbacks_(std::move(callbacks)) {}

void SipMediaConnection::Negotiate(const SipDescription& local, const SipDescription& remote) {
  const bool is_restart = HasOtherEncoding(remote_, remote);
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
  loss_limit_ = {};
  reported_rates_ = {};
  estimator_.reset();
  first_frame_time_.reset();
  first_feedback_time_.reset();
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
    options.start_report_probe = [this] { return loss_limit_.StartProbe(scheduler_.GetNow()); };
    callbacks.on_keyframe_needed = [this](int, int) { callbacks_.on_keyframe_needed(); };
    callbacks.on_keyframe_requested = [this](int, int) { callbacks_.on_keyframe_requested(); };
    callbacks.on_packet_results = std::bind_front(&SipMediaConnection::HandlePacketResults, this);
    callbacks.on_loss_report = std::bind_front(&SipMediaConnection::HandleLossReport, this);
    callbacks.on_bitrate_limit = [this](uint32_t ssrc, DataRate limit) {
      if (ssrc == GetVideoSsrc()) tmmbr_limit_ = limit;
      ReportPathRates();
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
  // After a takeover, a room reports nothing until the new transport sequence numbers pass the old ones.
  if (!first_feedback_time_) first_feedback_time_ = scheduler_.GetNow();
  if (scheduler_.GetNow() - *first_feedback_time_ < kMeasurementTime) return;
  measured_rate_ = estimator_->GetEstimate();
  loss_limit_ = {};
  ReportPathRates();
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

void SipMediaConnection::HandleLossReport(uint32_t ssrc, double loss_share,
                                          std::optional<RoundTripSample> round_trip) {
  if (ssrc != GetVideoSsrc() || measured_rate_) return;
  loss_limit_.HandleReport(loss_share, round_trip, scheduler_.GetNow());
  ReportPathRates();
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

SipPathRates SipMediaConnection::GetPathRates() const {
  const std::optional<DataRate> loss_limit = loss_limit_.GetLimit(scheduler_.GetNow());
  if (tmmbr_limit_ && loss_limit) return {std::min(tmmbr_limit_, loss_limit), measured_rate_};
  return {tmmbr_limit_ ? tmmbr_limit_ : loss_limit, measured_rate_};
}

void SipMediaConnection::ReportPathRates() {
  if (loss_limit_.GetLimit(scheduler_.GetNow())) limit_timer_.StartAt(loss_limit_.GetExpiryTime());
  const SipPathRates rates = GetPathRates();
  if (std::exchange(reported_rates_, rates) != rates) callbacks_.on_estimate_changed();
}

}  // namespace ronde
