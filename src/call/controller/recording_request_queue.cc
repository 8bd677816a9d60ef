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
  if (queue.size() == 1) ExecuteFirstRequest(request.call_id, /*has_waited_for_stop=*/false);
}

void RecordingRequestQueue::ExecuteFirstRequest(const CallId& call_id, bool has_waited_for_stop) {
  const auto [request, responder] = queues_.at(call_id).front();
  const std::function<void()> remove_once =
      guard_.Bind([this, call_id, is_removed = std::make_shared<bool>(false)] {
        if (!std::exchange(*is_removed, true)) RemoveFirstRequest(call_id);
      });
  const Responder finish_request = guard_.Bind([remove_once, responder = responder](const Status& status) {
    remove_once();
    responder(status);
  });
  if (!request.is_enabled)
    return recording_service_.StopCallRecording({call_id, request.time}, finish_request, remove_once);
  recording_service_.ExecuteStartRequest(
      {call_id, request.time, /*is_from_participant=*/true, request.join_time, has_waited_for_stop},
      [finish_request](const Result<RecordingSummary>& summary) {
        finish_request(summary ? Status(kOk) : summary.GetError());
      });
}

void RecordingRequestQueue::RemoveFirstRequest(const CallId& call_id) {
  auto& queue = queues_.at(call_id);
  const bool is_stop = !queue.front().first.is_enabled;
  queue.pop_front();
  if (!queue.empty()) return ExecuteFirstRequest(call_id, is_stop);
  queues_.erase(call_id);
}

}  // namespace ronde
