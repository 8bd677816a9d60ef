#include "platform/udp_socket.h"

#include <netinet/udp.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "base/io/stale_media_filter.h"
#include "platform/checksum_offload.h"
#include "platform/link_probe.h"
#include "platform/native_address.h"

namespace ronde {
namespace {

constexpr size_t kBatchSize = 64;
constexpr size_t kPrefetchedMessageCount = 16;
constexpr size_t kDatagramOverhead = 28;  // IPv4 and UDP.
// Less than the lease that a healthy node has left.
constexpr TimeDelta kMaxOutputAge = 250ms;
constexpr size_t kMaxDatagramSize = 2048;
constexpr size_t kMaxGroMessageSize = 65536;
// Queued bytes that force a send. A larger buffer would leave the L2 cache before the kernel copies it.
constexpr size_t kMaxSendBufferSize = 256 << 10;
// A socket with this many nonempty reads per window leaves the epoll set, and is read in every iteration of
// its loop. It returns below half as many.
constexpr int kMinBusyReadCount = 70;
constexpr TimeDelta kBusyWindow = 100ms;

template <size_t kSize>
struct alignas(cmsghdr) ControlBuffer {
  std::array<uint8_t, kSize> bytes;
};

// The argument of recvmmsg. The sockets of one thread share it, so an idle socket needs no buffer.
struct ReceiveBatch {
  explicit ReceiveBatch(size_t message_size)
      : payloads(std::make_unique_for_overwrite<uint8_t[]>(kBatchSize * message_size)) {
    for (size_t index = 0; index < kBatchSize; ++index) {
      vectors[index] = {&payloads[index * message_size], message_size};
    }
  }

  // Restores the headers that the last call overwrote.
  void ResetHeaders() {
    for (size_t index = 0; index < used_count; ++index) {
      headers[index].msg_hdr = {.msg_name = &sources[index],
                                .msg_namelen = sizeof(NativeAddress),
                                .msg_iov = &vectors[index],
                                .msg_iovlen = 1,
                                .msg_control = &controls[index],
                                .msg_controllen = sizeof(controls[index])};
    }
  }

