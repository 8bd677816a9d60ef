#pragma once

#include <set>

#include "base/io/clock_drift.h"
#include "media/model/held_speech.h"
#include "media/model/recording_sink.h"
#include "recording/model/track_assembler.h"
#include "recording/writer/recording_writer.h"

namespace ronde {

// Writes the microphones of one call on one edge to a track ledger, which it opens at the first packet.
class TrackRecorder : public SpeechSink {
 public:
  using WriterFactory = std::function<std::shared_ptr<RecordingWriter>(RecordingWriter::Config)>;

  TrackRecorder(Scheduler& scheduler, Counters& counters, WriterFactory start_writer);
  ~TrackRecorder() override;

  void SetRecording(const std::optional<std::string>& recording_id) override;
  void WritePacket(const std::string& identity, const FramePointer& packet, bool is_selected,
                   TimeDelta queue_delay) override;
  void MarkDroppedPacket(const Frame& packet) override;
  void MarkDroppedInterval(TimeDelta start_age, TimeDelta end_age) override;
  std::optional<TrackStatus> GetTrackStatus() const override { return status_; }
  void ObserveTrackStatus(std::function<void()> callback) override {
    on_status_changed_ = std::move(callback);
  }

  // For a sink that changes its recorder.
  HeldSpeech TakeHeldSpeech() { return std::exchange(held_speech_, {}); }
  void AdoptHeldSpeech(HeldSpeech speech);
  // Returns null unless a ledger accepts packets.
  std::shared_ptr<RecordingWriter> FindActiveWriter() const {
    std::shared_ptr<RecordingWriter> writer = session_ ? session_->writer.lock() : nullptr;
    return writer && !writer->IsFinished() ? writer : nullptr;
  }

 private:
  // The packets for one recording.
  struct Session {
    RecordingId recording_id;
    TrackAssembler assembler;
    TimeDelta clock_offset{};               // From the monotonic clock to the recording's timeline.
    std::optional<ClockDrift> clock_drift;  // Set from the first packet on.
    CaptureTime min_time;
    // Of the current ledger.
    std::weak_ptr<RecordingWriter> writer;
    CaptureTime cut_time;
    uint32_t segment_count = 0;
    std::set<std::string> identities;
  };

  // A recording must be set.
  void AddHeldSpeech(const HeldSpeech& speech);
  TimeDelta GetRecordingAge() const;
  CaptureTime GetNow() const;
  // Opens a ledger at the first packet, which arrived `age` ago. Returns false once the writer has ended.
  bool EnsureWriter(TimeDelta age);
  void StartWriter(CaptureTime open_time);
  void FinishWriter();
  void HandleTick();
  void CutSegment(RecordingWriter& writer, bool is_last);

  Scheduler& scheduler_;
  uint64_t& packet_count_;
  const WriterFactory start_writer_;
  std::unique_ptr<Session> session_;  // Null while no recording is known.
  HeldSpeech held_speech_;
  std::optional<TrackStatus> status_;
  std::function<void()> on_status_changed_ = [] {};
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
