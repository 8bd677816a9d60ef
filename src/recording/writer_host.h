#pragma once

#include <map>
#include <memory>

#include "media/recording_sink.h"
#include "recording/messages.h"
#include "recording/recording_writer.h"

namespace ronde {

// Owns one node's writers until their ledgers are closed, which is after their sinks are destroyed, and
// answers other nodes' queries about them.
class WriterHost {
 public:
  WriterHost(RecordingContext& context, std::function<void(const RecordingId&)> on_takeover);

  std::unique_ptr<RecordingSink> CreateWriter(const RecordingId& recording_id, Epoch epoch,
                                              std::function<void()> request_keyframe);
  size_t GetWriterCount() const { return writers_.size(); }

 private:
  Result<uint32_t> QueryWriter(const QueryWriterRequest& request);

  RecordingContext& context_;
  const std::function<void(const RecordingId&)> on_takeover_;
  uint64_t last_sequence_ = 0;
  std::map<uint64_t, std::shared_ptr<RecordingWriter>> writers_;  // By sequence.
  Registration query_handler_;
  TaskSet tasks_;
};

}  // namespace ronde
