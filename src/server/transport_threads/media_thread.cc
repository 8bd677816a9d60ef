#include "server/transport_threads/media_thread.h"

#include "base/failover_budget.h"
#include "platform/udp_socket.h"
#include "server/transport_threads/connection_proxy.h"

namespace ronde {
namespace {

constexpr TimeDelta kProgressCheckInterval = 200ms;
// The node's heartbeats attest that its media threads make progress, so it aborts once one has finished no
// task during this many checks. Counting checks, not time, tolerates a pause of the whole process.
constexpr int kMaxStalledCheckCount = kMediaThreadHangTimeout / kProgressCheckInterval - 1;
constexpr size_t kMaxForwardedDatagrams = 4096;
// The approximate CPU time of sending a frame to one client, mostly in the kernel.
constexpr TimeDelta kFrameSendCost = 6us;
constexpr size_t kSentBytesPerMicrosecond = 600;

}  // namespace

MediaThread::MediaThread(const Environment& environment, int index)
    : environment_(environment),
      index_(index),
      to_main_(loop_, environment.main_loop),
      to_thread_(environment.main_loop, loop_,
                 [this] {
                   if (driver_) driver_->RunPostedTasks();
                 }),
      progress_timer_(environment.main_loop, [this] { CheckProgress(); }) {}

MediaThread::~MediaThread() { Stop(); }

Status MediaThread::Start(const MediaAddresses& addresses) {
  auto socket = MediaSocket::Bind(loop_, counters_, addresses, /*shares_port=*/true);
  if (!socket) return socket.GetError();
  socket_ = *std::move(socket);
  socket_->SetReceiver([this](const SocketAddress& source, MutableByteView datagram, Timestamp arrival_time) {
    if (!table_->DeliverDatagram(source, datagram, arrival_time))
      RouteDatagram(source, datagram, arrival_time);
  });
  table_.emplace(PeerConnection::Environment{loop_, *socket_, environment_.dtls_context, counters_},
                 std::bind_front(&MediaThread::UpdateDirectory, this));
  table_->GetSendQueue().LimitBursts(environment_.burst_limiter);
  table_->GetSendQueue().FollowBatchDelay(&environment_.batch_delay);
  progress_timer_.StartPeriodic(kProgressCheckInterval);
  driver_.emplace(environment_.main_loop, loop_, environment_.driver_totals);
  return kOk;
}

void MediaThread::Stop() {
  if (!driver_) return;
  driver_.reset();
  to_thread_.Flush();
  do {
    loop_.RunOnce(/*handles_input=*/false);
  } while (loop_.HasWaitingTasks());
}

void MediaThread::UpdateSteering() {
  PostTask([this] {
    ConnectionDirectory& directory = environment_.directory;
    std::vector<SteeringRule> rules;
    std::unique_lock lock(directory.mutex);
    rules.reserve(directory.steered_addresses.size());
    for (const SocketAddress& address : directory.steered_addresses)
      rules.push_back({address, directory.threads_by_address.at(address)->index_});
    lock.unlock();
    directory.is_steering_full = !socket_->SteerUdpSources(rules);
  });
}

bool MediaThread::SendFrame(PeerConnection& connection, OutgoingFrame frame) {
  if (!AdmitFrame(frame.frame->payload.size())) return false;
  to_thread_.PostTask(SendFrameTask{&table_->GetSendQueue(), &connection, std::move(frame)});
  return true;
}

void MediaThread::DestroyConnection(std::shared_ptr<ConnectionLink> link) {
  PostTask([this, link = std::move(link)] {
    link->connection.reset();
    to_main_.PostTask([link] {});
  });
}

Result<RtpLoop::SocketOpener> MediaThread::BindSocket(const SocketAddress& address) {
  return BindUdpSocket(loop_, counters_, address,
                       {.drops_stale_output = true, .kernel_buffer_size = kRtpSocketBufferSize});
}

bool MediaThread::PostSendTask(size_t payload_size, std::function<void()> task) {
  if (!AdmitFrame(payload_size)) return false;
  PostTask(std::move(task));
  return true;
}

bool MediaThread::AdmitFrame(size_t payload_size) {
  if (to_thread_.IsCongested()) {
    environment_.main_counters.Increment("media_thread_dropped_frames");
    return false;
  }
  if (driver_) driver_->AddQueuedCost(kFrameSendCost + TimeDelta(payload_size / kSentBytesPerMicrosecond));
  return true;
}

void MediaThread::CheckProgress() {
  const int64_t progress_count = loop_.GetMeter().progress_count.GetValue();
  const bool has_progressed = std::exchange(checked_progress_count_, progress_count) != progress_count;
  stalled_check_count_ = has_progressed ? 0 : stalled_check_count_ + 1;
  const bool is_media_thread_hung = stalled_check_count_ >= kMaxStalledCheckCount;
  RONDE_CHECK(!is_media_thread_hung);
  // A thread whose reply waits for the main thread still has to show its progress.
  if (std::exchange(is_check_pending_, true)) return PostTask([] {});
  const auto reply = guard_.Bind([this](const std::map<std::string, uint64_t>& increments) {
    is_check_pending_ = false;
    for (const auto& [name, increment] : increments) environment_.main_counters.GetCounter(name) += increment;
  });
  PostTask([this, reply, wall_clock_offset = environment_.main_loop.GetWallClockOffset()] {
    loop_.SetWallClockOffset(wall_clock_offset);
    std::map<std::string, uint64_t> increments;
    for (const auto& [name, value] : counters_.GetValues()) {
      if (value > 0) increments[name] = std::exchange(counters_.GetCounter(name), 0);
    }
    to_main_.PostTask([reply = reply, increments = std::move(increments)]() mutable { reply(increments); });
  });
}

void MediaThread::RouteDatagram(const SocketAddress& source, MutableByteView datagram,
                                Timestamp arrival_time) {
  ConnectionDirectory& directory = environment_.directory;
  const std::optional<std::string> ufrag = ReadRecipientUfrag(datagram);
  std::unique_lock lock(directory.mutex);
  MediaThread* owner = nullptr;
  if (!ufrag) {
    const auto route = directory.threads_by_address.find(source);
    if (route != directory.threads_by_address.end()) owner = route->second;
    if (owner != nullptr && !source.is_tcp && directory.steered_addresses.insert(source).second)
      directory.has_steering_changed = true;
  } else if (const auto entry = directory.links_by_ufrag.find(*ufrag);
             entry != directory.links_by_ufrag.end()) {
    ConnectionLink& link = *entry->second;
    if (link.owner == nullptr) link.owner = this;
    if (link.owner == this && link.offer) {
      // Only a task on this thread can end the link's life.
      const std::optional<DataRate> desired_rate = link.initial_desired_rate;
      lock.unlock();
      link.connection = table_->CreateConnection(*std::exchange(link.offer, {}), CreateCallbacks(link));
      if (desired_rate) link.connection->SetDesiredRate(*desired_rate);
      return link.connection->ReceiveDatagram(source, datagram, arrival_time);
    }
    owner = link.owner;
  }
  lock.unlock();
  if (owner == nullptr || owner == this || owner->forwarded_datagram_count_ >= kMaxForwardedDatagrams) {
    return counters_.Increment("webrtc_unroutable_datagrams");
  }
  if (source.is_tcp) return TransferTcpConnection(*owner);
  counters_.Increment("media_thread_forwarded_datagrams");
  owner->PostFromOtherThread(
      [owner, source, arrival_time, copy = Bytes(datagram.begin(), datagram.end())]() mutable {
        if (!owner->table_->DeliverDatagram(source, copy, arrival_time) && ReadRecipientUfrag(copy))
          owner->RouteDatagram(source, copy, arrival_time);
      });
}

void MediaThread::PostFromOtherThread(std::function<void()> task) {
  ++forwarded_datagram_count_;
  loop_.PostTask([this, task = std::move(task)] {
    --forwarded_datagram_count_;
    task();
  });
  loop_.Wake();
}

// Any thread can answer a UDP address, but only the thread that holds a TCP connection can write to it.
void MediaThread::TransferTcpConnection(MediaThread& owner) {
  counters_.Increment("media_thread_transferred_tcp_connections");
  owner.PostFromOtherThread([&owner, connection = socket_->GetTcpSocket().DetachCurrentConnection()] {
    owner.socket_->GetTcpSocket().AttachConnection(connection);
  });
}

PeerConnectionCallbacks MediaThread::CreateCallbacks(ConnectionLink& link) {
  const auto post_to_proxy = [this, &link](auto task) {
    to_main_.PostTask([&link, task = std::move(task)] {
      if (link.proxy != nullptr) task(*link.proxy);
    });
  };
  const auto forward_layer_event = [post_to_proxy](auto callback) {
    return [post_to_proxy, callback](int track_index, int layer_index) {
      post_to_proxy([=](const ConnectionProxy& proxy) {
        if (const auto& function = proxy.GetCallbacks().*callback) function(track_index, layer_index);
      });
    };
  };
  return {.on_connected =
              [this, &link, post_to_proxy] {
                post_to_proxy([this, connection = link.connection.get()](ConnectionProxy& proxy) {
                  proxy.HandleConnected(*this, *connection);
                });
              },
          .on_closed =
              [post_to_proxy](const Error& cause) {
                post_to_proxy([cause](ConnectionProxy& proxy) { proxy.HandleClosed(cause); });
              },
          .on_frame =
              [this, &link](ReceivedFrame frame) {
                if (to_main_.IsCongested()) return counters_.Increment("media_thread_dropped_frames");
                to_main_.PostTask(ReceiveFrameTask{&link, std::move(frame)});
              },
          .on_keyframe_needed = forward_layer_event(&PeerConnectionCallbacks::on_keyframe_needed),
          .on_keyframe_requested = forward_layer_event(&PeerConnectionCallbacks::on_keyframe_requested),
          .on_estimate_changed =
              [post_to_proxy](DataRate estimate) {
                post_to_proxy([estimate](ConnectionProxy& proxy) { proxy.HandleEstimate(estimate); });
              }};
}

void MediaThread::UpdateDirectory(const SocketAddress& address, bool is_routed) {
  ConnectionDirectory& directory = environment_.directory;
  const std::lock_guard lock(directory.mutex);
  if (directory.steered_addresses.erase(address) > 0) directory.has_steering_changed = true;
  auto& threads = directory.threads_by_address;
  if (is_routed) {
    // A NAT has given this client an address that another thread's connection had, and would still claim.
    MediaThread* const previous_owner = std::exchange(threads[address], this);
    if (previous_owner != nullptr && previous_owner != this)
      previous_owner->PostFromOtherThread(
          [previous_owner, address] { previous_owner->ReleaseAddress(address); });
  } else if (const auto route = threads.find(address); route != threads.end() && route->second == this) {
    threads.erase(route);
  }
}

void MediaThread::ReleaseAddress(const SocketAddress& address) {
  ConnectionDirectory& directory = environment_.directory;
  const std::lock_guard lock(directory.mutex);
  const auto route = directory.threads_by_address.find(address);
  if (route == directory.threads_by_address.end() || route->second != this) table_->RemoveRoute(address);
}

}  // namespace ronde
