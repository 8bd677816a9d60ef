#pragma once

#include "base/record_format.h"
#include "base/units.h"

namespace ronde {

// The first node that starts in a cluster generation writes it.
struct RestoreTime {
  WallTime start_time;

  RONDE_SERIALIZE(start_time)
};
using RestoreFormat = RecordFormat<RestoreTime, 1>;

inline std::string GetRestoreTimeKey(uint32_t cluster_generation) {
  return fmt::format("/ronde/restore-times/{}", cluster_generation);
}

}  // namespace ronde
