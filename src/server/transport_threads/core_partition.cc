#include "server/transport_threads/core_partition.h"

namespace ronde {

cpu_set_t SelectCorePart(const cpu_set_t& cores, int part_index, int part_count) {
  if (CPU_COUNT(&cores) < part_count) return cores;
  cpu_set_t part{};
  for (int core = 0, core_index = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && core_index++ % part_count == part_index) CPU_SET(core, &part);
  }
  return part;
}

}  // namespace ronde
