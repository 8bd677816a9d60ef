#pragma once

#include <map>

#include "base/io/backoff.h"
#include "call/controller/settings_cache.h"
#include "call/controller/settings_store.h"
#include "call/protocol/call_messages.h"

namespace ronde {

// Reads one call's settings for its controller, and holds the edges' reports back until it has them, so that
// a removed participant gets nothing of the call. See journal/call_settings.md.
class SettingsLoader {
 public:
  // `on_loaded` runs for each successful read, and for the copy that replaces an overdue one.
  SettingsLoader(Scheduler& scheduler, SettingsStore& store, const SettingsCache& cache, CallId call_id,
                 std::function<void(const CallSettings&)> on_loaded);

  // Runs `task` once the settings are read, or the read is overdue and the cache is complete. It replaces a
  // waiting task of the same edge.
  void RunWhenReady(NodeId edge_node, std::function<void()> task);
  // The settings are known from an edge. The read continues.
  void MarkReady();
  bool IsReady() const { return is_ready_; }
  // Call after a takeover: a write may have been announced to the previous controller only.
  void ScheduleSecondRead();

 private:
  void ReadSettings();
  void HandleOverdueRead();

  Scheduler& scheduler_;
  SettingsStore& store_;
  const SettingsCache& cache_;
  const CallId call_id_;
  const std::function<void(const CallSettings&)> on_loaded_;
  bool is_ready_ = false;
  // The stored record is of a later release or damaged, so no cache has a copy of it.
  bool is_unreadable_ = false;
  bool has_second_read_ = false;
  std::map<NodeId, std::function<void()>> waiting_tasks_;
  Backoff retry_backoff_;
  Timer ready_timer_;
  Timer retry_timer_;
  Timer second_read_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
