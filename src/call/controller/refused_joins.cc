#include "call/controller/refused_joins.h"

#include "call/protocol/pin_identity.h"
#include "call/state/call_record.h"

namespace ronde {
namespace {

constexpr size_t kMaxSeriesCount = 10'000;
// Each extension can cost a commit.
constexpr TimeDelta kExtensionInterval = 2s;

std::string GetCallerKey(const std::string& identity) {
  const std::optional<uint32_t> caller_hash = ReadCallerHash(identity);
  return caller_hash ? "caller " + std::to_string(*caller_hash) : "identity " + identity;
}

bool IsAdjacent(const RefusedJoins::Series& series, WallTime time) {
  return series.first_time - kRejoinTimeout <= time && time <= series.last_time + kRejoinTimeout;
}

}  // namespace

void RefusedJoins::AddAttempt(const std::string& identity, WallTime time, TimeDelta retry_after) {
  const std::string key = GetCallerKey(identity);
  Series merged{time, time, time + retry_after};
  for (auto [entry, end] = series_.equal_range(key); entry != end;) {
    if (!IsAdjacent(entry->second, time)) {
      ++entry;
      continue;
    }
    merged = {std::min(merged.first_time, entry->second.first_time),
              std::max(merged.last_time, entry->second.last_time),
              std::max(merged.retry_time, entry->second.retry_time)};
    entry = series_.erase(entry);
  }
  if (series_.size() < kMaxSeriesCount) series_.emplace(key, merged);
}

std::optional<RefusedJoins::Series> RefusedJoins::FindSeries(const std::string& identity,
                                                             WallTime time) const {
  std::optional<Series> latest;
  for (auto [entry, end] = series_.equal_range(GetCallerKey(identity)); entry != end; ++entry) {
    if (IsAdjacent(entry->second, time) && (!latest || latest->last_time < entry->second.last_time))
      latest = entry->second;
  }
  return latest;
}

void RefusedJoins::RunMaintenance(WallTime now) {
  for (auto& [key, series] : series_) {
    const WallTime time = std::min(now, series.retry_time);
    if (time - series.last_time >= kExtensionInterval) series.last_time = time;
  }
  std::erase_if(series_, [now](const auto& entry) {
    return std::chrono::abs(now - entry.second.last_time) > kResumeTimeout;
  });
}

}  // namespace ronde
