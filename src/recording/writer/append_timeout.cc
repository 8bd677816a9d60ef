#include "recording/writer/append_timeout.h"

#include <algorithm>
#include <ranges>

namespace ronde {
namespace {

// An append that shares its files with a repair waits for up to twice as many syncs.
constexpr int kLatencyFactor = 3;
// More than the appends that a new replica's file creation and first copies delay.
constexpr int kMaxSlowAppendCount = 5;

}  // namespace

void AppendTimeout::ReportTimeout() { timeout_ = std::min(2 * timeout_, kSlowStoreTimeout); }

std::vector<NodeIdentity> AppendTimeout::ReportLatencies(const std::map<NodeIdentity, TimeDelta>& latencies) {
  const auto [min_latency, max_latency] = std::ranges::minmax(latencies | std::views::values);
  timeout_ = std::clamp(kLatencyFactor * max_latency, kStoreTimeout, kSlowStoreTimeout);
  std::vector<NodeIdentity> slow_replicas;
  std::map<NodeIdentity, int> previous_counts = std::exchange(slow_append_counts_, {});
  for (const auto& [replica, latency] : latencies) {
    if (latency <= kStoreTimeout || latency <= kLatencyFactor * min_latency) continue;
    const int count = previous_counts[replica] + 1;
    if (count < kMaxSlowAppendCount) {
      slow_append_counts_[replica] = count;
    } else {
      slow_replicas.push_back(replica);
    }
  }
  return slow_replicas;
}

}  // namespace ronde
