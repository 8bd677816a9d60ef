#include "recording/writer/track_recorder.h"

#include "recording/model/timeline.h"

namespace ronde {
namespace {

// The most speech that a crash loses before the speakers resume. Each segment costs three syncs per replica.
constexpr TimeDelta kSpeechSegmentInterval = 490ms;
// Without speech, a segment only shows that nothing was lost so far. A longer interval widens the marker of a
// crash, and delays a live player.
constexpr TimeDelta kIdleSegmentInterval = 1900ms;
// While a segment is unsaved, the next one grows for this long, so that a slow disk keeps up with fewer
// syncs. It exceeds the longest timeout of an append.
constexpr TimeDelta kMaxSegmentInterval = 10s;

}  // namespace

TrackRecorder::TrackRecorder(Scheduler& scheduler, Counters& counters, WriterFactory start_writer)
    : scheduler_(scheduler),
      packet_count_(counters.GetCounter("recording_audio_packets")),
      start_writer_(std::move(start_writer)),
      timer_(scheduler, [this] { HandleTick(); }) {}

TrackRecorder::~TrackRecorder() { FinishWriter(); }

void TrackRecorder::SetRecording(const std::optional<std::string>& recording_id) {
  if (session_ && session_->recording_id == recording_id) return;
  FinishWriter();
  session_.reset();
  if (!recording_id) return held_speech_.MarkUnrecorded();
  session_ = std::make_unique<Session>();
  session_->recording_id = *recording_id;
  AddHeldSpeech(held_speech_.StartRecording(*recording_id));
}

void TrackRecorder::AdoptHeldSpeech(HeldSpeech speech) {
  held_speech_ = std::move(speech);
  if (session_) AddHeldSpeech(held_speech_.StartRecording(session_->recording_id));
}

void TrackRecorder::AddHeldSpeech(const HeldSpeech& speech) {
  const Timestamp now = scheduler_.GetNow();
  if (const auto& interval = speech.GetDiscardedInterval();
      interval && now - interval->end_time <= GetRecordingAge())
    MarkDroppedInterval(now - interval->start_time, now - interval->end_time);
  const bool is_notice_late = speech.IsUnrecorded() && GetRecordingAge() > kMaxStartNoticeDelay;
  for (const HeldSpeech::Packet& packet : speech.GetPackets()) {
    const TimeDelta age = now - packet.arrival_time;
    if (age > GetRecordingAge()) continue;
    is_notice_late ? MarkDroppedInterval(age, age)
                   : WritePacket(packet.identity, packet.frame, packet.is_selected, age);
  }
}

void TrackRecorder::WritePacket(const std::string& identity, const FramePointer& packet, bool is_selected,
                                TimeDelta queue_delay) {
  held_speech_.AddPacket({identity, packet, is_selected, scheduler_.GetNow() - queue_delay});
  if (!session_ || !EnsureWriter(queue_delay)) return;
  session_->assembler.AddPacket(identity, packet, is_selected, GetNow() - queue_delay);
  ++packet_count_;
}

void TrackRecorder::MarkDroppedPacket(const Frame& packet) {
  held_speech_.AddDiscardedInterval(scheduler_.GetNow(), scheduler_.GetNow());
  if (session_ && EnsureWriter({})) session_->assembler.MarkDroppedPacket(packet, GetNow());
}

void TrackRecorder::MarkDroppedInterval(TimeDelta start_age, TimeDelta end_age) {
  const Timestamp now = scheduler_.GetNow();
  held_speech_.AddDiscardedInterval(now - start_age, now - end_age);
  if (session_ && EnsureWriter(start_age))
    session_->assembler.MarkDroppedInterval(GetNow() - start_age, GetNow() - end_age);
}

TimeDelta TrackRecorder::GetRecordingAge() const {
  return scheduler_.GetWallTime() - GetCreationTime(session_->recording_id);
}

CaptureTime TrackRecorder::GetNow() const {
  return CaptureTime(scheduler_.GetNow().time_since_epoch() + session_->clock_offset);
}

bool TrackRecorder::EnsureWriter(TimeDelta age) {
  // A writer can end before the call's state shows the stop.
  if (session_->clock_drift) return timer_.IsRunning();
  session_->clock_offset =
      scheduler_.GetWallTime().time_since_epoch() - scheduler_.GetNow().time_since_epoch();
  session_->clock_drift.emplace(scheduler_);
  session_->min_time = std::min(GetNow(), ToCaptureTime(GetCreationTime(session_->recording_id)));
  StartWriter(std::max(session_->min_time, GetNow() - age));
  return true;
}

void TrackRecorder::StartWriter(CaptureTime open_time) {
  status_ = {session_->recording_id, WallTime(open_time.time_since_epoch())};
  const auto handle_opening = [this, time = status_->open_time] {
    status_->is_committed |= status_->open_time == time;
    on_status_changed_();
  };
  const std::shared_ptr<RecordingWriter> writer = start_writer_({.recording_id = status_->recording_id,
                                                                 .epoch = kTrackEpoch,
                                                                 .open_time = status_->open_time,
                                                                 .on_opened = guard_.Bind(handle_opening)});
  on_status_changed_();
  writer->SetFinishCallback([this, &writer = *writer] { CutSegment(writer, /*is_last=*/true); });
  session_->writer = writer;
  session_->cut_time = open_time;
  session_->segment_count = 0;
  session_->identities.clear();
  timer_.StartPeriodic(kSpeechSegmentInterval);
}

void TrackRecorder::FinishWriter() {
  timer_.Stop();
  if (const auto writer = session_ ? session_->writer.lock() : nullptr) writer->FinishLedger();
}

void TrackRecorder::HandleTick() {
  const std::shared_ptr<RecordingWriter> writer = session_->writer.lock();
  if (!writer || writer->IsFinished()) return timer_.Stop();
  const TimeDelta correction = session_->clock_drift->TakeCorrection(kAudioPacketDuration);
  session_->clock_offset += correction;
  session_->assembler.ShiftTimeline(correction);
  if (session_->segment_count + 1 == kMaxLedgerSegments) {
    FinishWriter();
    StartWriter(GetNow());
    return;
  }
  const TimeDelta interval = GetNow() - session_->cut_time;
  if (writer->HasUnsavedSegment() ? interval >= kMaxSegmentInterval || session_->assembler.IsFull()
                                  : session_->assembler.HasSpeech() || interval >= kIdleSegmentInterval)
    CutSegment(*writer, /*is_last=*/false);
}

void TrackRecorder::CutSegment(RecordingWriter& writer, bool is_last) {
  session_->cut_time = GetNow();
  std::vector<std::string> identities;
  Segment segment = session_->assembler.CutSegment(session_->min_time, GetNow(), is_last, identities);
  std::erase_if(identities,
                [this](const std::string& identity) { return session_->identities.contains(identity); });
  if (!identities.empty()) segment.info.video_checksum |= kNewIdentityBit;
  if (!writer.AddTrackSegment(std::move(segment))) return;
  ++session_->segment_count;
  session_->identities.insert(identities.begin(), identities.end());
}

}  // namespace ronde
