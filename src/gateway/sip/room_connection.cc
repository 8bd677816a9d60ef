#include "gateway/sip/room_connection.h"

#include <fmt/format.h>

namespace ronde {
namespace {

// With nine tenths of the ports in use, all attempts fail for one call in 38,000.
constexpr int kMaxBindAttempts = 100;

}  // namespace

struct RoomConnection::Link {
  // Runs `task` on the main loop, unless the handle or the RTP session has ended by then.
  void PostReply(std::function<void(RoomConnection&)> task) {
    loop.PostReply([this, number = session_number, task = std::move(task)] {
      if (handle != nullptr && handle->session_number_ == number) task(*handle);
    });
  }

  void PostEvent(std::function<void()> Callbacks::* callback) {
    PostReply([callback](RoomConnection& room) { (room.callbacks_.*callback)(); });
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
    if (track_index != SipMediaConnection::kVideoSendTrack) return static_cast<void>(send_frame());
    is_awaiting_keyframe = (is_awaiting_keyframe && !frame->is_keyframe) || !send_frame();
    if (is_awaiting_keyframe) PostEvent(&Callbacks::on_frame_dropped);
  }

  RtpLoop& loop;
  // Used on the main loop. Null once the handle is destroyed.
  RoomConnection* handle;
  // Used in `loop`.
  PerMediaKind<RtpSockets> sockets;
  std::optional<SipMediaConnection> connection;
  uint32_t session_number = 0;
  bool is_awaiting_keyframe = false;
};

RoomConnection::RoomConnection(const RoomContext& context, RtpChannel::Options options, Callbacks callbacks)
    : context_(context),
      loop_(context.select_rtp_loop()),
      callbacks_(std::move(callbacks)),
      link_(new Link{loop_, this}),
      progress_{context.scheduler.GetNow()} {
  options.may_send = [&scheduler = loop_.GetScheduler(), expiry_time = context.lease.ShareExpiryTime()] {
    return scheduler.GetNow() < expiry_time->load(std::memory_order_relaxed);
  };
  loop_.PostTask([link = link_.get(), options = std::move(options)] {
    link->connection.emplace(
        link->loop.GetScheduler(), link->loop.GetCounters(), link->sockets, options,
        SipMediaConnection::Callbacks{
            .on_frame = std::bind_front(&Link::PostFrame, link),
            .on_keyframe_needed = [link] { link->PostEvent(&Callbacks::on_keyframe_needed); },
            .on_keyframe_requested = [link] { link->PostEvent(&Callbacks::on_keyframe_requested); },
            .on_estimate_changed = [link] { link->PostPathRates(); }});
  });
}

RoomConnection::~RoomConnection() {
  link_->handle = nullptr;
  loop_.PostTask([link = std::move(link_)] {
    link->connection.reset();
    link->sockets = {};
    link->loop.PostReply([link] {});
  });
}

// Random ports keep the stream of a call that has ended out of a new one.
Result<uint16_t> RoomConnection::BindPorts(MediaKind kind) {
  if (rtp_ports_[kind] != 0) return rtp_ports_[kind];
  const RtpPortRange& range = context_.network.rtp_ports;
  const int first_pair = (range.first + 1) / 2;
  const int pair_count = (range.last + 1) / 2 - first_pair;
  Error error;
  for (int attempt = 0; attempt < kMaxBindAttempts; ++attempt) {
    const auto port =
        static_cast<uint16_t>(2 * (first_pair + context_.scheduler.GenerateRandom() % pair_count));
    SocketAddress address{context_.network.rtp_address.ip, port};
    Result<RtpLoop::SocketOpener> rtp = loop_.BindSocket(address);
    ++address.port;
    Result<RtpLoop::SocketOpener> rtcp = rtp ? loop_.BindSocket(address) : rtp.GetError();
    if (!rtcp) {
      error = rtcp.GetError();
      continue;
    }
    loop_.PostTask([link = link_.get(), kind, open_rtp = *std::move(rtp), open_rtcp = *std::move(rtcp)] {
      link->sockets[kind] = {open_rtp(), open_rtcp()};
    });
    return rtp_ports_[kind] = port;
  }
  return Error{ErrorCode::kUnavailable,
               fmt::format("no free RTP port from {} to {}: {}", range.first, range.last, error.message)};
}

void RoomConnection::Negotiate(const SipDescription& local, const SipDescription& remote) {
  if (IsRestart(remote)) {
    ++session_number_;
    parameters_ = CreateSipRtpParameters(local, remote);
    path_rates_ = {};
    desired_rate_.reset();
  }
  remote_ = remote;
  loop_.PostTask([link = link_.get(), local, remote, session_number = session_number_] {
    link->session_number = session_number;
    link->connection->Negotiate(local, remote);
  });
}

void RoomConnection::ContinueSrtpStreams(const SrtpIndexes& indexes) {
  progress_.srtp_indexes = indexes;
  loop_.PostTask([link = link_.get(), indexes = SrtpIndexes(indexes)]() mutable {
    for (const MediaKind kind : kMediaKinds) {
      if (RtpChannel* channel = link->connection->FindChannel(kind))
        channel->ContinueSrtpStreams(indexes[kind]);
    }
  });
}

const RoomConnection::Progress& RoomConnection::PollProgress() {
  loop_.PostTask([link = link_.get()] {
    Progress progress{link->connection->GetLastReceiveTime()};
    for (const MediaKind kind : kMediaKinds) {
      if (const RtpChannel* channel = link->connection->FindChannel(kind))
        progress.srtp_indexes[kind] = channel->GetSrtpIndexes();
    }
    for (const MediaKind kind : {MediaKind::kAudio, MediaKind::kVideo}) {
      if (const RtpChannel* channel = link->connection->FindChannel(kind))
        progress.path_statistics = channel->GetPathStatistics();
    }
    link->PostReply([progress = std::move(progress)](RoomConnection& room) { room.progress_ = progress; });
  });
  return progress_;
}

bool RoomConnection::SendFrame(int track_index, const FramePointer& frame, uint32_t rtp_timestamp,
                               std::optional<uint32_t> csrc) {
  return context_.membership.HasLease() &&
         loop_.PostSendTask(frame->payload.size(),
                            [link = link_.get(), track_index, frame, rtp_timestamp, csrc] {
                              link->SendFrame(track_index, frame, rtp_timestamp, csrc);
                            });
}

bool RoomConnection::RequestKeyframe() {
  const std::optional<SipStream>& video = remote_.streams[MediaKind::kVideo];
  if (!video || (!video->encoding.has_pli && !video->encoding.has_fir)) return false;
  loop_.PostTask(
      [link = link_.get()] { link->connection->RequestKeyframe(SipMediaConnection::kVideoReceiveTrack, 0); });
  return true;
}

void RoomConnection::DiscardVideoHistory() {
  loop_.PostTask([link = link_.get()] {
    if (RtpChannel* channel = link->connection->FindChannel(MediaKind::kVideo)) channel->DiscardHistory();
  });
}

std::optional<DataRate> RoomConnection::GetSignalledRate() const {
  const std::optional<SipStream>& video = remote_.streams[MediaKind::kVideo];
  return video ? video->max_bitrate : std::nullopt;
}

void RoomConnection::SetDesiredRate(DataRate rate) {
  if (std::exchange(desired_rate_, rate) != rate)
    loop_.PostTask([link = link_.get(), rate] { link->connection->SetDesiredRate(rate); });
}

}  // namespace ronde
