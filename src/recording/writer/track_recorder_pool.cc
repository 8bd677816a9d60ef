#include "recording/writer/track_recorder_pool.h"

namespace ronde {
namespace {

// The crash of a node with an idle ledger marks a speech gap, so an ordinary meeting's ledgers close at once.
constexpr uint32_t kMaxPromptCloseCount = 3;
constexpr TimeDelta kMinIdleTimeout = 2s;
constexpr uint32_t kMaxDoublingCount = 20;
constexpr TimeDelta kCheckInterval = 100ms;

TimeDelta GetIdleTimeout(const RecordingWriter& writer) {
  const uint32_t closed_count = writer.GetClosedLedgerCount();
  if (closed_count < kMaxPromptCloseCount) return 0s;
  return kMinIdleTimeout * (1 << std::min(closed_count - kMaxPromptCloseCount, kMaxDoublingCount));
}

}  // namespace

class TrackRecorderPool::Sink : public SpeechSink {
 public:
  Sink(TrackRecorderPool& pool, bool is_forwarded)
      : pool_(pool),
        is_forwarded_(is_forwarded),
        release_recorder_(pool.guard_.Bind(std::bind_front(&TrackRecorderPool::ReleaseRecorder, &pool))) {
    UseRecorder(pool.CreateRecorder(is_forwarded));
  }
  ~Sink() override {
    guard_.CancelCallbacks();
    if (recording_id_) release_recorder_({*recording_id_, is_forwarded_, recorder_});
  }

  void SetRecording(const std::optional<std::string>& recording_id) override {
    if (recording_id == recording_id_) return recorder_->SetRecording(recording_id);
    HeldSpeech held_speech = recorder_->TakeHeldSpeech();
    if (recording_id_) {
      if (recorder_->GetTrackStatus()) previous_recorder_ = recorder_;
      release_recorder_({*recording_id_, is_forwarded_, recorder_});
      UseRecorder(pool_.CreateRecorder(is_forwarded_));
    }
    recording_id_ = recording_id;
    const auto idle = recording_id ? pool_.TakeRecorder(*recording_id, is_forwarded_) : nullptr;
    (idle ? idle : recorder_)->AdoptHeldSpeech(std::move(held_speech));
    if (!idle) return recorder_->SetRecording(recording_id);
    UseRecorder(idle);
    on_status_changed_();
  }
  void WritePacket(const std::string& identity, const FramePointer& packet, bool is_selected,
                   TimeDelta queue_delay) override {
    recorder_->WritePacket(identity, packet, is_selected, queue_delay);
  }
  void MarkDroppedPacket(const Frame& packet) override { recorder_->MarkDroppedPacket(packet); }
  void MarkDroppedInterval(TimeDelta start_age, TimeDelta end_age) override {
    recorder_->MarkDroppedInterval(start_age, end_age);
  }
  std::optional<TrackStatus> GetTrackStatus() const override {
    const std::optional<TrackStatus> status = recorder_->GetTrackStatus();
    return status || !previous_recorder_ ? status : previous_recorder_->GetTrackStatus();
  }
  void ObserveTrackStatus(std::function<void()> callback) override {
    on_status_changed_ = std::move(callback);
  }

 private:
  void UseRecorder(std::shared_ptr<TrackRecorder> recorder) {
    recorder_ = std::move(recorder);
    recorder_->ObserveTrackStatus(guard_.Bind([this] { on_status_changed_(); }));
  }

  TrackRecorderPool& pool_;
  const bool is_forwarded_;
  const std::function<void(IdleRecorder)> release_recorder_;
  std::optional<RecordingId> recording_id_;
  std::shared_ptr<TrackRecorder> recorder_;
  // Its ledger may still be uncommitted.
  std::shared_ptr<TrackRecorder> previous_recorder_;
  std::function<void()> on_status_changed_ = [] {};
  CallbackGuard guard_;
};

TrackRecorderPool::TrackRecorderPool(Scheduler& scheduler, Membership& membership, Counters& counters,
                                     TrackRecorder::WriterFactory start_writer)
    : scheduler_(scheduler),
      membership_(membership),
      counters_(counters),
      start_writer_(std::move(start_writer)),
      timer_(scheduler, [this] { FinishExpiredRecorders(); }) {}

std::unique_ptr<SpeechSink> TrackRecorderPool::CreateSink(bool is_forwarded) {
  return std::make_unique<Sink>(*this, is_forwarded);
}

std::shared_ptr<TrackRecorder> TrackRecorderPool::CreateRecorder(bool is_forwarded) {
  return std::make_shared<TrackRecorder>(scheduler_, counters_,
                                         [this, is_forwarded](RecordingWriter::Config config) {
                                           config.is_forwarded = is_forwarded;
                                           return start_writer_(std::move(config));
                                         });
}

std::shared_ptr<TrackRecorder> TrackRecorderPool::TakeRecorder(const RecordingId& recording_id,
                                                               bool is_forwarded) {
  const auto idle = std::ranges::find_if(idle_recorders_, [&](const IdleRecorder& entry) {
    return entry.recording_id == recording_id && entry.is_forwarded == is_forwarded &&
           entry.recorder->FindActiveWriter() != nullptr;
  });
  if (idle == idle_recorders_.end()) return nullptr;
  std::shared_ptr<TrackRecorder> recorder = std::move(idle->recorder);
  idle_recorders_.erase(idle);
  return recorder;
}

void TrackRecorderPool::ReleaseRecorder(IdleRecorder idle) {
  idle.release_time = scheduler_.GetNow();
  idle_recorders_.push_back(std::move(idle));
  if (!timer_.IsRunning()) timer_.StartPeriodic(kCheckInterval);
  FinishExpiredRecorders();
}

void TrackRecorderPool::FinishExpiredRecorders() {
  std::erase_if(idle_recorders_, [this](const IdleRecorder& idle) {
    // A ledger that is not committed cannot close either, so the sinks of an outage share one.
    const std::shared_ptr<RecordingWriter> writer = idle.recorder->FindActiveWriter();
    if (writer && !membership_.IsUnschedulable(membership_.GetSelf().identity.id) &&
        (writer->IsOpening() || scheduler_.GetNow() - idle.release_time < GetIdleTimeout(*writer)))
      return false;
    idle.recorder->SetRecording(std::nullopt);
    return true;
  });
  if (idle_recorders_.empty()) timer_.Stop();
}

}  // namespace ronde
