#include "platform/signals.h"

#include <sys/eventfd.h>

#include <array>
#include <csignal>

namespace ronde {
namespace {

constexpr std::array kTerminationSignals = {SIGINT, SIGTERM, SIGHUP};

// Never closed, because a handler may still be running on another thread.
int GetSignalEvent() {
  static const int kDescriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  return kDescriptor;
}

void NotifySignalEvent(int) { eventfd_write(GetSignalEvent(), 1); }

}  // namespace

Registration WatchTerminationSignals(EventLoop& loop, std::function<void()> callback) {
  auto watch =
      std::make_shared<Registration>(loop.WatchReadable(GetSignalEvent(), [callback = std::move(callback)] {
        eventfd_t signal_count = 0;
        if (eventfd_read(GetSignalEvent(), &signal_count) != 0) return;
        for (; signal_count > 0; --signal_count) callback();
      }));
  for (const int number : kTerminationSignals) {
    const bool was_ignored = std::signal(number, NotifySignalEvent) == SIG_IGN;
    if (was_ignored && number == SIGHUP) std::signal(number, SIG_IGN);  // Started by nohup.
  }
  return Registration([watch] {
    for (const int number : kTerminationSignals) std::signal(number, SIG_DFL);
  });
}

}  // namespace ronde
