#pragma once

#include "base/io/task.h"
#include "call/controller/controller_context.h"
#include "call/protocol/live_stream_messages.h"

namespace ronde {

// Whether the last writer of the final `stream` may still be connected to the destination.
bool MayWriterBeConnected(const ControllerContext& context, const LiveStreamRecord& stream);

// Succeeds once that writer has disconnected, or has lost the right to write. Fails after `timeout`.
// `context` must outlive the task.
Task<Status> CloseLiveStream(const ControllerContext& context, CallId call_id, LiveStreamRecord stream,
                             TimeDelta timeout);

}  // namespace ronde
