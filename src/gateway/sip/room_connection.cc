#include "gateway/sip/room_connection.h"

#include "gateway/sip/audio_limiter.h"
#include "gateway/sip/rtp_port_pool.h"
#include "rtc/rtp/rtp_time.h"

namespace ronde {
namespace {

// Another node of the machine may bind a port between the pool and the RTP loop.
constexpr int kMaxBindAttempts = 3;
constexpr TimeDelta kMinKeepAliveInterval = 500ms;
// Starts a jitter buffer. baresip does not flush one that has not started when the SSRC changes, and then
// drops the new stream as late.
constexpr int kFirstKeepAliveCount = 10;
// A mix's next packet may start this far in the past, and must have a later timestamp than the keep-alive.
constexpr TimeDelta kMaxMixDelay = 200ms;

Bytes CreateSilentPayload(Codec codec) {
  // A header without frame data, for 20 ms (RFC 6716, section 3.2.1).
  if (codec == Codec::kOpus) return {15 << 3};
  constexpr size_t kPayloadSize = 160;
  Bytes payload(kPayloadSize, codec == Codec::kPcmu ? 0xff : codec == Codec::kPcma ? 0xd5 : 0xfa);
  return payload;
}

}  // namespace

struct RoomConnection::Link {
  // Runs `task` on the main loop, unless the handle or the RTP session has ended by then.
  void PostReply(std::function<void(RoomConnection&)> task) {
    loop.PostReply([this, number = session_number, task = std::move(task)] {
      if (handle != nullptr && handle->session_number_ == number) task(*handle);
    });
  }

  void PostEvent(std::function<void(SipStreamKind)> Callbacks::* callback, SipStreamKind kind) {
    PostReply([callback, kind](RoomConnection& room) { (room.callbacks_.*callback)(kind); });
  }

  void PostFrame(const ReceivedFrame& frame) {
    if (loop.IsMainLoopCongested()) return loop.GetCounters().Increment("media_thread_dropped_frames");
    PostReply([frame](RoomConnection& room) { room.callbacks_.on_frame(frame); });
  }

  void PostPathRates() {
    PostReply([rates = connection->GetPathRates()](RoomConnection& room) {
      room.path_rates_ = rates;
      room.callbacks_.on_estimate_changed();
    });
  }

  void SendFrame(int track_index, const FramePointer& frame, uint32_t rtp_timestamp,
                 std::optional<uint32_t> csrc) {
    const auto send_frame = [&] { return connection->SendFrame(track_index, 0, frame, rtp_timestamp, csrc); };
    const SipStreamKind kind = SipMediaConnection::GetStreamKind(track_index);
    if (kind == SipStreamKind::kAudio && !audio_limiter) return static_cast<void>(send_frame());
    if (kind == SipStreamKind::kAudio) {
      for (const AudioLimiter::Packet& packet : audio_limiter->ConvertPacket(frame, rtp_timestamp))
        connection->SendFrame(track_index, 0, packet.frame, packet.rtp_timestamp, csrc);
      return;
    }
    is_awaiting_keyframe[kind] = (is_awaiting_keyframe[kind] && !frame->is_keyframe) || !send_frame();
    if (is_awaiting_keyframe[kind]) PostEvent(&Callbacks::on_frame_dropped, kind);
  }

  void SetAudioLimits(const std::optional<SipStream>& audio) {
    if (!audio || (!audio->max_opus_bitrate && !audio->max_packet_duration)) return audio_limiter.reset();
    if (!audio_limiter || !audio_limiter->HasLimitsOf(*audio)) audio_limiter.emplace(*audio);
  }

  void PostProgress() {
    Progress progress{.last_receive_time = connection->GetLastReceiveTime(),
                      .poll_time = loop.GetScheduler().GetNow()};
    VisitChannels([&](SipStreamKind kind, const RtpChannel& channel) {
      progress.srtp_indexes[kind] = channel.GetSrtpIndexes();
      if (kind == SipStreamKind::kVideo || connection->FindChannel(SipStreamKind::kVideo) == nullptr)
        progress.path_statistics = channel.GetPathStatistics();
      if (const std::optional<SentSrtpStream> stream = channel.DescribeSentStream())
        progress.sent_streams[kind] = *stream;
    });
    PostReply([progress = std::move(progress)](RoomConnection& room) { room.progress_ = progress; });
  }

