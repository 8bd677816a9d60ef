#include "platform/core_count.h"

#include <sched.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "platform/files.h"

namespace ronde {
namespace {

// Without a limit, version 2 has the quota "max", and version 1 has -1.
std::optional<double> ReadGroupQuota(const std::filesystem::path& directory) {
  double quota = 0;
  double period = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota >> period)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
    std::ifstream(directory / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? std::optional(quota / period) : std::nullopt;
}

}  // namespace

int CountAffinityCores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) == 0) return CPU_COUNT(&cores);
  return static_cast<int>(std::thread::hardware_concurrency());
}

std::optional<double> ReadCpuQuota(std::string_view memberships, const std::filesystem::path& root) {
  std::optional<double> min_quota;
  std::istringstream lines{std::string(memberships)};
  // Each line is "ID:CONTROLLERS:PATH", and version 2 has no controllers (cgroups(7)).
  for (std::string id, controllers, path;
       std::getline(std::getline(std::getline(lines, id, ':'), controllers, ':'), path);) {
    if (!controllers.empty() && ("," + controllers + ",").find(",cpu,") == std::string::npos) continue;
    for (auto group = std::filesystem::path(path).relative_path();; group = group.parent_path()) {
      const std::optional<double> quota = ReadGroupQuota(root / controllers / group);
      if (quota && (!min_quota || quota < min_quota)) min_quota = quota;
      if (group.empty()) break;
    }
  }
  return min_quota;
}

double CountAvailableCores() {
  static const std::optional<double> quota = [] {
    const Result<std::string> memberships = ReadWholeFile("/proc/self/cgroup");
    return memberships ? ReadCpuQuota(*memberships, "/sys/fs/cgroup") : std::nullopt;
  }();
  const double core_count = CountAffinityCores();
  return std::min(core_count, quota.value_or(core_count));
}

}  // namespace ronde
