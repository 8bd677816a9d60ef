#include "rtc/sip/sip_media_connection.h"

namespace ronde {
namespace {

// A frame of the usual size leaves at once, and a keyframe fills at most this much of a queue.
constexpr TimeDelta kPacingBurstDuration = 40ms;
// Of the capacity that is left beside the audio.
constexpr double kPacingShare = 0.98;
// For an unknown capacity: the highest rung with 20% for its keyframes, which still fits 2 Mbps.
constexpr DataRate kUnmeasuredPacingRate = DataRate::FromKbps(1'900);
constexpr double kKeyframeAllowance = 1.15;
constexpr DataRate kMinPacingRate = DataRate::FromKbps(70);
// IPv4, UDP, RTP with one CSRC, and an SRTP tag.
constexpr int64_t kAudioPacketOverhead = 20 + 8 + 16 + 10;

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
    if (remote.streams[kind]) tracks = CreateSipTracks(kind, *local.streams[kind], *remote.streams[kind]);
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

void SipMediaConnection::Negotiate(const SipDescription& local, const SipDescription& remote,
                                   const std::optional<Restart>& restart) {
  const bool is_restart = restart || HasOtherEncoding(remote_, remote);
  remote_ = remote;
  if (is_restart) {
    tmmbr_limit_.reset();
    reported_rates_ = {};
    estimator_.reset();
    probe_timer_.Stop();
  }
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
    const bool is_continued = restart && restart->continued_streams.contains(kind);
    channel->StartSession(kind == MediaKind::kVideo ? SelectPacingRate() : std::nullopt,
                          is_continued ? &restart->continued_streams.at(kind) : nullptr);
    std::ranges::copy(channel->GetParameters().tracks, tracks);
  }
  ApplyEstimate();
}

void SipMediaConnection::SetPeerAddresses(const std::vector<SocketAddress>& addresses) {
  options_.peer_addresses = addresses;
  for (const std::unique_ptr<RtpChannel>& channel : channels_) {
    if (channel) channel->SetPeerAddresses(addresses);
  }
}

std::unique_ptr<RtpChannel> SipMediaConnection::CreateChannel(MediaKind kind) {
  RtpChannel::Options options = options_;
  RtpSessionCallbacks callbacks{.on_frame = [this, kind](ReceivedFrame received) {
    received.track_index = kind == MediaKind::kAudio ? kAudioReceiveTrack : kVideoReceiveTrack;
    callbacks_.on_frame(received);
  }};
  if (kind == MediaKind::kAudio) {
    callbacks.on_telephone_event = callbacks_.on_telephone_event;
  } else {
    if (options.selects_pacing_rate) options.pacing_burst_duration = kPacingBurstDuration;
    callbacks.on_keyframe_needed = [this](int, int) { callbacks_.on_keyframe_needed(); };
    callbacks.on_keyframe_requested = [this](int, int) { callbacks_.on_keyframe_requested(); };
    callbacks.on_packet_results = [this](std::span<const PacketResult> results) {
      if (estimator_) estimator_->HandlePacketResults(results, scheduler_.GetNow());
      ApplyEstimate();
    };
    callbacks.on_reception_report = [this](const ReceptionReport& report) {
      if (estimator_) estimator_->HandleReport(report, scheduler_.GetNow());
      ApplyEstimate();
    };
    callbacks.on_bitrate_limit = [this](uint32_t ssrc, DataRate limit) {
      if (ssrc == GetVideoSsrc()) tmmbr_limit_ = limit;
      ApplyEstimate();
    };
  }
  return std::make_unique<RtpChannel>(scheduler_, counters_, kind, sockets_[kind], std::move(options),
                                      std::move(callbacks));
}

bool SipMediaConnection::HasTransportFeedback() const {
  const SipEncoding& encoding = remote_.streams[MediaKind::kVideo]->encoding;
  return encoding.extension_ids.transport_sequence_number != 0 &&
         encoding.formats.front().payload.rtx_payload_type;
}

std::optional<DataRate> SipMediaConnection::SelectPacingRate() const {
  if (!options_.selects_pacing_rate || HasTransportFeedback()) return options_.pacing_rate;
  DataRate rate = std::max(kUnmeasuredPacingRate, desired_rate_.value_or(DataRate()));
  for (const std::optional<DataRate>& limit :
       {remote_.streams[MediaKind::kVideo]->max_bitrate, tmmbr_limit_}) {
    if (limit) rate = std::min(rate, AddVideoOverhead(*limit) * kKeyframeAllowance);
  }
  if (const std::optional<DataRate> capacity = estimator_ ? estimator_->GetReportedCapacity() : std::nullopt)
    rate = std::min(
        rate, *capacity * kPacingShare - (channels_[MediaKind::kAudio] ? kTelephonyAudioRate : DataRate()));
  return std::max(rate, kMinPacingRate);
}

void SipMediaConnection::SetDesiredRate(DataRate rate) {
  desired_rate_ = rate;
  if (estimator_) estimator_->SetDesiredRate(rate);
  ApplyEstimate();
}

void SipMediaConnection::StartEstimator() {
  estimator_.emplace(HasTransportFeedback() ? PathEstimator::Feedback::kReportsThenTransportWide
                                            : PathEstimator::Feedback::kReports,
                     scheduler_.GetNow());
  SetDesiredRate(*desired_rate_);
}

void SipMediaConnection::ApplyEstimate() {
  RtpChannel* const channel = FindChannel(MediaKind::kVideo);
  if (channel == nullptr) return;
  const std::optional<Timestamp> deadline = estimator_ ? estimator_->GetNextDeadline() : std::nullopt;
  if (deadline && remote_.streams[MediaKind::kVideo]->is_receiving)
    probe_timer_.StartNoLaterThan(std::max(*deadline, scheduler_.GetNow()));
  if (const std::optional<DataRate> rate = SelectPacingRate(); rate && options_.selects_pacing_rate)
    channel->SetPacingRate(*rate);
  const SipPathRates rates = GetPathRates();
  if (std::exchange(reported_rates_, rates) != rates) callbacks_.on_estimate_changed();
}

void SipMediaConnection::SendDueProbe() {
  if (remote_.streams[MediaKind::kVideo]->is_receiving)
    channels_[MediaKind::kVideo]->SendDueProbe(*estimator_);
  ApplyEstimate();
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
  if (kind == MediaKind::kVideo && !estimator_ && desired_rate_) StartEstimator();
  if (kind == MediaKind::kAudio && estimator_)
    estimator_->RecordOtherBytes(std::ssize(frame->payload) + kAudioPacketOverhead);
  return channels_[kind]->SendFrame(frame, rtp_timestamp, csrc);
}

bool SipMediaConnection::RequestKeyframe(int /*track_index*/, int /*layer_index*/) {
  const std::optional<SipStream>& video = remote_.streams[MediaKind::kVideo];
  return video && (video->encoding.has_pli || video->encoding.has_fir) &&
         channels_[MediaKind::kVideo]->RequestKeyframe();
}

SipPathRates SipMediaConnection::GetPathRates() const {
  return {tmmbr_limit_, estimator_ ? estimator_->GetEstimate() : PathEstimator::kUnmeasuredRate};
}

}  // namespace ronde
