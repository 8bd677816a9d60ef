#pragma once

#include <map>
#include <memory>

#include "media/model/recording_sink.h"
#include "recording/model/messages.h"
#include "recording/writer/recording_writer.h"

namespace ronde {

// Owns one node's writers until their ledgers are closed, which is after their sinks are destroyed, and
// answers other nodes' queries about them.
class WriterHost {
 public:
  using CheckScheduler = std::function<void(const RecordingId&, TimeDelta delay)>;

  WriterHost(RecordingContext& context, CheckScheduler schedule_check);

  std::unique_ptr<RecordingSink> CreateWriter(const RecordingId& recording_id, Epoch epoch,
                                              std::function<void()> request_keyframe);
  size_t GetWriterCount() const { return writers_.size(); }

 private:
  Result<uint32_t> QueryWriter(const QueryWriterRequest& request);

  RecordingContext& context_;
  const CheckScheduler schedule_check_;
  uint64_t last_sequence_ = 0;
  std::map<uint64_t, std::shared_ptr<RecordingWriter>> writers_;  // By sequence.
  Registration query_handler_;
  TaskSet tasks_;
};

}  // namespace ronde
