#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

namespace ronde {

// Returns the cores in the affinity mask of the calling thread.
int CountAffinityCores();

// Returns the lowest CPU quota, in cores, of a process's control groups and their ancestors. `memberships` is
// the content of /proc/PID/cgroup, and `root` the directory where the hierarchies are mounted.
std::optional<double> ReadCpuQuota(std::string_view memberships, const std::filesystem::path& root);

// Returns the cores that this process may use: the lower of its affinity mask and its quota. The quota is
// read once.
double CountAvailableCores();

}  // namespace ronde
