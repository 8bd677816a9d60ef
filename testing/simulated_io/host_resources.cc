#include "testing/simulated_io/host_resources.h"

#include <utility>

namespace ronde::simulation {
namespace {

// In seconds of CPU time. journal/decisions/simulated_resources.md derives them from measurements.
constexpr double kClientDatagramCost = 10e-6;  // Sent or received, with RTP and SRTP.
constexpr double kPeerMessageCost = 5.4e-6;    // One system call.
constexpr double kPeerSendCost = 1e-6;         // Per datagram of a message.
constexpr double kPeerReceiveCost = 6e-6;      // Per datagram, with the handlers of its messages.
constexpr double kStreamMessageCost = 15e-6;
constexpr double kStreamSendCostPerByte = 10e-9;
constexpr double kStreamReceiveCostPerByte = 50e-9;  // A `join` is by far the largest message.

constexpr TimeDelta kMaxBackgroundDuration = 5ms;

// A real node does not notice a shorter queue.
constexpr TimeDelta kMinObservedLinkQueueDelay = 2ms;
// Of the cost of a peer's datagram, what remains if it is dropped unread.
constexpr double kStaleDatagramCostShare = 0.15;

constexpr TimeDelta kMaxPacketQueueDelay = 200ms;

constexpr double kUdpHeaderSize = 28;
constexpr double kTcpHeaderSize = 52;

ServiceQueue::Cost ToCost(double seconds) { return ServiceQueue::Cost(static_cast<int64_t>(seconds * 1e9)); }

}  // namespace

void HostUsage::AddSentMessages(bool is_media_port, double message_count, double datagram_count,
                                double payload_size) {
  sent_bytes += payload_size + datagram_count * kUdpHeaderSize;
  if (is_media_port) {
    media_thread_seconds += datagram_count * kClientDatagramCost;
  } else {
    main_thread_seconds += message_count * kPeerMessageCost + datagram_count * kPeerSendCost;
  }
}

void HostUsage::AddReceivedDatagrams(bool is_media_port, double datagram_count, double payload_size) {
  received_bytes += payload_size + datagram_count * kUdpHeaderSize;
  if (is_media_port) {
    media_thread_seconds += datagram_count * kClientDatagramCost;
  } else {
    main_thread_seconds += datagram_count * kPeerReceiveCost;
  }
}

void HostUsage::AddUsage(const HostUsage& other, double factor) {
  main_thread_seconds += other.main_thread_seconds * factor;
  media_thread_seconds += other.media_thread_seconds * factor;
  sent_bytes += other.sent_bytes * factor;
  received_bytes += other.received_bytes * factor;
}

HostResources::HostResources(Scheduler& host, EventQueue& event_queue, const HostCapacity& capacity)
    : host_(host), event_queue_(event_queue), capacity_(capacity) {
  event_queue.SetWorkCallback(
      [this](std::chrono::duration<double> work) { AddWork({.main_thread_seconds = work.count()}); });
}

Timestamp HostResources::SendMessage(uint16_t port, size_t size, size_t datagram_count) {
  HostUsage work;
  work.AddSentMessages(port != capacity_.peer_port, 1, datagram_count, size);
  return AddWork(work);
}

bool HostResources::IsLinkQueueFull() const {
  return network_interface_.GetBacklog(event_queue_.GetNow()) > capacity_.max_link_queue_delay;
}

std::optional<TimeDelta> HostResources::EnqueuePackets(size_t packet_count) {
  offered_packet_count_ += packet_count;
  if (!capacity_.packet_rate) return 0us;
  const Timestamp now = event_queue_.GetNow();
  if (packet_queue_.GetBacklog(now) > kMaxPacketQueueDelay) return std::nullopt;
  return packet_queue_.AddJob(now, ToCost(static_cast<double>(packet_count) / *capacity_.packet_rate)) - now;
}

bool HostResources::MustQueueMessage(uint16_t port, Timestamp arrival_time) const {
  return port != capacity_.peer_port && capacity_.media_thread_count == 0 &&
         (media_messages_.is_scheduled || event_queue_.GetNow() - arrival_time > kMaxBackgroundDuration);
}

bool HostResources::ReceiveDatagram(uint16_t port, ByteView datagram, size_t nominal_size,
                                    Timestamp arrival_time) {
  const Timestamp now = event_queue_.GetNow();
  const bool is_media_port = port != capacity_.peer_port;
  if (is_media_port) arrival_time -= media_threads_.GetBacklog(now);
  total_queue_delay_ += now - arrival_time;
  ++received_count_;
  const bool is_stale = is_media_port ? stale_media_filter_.ShouldDrop(datagram, arrival_time, now)
                                      : stale_peer_filter_.ShouldDrop(arrival_time, now);
  if (is_stale && is_media_port) return false;
  HostUsage work;
  work.AddReceivedDatagrams(is_media_port, is_stale ? kStaleDatagramCostShare : 1, nominal_size);
  AddWork(work);
  return true;
}

void HostResources::SendStreamMessage(size_t size) {
  ++stream_message_count_;
  AddWork({.main_thread_seconds = kStreamMessageCost + size * kStreamSendCostPerByte,
           .sent_bytes = size + kTcpHeaderSize});
}

void HostResources::ReceiveStreamMessage(size_t size, std::function<void()> handle_message) {
  QueueTask(stream_messages_, [this, size, handle_message = std::move(handle_message)] {
    ++stream_message_count_;
    AddWork({.main_thread_seconds = kStreamMessageCost + size * kStreamReceiveCostPerByte,
             .received_bytes = size + kTcpHeaderSize});
    handle_message();
  });
}

void HostResources::QueueTask(TaskQueue& queue, std::function<void()> task) {
  queue.tasks.push_back(std::move(task));
  if (!std::exchange(queue.is_scheduled, true))
    host_.ScheduleTask(event_queue_.GetNow(), [this, &queue] { RunTasks(queue); });
}

void HostResources::RunTasks(TaskQueue& queue) {
  const Timestamp now = event_queue_.GetNow();
  while (!queue.tasks.empty()) {
    const Timestamp busy_end_time = main_thread_.AddJob(now, {});
    if (busy_end_time > now + kMaxBackgroundDuration) {
      host_.ScheduleTask(busy_end_time, [this, &queue] { RunTasks(queue); });
      return;
    }
    const std::function<void()> task = std::move(queue.tasks.front());
    queue.tasks.pop_front();
    task();
  }
  queue.is_scheduled = false;
}

Timestamp HostResources::AddWork(const HostUsage& work) {
  usage_.AddUsage(work);
  const Timestamp now = event_queue_.GetNow();
  Timestamp time;
  if (work.media_thread_seconds > 0 && capacity_.media_thread_count > 0) {
    time = media_threads_.AddJob(now, ToCost(work.media_thread_seconds / capacity_.media_thread_count));
  } else {
    time = main_thread_.AddJob(now, ToCost(work.main_thread_seconds + work.media_thread_seconds));
    event_queue_.SetBusyUntil(time);
  }
  // The interface has a queue of its own, so that a backlog of one kind of thread does not delay the other.
  const double transmission_seconds = work.sent_bytes * 8 / capacity_.network_rate.GetBitsPerSecond();
  if (network_interface_.GetBacklog(now) >= kMinObservedLinkQueueDelay) backlogged_bytes_ += work.sent_bytes;
  return time + (network_interface_.AddJob(now, ToCost(transmission_seconds)) - now);
}

void HostResources::SetBackgroundRate(const HostUsage& rate) {
  usage_ = GetUsage();
  background_start_time_ = event_queue_.GetNow();
  background_rate_ = rate;
  const int thread_count = capacity_.media_thread_count;
  main_thread_.SetBackgroundShare(
      slowdown_factor_ * (rate.main_thread_seconds + (thread_count == 0 ? rate.media_thread_seconds : 0)));
  media_threads_.SetBackgroundShare(slowdown_factor_ * rate.media_thread_seconds / std::max(thread_count, 1));
  network_interface_.SetBackgroundShare(rate.sent_bytes * 8 / capacity_.network_rate.GetBitsPerSecond());
}

void HostResources::SetSlowdown(double factor) {
  slowdown_factor_ = factor;
  main_thread_.SetSlowdown(factor);
  media_threads_.SetSlowdown(factor);
  SetBackgroundRate(background_rate_);
}

ResourceUsage HostResources::MeasureResources() {
  const Timestamp now = event_queue_.GetNow();
  const double seconds = std::max(ToSeconds(now - std::exchange(measurement_time_, now)), 1e-3);
  HostUsage usage = GetUsage();
  usage.AddUsage(std::exchange(measured_usage_, usage), -1);
  const int thread_count = capacity_.media_thread_count;
  const double busy_seconds =
      thread_count == 0 ? usage.main_thread_seconds + usage.media_thread_seconds
                        : std::max(usage.main_thread_seconds, usage.media_thread_seconds / thread_count);
  // Background traffic passes through no queue, so only its rate shows that it fills the link.
  const double link_bytes_per_second = static_cast<double>(capacity_.network_rate.GetBitsPerSecond()) / 8;
  const bool is_link_full = usage.sent_bytes >= link_bytes_per_second * seconds;
  const double backlogged_bytes = std::exchange(backlogged_bytes_, 0);
  return {.packet_path_load = std::min(busy_seconds * slowdown_factor_ / seconds, 1.0),
          .queue_delay =
              std::exchange(total_queue_delay_, {}) / std::max<int64_t>(std::exchange(received_count_, 0), 1),
          .packet_path_core_count = thread_count + 1.0,
          .link = {static_cast<uint64_t>(usage.sent_bytes),
                   FromSeconds(is_link_full ? seconds : backlogged_bytes / link_bytes_per_second),
                   static_cast<uint64_t>(is_link_full ? link_bytes_per_second * seconds : backlogged_bytes)}};
}

void HostResources::DropBacklog() {
  SetBackgroundRate({});
  for (ServiceQueue* queue : {&main_thread_, &media_threads_, &network_interface_, &packet_queue_})
    queue->DropBacklog();
  event_queue_.SetBusyUntil({});
  std::exchange(stream_messages_, {});
  std::exchange(media_messages_, {});
}

HostUsage HostResources::GetUsage() const {
  HostUsage usage = usage_;
  usage.AddUsage(background_rate_, ToSeconds(event_queue_.GetNow() - background_start_time_));
  return usage;
}

}  // namespace ronde::simulation
