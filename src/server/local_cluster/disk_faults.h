#pragma once

#include <filesystem>

#include "base/result.h"

// Faults on the flat directory that is a node's disk. The node may be running.
namespace ronde {

// Replaces the content of `destination` with the files of `source`. An empty `source` path leaves it empty.
Status ReplaceDirectory(const std::filesystem::path& destination, const std::filesystem::path& source);

// Inverts some bytes in each file of at least 4 KiB, and returns the number of such files.
Result<int> CorruptFiles(const std::filesystem::path& directory, uint64_t seed);

}  // namespace ronde
