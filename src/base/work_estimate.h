#pragma once

#include <chrono>
#include <utility>

// The measured CPU time of computations that grow with the cluster. Virtual time does not pass inside a task,
// so the simulator charges a node's thread with these estimates. Nothing else reads them.

namespace ronde {

inline thread_local std::chrono::nanoseconds estimated_work{};

inline void AddEstimatedWork(std::chrono::nanoseconds duration) { estimated_work += duration; }
inline std::chrono::nanoseconds TakeEstimatedWork() { return std::exchange(estimated_work, {}); }

}  // namespace ronde
