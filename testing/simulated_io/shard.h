#pragma once

#include <array>
#include <mutex>

#include "base/bytes.h"
#include "testing/simulated_io/event_queue.h"
#include "testing/simulated_io/random_source.h"

namespace ronde::simulation {

// The clock, tasks and randomness of the hosts that one thread runs at a time.
class alignas(64) Shard {
 public:
  Shard(uint32_t index, uint64_t seed) : index_(index), random_source_(seed) {}

  uint32_t GetIndex() const { return index_; }
  EventQueue& GetEventQueue() { return event_queue_; }
  RandomSource& GetRandomSource() { return random_source_; }
  // Holds the datagram that a receiver is reading.
  Bytes& GetReceiveBuffer() { return receive_buffer_; }

  // Adds a task from another shard to the inbox of the window. Thread-safe. `group` may be null.
  void PostTask(uint64_t window_index, const Shard& source, Timestamp deadline, std::function<void()> task,
                TaskGroup* group);
  // Schedules the tasks of a window that has ended, in an order that does not depend on the threads.
  void DrainInbox(uint64_t window_index);

 private:
  struct PostedTask {
    uint32_t source_index = 0;
    uint32_t arrival_index = 0;  // Keeps the order of one source's tasks.
    Timestamp deadline;
    TaskGroup* group = nullptr;
    std::function<void()> task;
  };
  struct alignas(64) Inbox {
    std::vector<PostedTask> tasks;
    std::mutex mutex;
  };

  const uint32_t index_;
  EventQueue event_queue_;
  Bytes receive_buffer_;
  std::array<Inbox, 2> inboxes_;  // For even and odd windows.
  RandomSource random_source_;
};

}  // namespace ronde::simulation
