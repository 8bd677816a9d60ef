#include "cluster/membership/view_follower.h"

#include <spdlog/spdlog.h>

namespace ronde {
namespace {

constexpr TimeDelta kFetchInterval = 200ms;
// A new watch reads every node record, so one that is only slow is kept.
constexpr TimeDelta kWatchRestartDelay = 2s;

}  // namespace

ViewFollower::ViewFollower(Scheduler& scheduler, Messenger& messenger, NodeDirectory& directory,
                           Counters& counters, std::function<void()> on_watch_lagging)
    : scheduler_(scheduler),
      messenger_(messenger),
      directory_(directory),
      counters_(counters),
      on_watch_lagging_(std::move(on_watch_lagging)),
      fetch_timer_(scheduler, [this] { FetchChanges(); }),
      watch_restart_timer_(scheduler, [this] {
        if (directory_.GetWatchVersion() != lagging_watch_version_) return;
        counters_.Increment("membership_watch_restarts");
        directory_.RestartWatch();
      }) {}

void ViewFollower::HandleMonitorVersion(const SocketAddress& monitor_address, ViewVersion version) {
  if (version <= directory_.GetVersion()) return;
  source_address_ = monitor_address;
  if (IsBehind()) return;
  awaited_version_ = version;
  lag_start_time_ = scheduler_.GetNow();
  fetch_timer_.StartAfter(kFetchDelay);
}

void ViewFollower::FetchChanges() {
  if (!IsBehind()) return;
  if (!IsCurrent()) HandleWatchLag();
  fetch_timer_.StartAfter(kFetchInterval);
  messenger_.Call(source_address_, ViewRequest{directory_.GetVersion()}, kMaxLag,
                  guard_.Bind([this](const Result<ViewChanges>& changes) {
                    if (!changes || !directory_.ApplyRelayedChanges(*changes)) return;
                    counters_.Increment("membership_relayed_changes");
                    HandleWatchLag();
                  }));
}

void ViewFollower::HandleWatchLag() {
  on_watch_lagging_();
  if (watch_restart_timer_.IsRunning()) return;
  spdlog::warn("the watch of the membership lags behind monitor_address={}", source_address_.ToString());
  lagging_watch_version_ = directory_.GetWatchVersion();
  watch_restart_timer_.StartAfter(kWatchRestartDelay);
}

}  // namespace ronde
