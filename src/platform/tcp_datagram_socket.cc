#include "platform/tcp_datagram_socket.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>

#include "platform/link_probe.h"
#include "platform/native_address.h"

namespace ronde {
namespace {

constexpr size_t kLengthSize = sizeof(uint16_t);
// These two bound the time for which one listener or connection keeps the thread busy in an iteration.
constexpr int kMaxAcceptsPerIteration = 32;
constexpr size_t kReadSize = 64 << 10;
// Unsent bytes in the kernel, where they can no longer be dropped. The default is several megabytes.
constexpr int kMaxKernelBacklog = 16 << 10;
constexpr TimeDelta kMaintenanceInterval = 1s;

bool IsTransientError() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

TcpDatagramSocket::TcpDatagramSocket(EventLoop& loop, Counters& counters)
    : loop_(loop), counters_(counters), maintenance_timer_(loop, [this] { RunMaintenance(); }) {
  maintenance_timer_.StartPeriodic(kMaintenanceInterval);
}

Status TcpDatagramSocket::Listen(const SocketAddress& address, bool shares_port) {
  const int family = address.IsIpv4() ? AF_INET : AF_INET6;
  FileDescriptor descriptor(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  NativeAddress local_address = ToNativeAddress(address, family);
  socklen_t address_size = sizeof(local_address);
  // Accepted sockets inherit the options.
  if (!descriptor.IsValid() || !SetSocketOption(descriptor, SOL_SOCKET, SO_REUSEADDR, 1) ||
      !SetSocketOption(descriptor, SOL_SOCKET, SO_REUSEPORT, shares_port) ||
      !SetSocketOption(descriptor, IPPROTO_TCP, TCP_NODELAY, 1) ||
      !SetSocketOption(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxKernelBacklog) ||
      bind(descriptor.GetValue(), &local_address.generic, address_size) != 0 ||
      listen(descriptor.GetValue(), SOMAXCONN) != 0 ||
      getsockname(descriptor.GetValue(), &local_address.generic, &address_size) != 0) {
    return MakeSystemError("listen on TCP address", address.ToString());
  }
  listeners_.push_back({std::move(descriptor), FromNativeAddress(local_address)});
  WatchListener(listeners_.back());
  return kOk;
}

void TcpDatagramSocket::WatchListener(Listener& listener) {
  listener.watch = {};
  listener.watch =
      loop_.WatchReadable(listener.descriptor.GetValue(), [this, &listener] { AcceptConnections(listener); });
}

void TcpDatagramSocket::AcceptConnections(Listener& listener) {
  for (int index = 0; index < kMaxAcceptsPerIteration; ++index) {
    NativeAddress source{};
    socklen_t source_size = sizeof(source);
    FileDescriptor descriptor(
        accept4(listener.descriptor.GetValue(), &source.generic, &source_size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!descriptor.IsValid()) {
      // Without a free descriptor the listener stays readable, so it pauses until the next maintenance.
      if (errno == EMFILE || errno == ENFILE) listener.watch = {};
      return;
    }
    if (connections_.size() >= kMaxConnections) {
      counters_.Increment("tcp_refused_connections");
      continue;
    }
    SocketAddress remote_address = FromNativeAddress(source);
    remote_address.is_tcp = true;
    counters_.Increment("tcp_accepted_connections");
    AttachConnection(std::make_shared<Connection>(
        Connection{std::move(descriptor), remote_address, loop_.GetNow() + kFirstAnswerTimeout}));
  }
}

void TcpDatagramSocket::AttachConnection(const std::shared_ptr<Connection>& connection) {
  connections_.erase(connection->remote_address);
  if (!connection->is_answered) {
    if (unanswered_addresses_.size() == kMaxUnansweredConnections) CloseOldestUnansweredConnection();
    unanswered_addresses_.push_back(connection->remote_address);
  }
  const int descriptor = connection->descriptor.GetValue();
  connections_[connection->remote_address] = {
      connection, loop_.WatchReadable(descriptor, [this, weak_connection = std::weak_ptr(connection)] {
        ReadInput(weak_connection.lock());
      })};
  if (connection->backlog_start_time) loop_.SetWriteInterest(descriptor, true);
  WriteOutput(*connection);
  DeliverInput(connection);
}

void TcpDatagramSocket::CloseOldestUnansweredConnection() {
  std::erase_if(unanswered_addresses_, [this](const SocketAddress& address) {
    const auto entry = connections_.find(address);
    return entry == connections_.end() || entry->second.connection->is_answered;
  });
  if (unanswered_addresses_.size() < kMaxUnansweredConnections) return;
  CloseConnection(unanswered_addresses_.front(), "tcp_refused_connections");
  unanswered_addresses_.pop_front();
}

void TcpDatagramSocket::CloseConnection(SocketAddress remote_address, std::string_view counter_name) {
  counters_.Increment(counter_name);
  connections_.erase(remote_address);
}

std::shared_ptr<TcpDatagramSocket::Connection> TcpDatagramSocket::DetachCurrentConnection() {
  FrameStagedMessage();
  std::shared_ptr<Connection> connection = std::move(current_connection_);
  connections_.erase(connection->remote_address);
  Bytes& input = connection->input;
  input.erase(input.begin(), input.begin() + static_cast<ptrdiff_t>(current_offset_));
  return connection;
}

void TcpDatagramSocket::ReadInput(const std::shared_ptr<Connection>& connection) {
  if (connection->backlog_start_time) WriteOutput(*connection);
  std::array<uint8_t, kReadSize> buffer;
  const ssize_t size = recv(connection->descriptor.GetValue(), buffer.data(), buffer.size(), 0);
  if (size < 0 && IsTransientError()) return;
  if (size <= 0) return CloseConnection(connection->remote_address, "tcp_ended_connections");
  AppendBytes(connection->input, ByteView(buffer).first(size));
  DeliverInput(connection);
}

void TcpDatagramSocket::DeliverInput(const std::shared_ptr<Connection>& connection) {
  const SocketAddress source = connection->remote_address;
  Bytes& input = connection->input;
  size_t offset = 0;
  while (input.size() - offset >= kLengthSize) {
    const size_t size = LoadBigEndian<uint16_t>(&input[offset]);
    if (size > kMaxDatagramSize) return CloseConnection(source, "tcp_oversized_datagrams");
    if (input.size() - offset < kLengthSize + size) break;
    if (size > 0 && receiver_) {
      current_connection_ = connection;
      current_offset_ = offset;
      receiver_(source, MutableByteView(input).subspan(offset + kLengthSize, size), loop_.GetNow());
      // A detached connection belongs to another thread.
      if (!std::exchange(current_connection_, nullptr)) return;
    }
    offset += kLengthSize + size;
  }
  input.erase(input.begin(), input.begin() + static_cast<ptrdiff_t>(offset));
}

MutableByteView TcpDatagramSocket::QueueMessage(const SocketAddress& destination, size_t size,
                                                size_t segment_size) {
  FrameStagedMessage();
  if (!std::exchange(is_flush_scheduled_, true)) loop_.ScheduleFlush(guard_.Bind([this] { FlushOutput(); }));
  staged_destination_ = destination;
  staged_segment_size_ = segment_size;
  staged_message_.resize(size);
  return staged_message_;
}

void TcpDatagramSocket::FrameStagedMessage() {
  const size_t segment_size = std::exchange(staged_segment_size_, 0);
  if (segment_size == 0) return;
  const auto entry = connections_.find(staged_destination_);
  if (entry == connections_.end()) return counters_.Increment("tcp_dropped_messages");
  Connection& connection = *entry->second.connection;
  const Timestamp now = loop_.GetNow();
  if (connection.output.size() + staged_message_.size() > kMaxQueuedSize ||
      now - connection.backlog_start_time.value_or(now) > kMaxBacklogTime) {
    return counters_.Increment("tcp_dropped_messages");
  }
  connection.is_answered = true;
  connection.expiry_time = now + kAnswerTimeout;
  if (connection.output.empty()) unflushed_addresses_.push_back(staged_destination_);
  for (ByteView remainder = staged_message_; !remainder.empty();) {
    const size_t size = std::min(segment_size, remainder.size());
    AppendBigEndian(connection.output, static_cast<uint16_t>(size));
    AppendBytes(connection.output, remainder.first(size));
    remainder = remainder.subspan(size);
  }
}

void TcpDatagramSocket::FlushOutput() {
  FrameStagedMessage();
  is_flush_scheduled_ = false;
  for (const SocketAddress& address : unflushed_addresses_) {
    const auto entry = connections_.find(address);
    if (entry != connections_.end()) WriteOutput(*entry->second.connection);
  }
  unflushed_addresses_.clear();
}

void TcpDatagramSocket::WriteOutput(Connection& connection) {
  Bytes& output = connection.output;
  if (output.empty()) return;
  const int descriptor = connection.descriptor.GetValue();
  ssize_t sent_size = send(descriptor, output.data(), output.size(), MSG_NOSIGNAL);
  if (sent_size > 0) CountSentBytes(sent_size);
  // After a failure, the next read closes the connection.
  if (sent_size < 0) sent_size = IsTransientError() ? 0 : std::ssize(output);
  counters_.GetCounter("tcp_bytes_sent") += sent_size;
  output.erase(output.begin(), output.begin() + sent_size);
  const bool has_backlog = !output.empty();
  if (has_backlog == connection.backlog_start_time.has_value()) return;
  connection.backlog_start_time = has_backlog ? std::optional(loop_.GetNow()) : std::nullopt;
  loop_.SetWriteInterest(descriptor, has_backlog);
}

void TcpDatagramSocket::RunMaintenance() {
  for (Listener& listener : listeners_) WatchListener(listener);
  const size_t expired_count = std::erase_if(connections_, [this](const auto& entry) {
    return entry.second.connection->expiry_time <= loop_.GetNow();
  });
  if (expired_count > 0) counters_.GetCounter("tcp_expired_connections") += expired_count;
}

}  // namespace ronde
