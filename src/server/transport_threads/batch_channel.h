#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <variant>
#include <vector>

#include "platform/event_loop.h"

namespace ronde {

// Runs tasks of one event loop on another, in order. The tasks of one iteration travel as one batch, so a
// task costs no lock. `FastTask`, a callable struct, costs no allocation either.
template <typename FastTask>
class BatchChannel {
 public:
  // The channel is used on the thread of `source`, which must not run once the channel is destroyed.
  // It calls `on_posted` after posting each batch.
  BatchChannel(EventLoop& source, EventLoop& destination, std::function<void()> on_posted = nullptr)
      : source_(source), destination_(destination), on_posted_(std::move(on_posted)) {}

  template <typename Task>
  void PostTask(Task&& task) {
    if (batch_.capacity() == 0) TakeSpareBatch();
    batch_.emplace_back(std::forward<Task>(task));
    if (batch_.size() == kMaxBatchSize) return Flush();
    if (std::exchange(is_flush_scheduled_, true)) return;
    // `on_posted_` may send the frames to local clients, and the copies for other nodes must not wait for
    // that.
    source_.ScheduleLateFlush([this] {
      is_flush_scheduled_ = false;
      Flush();
    });
  }

  void Flush() {
    if (batch_.empty()) return;
    shared_->backlog_size.fetch_add(batch_.size(), std::memory_order_relaxed);
    destination_.PostTask([shared = shared_, batch = std::exchange(batch_, {})]() mutable {
      for (auto& task : batch) std::visit([](auto& callable) { callable(); }, task);
      shared->backlog_size.fetch_sub(batch.size(), std::memory_order_relaxed);
      batch.clear();
      const std::lock_guard lock(shared->mutex);
      shared->spare_batch.swap(batch);
    });
    if (on_posted_) on_posted_();
  }

  // True if the destination is so far behind that media should be dropped instead of posted.
  bool IsCongested() const { return shared_->backlog_size.load(std::memory_order_relaxed) > kMaxBacklogSize; }

 private:
  // A full batch leaves early, so that the destination starts on a large fan-out while it is produced.
  static constexpr size_t kMaxBatchSize = 128;
  // About half a second of work.
  static constexpr size_t kMaxBacklogSize = 50'000;

  using Batch = std::vector<std::variant<FastTask, std::function<void()>>>;
  struct SharedState {
    std::atomic<size_t> backlog_size;
    std::mutex mutex;
    Batch spare_batch;  // Empty, and guarded by `mutex`. Unlike a new buffer, it is still in the cache.
  };

  void TakeSpareBatch() {
    const std::lock_guard lock(shared_->mutex);
    batch_.swap(shared_->spare_batch);
    batch_.reserve(kMaxBatchSize);
  }

  EventLoop& source_;
  EventLoop& destination_;
  const std::function<void()> on_posted_;
  Batch batch_;
  bool is_flush_scheduled_ = false;
  const std::shared_ptr<SharedState> shared_ = std::make_shared<SharedState>();
};

}  // namespace ronde
