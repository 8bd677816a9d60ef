#pragma once

#include <sched.h>

namespace ronde {

// Returns every `part_count`-th core of `cores`, starting with the one at `part_index`, or all of them if
// there are fewer cores than parts. The kernel often queues threads that are woken together on one core while
// others are idle, which disjoint parts prevent. See journal/decisions/media_thread_scaling.md.
cpu_set_t SelectCorePart(const cpu_set_t& cores, int part_index, int part_count);

// Returns the cores to which the main thread may be bound without taking the only core of a media thread.
// The media threads have the first of `media_thread_count + 1` parts.
cpu_set_t SelectMainThreadCores(const cpu_set_t& cores, int media_thread_count);

}  // namespace ronde
