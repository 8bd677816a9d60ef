#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "base/bytes.h"
#include "base/io/socket_address.h"
#include "base/units.h"

namespace ronde {

// A bound UDP socket. Sends are queued and leave in one batch before the thread sleeps.
class DatagramSocket {
 public:
  // Limits of one UDP generic segmentation offload (GSO) message.
  static constexpr size_t kMaxMessageSize = 65'000;
  static constexpr size_t kMaxSegmentCount = 64;

  // `datagram` is valid during the call and may be decrypted in place. `arrival_time` is when the
  // datagram reached the socket, which can be earlier than the current time.
  using Receiver =
      std::function<void(const SocketAddress& source, MutableByteView datagram, Timestamp arrival_time)>;

  struct PendingDatagram {
    SocketAddress source;
    ByteView bytes;
  };
  using Prefetcher = std::function<void(std::span<const PendingDatagram> datagrams)>;

  virtual ~DatagramSocket() = default;

  virtual SocketAddress GetLocalAddress() const = 0;

  // A null receiver discards input.
  virtual void SetReceiver(Receiver receiver) = 0;

  // A socket that receives in batches announces the next few datagrams, so that the cache misses of their
  // handling can overlap. `prefetcher` has no other effect.
  virtual void SetPrefetcher(const Prefetcher& /*prefetcher*/) {}

  // Queued messages are dropped if `deadline` has passed when they would leave, as after a pause of the
  // process. Another thread may move it.
  virtual void SetSendDeadline(const std::shared_ptr<const std::atomic<Timestamp>>& /*deadline*/) {}

  // Queues a message and returns its buffer, which the caller fills before its next call on this socket
  // and before it returns to the scheduler. The message leaves as datagrams of `segment_size` bytes, of
  // which the last may be shorter.
  virtual MutableByteView QueueMessage(const SocketAddress& destination, size_t size,
                                       size_t segment_size) = 0;

  void SendDatagram(const SocketAddress& destination, ByteView datagram) {
    std::copy(datagram.begin(), datagram.end(),
              QueueMessage(destination, datagram.size(), datagram.size()).begin());
  }
};

}  // namespace ronde
