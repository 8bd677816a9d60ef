#include "call/controller/settings_loader.h"

namespace ronde {
namespace {

// Outlasts the election of an etcd leader. After it, the call starts from the cache.
constexpr TimeDelta kReadyTimeout = 800ms;
constexpr TimeDelta kCacheCheckInterval = 500ms;
constexpr BackoffPolicy kRetryBackoff{.initial_delay = 100ms, .max_delay = 1s};
// Longer than the views of the membership differ.
constexpr TimeDelta kSecondReadDelay = 5s;

}  // namespace

SettingsLoader::SettingsLoader(Scheduler& scheduler, SettingsStore& store, const SettingsCache& cache,
                               CallId call_id, std::function<void(const CallSettings&)> on_loaded)
    : scheduler_(scheduler),
      store_(store),
      cache_(cache),
      call_id_(std::move(call_id)),
      on_loaded_(std::move(on_loaded)),
      retry_backoff_(kRetryBackoff),
      ready_timer_(scheduler, [this] { HandleOverdueRead(); }),
      retry_timer_(scheduler, [this] { ReadSettings(); }),
      second_read_timer_(scheduler, [this] { ReadSettings(); }) {
  ready_timer_.StartAfter(kReadyTimeout);
  ReadSettings();
}

void SettingsLoader::RunWhenReady(NodeId edge_node, std::function<void()> task) {
  if (is_ready_) return task();
  waiting_tasks_[edge_node] = std::move(task);
}

void SettingsLoader::HandleOverdueRead() {
  if (is_unreadable_ || !cache_.IsComplete(call_id_)) return ready_timer_.StartAfter(kCacheCheckInterval);
  if (const CallSettings* settings = cache_.FindSettings(call_id_)) on_loaded_(*settings);
  MarkReady();
}

void SettingsLoader::MarkReady() {
  is_ready_ = true;
  ready_timer_.Stop();
  for (const auto& [edge_node, task] : std::exchange(waiting_tasks_, {})) task();
}

void SettingsLoader::ScheduleSecondRead() {
  if (!std::exchange(has_second_read_, true)) second_read_timer_.StartAfter(kSecondReadDelay);
}

void SettingsLoader::ReadSettings() {
  store_.ReadSettings(call_id_, guard_.Bind([this](const Result<CallSettings>& settings) {
    is_unreadable_ |= !settings && settings.GetError().code == ErrorCode::kDataCorrupted;
    if (!settings) return retry_timer_.StartAfter(retry_backoff_.TakeDelay(scheduler_));
    retry_backoff_.Reset();
    retry_timer_.Stop();
    on_loaded_(*settings);
    MarkReady();
  }));
}

}  // namespace ronde
