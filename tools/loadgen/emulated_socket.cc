#include "tools/loadgen/emulated_socket.h"

#include <algorithm>
#include <ranges>

#include "base/io/nominal_size.h"

namespace ronde::tools {
namespace {

// Incoming datagrams are handed over in batches, at most this long after their emulated arrival. A larger
// value saves timers and delays the client's feedback.
constexpr TimeDelta kDeliveryBatchInterval = 2ms;

int64_t GetIpSize(const SocketAddress& remote_address, ByteView datagram) {
  return static_cast<int64_t>(GetNominalSize(datagram)) + (remote_address.IsIpv4() ? 28 : 48);
}

}  // namespace

EmulatedSocket::EmulatedSocket(Scheduler& scheduler, AccessLink& link, std::unique_ptr<DatagramSocket> socket)
    : scheduler_(scheduler),
      link_(link),
      socket_(std::move(socket)),
      send_timer_(scheduler, [this] { SendDueDatagrams(scheduler_.GetNow()); }),
      delivery_timer_(scheduler, [this] { DeliverDueDatagrams(); }) {
  socket_->SetReceiver([this](const SocketAddress& source, MutableByteView datagram, Timestamp exit_time) {
    ReceiveDatagram(source, datagram, exit_time);
  });
}

MutableByteView EmulatedSocket::QueueMessage(const SocketAddress& destination, size_t size,
                                             size_t segment_size) {
  AdmitQueuedMessage();
  const Timestamp now = scheduler_.GetNow();
  auto buffer = std::make_shared_for_overwrite<uint8_t[]>(size);
  const MutableByteView message(buffer.get(), size);
  queued_message_ = {{{}, now, destination, std::move(buffer), message}, segment_size};
  send_timer_.StartNoLaterThan(now + link_.uplink.GetConditions().delay);
  return message;
}

void EmulatedSocket::AdmitQueuedMessage() {
  if (!queued_message_) return;
  const auto& [content, segment_size] = *queued_message_;
  for (size_t offset = 0; offset < content.data.size(); offset += segment_size) {
    DelayedDatagram datagram = content;
    datagram.data = content.data.subspan(offset, std::min(segment_size, content.data.size() - offset));
    const std::optional<Timestamp> delivery_time =
        link_.uplink.AdmitPacket(content.entry_time, GetIpSize(content.remote_address, datagram.data));
    if (!delivery_time) continue;
    datagram.delivery_time = *delivery_time;
    send_timer_.StartNoLaterThan(*delivery_time);
    InsertDatagram(outgoing_, std::move(datagram));
  }
  queued_message_.reset();
}

std::optional<Timestamp> EmulatedSocket::FindClusterExitTime(Timestamp arrival_time) const {
  for (const ExitTime& entry : exit_times_ | std::views::reverse) {
    if (entry.arrival_time == arrival_time) return entry.exit_time;
  }
  return std::nullopt;
}

void EmulatedSocket::InsertDatagram(std::deque<DelayedDatagram>& queue, DelayedDatagram datagram) {
  auto position = queue.end();
  while (position != queue.begin() && std::prev(position)->delivery_time > datagram.delivery_time) --position;
  queue.insert(position, std::move(datagram));
}

void EmulatedSocket::ReceiveDatagram(const SocketAddress& source, ByteView datagram, Timestamp exit_time) {
  const auto delivery_time = link_.downlink.AdmitPacket(exit_time, GetIpSize(source, datagram));
  if (!delivery_time) return;
  auto buffer = std::make_shared_for_overwrite<uint8_t[]>(datagram.size());
  const MutableByteView data(buffer.get(), datagram.size());
  std::copy(datagram.begin(), datagram.end(), data.begin());
  InsertDatagram(incoming_, {*delivery_time, exit_time, source, std::move(buffer), data});
  ScheduleDelivery();
}

void EmulatedSocket::SendDueDatagrams(Timestamp now) {
  AdmitQueuedMessage();
  while (!outgoing_.empty() && outgoing_.front().delivery_time <= now) {
    const DelayedDatagram& datagram = outgoing_.front();
    socket_->SendDatagram(datagram.remote_address, datagram.data);
    if (send_observer_) send_observer_(datagram.data);
    outgoing_.pop_front();
  }
  send_timer_.Stop();
  if (!outgoing_.empty()) send_timer_.StartAt(outgoing_.front().delivery_time);
}

void EmulatedSocket::DeliverDueDatagrams() {
  const Timestamp now = scheduler_.GetNow();
  while (!incoming_.empty() && incoming_.front().delivery_time <= now) {
    const DelayedDatagram& datagram = incoming_.front();
    last_arrival_time_ = datagram.delivery_time;
    if (exit_times_.size() == kExitTimeCapacity) exit_times_.pop_front();
    exit_times_.push_back({datagram.delivery_time, datagram.entry_time});
    if (receiver_) receiver_(datagram.remote_address, datagram.data, datagram.delivery_time);
    incoming_.pop_front();
  }
  if (!incoming_.empty()) ScheduleDelivery();
}

void EmulatedSocket::ScheduleDelivery() {
  delivery_timer_.StartNoLaterThan(incoming_.front().delivery_time + kDeliveryBatchInterval);
}

}  // namespace ronde::tools
