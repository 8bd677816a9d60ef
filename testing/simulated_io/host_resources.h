#pragma once

#include <deque>
#include <optional>

#include "base/io/resource_usage.h"
#include "base/io/scheduler.h"
#include "base/io/stale_media_filter.h"
#include "testing/simulated_io/event_queue.h"
#include "testing/simulated_io/service_queue.h"

namespace ronde::simulation {

struct HostCapacity {
  DataRate network_rate = DataRate::FromKbps(10'000'000);
  // The main thread handles this port and TCP, and the media threads all other ports. Without
  // media threads, the main thread handles all.
  uint16_t peer_port = 0;
  int media_thread_count = 8;
  // The network interface drops what would wait for longer.
  TimeDelta max_link_queue_delay = TimeDelta::max();
  // Packets per second in both directions together, as in a tunnel or a virtual machine. Background traffic
  // does not count.
  std::optional<int> packet_rate;
};

// Traffic and CPU time: either cumulative, or per second.
struct HostUsage {
  double main_thread_seconds = 0;
  double media_thread_seconds = 0;
  double sent_bytes = 0;  // IP bytes.
  double received_bytes = 0;

  // Each adds the traffic, and its CPU time at the costs of a real node.
  void AddSentMessages(bool is_media_port, double message_count, double datagram_count, double payload_size);
  void AddReceivedDatagrams(bool is_media_port, double datagram_count, double payload_size);
  void AddUsage(const HostUsage& other, double factor = 1);
};

// The main thread, the media threads and the network interface of a host. Each delays its jobs while it is
// busy with earlier ones. The costs are constants, since measured ones would not be reproducible.
class HostResources {
 public:
  // `event_queue` stands for the main thread of `host`.
  HostResources(Scheduler& host, EventQueue& event_queue, const HostCapacity& capacity);

  // Returns when the message has left the network interface.
  Timestamp SendMessage(uint16_t port, size_t size, size_t datagram_count);
  bool IsLinkQueueFull() const;
  bool HasPacketRateLimit() const { return capacity_.packet_rate.has_value(); }
  // Returns how long the packets wait for `packet_rate`, or nothing if its queue is full and drops them.
  std::optional<TimeDelta> EnqueuePackets(size_t packet_count);
  // Counts a message that the interface drops.
  void DropMessage(size_t size) { usage_.sent_bytes += static_cast<double>(size); }
  // Whether a message must wait in the media socket, because the main thread reads that and is behind. As in
  // `EventLoop`, that backlog delays neither timers nor the other sockets by more than a batch.
  bool MustQueueMessage(uint16_t port, Timestamp arrival_time) const;
  void QueueMediaMessage(std::function<void()> deliver_message) {
    QueueTask(media_messages_, std::move(deliver_message));
  }
  // Returns false for a media datagram that has waited too long, as a real socket does. It costs as much as
  // one of `nominal_size`.
  bool ReceiveDatagram(uint16_t port, ByteView datagram, size_t nominal_size, Timestamp arrival_time);
  void SendStreamMessage(size_t size);
  // As in `EventLoop`, such messages are background tasks: they run in order, and yield to all other due
  // tasks every 5 ms.
  void ReceiveStreamMessage(size_t size, std::function<void()> handle_message);

  // Sets the usage per second of traffic that is not simulated packet by packet.
  void SetBackgroundRate(const HostUsage& rate);
  // Each thread takes `factor` times as long.
  void SetSlowdown(double factor);
  void DropBacklog();

  // Returns the usage since the previous call, as a node measures it.
  ResourceUsage MeasureResources();

  // Cumulative, with the background.
  HostUsage GetUsage() const;
  uint64_t GetOfferedPacketCount() const { return offered_packet_count_; }
  uint64_t GetStreamMessageCount() const { return stream_message_count_; }

 private:
  // Its tasks run in order, and yield to all other due tasks every 5 ms.
  struct TaskQueue {
    std::deque<std::function<void()>> tasks;
    bool is_scheduled = false;
  };

  // Returns when the work is done and its output has left.
  Timestamp AddWork(const HostUsage& work);
  void QueueTask(TaskQueue& queue, std::function<void()> task);
  void RunTasks(TaskQueue& queue);

  Scheduler& host_;
  EventQueue& event_queue_;
  const HostCapacity capacity_;
  ServiceQueue main_thread_;
  ServiceQueue media_threads_;
  ServiceQueue network_interface_;
  ServiceQueue packet_queue_;
  uint64_t offered_packet_count_ = 0;
  HostUsage usage_;
  HostUsage background_rate_;
  Timestamp background_start_time_;
  double slowdown_factor_ = 1;
  StaleMediaFilter stale_media_filter_;
  StaleInputFilter stale_peer_filter_;
  // Since the previous `MeasureResources`.
  Timestamp measurement_time_;
  HostUsage measured_usage_;
  TimeDelta total_queue_delay_{};
  int64_t received_count_ = 0;
  double backlogged_bytes_ = 0;
  uint64_t stream_message_count_ = 0;
  TaskQueue stream_messages_;
  TaskQueue media_messages_;
};

}  // namespace ronde::simulation