  template <typename Visitor>
  void VisitChannels(Visitor visit) {
    for (const SipStreamKind kind : kSipStreamKinds) {
      if (RtpChannel* channel = connection->FindChannel(kind)) visit(kind, *channel);
    }
  }

  RtpLoop& loop;
  // Used on the main loop. Null once the handle is destroyed.
  RoomConnection* handle;
  // Used in `loop`.
  PerSipStream<RtpSockets> sockets;
  std::optional<SipMediaConnection> connection;
  uint32_t session_number = 0;
  PerSipStream<bool> is_awaiting_keyframe{};
  std::optional<AudioLimiter> audio_limiter;
};

RoomConnection::RoomConnection(const RoomContext& context, RtpChannel::Options options, Callbacks callbacks)
    : context_(context),
      loop_(context.select_rtp_loop()),
      callbacks_(std::move(callbacks)),
      link_(new Link{loop_, this}),
      progress_{context.scheduler.GetNow()} {
  options.selects_pacing_rate = options.merges_keyframe_requests = true;
  options.may_send = [&scheduler = loop_.GetScheduler(), expiry_time = context.lease.ShareExpiryTime()] {
    return scheduler.GetNow() < expiry_time->load(std::memory_order_relaxed);
  };
  loop_.PostTask([link = link_.get(), options = std::move(options)] {
    link->connection.emplace(
        link->loop.GetScheduler(), link->loop.GetCounters(), link->sockets, options,
        SipMediaConnection::Callbacks{
            .on_frame = std::bind_front(&Link::PostFrame, link),
            .on_keyframe_needed = std::bind_front(&Link::PostEvent, link, &Callbacks::on_keyframe_needed),
            .on_keyframe_requested =
                std::bind_front(&Link::PostEvent, link, &Callbacks::on_keyframe_requested),
            .on_estimate_changed = [link] { link->PostPathRates(); },
            .on_telephone_event =
                [link](char key) {
                  link->PostReply([key](RoomConnection& room) { room.callbacks_.on_telephone_event(key); });
                }});
  });
}

RoomConnection::~RoomConnection() {
  UpdateAddresses(std::exchange(remote_, {}));
  link_->handle = nullptr;
  for (const uint16_t rtp_port : *unreleased_ports_) context_.port_pool.QuarantinePorts(rtp_port);
  loop_.PostTask([link = std::move(link_)] {
    link->connection.reset();
    link->sockets = {};
    link->loop.PostReply([link] {});
  });
}

Result<uint16_t> RoomConnection::BindPorts(SipStreamKind kind) {
  if (rtp_ports_[kind] != 0) return rtp_ports_[kind];
  for (int attempt = 1;; ++attempt) {
    Result<RtpPortPool::PortPair> pair = context_.port_pool.TakePorts();
    if (!pair) return pair.GetError();
    SocketAddress address{context_.network.rtp_address.ip, pair->rtp_port};
    Result<RtpLoop::SocketOpener> rtp = loop_.BindSocket(address);
    ++address.port;
    Result<RtpLoop::SocketOpener> rtcp = rtp ? loop_.BindSocket(address) : rtp.GetError();
    if (!rtcp) {
      context_.port_pool.ReleasePorts(pair->rtp_port);
      if (attempt < kMaxBindAttempts) continue;
      return Error{ErrorCode::kUnavailable, rtcp.GetError().message};
    }
    loop_.PostTask([link = link_.get(), kind, open_rtp = *std::move(rtp), open_rtcp = *std::move(rtcp),
                    foreign_ssrcs = std::move(pair->foreign_ssrcs),
                    lease_expiry_time = context_.lease.ShareExpiryTime()] {
      RtpSockets& sockets = link->sockets[kind] = {open_rtp(), open_rtcp(), foreign_ssrcs};
      sockets.rtp->SetSendDeadline(lease_expiry_time);
      sockets.rtcp->SetSendDeadline(lease_expiry_time);
    });
    retains_ports_ ? unreleased_ports_->push_back(pair->rtp_port)
                   : context_.port_pool.ReleasePorts(pair->rtp_port);
    return rtp_ports_[kind] = pair->rtp_port;
  }
}

uint64_t RoomConnection::RetainPorts() {
  retains_ports_ = true;
  uint64_t change_number = 0;
  for (const uint16_t rtp_port : rtp_ports_) {
    if (rtp_port == 0) continue;
    unreleased_ports_->push_back(rtp_port);
    change_number = context_.port_pool.RetainPorts(rtp_port);
  }
  return change_number;
}

std::function<void()> RoomConnection::CreatePortReleaser() const {
  return [&port_pool = context_.port_pool, ports = unreleased_ports_] {
    for (const uint16_t rtp_port : std::exchange(*ports, {})) port_pool.ReleasePorts(rtp_port);
  };
}

void RoomConnection::SetPeerAddresses(std::vector<SocketAddress> addresses) {
  loop_.PostTask([link = link_.get(), addresses = std::move(addresses)] {
    link->connection->SetPeerAddresses(addresses);
  });
}

void RoomConnection::Negotiate(const SipDescription& local, const SipDescription& remote,
                               std::optional<SipMediaConnection::Restart> restart) {
  if (restart) {
    progress_.sent_streams = restart->continued_streams;
    progress_.poll_time = context_.scheduler.GetNow();
    ++session_number_;
    parameters_ = CreateSipRtpParameters(local, remote);
    path_rates_ = {};
    desired_rate_.reset();
  }
  const SipDescription previous = std::exchange(remote_, remote);
  loop_.PostTask(
      [link = link_.get(), local, remote, restart = std::move(restart), session_number = session_number_] {
        link->session_number = session_number;
        link->connection->Negotiate(local, remote, restart);
        link->SetAudioLimits(remote.streams[SipStreamKind::kAudio]);
      });
  UpdateAddresses(previous);
}

void RoomConnection::UpdateAddresses(const SipDescription& previous) {
  ConnectionsByAddress& connections = context_.connections_by_address;
  std::set<SocketAddress> addresses;
  for (const std::optional<SipStream>& stream : previous.streams) {
    if (stream) connections[*addresses.insert(stream->rtp_address).first].erase(this);
  }
  for (const std::optional<SipStream>& stream : remote_.streams) {
    if (stream) connections[*addresses.insert(stream->rtp_address).first].insert(this);
  }
  PostAddressSharing();
  for (const SocketAddress& address : addresses) {
    const std::set<RoomConnection*>& users = connections.at(address);
    // Only a change between one and two users concerns the others.
    if (users.size() > 2) continue;
    for (RoomConnection* user : users) {
      if (user != this) user->PostAddressSharing();
    }
    if (users.empty()) connections.erase(address);
  }
}

void RoomConnection::PostAddressSharing() {
  const bool is_shared = std::ranges::any_of(remote_.streams, [this](const std::optional<SipStream>& stream) {
    return stream && context_.connections_by_address.at(stream->rtp_address).size() > 1;
  });
  loop_.PostTask([link = link_.get(), is_shared] {
    link->VisitChannels([&](SipStreamKind, RtpChannel& channel) { channel.SetAddressShared(is_shared); });
  });
}

void RoomConnection::ContinueSrtpStreams(const SrtpIndexes& indexes) {
  progress_.srtp_indexes = indexes;
  loop_.PostTask([link = link_.get(), indexes = SrtpIndexes(indexes)]() mutable {
    link->VisitChannels(
        [&](SipStreamKind kind, RtpChannel& channel) { channel.ContinueSrtpStreams(indexes[kind]); });
  });
}

const RoomConnection::Progress& RoomConnection::PollProgress() {
  loop_.PostTask([link = link_.get()] { link->PostProgress(); });
  return progress_;
}

void RoomConnection::StopSending(std::function<void()> on_stopped) {
  is_stopped_ = true;
  loop_.PostTask([link = link_.get(), on_stopped = std::move(on_stopped)] {
    link->VisitChannels([](SipStreamKind, RtpChannel& channel) { channel.StopRtp(); });
    link->PostProgress();
    link->PostReply([on_stopped](RoomConnection&) { on_stopped(); });
  });
}

void RoomConnection::RebaseVideoTimestamps() {
  loop_.PostTask([link = link_.get()] {
    if (RtpChannel* channel = link->connection->FindChannel(SipStreamKind::kVideo))
      channel->RebaseTimestamps();
  });
}

void RoomConnection::SendAudioKeepAlive() {
  const Timestamp now = context_.scheduler.GetNow();
  if (!remote_.streams[SipStreamKind::kAudio] || now - last_audio_time_ < kMinKeepAliveInterval) return;
  const Codec codec = parameters_.tracks[SipMediaConnection::kAudioSendTrack].formats.front().codec;
  const bool is_new_stream =
      last_audio_time_ == Timestamp() && !progress_.sent_streams.contains(SipStreamKind::kAudio);
  for (int age = is_new_stream ? kFirstKeepAliveCount - 1 : 0; age >= 0; --age) {
    const TimeDelta time = (now - kMaxMixDelay - age * kAudioPacketDuration).time_since_epoch();
    const Frame packet{.codec = codec,
                       .position = {.capture_time = CaptureTime(time)},
                       .audio_level = kSilentAudioLevel,
                       .payload = CreateSilentPayload(codec)};
    SendFrame(SipMediaConnection::kAudioSendTrack, std::make_shared<Frame>(packet),
              static_cast<uint32_t>(ConvertToRtpTicks(time, GetRtpClockRate(codec))), std::nullopt);
  }
}

// The packet continues the timestamps of the previous audio, and stays behind those of the next mix.
void RoomConnection::SendPromptPacket(const FramePointer& packet) {
  const Timestamp now = context_.scheduler.GetNow();
  const auto convert_to_ticks = [&](TimeDelta time) {
    return static_cast<uint32_t>(ConvertToRtpTicks(time, GetRtpClockRate(packet->codec)));
  };
  const uint32_t next = last_audio_timestamp_ + convert_to_ticks(kAudioPacketDuration);
  const uint32_t earliest = convert_to_ticks((now - kMaxMixDelay).time_since_epoch());
  const bool is_continuous = now < prompt_end_time_ || next - earliest <= convert_to_ticks(2 * kMaxMixDelay);
  prompt_end_time_ = now;
  SendFrame(SipMediaConnection::kAudioSendTrack, packet, is_continuous ? next : earliest, std::nullopt);
  prompt_end_time_ = now + 3 * kAudioPacketDuration;
}

bool RoomConnection::SendFrame(int track_index, const FramePointer& frame, uint32_t rtp_timestamp,
                               std::optional<uint32_t> csrc) {
  if (track_index == SipMediaConnection::kAudioSendTrack) {
    if (context_.scheduler.GetNow() < prompt_end_time_) return true;
    last_audio_time_ = context_.scheduler.GetNow();
    last_audio_timestamp_ = rtp_timestamp;
  }
  return !is_stopped_ && context_.membership.HasLease() &&
         loop_.PostSendTask(frame->payload.size(),
                            [link = link_.get(), track_index, frame, rtp_timestamp, csrc] {
                              link->SendFrame(track_index, frame, rtp_timestamp, csrc);
                            });
}

bool RoomConnection::RequestKeyframe(SipStreamKind kind) {
  const std::optional<SipStream>& video = remote_.streams[kind];
  if (!video || (!video->encoding.has_pli && !video->encoding.has_fir)) return false;
  loop_.PostTask([link = link_.get(), kind] {
    link->connection->RequestKeyframe(SipMediaConnection::GetSendTrack(kind) + RtpChannel::kReceiveTrack, 0);
  });
  return true;
}

void RoomConnection::DiscardVideoHistory() {
  loop_.PostTask([link = link_.get()] {
    if (RtpChannel* channel = link->connection->FindChannel(SipStreamKind::kVideo)) channel->DiscardHistory();
  });
}

std::optional<DataRate> RoomConnection::GetSignalledRate() const {
  const std::optional<SipStream>& video = remote_.streams[SipStreamKind::kVideo];
  return video ? video->max_bitrate : std::nullopt;
}

void RoomConnection::SetDesiredRate(DataRate rate) {
  if (std::exchange(desired_rate_, rate) != rate)
    loop_.PostTask([link = link_.get(), rate] { link->connection->SetDesiredRate(rate); });
}

}  // namespace ronde
