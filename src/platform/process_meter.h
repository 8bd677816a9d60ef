#pragma once

#include "base/io/process_usage.h"
#include "platform/event_loop.h"

namespace ronde {

// Measures the calling process. Its uptime counts from the construction of this object.
class ProcessMeter {
 public:
  // `heap_bytes` and `file_descriptor_count` are up to 5 s old.
  ProcessUsage MeasureUsage();

 private:
  const Timestamp start_time_ = ReadMonotonicClock();
  Timestamp next_count_time_ = start_time_;
  ProcessUsage usage_;
};

}  // namespace ronde
