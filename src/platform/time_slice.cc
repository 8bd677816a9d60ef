#include "platform/time_slice.h"

#include <linux/sched.h>
#include <linux/sched/types.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace ronde {

void RequestShortTimeSlice() {
  // About the work of one busy iteration of an event loop. The kernel's default is 3 ms.
  constexpr __u64 kTimeSliceNanoseconds = 500'000;
  sched_attr attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  attributes.sched_runtime = kTimeSliceNanoseconds;
  // The threads and processes that this thread starts keep the default.
  attributes.sched_flags |= SCHED_FLAG_RESET_ON_FORK;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace ronde
