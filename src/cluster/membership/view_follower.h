#pragma once

#include "base/io/timer.h"
#include "cluster/membership/messenger.h"
#include "cluster/membership/node_directory.h"

namespace ronde {

// Keeps a node's directory as current as the monitors' directories: it fetches from them the changes that the
// node's own watch has not delivered.
class ViewFollower {
 public:
  // Longer than a healthy watch lags, so that a healthy cluster sends no request.
  static constexpr TimeDelta kFetchDelay = 100ms;
  // After this long behind a monitor, the view is stale.
  static constexpr TimeDelta kMaxLag = 500ms;

  // `on_watch_lagging` runs whenever the watch has missed a change.
  ViewFollower(Scheduler& scheduler, Messenger& messenger, NodeDirectory& directory, Counters& counters,
               std::function<void()> on_watch_lagging);

  // Call for each direct reply to a heartbeat.
  void HandleMonitorVersion(const SocketAddress& monitor_address, ViewVersion version);
  bool IsCurrent() const { return !IsBehind() || scheduler_.GetNow() < lag_start_time_ + kMaxLag; }

 private:
  bool IsBehind() const { return directory_.GetVersion() < awaited_version_; }
  void FetchChanges();
  void HandleWatchLag();

  Scheduler& scheduler_;
  Messenger& messenger_;
  NodeDirectory& directory_;
  Counters& counters_;
  const std::function<void()> on_watch_lagging_;
  // The first version that a monitor reported and the directory lacked, and when it was reported.
  ViewVersion awaited_version_{};
  Timestamp lag_start_time_;
  SocketAddress source_address_;  // The last monitor that was ahead.
  ViewVersion lagging_watch_version_{};
  Timer fetch_timer_;
  Timer watch_restart_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
