#pragma once

#include <map>
#include <set>
#include <string>

namespace ronde {

// Returns a file name for each identity. The names are distinct, also without regard to case, and valid on
// Linux, macOS and Windows. A plain identity keeps its text, and any other one gets a hash too.
std::map<std::string, std::string> CreateTrackFileNames(const std::set<std::string>& identities);

// True for every such name, and for none that leaves its directory or is hidden.
bool IsSafeTrackFileName(std::string_view name);

}  // namespace ronde
