#include "platform/system_requirements.h"

#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/utsname.h>

#include <cerrno>

namespace ronde {

Status CheckSystemRequirements() {
  if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul") ||
      !__builtin_cpu_supports("sse4.2")) {
    return Error{ErrorCode::kUnavailable,
                 "the processor lacks AES-NI, PCLMULQDQ or SSE4.2. In a virtual machine, pass the host's "
                 "processor type through"};
  }
  // A kernel that has the system call rejects the descriptor instead.
  epoll_event event{};
  if (epoll_pwait2(-1, &event, 1, nullptr, nullptr) < 0 && (errno == ENOSYS || errno == EPERM)) {
    utsname system{};
    uname(&system);
    return Error{
        ErrorCode::kUnavailable,
        fmt::format("the system call epoll_pwait2 is unavailable on kernel {}: Ronde needs Linux 5.11 or "
                    "later, and a seccomp profile that allows it",
                    system.release)};
  }
  return kOk;
}

}  // namespace ronde
