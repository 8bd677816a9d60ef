#include "platform/process_meter.h"

#include <malloc.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace ronde {
namespace {

// `mallinfo2` visits every free chunk under its arena's lock, and the directory has an entry per client.
constexpr TimeDelta kCountInterval = 5s;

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
    const struct mallinfo2 heap = mallinfo2();
    usage_.heap_bytes = heap.uordblks + heap.hblkhd;
    usage_.file_descriptor_count = CountFileDescriptors();
  }
  return usage_;
}

}  // namespace ronde
