#include "testing/simulated_io/thread_team.h"

namespace ronde::simulation {
namespace {

// Waking a thread takes about as long as a round, so a waiting thread polls this often before it sleeps. It
// yields between polls, which gives its core to any other thread that can run.
constexpr int kMaxPollCount = 4000;

void WaitForChange(const std::atomic<uint32_t>& value, uint32_t old_value) {
  for (int count = 0; count < kMaxPollCount && value == old_value; ++count) std::this_thread::yield();
  value.wait(old_value);
}

}  // namespace

ThreadTeam::ThreadTeam(size_t thread_count, size_t item_count, std::function<void(size_t)> run_item)
    : item_count_(item_count), run_item_(std::move(run_item)), ranges_(thread_count) {
  for (size_t index = 0; index < thread_count; ++index) {
    ranges_[index].first_index = index * item_count / thread_count;
    ranges_[index].size = (index + 1) * item_count / thread_count - ranges_[index].first_index;
  }
  for (size_t index = 1; index < thread_count; ++index)
    threads_.emplace_back([this, index] { RunItemsUntil(index, is_stopping_); });
}

ThreadTeam::~ThreadTeam() {
  is_stopping_ = true;
  SignalThreads();
}

void ThreadTeam::RunRounds(std::function<bool()> finish_round) {
  finish_round_ = std::move(finish_round);
  is_idle_ = false;
  StartRound();
  RunItemsUntil(0, is_idle_);
}

void ThreadTeam::StartRound() {
  finished_count_ = 0;
  ++round_;
  SignalThreads();
}

void ThreadTeam::SignalThreads() {
  ++signal_count_;
  signal_count_.notify_all();
}

void ThreadTeam::RunItemsUntil(size_t thread_index, const std::atomic<bool>& is_done) {
  for (uint32_t signal_count = signal_count_; !is_done; signal_count = signal_count_) {
    RunItems(thread_index, round_);
    WaitForChange(signal_count_, signal_count);
  }
}

void ThreadTeam::RunItems(size_t thread_index, uint64_t round) {
  for (size_t offset = 0; offset < ranges_.size(); ++offset) {
    ItemRange& range = ranges_[(thread_index + offset) % ranges_.size()];
    const uint64_t claim_limit = round * range.size;
    size_t run_count = 0;
    for (uint64_t claim = range.claim_count.load(std::memory_order_relaxed); claim < claim_limit;) {
      if (!range.claim_count.compare_exchange_weak(claim, claim + 1, std::memory_order_relaxed)) continue;
      run_item_(range.first_index + range.size - (claim_limit - claim));
      ++run_count;
      ++claim;
    }
    if (run_count == 0 || finished_count_.fetch_add(run_count) + run_count < item_count_) continue;
    if (finish_round_()) return StartRound();
    is_idle_ = true;
    return SignalThreads();
  }
}

}  // namespace ronde::simulation
