#pragma once

#include <filesystem>
#include <memory>

#include "base/io/disk.h"
#include "platform/event_loop.h"

namespace ronde {

// Opens `directory` as a Disk, creates it if necessary, and locks it against other processes. Operations
// run on background threads; destruction waits for them and drops their callbacks. Later operations on a
// file can complete before its sync.
Result<std::unique_ptr<Disk>> OpenDirectoryDisk(EventLoop& loop, const std::filesystem::path& directory);

}  // namespace ronde
