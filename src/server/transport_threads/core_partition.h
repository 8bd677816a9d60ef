#pragma once

#include <sched.h>

namespace ronde {

// Returns every `part_count`-th core of `cores`, starting with the one at `part_index`, or all of them if
// there are fewer cores than parts. The kernel often queues threads that are woken together on one core while
// others are idle, which disjoint parts prevent. See journal/decisions/media_thread_scaling.md.
cpu_set_t SelectCorePart(const cpu_set_t& cores, int part_index, int part_count);

}  // namespace ronde
