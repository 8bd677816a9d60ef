#include "call/edge/late_speech_reporter.h"

#include "base/io/backoff.h"
#include "call/protocol/controller_link.h"
#include "call/protocol/lost_speech_request.h"
#include "media/model/recording_sink.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// Speech with less delay is in flight at the stop, as on any link with jitter.
constexpr TimeDelta kMaxJitter = 300ms;
// A marker starts this much earlier, so that the stalls of many speakers share a few markers.
constexpr TimeDelta kMarkerLead = 1s;
constexpr BackoffPolicy kRetryPolicy = {.initial_delay = 100ms, .max_delay = 1s};

}  // namespace

LateSpeechReporter::LateSpeechReporter(const EdgeContext& context, CallId call_id)
    : context_(context),
      call_id_(std::move(call_id)),
      watch_timer_(context.scheduler, [] {}),
      tasks_(context.scheduler) {}

void LateSpeechReporter::HandleStop(std::string recording_id) {
  recording_id_ = std::move(recording_id);
  marked_time_ = context_.scheduler.GetNow() - kMaxJitter;
  watch_timer_.StartAfter(kMaxAudioLateness);
}

void LateSpeechReporter::HandlePacket(TimeDelta delay) {
  const Timestamp time = context_.scheduler.GetNow() - delay;
  if (time >= marked_time_) return;
  marked_time_ = time - kMarkerLead;
  tasks_.AddTask(SendReport(recording_id_, marked_time_));
}

Task<Status> LateSpeechReporter::SendReport(std::string recording_id, Timestamp start_time) {
  Backoff backoff(kRetryPolicy);
  while (true) {
    const LostSpeechRequest request{
        .recording_id = recording_id, .start_age = context_.scheduler.GetNow() - start_time, .is_late = true};
    Channel<Status> responses;
    context_.messenger.Call(FindCallController(context_.membership, call_id_).id, request,
                            kControlChannelLifetime, responses.CreateCallback());
    const Status status = co_await responses.Receive();
    if (status || status.GetError().code == ErrorCode::kNotFound) co_return status;
    co_await SleepFor(context_.scheduler, backoff.TakeDelay(context_.scheduler));
  }
}

}  // namespace ronde
