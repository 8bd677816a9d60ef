#pragma once

#include <map>

#include "base/io/disk.h"
#include "base/io/task.h"
#include "call/protocol/call_settings.h"

namespace ronde {

// The copies of settings that a process keeps for a restore of the metadata store: the last one of each call
// and cluster generation, until it expires. They outlive its incarnations, and are written in the background:
//
//   <hash of the rest>.settings   | hash of the rest: 8 | format version, SettingsCopy |
class SettingsFiles {
 public:
  using Key = std::pair<CallId, uint32_t>;  // With `CallSettings::change_generation`.

  // The arguments must outlive this object.
  SettingsFiles(Scheduler& scheduler, Disk& disk);

  // True once the files of earlier processes are read.
  bool IsLoaded() const { return is_loaded_; }
  // True until each file was read once. One that failed is read again later.
  bool IsLoading() const { return is_loading_; }
  void AddCopy(const CallId& call_id, const CallSettings& settings);
  void RemoveExpiredCopies(WallTime now);
  // Returns the calls with a copy from before `generation`, the most recently changed first.
  std::vector<CallId> ListCallsBefore(uint32_t generation) const;
  // Returns the call's unexpired copies from before `generation`, the oldest first.
  std::vector<CallSettings> ListCopies(const CallId& call_id, uint32_t generation, WallTime now) const;
  // Merges those copies. Returns true if `settings` has changed.
  bool MergeCopies(const CallId& call_id, uint32_t generation, WallTime now, CallSettings& settings) const;

 private:
  struct Entry {
    CallSettings settings;
    std::string file_name;  // Empty until a file is durable. It can hold earlier settings.
  };

  Task<Status> LoadFiles();
  Task<Status> WriteFile(Key key);
  Task<Status> MaintainFiles();
  void RemoveFile(const std::string& file_name);

  Scheduler& scheduler_;
  Disk& disk_;
  std::map<Key, Entry> entries_;
  std::set<Key> unwritten_keys_;
  bool is_loaded_ = false;
  bool is_loading_ = true;
  std::function<void(bool)> resume_writer_;  // Set while the writer is idle.
  Task<Status> task_;
};

}  // namespace ronde
