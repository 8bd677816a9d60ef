#pragma once

#include "base/io/task.h"
#include "call/edge/edge_call.h"
#include "recording/model/finish_speech_request.h"

namespace ronde {

// Confirms to the stop of a recording that all speech which this edge has received for it is committed.
class SpeechFinisher {
 public:
  // The arguments must outlive this object.
  SpeechFinisher(const EdgeContext& context, std::map<CallId, EdgeCall>& calls);

 private:
  Task<Result<SpeechOutcome>> FinishSpeech(FinishSpeechRequest request);
  bool HasUncommittedSpeech(const RecordingId& recording_id) const;

  const EdgeContext& context_;
  std::map<CallId, EdgeCall>& calls_;
  TaskSet tasks_;
  Registration handler_;
};

}  // namespace ronde
