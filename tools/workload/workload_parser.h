#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "tools/workload/workload.h"

namespace ronde::tools {

// The command-line options --seed, --load, --scale and --base.
struct WorkloadOverrides {
  std::optional<uint64_t> seed;
  double load = 1;
  double scale = 1;
  std::optional<std::string> base_path;
  std::optional<std::string> placement;  // One of `kWorkloadPlacementNames`.
};

using WorkloadFileReader = std::function<Result<std::string>(const std::string& path)>;

// Parses and validates the TOML `text`, then applies `overrides`. An error names `file_name`, the line and
// the key. Without `read_file`, the workload cannot have a base.
Result<Workload> ParseWorkload(std::string_view text, std::string_view file_name,
                               const WorkloadOverrides& overrides = {},
                               const WorkloadFileReader& read_file = {});

}  // namespace ronde::tools
