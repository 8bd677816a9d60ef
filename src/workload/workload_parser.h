#pragma once

#include <optional>
#include <string_view>

#include "base/result.h"
#include "workload/workload.h"

namespace ronde {

// The command-line options --seed, --load and --scale.
struct WorkloadOverrides {
  std::optional<uint64_t> seed;
  double load = 1;
  double scale = 1;
};

// Parses and validates the TOML `text`, then applies `overrides`. An error names `file_name`, the line and
// the key.
Result<Workload> ParseWorkload(std::string_view text, std::string_view file_name,
                               const WorkloadOverrides& overrides = {});

}  // namespace ronde
