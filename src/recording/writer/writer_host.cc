#include "recording/writer/writer_host.h"

namespace ronde {
namespace {

class WriterSink : public RecordingSink {
 public:
  WriterSink(std::weak_ptr<RecordingWriter> writer, std::function<void()> request_keyframe)
      : writer_(std::move(writer)), request_keyframe_(std::move(request_keyframe)) {}

  ~WriterSink() override {
    if (const auto writer = writer_.lock()) writer->FinishLedger();
  }

  void WriteFrame(const FramePointer& frame) override {
    const auto writer = writer_.lock();
    if (writer && writer->AddFrame(frame)) request_keyframe_();
  }

  void WriteAudio(CaptureTime time, const FramePointer& packet) override {
    if (const auto writer = writer_.lock()) writer->AddAudio(time, packet);
  }

 private:
  const std::weak_ptr<RecordingWriter> writer_;
  const std::function<void()> request_keyframe_;
};

}  // namespace

WriterHost::WriterHost(RecordingContext& context, CheckScheduler schedule_check)
    : context_(context),
      schedule_check_(std::move(schedule_check)),
      query_handler_(context.messenger.RegisterRequestHandler<QueryWriterRequest>(
          [this](const MessageSender&, const QueryWriterRequest& request, const auto& responder) {
            responder(QueryWriter(request));
          })),
      tasks_(context.scheduler) {}

std::unique_ptr<RecordingSink> WriterHost::CreateWriter(const RecordingId& recording_id, Epoch epoch,
                                                        std::function<void()> request_keyframe) {
  const uint64_t sequence = ++last_sequence_;
  const auto writer = std::make_shared<RecordingWriter>(
      context_,
      RecordingWriter::Config{recording_id, epoch, sequence, std::bind_front(schedule_check_, recording_id)});
  writers_.emplace(sequence, writer);
  tasks_.AddTask(writer->WriteLedger(), [this, sequence](const Status& status) {
    if (!status && status.GetError().code == ErrorCode::kStaleEpoch) {
      context_.counters.Increment("recording_writers_fenced");
    }
    writers_.erase(sequence);
  });
  return std::make_unique<WriterSink>(writer, std::move(request_keyframe));
}

Result<uint32_t> WriterHost::QueryWriter(const QueryWriterRequest& request) {
  if (const Status status = context_.CheckAddressee(request.writer); !status) return status.GetError();
  const auto entry = writers_.find(request.writer_sequence);
  if (entry == writers_.end() || request.writer != context_.membership.GetSelf().identity) {
    return Error{ErrorCode::kNotFound, "the ledger's writer has ended"};
  }
  if (request.should_finish) entry->second->FinishLedger();
  return entry->second->GetSavedCount();
}

}  // namespace ronde
