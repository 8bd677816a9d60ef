#include "media/policy/video_budget.h"

#include <algorithm>

namespace ronde {
namespace {

// A higher factor prevents more oscillation between two layers, and leaves more of a link unused.
constexpr double kHeadroomFactor = 1.08;
constexpr TimeDelta kMinUpgradeDelay = 500ms;
constexpr TimeDelta kMaxUpgradeDelay = 30s;
// An overuse this soon after an upgrade means that the upgrade failed.
constexpr TimeDelta kUpgradeTrialDuration = 3s;
// After this long without an overuse, earlier failures no longer count.
constexpr TimeDelta kFailureMemory = 60s;

}  // namespace

DataRate VideoBudget::AddHeadroom(DataRate rate) { return rate * kHeadroomFactor; }

DataRate VideoBudget::UpdateBudget(DataRate available_rate, DataRate allocated_rate, Timestamp now) {
  if (allocated_rate > previous_allocated_rate_) last_upgrade_time_ = now;
  previous_allocated_rate_ = allocated_rate;
  available_rate = std::max(available_rate, DataRate());

  const bool is_delayed = now < last_overuse_time_ + upgrade_delay_;
  if (available_rate < allocated_rate) {
    if (now - last_overuse_time_ > kFailureMemory) upgrade_delay_ = {};
    const bool has_upgrade_failed = !is_delayed && now - last_upgrade_time_ < kUpgradeTrialDuration;
    upgrade_delay_ = std::clamp(has_upgrade_failed ? 2 * upgrade_delay_ : upgrade_delay_, kMinUpgradeDelay,
                                kMaxUpgradeDelay);
    last_overuse_time_ = now;
    last_upgrade_time_ = {};
    delayed_budget_ = available_rate;
    return available_rate;
  }
  if (is_delayed) return std::min(available_rate, std::max(delayed_budget_, allocated_rate));
  return std::max(allocated_rate, available_rate * (1 / kHeadroomFactor));
}

}  // namespace ronde