  std::unique_ptr<uint8_t[]> payloads;
  std::array<mmsghdr, kBatchSize> headers{};
  std::array<iovec, kBatchSize> vectors{};
  std::array<NativeAddress, kBatchSize> sources{};
  std::array<ControlBuffer<CMSG_SPACE(sizeof(timeval)) + 2 * CMSG_SPACE(sizeof(int))>, kBatchSize> controls{};
  size_t used_count = kBatchSize;
};

ReceiveBatch& GetReceiveBatch(bool enable_gro) {
  if (enable_gro) {
    thread_local ReceiveBatch gro_batch(kMaxGroMessageSize);
    return gro_batch;
  }
  thread_local ReceiveBatch batch(kMaxDatagramSize);
  return batch;
}

template <typename T>
T LoadControlValue(const cmsghdr* control) {
  T value;
  std::memcpy(&value, CMSG_DATA(control), sizeof(T));
  return value;
}

class UdpSocket final : public DatagramSocket {
 public:
  UdpSocket(EventLoop& loop, Counters& counters, FileDescriptor socket, const NativeAddress& local_address,
            const UdpSocketOptions& options)
      : loop_(loop),
        counters_(counters),
        socket_(std::move(socket)),
        local_address_(local_address),
        enable_gro_(options.enable_gro),
        drops_stale_datagrams_(options.drops_stale_datagrams),
        drops_stale_output_(options.drops_stale_output),
        leaves_epoll_while_busy_(options.leaves_epoll_while_busy && !options.is_polled),
        is_gso_enabled_(!MayLackChecksumOffload(FromNativeAddress(local_address))),
        watch_(loop.WatchReadable(socket_.GetValue(), [this] { ReceiveMessages(); }, options.is_polled)) {
    if (options.probes_link) link_probe_ = std::make_unique<LinkProbe>(socket_);
    forbids_fragmentation_ =
        options.avoids_fragmentation && SetSocketOption(socket_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  }

  ~UdpSocket() override {
    *is_alive_ = false;
    SendQueuedMessages();
  }

  SocketAddress GetLocalAddress() const override { return FromNativeAddress(local_address_); }

  const FileDescriptor& GetDescriptor() const { return socket_; }

  void SetReceiver(Receiver receiver) override {
    receiver_ = receiver ? std::make_shared<Receiver>(std::move(receiver)) : nullptr;
  }

  void SetPrefetcher(const Prefetcher& prefetcher) override { prefetcher_ = prefetcher; }

  void SetSendDeadline(const std::shared_ptr<const std::atomic<Timestamp>>& deadline) override {
    send_deadline_ = deadline;
  }

  MutableByteView QueueMessage(const SocketAddress& destination, size_t size, size_t segment_size) override {
    RONDE_CHECK(size <= kMaxMessageSize && size <= segment_size * kMaxSegmentCount);
    static_assert(kMaxSegmentCount <= kBatchSize);
    const size_t part_count = is_gso_enabled_ || size <= segment_size ? 1 : (size - 1) / segment_size + 1;
    if (queue_.size() + part_count > kBatchSize || queued_size_ + size > kMaxSendBufferSize)
      SendQueuedMessages();
    if (!std::exchange(is_flush_scheduled_, true)) {
      loop_.ScheduleFlush([this, is_alive = is_alive_] {
        if (!*is_alive) return;
        is_flush_scheduled_ = false;
        SendQueuedMessages();
      });
    }
    if (queue_.empty()) first_queue_time_ = loop_.GetNow();
    const size_t offset = std::exchange(queued_size_, queued_size_ + size);
    if (send_buffer_.size() < queued_size_) send_buffer_.resize(queued_size_);
    const NativeAddress address = ToNativeAddress(destination, local_address_.generic.sa_family);
    for (size_t index = 0; index < part_count; ++index) {
      const size_t part_offset = index * segment_size;
      queue_.push_back({address, offset + part_offset,
                        index + 1 < part_count ? segment_size : size - part_offset, segment_size});
    }
    return MutableByteView(send_buffer_).subspan(offset, size);
  }

 private:
  struct QueuedMessage {
    NativeAddress destination;
    size_t offset;
    size_t size;
    size_t segment_size;
  };

  // Reads the clock, because the loop's cached time may be from before a pause.
  bool IsOutputStale() const {
    if (!drops_stale_output_ && !send_deadline_) return false;
    const Timestamp now = ReadMonotonicClock();
    return (drops_stale_output_ && now - first_queue_time_ > kMaxOutputAge) ||
           (send_deadline_ && now >= send_deadline_->load(std::memory_order_relaxed));
  }

  void SendQueuedMessages() {
    std::array<mmsghdr, kBatchSize> headers;
    std::array<iovec, kBatchSize> vectors;
    std::array<ControlBuffer<CMSG_SPACE(sizeof(uint16_t)) + CMSG_SPACE(sizeof(uint32_t))>, kBatchSize>
        controls;
    size_t datagram_count = 0;
    for (size_t index = 0; index < queue_.size(); ++index) {
      QueuedMessage& message = queue_[index];
      vectors[index] = {send_buffer_.data() + message.offset, message.size};
      msghdr& header = headers[index].msg_hdr;
      header = {.msg_name = &message.destination,
                .msg_namelen = sizeof(NativeAddress),
                .msg_iov = &vectors[index],
                .msg_iovlen = 1,
                .msg_control = &controls[index]};
      ++datagram_count;
      if (message.size <= message.segment_size) continue;
      datagram_count += (message.size - 1) / message.segment_size;
      header.msg_controllen = CMSG_SPACE(sizeof(uint16_t));
      cmsghdr* control = CMSG_FIRSTHDR(&header);
      *control = {.cmsg_len = CMSG_LEN(sizeof(uint16_t)), .cmsg_level = SOL_UDP, .cmsg_type = UDP_SEGMENT};
      const auto segment_size = static_cast<uint16_t>(message.segment_size);
      std::memcpy(CMSG_DATA(control), &segment_size, sizeof(segment_size));
    }
    const bool has_sample =
        link_probe_ && !queue_.empty() &&
        link_probe_->AttachSampleRequest(headers[queue_.size() - 1].msg_hdr, loop_.GetNow());
    int sent_count = 0;
    for (size_t index = 0; index < queue_.size(); index += std::max(sent_count, 1)) {
      if (IsOutputStale()) {
        counters_.GetCounter("udp_stale_output_messages") += static_cast<int64_t>(queue_.size() - index);
        break;
      }
      sent_count = sendmmsg(socket_.GetValue(), &headers[index], queue_.size() - index, 0);
      if (sent_count <= 0) HandleSendError(queue_[index]);
    }
    loop_.GetMeter().sent_message_count.Add(std::ssize(queue_));
    CountSentBytes(queued_size_ + datagram_count * kDatagramOverhead);
    if (has_sample && sent_count > 0) link_probe_->RecordSample();
    queue_.clear();
    queued_size_ = 0;
  }

  void HandleSendError(const QueuedMessage& message) {
    // The kernel refuses GSO on a device without checksum offload, and above the path MTU (udp(7)).
    const bool may_exceed_mtu = errno == EINVAL || errno == EMSGSIZE;
    const bool is_gso_refused = message.size > message.segment_size && (may_exceed_mtu || errno == EIO);
    const bool needs_fragmentation = may_exceed_mtu && forbids_fragmentation_;
    if (!is_gso_refused && !needs_fragmentation) return counters_.Increment("udp_send_errors");
    if (needs_fragmentation)
      forbids_fragmentation_ = !SetSocketOption(socket_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_WANT);
    for (size_t offset = 0; offset < message.size && !IsOutputStale(); offset += message.segment_size) {
      if (sendto(socket_.GetValue(), &send_buffer_[message.offset + offset],
                 std::min(message.segment_size, message.size - offset), 0, &message.destination.generic,
                 sizeof(NativeAddress)) < 0) {
        counters_.Increment("udp_send_errors");
      }
    }
  }

  void ReceiveMessages() {
    const std::shared_ptr<bool> is_alive = is_alive_;
    std::shared_ptr<Receiver> receiver;
    ReceiveBatch& batch = GetReceiveBatch(enable_gro_);
    if (link_probe_ && (ready_event_.IsValid() ? link_probe_->HasPendingSample() : loop_.HasSocketError()))
      link_probe_->ReadDepartures(loop_.GetNow());
    loop_.UpdateNow();
    if (leaves_epoll_while_busy_ && loop_.GetNow() >= window_end_time_) UpdateWatch();
    for (const Timestamp yield_time = loop_.GetNow() + EventLoop::kMaxPhaseDuration;
         loop_.GetNow() < yield_time; loop_.UpdateNow()) {
      batch.ResetHeaders();
      batch.used_count =
          std::max(0, recvmmsg(socket_.GetValue(), batch.headers.data(), kBatchSize, 0, nullptr));
      if (batch.used_count == 0) return;
      ++nonempty_read_count_;
      loop_.UpdateNow();
      loop_.GetMeter().received_message_count.Add(static_cast<int64_t>(batch.used_count));
      const WallTime wall_time = std::chrono::floor<TimeDelta>(std::chrono::system_clock::now());
      for (size_t index = 0; index < batch.used_count; ++index) {
        if (prefetcher_ && index % kPrefetchedMessageCount == 0)
          AnnounceMessages(std::span(batch.headers).first(batch.used_count).subspan(index));
        DeliverMessage(batch.headers[index], wall_time, *is_alive, receiver);
        if (!*is_alive) return;
      }
      if (batch.used_count < kBatchSize) return;
    }
    loop_.SkipNextSleep();
  }

  // Instead of a busy socket, the loop watches a descriptor that is always readable.
  void UpdateWatch() {
    window_end_time_ = loop_.GetNow() + kBusyWindow;
    const bool was_busy = ready_event_.IsValid();
    const bool is_busy = std::exchange(nonempty_read_count_, 0) >= kMinBusyReadCount / (was_busy ? 2 : 1);
    if (is_busy == was_busy) return;
    watch_ = {};
    ready_event_ = is_busy ? FileDescriptor(eventfd(1, EFD_CLOEXEC)) : FileDescriptor();
    watch_ = loop_.WatchReadable((ready_event_.IsValid() ? ready_event_ : socket_).GetValue(),
                                 [this] { ReceiveMessages(); });
  }

  void AnnounceMessages(std::span<const mmsghdr> messages) const {
    std::array<PendingDatagram, kPrefetchedMessageCount> datagrams;
    const size_t count = std::min(messages.size(), datagrams.size());
    for (size_t index = 0; index < count; ++index) {
      const msghdr& header = messages[index].msg_hdr;
      datagrams[index] = {FromNativeAddress(*static_cast<NativeAddress*>(header.msg_name)),
                          {static_cast<uint8_t*>(header.msg_iov->iov_base), messages[index].msg_len}};
    }
    prefetcher_(std::span(datagrams).first(count));
  }

  // `receiver` keeps `receiver_` alive, whose call may replace it or destroy the socket.
  void DeliverMessage(mmsghdr& message, WallTime wall_time, const bool& is_alive,
                      std::shared_ptr<Receiver>& receiver) {
    msghdr& header = message.msg_hdr;
    if (header.msg_flags & MSG_TRUNC) return counters_.Increment("udp_oversized_datagrams");
    size_t segment_size = message.msg_len;
    TimeDelta queueing_time{};
    for (cmsghdr* control = CMSG_FIRSTHDR(&header); control; control = CMSG_NXTHDR(&header, control)) {
      if (control->cmsg_level == SOL_UDP) {
        segment_size = LoadControlValue<int>(control);
      } else if (control->cmsg_type == SO_TIMESTAMP) {
        const auto time = LoadControlValue<timeval>(control);
        queueing_time = wall_time - WallTime(time.tv_sec * 1s + time.tv_usec * 1us);
      } else if (control->cmsg_type == SO_RXQ_OVFL) {
        const auto drop_count = LoadControlValue<uint32_t>(control);
        counters_.GetCounter("udp_receive_overflows") += drop_count - std::exchange(drop_count_, drop_count);
      }
    }
    // The kernel stamps with the wall clock. The bounds keep arrival times ordered when that clock steps.
    last_arrival_time_ = std::max(last_arrival_time_, loop_.GetNow() - std::max(queueing_time, 0us));
    const MutableByteView payload(static_cast<uint8_t*>(header.msg_iov->iov_base), message.msg_len);
    const TimeDelta age = loop_.GetNow() - last_arrival_time_;
    loop_.GetMeter().queue_delay_us.Add(age.count());
    if (drops_stale_datagrams_ && stale_media_filter_.ShouldDrop(payload, last_arrival_time_, loop_.GetNow()))
      return counters_.Increment("udp_stale_datagrams");
    const SocketAddress source = FromNativeAddress(*static_cast<NativeAddress*>(header.msg_name));
    for (size_t offset = 0; offset < payload.size() && is_alive && receiver_; offset += segment_size) {
      if (receiver != receiver_) receiver = receiver_;
      (*receiver)(source, payload.subspan(offset, std::min(segment_size, payload.size() - offset)),
                  Timestamp(last_arrival_time_));
    }
  }

  EventLoop& loop_;
  Counters& counters_;
  const FileDescriptor socket_;
  const NativeAddress local_address_;
  const bool enable_gro_;
  const bool drops_stale_datagrams_;
  const bool drops_stale_output_;
  const bool leaves_epoll_while_busy_;
  // Without checksum offload, Linux 7.3 gives the segments of a GSO message wrong checksums after NAT.
  const bool is_gso_enabled_;
  StaleMediaFilter stale_media_filter_;
  const std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);

