#pragma once

#include <deque>
#include <map>

#include "call/protocol/call_messages.h"
#include "recording/service/recording_service.h"

namespace ronde {

// Executes the participants' starts and stops of each call's recording one at a time, in order of arrival.
// A stop leaves the queue when it is stored, and is answered when the last frames are saved.
class RecordingRequestQueue {
 public:
  using Responder = std::function<void(Status)>;

  // `recording_service` must outlive this object.
  explicit RecordingRequestQueue(RecordingService& recording_service)
      : recording_service_(recording_service) {}

  void AddRequest(const SetRecordingRequest& request, Responder responder);

 private:
  void ExecuteFirstRequest(const CallId& call_id, bool has_waited_for_stop);
  void RemoveFirstRequest(const CallId& call_id);

  RecordingService& recording_service_;
  // The first request of each queue is being executed.
  std::map<CallId, std::deque<std::pair<SetRecordingRequest, Responder>>> queues_;
  CallbackGuard guard_;
};

}  // namespace ronde
