#pragma once

#include "base/io/disk.h"
#include "base/io/task.h"
#include "server/upgrade/legacy_formats.h"

namespace ronde::legacy {

// A call ID and the ID of one of its event logs.
using LogKey = std::pair<CallId, WallTime>;

struct DiskContent {
  // The earliest first.
  std::vector<MeetingNote> notes;
  // The latest version of each, also of the backlogs as events.
  std::map<LogKey, EventLog> event_logs;
  // The oldest first.
  std::vector<std::pair<LogKey, LogVersion>> delivered_versions;
};

// Returns the files that only earlier releases use, sorted by name.
Task<Result<std::vector<FileInfo>>> ListFiles(Disk& disk);
// The others are only removed.
bool HasContentToMigrate(const FileInfo& file);
// Fails if a file cannot be read. It skips torn writes, and records that had expired by `now`.
Task<Result<DiskContent>> ReadFiles(Disk& disk, std::vector<FileInfo> files, WallTime now);

}  // namespace ronde::legacy
