#include "call/controller/settings_loader.h"

namespace ronde {
namespace {

// At the design peak, with every call ended through the API, a node hears of 10,000 calls in a day.
constexpr size_t kCacheCapacity = 20'000;
// Outlasts the election of an etcd leader. After it, the call starts with what this node knows.
constexpr TimeDelta kReadyTimeout = 800ms;
constexpr BackoffPolicy kRetryBackoff{.initial_delay = 100ms, .max_delay = 1s};
// Longer than the views of the membership differ.
constexpr TimeDelta kSecondReadDelay = 5s;

}  // namespace

void SettingsCache::AddSettings(const CallId& call_id, const CallSettings& settings) {
  const auto [entry, is_new] = settings_by_call_.try_emplace(call_id);
  if (entry->second.version < settings.version) entry->second = settings;
  if (is_new) insertion_order_.push_back(call_id);
  if (insertion_order_.size() <= kCacheCapacity) return;
  settings_by_call_.erase(insertion_order_.front());
  insertion_order_.pop_front();
}

const CallSettings* SettingsCache::FindSettings(const CallId& call_id) const {
  const auto entry = settings_by_call_.find(call_id);
  return entry != settings_by_call_.end() ? &entry->second : nullptr;
}

SettingsLoader::SettingsLoader(Scheduler& scheduler, SettingsStore& store, CallId call_id,
                               std::function<void(const CallSettings&)> on_loaded)
    : scheduler_(scheduler),
      store_(store),
      call_id_(std::move(call_id)),
      on_loaded_(std::move(on_loaded)),
      retry_backoff_(kRetryBackoff),
      ready_timer_(scheduler, [this] { MarkReady(); }),
      retry_timer_(scheduler, [this] { ReadSettings(); }),
      second_read_timer_(scheduler, [this] { ReadSettings(); }) {
  ready_timer_.StartAfter(kReadyTimeout);
  ReadSettings();
}

void SettingsLoader::RunWhenReady(NodeId edge_node, std::function<void()> task) {
  if (is_ready_) return task();
  waiting_tasks_[edge_node] = std::move(task);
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
    if (!settings) return retry_timer_.StartAfter(retry_backoff_.TakeDelay(scheduler_));
    retry_backoff_.Reset();
    retry_timer_.Stop();
    on_loaded_(*settings);
    MarkReady();
  }));
}

}  // namespace ronde
