#include "recording/writer/writer_host.h"

namespace ronde {
namespace {

// Adds to the time until a writer that is behind says so.
constexpr TimeDelta kStatusCheckInterval = 250ms;
// Further requests are refused, and their senders then read the catalog.
constexpr size_t kMaxEndCallbackCount = 16;
// A reader waits this long for the ledger of a writer that adopts a tail.
constexpr TimeDelta kAdoptionTimeout = 1s;
constexpr TimeDelta kAdoptionPollInterval = 10ms;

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

  void MarkReducedRate() override {
    if (const auto writer = writer_.lock()) writer->MarkReducedRate();
  }

  void MarkUndecodableSource(CaptureTime time, std::optional<CaptureTime> start_time) override {
    if (const auto writer = writer_.lock()) writer->MarkUndecodableSource(time, start_time);
  }

  void MarkActivity(Timestamp time) override {
    if (const auto writer = writer_.lock()) writer->MarkActivity(time);
  }

  void SuspendWriting() override {
    if (const auto writer = writer_.lock()) writer->SuspendWriting();
  }

 private:
  const std::weak_ptr<RecordingWriter> writer_;
  const std::function<void()> request_keyframe_;
};

}  // namespace

WriterHost::WriterHost(RecordingContext& context, CheckScheduler schedule_check,
                       std::function<void(const WriterStatus&)> on_status)
    : context_(context),
      schedule_check_(std::move(schedule_check)),
      on_status_(std::move(on_status)),
      status_timer_(context.scheduler, [this] { ReportStatuses(); }),
      query_handler_(context.messenger.RegisterRequestHandler<QueryWriterRequest>(
          [this](const MessageSender&, const QueryWriterRequest& request, const auto& responder) {
            const Result<Entry*> entry = FindWriter(request.writer, request.writer_sequence);
            if (!entry) return responder(entry.GetError());
            if (request.should_finish) (*entry)->writer->FinishLedger();
            responder((*entry)->writer->GetConfirmedCount());
          })),
      finish_handler_(context.messenger.RegisterRequestHandler<FinishWriterRequest>(
          [this](const MessageSender&, const FinishWriterRequest& request, const auto& responder) {
            const Result<Entry*> entry = FindWriter(request.writer, request.writer_sequence);
            if (!entry) return responder(entry.GetError());
            if ((*entry)->end_callbacks.size() == kMaxEndCallbackCount)
              return responder(Error{ErrorCode::kUnavailable, "the writer is finishing"});
            (*entry)->end_callbacks.emplace_back(responder);
            (*entry)->writer->FinishLedger();
          })),
      flush_handler_(context.messenger.RegisterRequestHandler<QueryFlushRequest>(
          [this](const MessageSender&, const QueryFlushRequest& request, const auto& responder) {
            const Result<Entry*> entry = FindWriter(request.writer, request.writer_sequence);
            if (!entry) return responder(entry.GetError());
            responder((*entry)->writer->IsFlushing());
          })),
      activity_handler_(context.messenger.RegisterRequestHandler<QueryActivityRequest>(
          [this](const MessageSender&, const QueryActivityRequest& request, const auto& responder) {
            const Result<Entry*> entry = FindWriter(request.writer, request.writer_sequence);
            if (!entry) return responder(entry.GetError());
            responder((*entry)->writer->GetLastActivityTime());
          })),
      tasks_(context.scheduler) {
  context.adopt_tail = std::bind_front(&WriterHost::AdoptTail, this);
}

std::unique_ptr<RecordingSink> WriterHost::CreateWriter(const RecordingId& recording_id, Epoch epoch,
                                                        std::function<void()> request_keyframe) {
  return std::make_unique<WriterSink>(StartWriter({recording_id, epoch}), std::move(request_keyframe));
}

bool WriterHost::HasUncommittedLedger(const RecordingId& recording_id) const {
  return std::ranges::any_of(writers_, [&](const auto& entry) {
    return entry.second.writer->IsOpening() && entry.second.recording_id == recording_id;
  });
}

Task<Status> WriterHost::AdoptTail(StoredRecording recording) {
  const auto number = *recording.record.FindLastCompositeNumber();
  const bool has_tail = co_await HasUnsavedTail(context_, recording, number);
  if (!has_tail) co_return kOk;
  const LedgerId ledger_id = recording.record.GetLedgerId(recording.id, number);
  if (std::ranges::any_of(writers_,
                          [&](const auto& entry) { return entry.second.writer->AdoptsTail(ledger_id); }))
    co_return kOk;
  const std::shared_ptr<RecordingWriter> writer =
      StartWriter({.recording_id = recording.id, .epoch = ledger_id.epoch, .failed_ledger = ledger_id});
  writer->FinishLedger();
  const Timestamp deadline = context_.scheduler.GetNow() + kAdoptionTimeout;
  while (writer->IsOpening() && context_.scheduler.GetNow() < deadline)
    co_await SleepFor(context_.scheduler, kAdoptionPollInterval);
  co_return kOk;
}

std::shared_ptr<RecordingWriter> WriterHost::StartWriter(RecordingWriter::Config config) {
  const uint64_t sequence = config.sequence = ++last_sequence_;
  config.schedule_check = std::bind_front(schedule_check_, config.recording_id);
  auto writer = std::make_shared<RecordingWriter>(context_, config);
  writers_.emplace(sequence, Entry{config.recording_id, writer});
  if (!status_timer_.IsRunning()) status_timer_.StartPeriodic(kStatusCheckInterval);
  tasks_.AddTask(writer->WriteLedger(), [this, sequence](const Status& status) {
    if (!status && status.GetError().code == ErrorCode::kStaleEpoch) {
      context_.counters.Increment("recording_writers_fenced");
    }
    const auto entry = writers_.extract(sequence);
    for (const auto& callback : entry.mapped().end_callbacks) callback(kOk);
  });
  return writer;
}

Result<WriterHost::Entry*> WriterHost::FindWriter(const NodeIdentity& node, uint64_t sequence) {
  if (const Status status = context_.CheckAddressee(node); !status) return status.GetError();
  const auto entry = writers_.find(sequence);
  if (entry == writers_.end() || node != context_.membership.GetSelf().identity)
    return Error{ErrorCode::kNotFound, "the ledger's writer has ended"};
  return &entry->second;
}

void WriterHost::ReportStatuses() {
  if (writers_.empty()) status_timer_.Stop();
  const Timestamp now = context_.scheduler.GetNow();
  for (auto& [sequence, entry] : writers_) {
    const std::optional<WriterStatus> status = entry.writer->UpdateStatus();
    if (!status || (status->fault == entry.reported_fault && now < entry.next_status_time)) continue;
    entry.reported_fault = status->fault;
    entry.next_status_time = now + kWriterStatusInterval - kStatusCheckInterval / 2;
    on_status_(*status);
  }
}

}  // namespace ronde
