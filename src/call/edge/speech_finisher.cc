#include "call/edge/speech_finisher.h"

#include "call/edge/lost_speech_reporter.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr TimeDelta kPollInterval = 10ms;

}  // namespace

SpeechFinisher::SpeechFinisher(const EdgeContext& context, std::map<CallId, EdgeCall>& calls)
    : context_(context),
      calls_(calls),
      tasks_(context.scheduler),
      handler_(context.messenger.RegisterRequestHandler<FinishSpeechRequest>(
          [this](const MessageSender&, const FinishSpeechRequest& request, const auto& responder) {
            tasks_.AddTask(FinishSpeech(request), responder);
          })) {}

Task<Result<SpeechOutcome>> SpeechFinisher::FinishSpeech(FinishSpeechRequest request) {
  const NodeIdentity self = context_.membership.GetSelf().identity;
  // An earlier incarnation can still be running, and must not answer for its successor.
  if (self != request.edge_node)
    co_return self.incarnation > request.edge_node.incarnation ? SpeechOutcome::kLost
                                                               : SpeechOutcome::kUncommitted;
  const Result<CallId> call_id = ParseCallId(request.recording_id);
  if (!call_id) co_return call_id.GetError();
  const auto call = calls_.find(*call_id);
  if (!request.is_for_writer && call != calls_.end() &&
      !call->second.GetAudio().FinishRecording(request.recording_id, request.start_age))
    co_return SpeechOutcome::kLost;
  const Timestamp deadline = context_.scheduler.GetNow() + FinishSpeechRequest::kMaxResponseDelay;
  while (HasUncommittedSpeech(request.recording_id)) {
    if (context_.scheduler.GetNow() >= deadline) co_return SpeechOutcome::kUncommitted;
    co_await SleepFor(context_.scheduler, kPollInterval);
  }
  co_return SpeechOutcome::kCommitted;
}

bool SpeechFinisher::HasUncommittedSpeech(const RecordingId& recording_id) const {
  return (context_.has_uncommitted_ledger && context_.has_uncommitted_ledger(recording_id)) ||
         (context_.lost_speech_reporter != nullptr &&
          context_.lost_speech_reporter->FindUncommittedTime(recording_id));
}

}  // namespace ronde
