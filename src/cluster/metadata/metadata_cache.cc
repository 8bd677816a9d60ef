#include "cluster/metadata/metadata_cache.h"

#include <algorithm>
#include <set>

#include "cluster/membership/membership_keys.h"

namespace ronde {

std::string MetadataCache::GetGeneration() const {
  const auto value = values_.find(kClusterGenerationKey);
  return value == values_.end() ? "" : value->second.bytes;
}

void MetadataCache::ApplyChanges(const MetadataChanges& changes) {
  if (changes.is_snapshot) *this = {};
  revision_ = changes.revision;
  for (const MetadataEntry& entry : changes.updated) {
    values_[entry.key] = {entry.value, entry.revision};
    LogChange(entry.key);
  }
  for (const std::string& key : changes.deleted_keys) {
    values_.erase(key);
    LogChange(key);
  }
}

void MetadataCache::LogChange(const std::string& key) {
  for (auto& [prefix, log] : logs_) {
    if (!key.starts_with(prefix)) continue;
    log.keys.emplace_back(revision_, key);
    if (log.keys.size() <= kMaxLoggedChangeCount) continue;
    log.start_revision = log.keys.front().first;
    log.keys.pop_front();
  }
}

bool MetadataCache::CheckConditions(const std::vector<MetadataCondition>& conditions) const {
  return std::ranges::all_of(conditions, [this](const MetadataCondition& condition) {
    const auto value = values_.find(condition.key);
    const bool is_equal = (value == values_.end() ? 0 : value->second.revision) == condition.revision;
    return is_equal == (condition.comparison == MetadataCondition::Comparison::kEqual);
  });
}

std::vector<MetadataEntry> MetadataCache::ReadRange(const MetadataRange& range) const {
  std::vector<MetadataEntry> entries;
  auto value = range.is_prefix && range.start_after >= range.key ? values_.upper_bound(range.start_after)
                                                                 : values_.lower_bound(range.key);
  for (; value != values_.end() && (range.limit == 0 || std::ssize(entries) < range.limit); ++value) {
    if (range.is_prefix ? !value->first.starts_with(range.key) : value->first != range.key) break;
    entries.push_back({value->first, value->second.bytes, value->second.revision});
  }
  return entries;
}

std::optional<MetadataChanges> MetadataCache::FindChanges(const std::string& prefix,
                                                          Revision revision) const {
  const auto log = logs_.find(prefix);
  if (log == logs_.end() || revision < log->second.start_revision || revision > revision_)
    return std::nullopt;
  std::set<std::string_view> keys;
  for (auto change = log->second.keys.rbegin(); change != log->second.keys.rend() && change->first > revision;
       ++change)
    keys.insert(change->second);
  MetadataChanges changes{.revision = revision_};
  for (const std::string_view key : keys) {
    if (const auto value = values_.find(key); value != values_.end()) {
      changes.updated.push_back({value->first, value->second.bytes, value->second.revision});
    } else {
      changes.deleted_keys.emplace_back(key);
    }
  }
  return changes;
}

Revision MetadataCache::GetLastChangeRevision(const std::string& prefix) const {
  const auto log = logs_.find(prefix);
  if (log == logs_.end()) return revision_;
  return log->second.keys.empty() ? log->second.start_revision : log->second.keys.back().first;
}

}  // namespace ronde