  std::shared_ptr<Receiver> receiver_;
  Prefetcher prefetcher_;
  std::shared_ptr<const std::atomic<Timestamp>> send_deadline_;
  Timestamp last_arrival_time_ = loop_.GetNow();
  uint32_t drop_count_ = 0;
  bool forbids_fragmentation_ = false;

  std::unique_ptr<LinkProbe> link_probe_;
  Bytes send_buffer_;
  size_t queued_size_ = 0;
  std::vector<QueuedMessage> queue_;
  Timestamp first_queue_time_;  // The loop's cached time, which a lease check uses too.
  bool is_flush_scheduled_ = false;

  Timestamp window_end_time_;
  int nonempty_read_count_ = 0;
  FileDescriptor ready_event_;  // Valid while the socket is busy.
  Registration watch_;
};

void SetBufferSizes(const FileDescriptor& socket, int size) {
  if (!SetSocketOption(socket, SOL_SOCKET, SO_RCVBUFFORCE, size))
    SetSocketOption(socket, SOL_SOCKET, SO_RCVBUF, size);
  if (!SetSocketOption(socket, SOL_SOCKET, SO_SNDBUFFORCE, size))
    SetSocketOption(socket, SOL_SOCKET, SO_SNDBUF, size);
}

}  // namespace

Result<std::function<std::unique_ptr<DatagramSocket>()>> BindUdpSocket(EventLoop& loop, Counters& counters,
                                                                       const SocketAddress& address,
                                                                       const UdpSocketOptions& options) {
  const int family = address.IsIpv4() ? AF_INET : AF_INET6;
  FileDescriptor descriptor(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  NativeAddress local_address = ToNativeAddress(address, family);
  socklen_t address_size = sizeof(local_address);
  if (!descriptor.IsValid() || !SetSocketOption(descriptor, SOL_SOCKET, SO_TIMESTAMP, 1) ||
      !SetSocketOption(descriptor, SOL_SOCKET, SO_RXQ_OVFL, 1) ||
      (options.enable_gro && !SetSocketOption(descriptor, SOL_UDP, UDP_GRO, 1)) ||
      (options.shares_port && !SetSocketOption(descriptor, SOL_SOCKET, SO_REUSEPORT, 1)) ||
      bind(descriptor.GetValue(), &local_address.generic, address_size) != 0 ||
      getsockname(descriptor.GetValue(), &local_address.generic, &address_size) != 0) {
    return MakeSystemError("bind UDP address", address.ToString());
  }
  SetBufferSizes(descriptor, options.kernel_buffer_size);
  return {[&loop, &counters, descriptor = std::make_shared<FileDescriptor>(std::move(descriptor)),
           local_address, options] {
    return std::make_unique<UdpSocket>(loop, counters, std::move(*descriptor), local_address, options);
  }};
}

Result<std::unique_ptr<DatagramSocket>> CreateUdpSocket(EventLoop& loop, Counters& counters,
                                                        const SocketAddress& address,
                                                        const UdpSocketOptions& options) {
  const auto open_socket = BindUdpSocket(loop, counters, address, options);
  if (!open_socket) return open_socket.GetError();
  return (*open_socket)();
}

bool SteerSources(const DatagramSocket& socket, std::span<const SteeringRule> rules) {
  return AttachSteeringRules(dynamic_cast<const UdpSocket&>(socket).GetDescriptor(),
                             socket.GetLocalAddress().IsIpv4(), rules);
}

}  // namespace ronde
