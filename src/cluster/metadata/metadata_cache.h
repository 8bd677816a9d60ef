#pragma once

#include <deque>
#include <map>

#include "base/io/metadata_store.h"

namespace ronde {

// A copy of the whole keyspace at one revision, and the recent changes of the prefixes that nodes watch.
class MetadataCache {
 public:
  // Per prefix. A watcher that is further behind gets a snapshot.
  static constexpr size_t kMaxLoggedChangeCount = 8192;

  // False until the first snapshot.
  bool IsLoaded() const { return revision_ != 0; }
  Revision GetRevision() const { return revision_; }
  // The value of the generation key, or an empty string.
  std::string GetGeneration() const;

  void ApplyChanges(const MetadataChanges& changes);

  bool CheckConditions(const std::vector<MetadataCondition>& conditions) const;
  std::vector<MetadataEntry> ReadRange(const MetadataRange& range) const;

  // Logs the changes of `prefix` from now until the next snapshot.
  void StartLog(const std::string& prefix) { logs_.try_emplace(prefix, ChangeLog{revision_}); }
  // Merges the changes after `revision`. Returns nothing unless the log of `prefix` has all of them.
  std::optional<MetadataChanges> FindChanges(const std::string& prefix, Revision revision) const;
  // The revision of the last change of `prefix`, or that of the start of its log.
  Revision GetLastChangeRevision(const std::string& prefix) const;

 private:
  struct Value {
    std::string bytes;
    Revision revision = 0;
  };
  struct ChangeLog {
    Revision start_revision = 0;  // It has every later change.
    std::deque<std::pair<Revision, std::string>> keys;
  };

  void LogChange(const std::string& key);

  Revision revision_ = 0;
  std::map<std::string, Value, std::less<>> values_;
  std::map<std::string, ChangeLog> logs_;
};

}  // namespace ronde
