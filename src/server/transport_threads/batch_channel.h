#pragma once

#include <atomic>
#include <functional>
#include <memory>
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
    if (batch_.empty()) batch_.reserve(kMaxBatchSize);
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
    backlog_size_->fetch_add(batch_.size(), std::memory_order_relaxed);
    destination_.PostTask([backlog_size = backlog_size_, batch = std::exchange(batch_, {})]() mutable {
      for (auto& task : batch) std::visit([](auto& callable) { callable(); }, task);
      backlog_size->fetch_sub(batch.size(), std::memory_order_relaxed);
    });
    if (on_posted_) on_posted_();
  }

  // True if the destination is so far behind that media should be dropped instead of posted.
  bool IsCongested() const { return backlog_size_->load(std::memory_order_relaxed) > kMaxBacklogSize; }

 private:
  // A full batch leaves early, so that the destination starts on a large fan-out while it is produced.
  static constexpr size_t kMaxBatchSize = 128;
  // About half a second of work.
  static constexpr size_t kMaxBacklogSize = 50'000;

  EventLoop& source_;
  EventLoop& destination_;
  const std::function<void()> on_posted_;
  std::vector<std::variant<FastTask, std::function<void()>>> batch_;
  bool is_flush_scheduled_ = false;
  const std::shared_ptr<std::atomic<size_t>> backlog_size_ = std::make_shared<std::atomic<size_t>>();
};

}  // namespace ronde
