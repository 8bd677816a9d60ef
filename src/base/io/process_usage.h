#pragma once

#include <cstdint>

#include "base/serializable.h"
#include "base/units.h"

namespace ronde {

// What a process has taken from its operating system.
struct ProcessUsage {
  TimeDelta uptime{};
  TimeDelta cpu_time{};  // User and kernel time of all threads.
  uint64_t resident_bytes = 0;
  // What the main thread has allocated and nobody has freed. Unlike `resident_bytes`, it falls with the load.
  // Zero under a sanitizer.
  uint64_t heap_bytes = 0;
  uint32_t file_descriptor_count = 0;

  RONDE_SERIALIZE(uptime, cpu_time, resident_bytes, heap_bytes, file_descriptor_count)
};

}  // namespace ronde
