#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

namespace ronde::simulation {

// Runs one function for each of a fixed number of items, in rounds that may last only microseconds. A thread
// starts with its own range of items, which keeps their data in its cache, and then takes those of others.
// The thread that finishes a round starts the next, so a descheduled thread delays the others only inside an
// item.
class ThreadTeam {
 public:
  // `thread_count` includes the caller of `RunRounds`. Both counts must be positive.
  ThreadTeam(size_t thread_count, size_t item_count, std::function<void(size_t item_index)> run_item);
  ~ThreadTeam();

  // Calls `finish_round` after each round, on any one thread, and returns when that returns false.
  void RunRounds(std::function<bool()> finish_round);

 private:
  static constexpr size_t kCacheLineSize = 64;

  // The claims of round `r`, counted from 1, are the values of `claim_count` in [(r - 1) * size, r * size). A
  // thread that is still in an earlier round therefore claims nothing.
  struct alignas(kCacheLineSize) ItemRange {
    size_t first_index = 0;
    size_t size = 0;
    std::atomic<uint64_t> claim_count = 0;
  };

  void StartRound();
  void SignalThreads();
  void RunItemsUntil(size_t thread_index, const std::atomic<bool>& is_done);
  void RunItems(size_t thread_index, uint64_t round);

  const size_t item_count_;
  const std::function<void(size_t)> run_item_;
  std::vector<ItemRange> ranges_;
  std::function<bool()> finish_round_;
  // Increases after each change of the next three members.
  alignas(kCacheLineSize) std::atomic<uint32_t> signal_count_ = 0;
  std::atomic<uint64_t> round_ = 0;
  std::atomic<bool> is_idle_ = true;
  std::atomic<bool> is_stopping_ = false;
  alignas(kCacheLineSize) std::atomic<size_t> finished_count_ = 0;  // In the current round.
  std::vector<std::jthread> threads_;
};

}  // namespace ronde::simulation
