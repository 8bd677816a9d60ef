#include "simulation/thread_team.h"

namespace ronde {
namespace {

// Waking a thread takes about as long as a round, so a waiting thread polls this often before it sleeps. It
// yields between polls, which gives its core to any other thread that can run.
constexpr int kMaxPollCount = 4000;

uint32_t WaitForChange(const std::atomic<uint32_t>& value, uint32_t old_value) {
  for (int count = 0; count < kMaxPollCount && value == old_value; ++count) std::this_thread::yield();
  value.wait(old_value);
  return value;
}

}  // namespace

ThreadTeam::ThreadTeam(size_t thread_count, size_t item_count, std::function<void(size_t)> run_item)
    : item_count_(item_count), run_item_(std::move(run_item)), ranges_(thread_count) {
  for (size_t index = 0; index < thread_count; ++index) {
    ranges_[index].first_index = index * item_count / thread_count;
    ranges_[index].size = (index + 1) * item_count / thread_count - ranges_[index].first_index;
  }
  for (size_t index = 1; index < thread_count; ++index)
    threads_.emplace_back([this, index] { RunWorker(index); });
}

ThreadTeam::~ThreadTeam() {
  is_stopping_ = true;
  ++round_;
  round_.notify_all();
}

void ThreadTeam::RunRound() {
  finished_count_ = 0;
  const uint32_t round = ++round_;
  round_.notify_all();
  RunItems(0, round);
  for (uint32_t count = finished_count_; count < item_count_;) count = WaitForChange(finished_count_, count);
}

void ThreadTeam::RunWorker(size_t thread_index) {
  for (uint32_t round = WaitForChange(round_, 0); !is_stopping_; round = WaitForChange(round_, round))
    RunItems(thread_index, round);
}

void ThreadTeam::RunItems(size_t thread_index, uint32_t round) {
  for (size_t offset = 0; offset < ranges_.size(); ++offset) {
    ItemRange& range = ranges_[(thread_index + offset) % ranges_.size()];
    const uint64_t claim_limit = uint64_t{round} * range.size;
    uint32_t run_count = 0;
    for (uint64_t claim = range.claim_count.load(std::memory_order_relaxed); claim < claim_limit;) {
      if (!range.claim_count.compare_exchange_weak(claim, claim + 1, std::memory_order_relaxed)) continue;
      run_item_(range.first_index + range.size - (claim_limit - claim));
      ++run_count;
      ++claim;
    }
    if (run_count > 0 && (finished_count_ += run_count) == item_count_) finished_count_.notify_one();
  }
}

}  // namespace ronde
