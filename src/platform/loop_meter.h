#pragma once

#include <atomic>
#include <cstdint>

namespace ronde {

// A counter that one thread at a time increases, and any thread reads.
class SharedCounter {
 public:
  void Add(int64_t amount) { value_.store(GetValue() + amount, std::memory_order_relaxed); }
  int64_t GetValue() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<int64_t> value_ = 0;
};

// The cumulative work of one EventLoop.
struct LoopMeter {
  // All time but that of voluntary waits, and that of the loops which this one has run inline.
  SharedCounter busy_time_us;
  SharedCounter iteration_count;
  // Increases with each task and each batch of input.
  SharedCounter progress_count;
  // UDP messages, each of one or more datagrams.
  SharedCounter received_message_count;
  SharedCounter sent_message_count;
  // The sum of the times for which the received messages waited in their sockets.
  SharedCounter queue_delay_us;
};

}  // namespace ronde
