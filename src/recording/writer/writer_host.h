#pragma once

#include <map>
#include <memory>

#include "media/model/recording_sink.h"
#include "recording/model/messages.h"
#include "recording/writer/track_recorder_pool.h"

namespace ronde {

// Owns one node's writers until their ledgers are closed, which is after their sinks are destroyed, and
// answers other nodes' queries about them.
class WriterHost {
 public:
  using CheckScheduler = std::function<void(const RecordingId&, TimeDelta delay)>;

  WriterHost(RecordingContext& context, CheckScheduler schedule_check,
             std::function<void(const WriterStatus&)> on_status);

  std::unique_ptr<RecordingSink> CreateWriter(const RecordingId& recording_id, Epoch epoch,
                                              std::function<void()> request_keyframe);
  // The sink must not outlive this object.
  std::unique_ptr<SpeechSink> CreateSpeechSink(bool is_forwarded) {
    return track_recorders_.CreateSink(is_forwarded);
  }
  bool HasUncommittedLedger(const RecordingId& recording_id) const;
  size_t GetWriterCount() const { return writers_.size(); }

 private:
  struct Entry {
    RecordingId recording_id;
    std::shared_ptr<RecordingWriter> writer;
    std::vector<std::function<void(Status)>> end_callbacks;
    std::optional<SaveFault> reported_fault;
    Timestamp next_status_time;
  };

  std::shared_ptr<RecordingWriter> StartWriter(RecordingWriter::Config config);
  // The writer of the last composite ledger of `recording` is gone and has no successor. If it left unsaved
  // frames, this starts a writer for them. It waits for that one's ledger, without which the recording could
  // count as stopped.
  Task<Status> AdoptTail(StoredRecording recording);
  // Returns kNotFound if the writer has ended.
  Result<Entry*> FindWriter(const NodeIdentity& node, uint64_t sequence);
  void ReportStatuses();

  RecordingContext& context_;
  const CheckScheduler schedule_check_;
  const std::function<void(const WriterStatus&)> on_status_;
  uint64_t last_sequence_ = 0;
  std::map<uint64_t, Entry> writers_;  // By sequence.
  Timer status_timer_;
  Registration query_handler_;
  Registration finish_handler_;
  Registration flush_handler_;
  Registration activity_handler_;
  TaskSet tasks_;
  TrackRecorderPool track_recorders_{context_.scheduler, context_.membership, context_.counters,
                                     std::bind_front(&WriterHost::StartWriter, this)};
};

}  // namespace ronde
