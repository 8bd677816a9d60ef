#include "platform/process_meter.h"

#include <mimalloc.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

// Null in a program with another allocator.
#pragma weak mi_heap_get_backing
#pragma weak mi_heap_visit_blocks

namespace ronde {
namespace {

// Counting visits each page of the heap and each descriptor.
constexpr TimeDelta kCountInterval = 5s;

uint64_t CountHeapBytes() {
  if (mi_heap_visit_blocks == nullptr) return 0;
  uint64_t byte_count = 0;
  const auto add_area = [](const mi_heap_t*, const mi_heap_area_t* area, void*, size_t, void* sum) {
    *static_cast<uint64_t*>(sum) += area->used * area->block_size;
    return true;
  };
  mi_heap_visit_blocks(mi_heap_get_backing(), /*visit_all_blocks=*/false, add_area, &byte_count);
  return byte_count;
}

uint32_t CountFileDescriptors() {
  uint32_t count = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error); entry != end(entry);
       entry.increment(error)) {
    ++count;
  }
  return count;
}

}  // namespace

ProcessUsage ProcessMeter::MeasureUsage() {
  const Timestamp now = ReadMonotonicClock();
  usage_.uptime = now - start_time_;
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  usage_.cpu_time = std::chrono::floor<TimeDelta>(time.tv_sec * 1s + time.tv_nsec * 1ns);
  uint64_t mapped_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  usage_.resident_bytes = resident_page_count * sysconf(_SC_PAGESIZE);
  if (now >= next_count_time_) {
    next_count_time_ = now + kCountInterval;
    usage_.heap_bytes = CountHeapBytes();
    usage_.file_descriptor_count = CountFileDescriptors();
  }
  return usage_;
}

}  // namespace ronde
