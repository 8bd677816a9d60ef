#pragma once

#include <functional>

#include "base/lifetime.h"
#include "platform/event_loop.h"

namespace ronde {

// Calls `callback` on the loop's thread after SIGINT, SIGTERM or SIGHUP, in place of terminating the
// process. At most one registration exists at a time.
Registration WatchTerminationSignals(EventLoop& loop, std::function<void()> callback);

}  // namespace ronde
