#pragma once

#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <unordered_map>

#include "base/counters.h"
#include "base/io/datagram_socket.h"
#include "base/io/timer.h"
#include "platform/event_loop.h"

namespace ronde {

// The passive side of ICE-TCP (RFC 6544): accepts TCP connections and exchanges datagrams over them, each
// after a 16-bit length (RFC 4571). Remote addresses have `is_tcp` set.
//
// It never blocks. Like a router, it drops whole datagrams to a receiver that is too slow.
class TcpDatagramSocket final : public DatagramSocket {
 public:
  // A larger incoming datagram closes the connection.
  static constexpr size_t kMaxDatagramSize = 2048;
  // Of one connection. Holds a keyframe of a 1080p screen share.
  static constexpr size_t kMaxQueuedSize = 512 << 10;
  // Once a connection's queue has not been empty for this time, it takes no datagram until it is.
  static constexpr TimeDelta kMaxBacklogTime = 500ms;
  // A node sends only to clients that have passed a STUN check, so a connection without output is
  // unauthenticated. Beyond this number of them, a new connection replaces the oldest.
  static constexpr size_t kMaxUnansweredConnections = 256;
  static constexpr TimeDelta kFirstAnswerTimeout = 5s;
  // Browsers check an unused candidate pair every 25 s.
  static constexpr TimeDelta kAnswerTimeout = 60s;
  static constexpr size_t kMaxConnections = 16'384;

  // One connection with its buffers. It may move to a socket of another thread.
  struct Connection {
    FileDescriptor descriptor;
    SocketAddress remote_address;
    Timestamp expiry_time;
    bool is_answered = false;
    Bytes input;
    Bytes output;
    // Set while the kernel does not accept all of `output`.
    std::optional<Timestamp> backlog_start_time;
  };

  // `loop` and `counters` must outlive the socket.
  TcpDatagramSocket(EventLoop& loop, Counters& counters);
  ~TcpDatagramSocket() override = default;

  // May be called for several addresses. `shares_port` is as in UdpSocketOptions.
  Status Listen(const SocketAddress& address, bool shares_port);

  // The first address that the socket listens on.
  SocketAddress GetLocalAddress() const override { return listeners_.front().address; }
  // The receiver must not replace itself or destroy the socket.
  void SetReceiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  MutableByteView QueueMessage(const SocketAddress& destination, size_t size, size_t segment_size) override;

  // Called by the receiver, which has left its datagram unchanged: removes the connection that delivers it.
  // `AttachConnection` delivers that datagram again.
  std::shared_ptr<Connection> DetachCurrentConnection();
  void AttachConnection(const std::shared_ptr<Connection>& connection);

 private:
  struct Listener {
    FileDescriptor descriptor;
    SocketAddress address;
    Registration watch;
  };
  struct WatchedConnection {
    std::shared_ptr<Connection> connection;
    Registration watch;
  };

  void WatchListener(Listener& listener);
  void AcceptConnections(Listener& listener);
  void CloseOldestUnansweredConnection();
  void CloseConnection(SocketAddress remote_address, std::string_view counter_name);
  void ReadInput(const std::shared_ptr<Connection>& connection);
  void DeliverInput(const std::shared_ptr<Connection>& connection);
  void FrameStagedMessage();
  void FlushOutput();
  void WriteOutput(Connection& connection);
  void RunMaintenance();

  EventLoop& loop_;
  Counters& counters_;
  Receiver receiver_;
  std::list<Listener> listeners_;
  std::unordered_map<SocketAddress, WatchedConnection, SocketAddressHash> connections_;
  // In the order of arrival. May name connections that were answered or closed since.
  std::deque<SocketAddress> unanswered_addresses_;

  // The connection whose datagram is in the receiver, and that datagram's offset in its input.
  std::shared_ptr<Connection> current_connection_;
  size_t current_offset_ = 0;

  // The message that the caller of `QueueMessage` fills.
  Bytes staged_message_;
  SocketAddress staged_destination_;
  size_t staged_segment_size_ = 0;
  std::vector<SocketAddress> unflushed_addresses_;
  bool is_flush_scheduled_ = false;

  Timer maintenance_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
