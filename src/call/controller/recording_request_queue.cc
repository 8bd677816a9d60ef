#include "call/controller/recording_request_queue.h"

#include <fmt/format.h>

namespace ronde {
namespace {

constexpr size_t kMaxQueueLength = 16;

}  // namespace

void RecordingRequestQueue::AddRequest(const SetRecordingRequest& request, Responder responder) {
  auto& queue = queues_[request.call_id];
  if (queue.size() == kMaxQueueLength) {
    return responder(
        Error{ErrorCode::kUnavailable,
              fmt::format("call_id={} has {} pending recording requests", request.call_id, queue.size())});
  }
  queue.emplace_back(request, std::move(responder));
  if (queue.size() == 1) ExecuteRequest(request);
}

void RecordingRequestQueue::ExecuteRequest(const SetRecordingRequest& request) {
  const Responder finish_request = guard_.Bind(
      [this, call_id = request.call_id](const Status& status) { FinishRequest(call_id, status); });
  if (!request.is_enabled)
    return recording_service_.StopCallRecording(request.call_id, StopReason::kRequested, finish_request);
  recording_service_.ExecuteStartRequest({request.call_id, request.time, /*is_from_participant=*/true},
                                         [finish_request](const Result<RecordingSummary>& summary) {
                                           finish_request(summary ? Status(kOk) : summary.GetError());
                                         });
}

void RecordingRequestQueue::FinishRequest(const CallId& call_id, const Status& status) {
  auto& queue = queues_.at(call_id);
  const auto [request, responder] = std::move(queue.front());
  queue.pop_front();
  if (queue.empty()) {
    queues_.erase(call_id);
  } else {
    SetRecordingRequest next_request = queue.front().first;
    // A stop is dated by its execution, and must not cancel a start that has waited for it.
    if (!request.is_enabled) next_request.time.reset();
    ExecuteRequest(next_request);
  }
  responder(status);
}

}  // namespace ronde
