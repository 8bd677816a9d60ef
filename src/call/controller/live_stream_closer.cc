#include "call/controller/live_stream_closer.h"

#include <fmt/format.h>

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr TimeDelta kRequestTimeout = 500ms;
constexpr TimeDelta kRetryDelay = 100ms;
// The writer's last inputs can arrive this long after the stream's end, and it checks their age in steps.
constexpr TimeDelta kInputDelayAllowance = kControlChannelLifetime + 1s;

}  // namespace

bool MayWriterBeConnected(const ControllerContext& context, const LiveStreamRecord& stream) {
  // A remote writer belongs to the call's lost home, which is fenced.
  return stream.writer &&
         context.scheduler.GetWallTime() <
             stream.update_time + LiveStreamInputs::kTimeout + kInputDelayAllowance &&
         !context.membership.IsRemote(stream.writer->id) && !context.membership.IsRevoked(*stream.writer);
}

Task<Status> CloseLiveStream(const ControllerContext& context, CallId call_id, LiveStreamRecord stream,
                             TimeDelta timeout) {
  const Timestamp start_time = context.scheduler.GetNow();
  const CloseLiveStreamRequest request{call_id, stream.id};
  while (MayWriterBeConnected(context, stream)) {
    if (context.scheduler.GetNow() - start_time >= timeout) {
      co_return Error{
          ErrorCode::kUnavailable,
          fmt::format("stream_id={} has ended, but it is unknown whether node_id={} has disconnected",
                      ToInteger(stream.id), ToInteger(stream.writer->id))};
    }
    Channel<Status> responses;
    context.messenger.Call(stream.writer->id, request, kRequestTimeout, responses.CreateCallback());
    const Status status = co_await responses.Receive();
    if (status) break;
    co_await SleepFor(context.scheduler, kRetryDelay);
  }
  co_return kOk;
}

}  // namespace ronde
