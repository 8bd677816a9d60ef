#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "base/io/datagram_socket.h"
#include "base/io/timer.h"
#include "tools/loadgen/link_model.h"

namespace ronde::tools {

// A UDP socket behind an emulated access link. The receiver sees emulated arrival times, which do not
// depend on when the thread polled the real socket. The receiver must not destroy this object.
class EmulatedSocket : public DatagramSocket {
 public:
  // `link` must outlive this object.
  EmulatedSocket(Scheduler& scheduler, AccessLink& link, std::unique_ptr<DatagramSocket> socket);

  SocketAddress GetLocalAddress() const override { return socket_->GetLocalAddress(); }
  void SetReceiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  MutableByteView QueueMessage(const SocketAddress& destination, size_t size, size_t segment_size) override;

  // `observer` sees each datagram when it leaves the link and enters the cluster. It must not send.
  void SetSendObserver(std::function<void(ByteView datagram)> observer) {
    send_observer_ = std::move(observer);
  }

  // Returns when the datagram that was delivered with `arrival_time` reached the real socket, or nothing if
  // that was more than kExitTimeCapacity datagrams ago.
  std::optional<Timestamp> FindClusterExitTime(Timestamp arrival_time) const;

  Timestamp GetLastArrivalTime() const { return last_arrival_time_; }
  // Sends the datagrams that are on the uplink now. Destruction would lose them, unlike a real link.
  void FlushUplink() { SendDueDatagrams(Timestamp::max()); }

 private:
  static constexpr size_t kExitTimeCapacity = 256;

  struct DelayedDatagram {
    Timestamp delivery_time;
    Timestamp entry_time;
    SocketAddress remote_address;
    std::shared_ptr<uint8_t[]> buffer;  // Shared by the segments of one message.
    MutableByteView data;
  };
  struct QueuedMessage {
    DelayedDatagram content;
    size_t segment_size = 0;
  };
  struct ExitTime {
    Timestamp arrival_time;
    Timestamp exit_time;
  };

  static void InsertDatagram(std::deque<DelayedDatagram>& queue, DelayedDatagram datagram);
  void ReceiveDatagram(const SocketAddress& source, ByteView datagram, Timestamp exit_time);
  void AdmitQueuedMessage();
  void SendDueDatagrams(Timestamp now);
  void DeliverDueDatagrams();
  void ScheduleDelivery();

  Scheduler& scheduler_;
  AccessLink& link_;
  std::unique_ptr<DatagramSocket> socket_;
  Receiver receiver_;
  std::deque<DelayedDatagram> outgoing_;  // Both sorted by delivery time.
  std::deque<DelayedDatagram> incoming_;
  std::optional<QueuedMessage> queued_message_;  // Admitted to the link once the caller has filled it.
  std::function<void(ByteView)> send_observer_;
  std::deque<ExitTime> exit_times_;
  Timestamp last_arrival_time_;
  Timer send_timer_;
  Timer delivery_timer_;
};

}  // namespace ronde::tools
