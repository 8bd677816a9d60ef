#include "call/controller/recording_monitor.h"

#include <spdlog/spdlog.h>

namespace ronde {
namespace {

// A recording whose writer is silent for this long is not being saved. It outlasts the failover of a writer.
constexpr TimeDelta kWriterTimeout = 4500ms;
static_assert(kWriterTimeout > 2 * kWriterStatusInterval);
constexpr TimeDelta kTrackFaultTimeout = kWriterStatusInterval + 500ms;
// The participants of a failed node resume within this time of a new participant's join.
constexpr TimeDelta kExclusionReportDelay = 3s;

}  // namespace

void RecordingMonitor::SetRecording(const std::optional<RecordingId>& recording_id,
                                    std::optional<SaveFault> fault) {
  if (recording_id != recording_.id)
    recording_ = {.id = recording_id, .fault = fault, .composite_fault = fault};
}

void RecordingMonitor::SetObservation(Observation observation) {
  observation_ = observation;
  if (!recording_.id) return;
  const Timestamp now = context_.scheduler.GetNow();
  const bool expects_writer = observation.is_recorded && observation.has_participants;
  if (!std::exchange(recording_.expects_writer, expects_writer))
    recording_.writer_deadline = now + kWriterTimeout;
  if (!expects_writer) recording_.suspended_writer = recording_.writer;
  if (observation.has_participants && !observation.is_recorded) {
    recording_.exclusion_time = recording_.exclusion_time.value_or(now);
  } else if (std::exchange(recording_.exclusion_time, std::nullopt) && expects_writer) {
    SetFault(std::nullopt);
  }
  if (expects_writer && observation.has_media && !recording_.media_start_time) {
    recording_.media_start_time = context_.scheduler.GetWallTime();
    on_changed_();
  }
}

void RecordingMonitor::SetCompositeRefused(bool is_refused) {
  is_refused &= recording_.id && observation_.is_recorded;
  if (recording_.refusal_start_time.has_value() == is_refused) return;
  const Timestamp now = context_.scheduler.GetNow();
  const TimeDelta duration = now - recording_.refusal_start_time.value_or(now);
  recording_.refusal_start_time = is_refused ? std::optional(now) : std::nullopt;
  AddRefusal(context_.scheduler.GetWallTime() - duration);
}

void RecordingMonitor::AddRefusal(WallTime start_time) {
  if (recording_.uncommitted_refusal)
    start_time = std::min(start_time, recording_.uncommitted_refusal->start_time);
  recording_.uncommitted_refusal = {start_time, context_.scheduler.GetWallTime()};
  on_changed_();
}

void RecordingMonitor::HandleWriterStatus(NodeIdentity writer, const WriterStatus& status) {
  if (status.is_track) {
    if (status.recording_id != recording_.id) return;
    recording_.track_fault = status.fault;
    recording_.track_fault_deadline = context_.scheduler.GetNow() + kTrackFaultTimeout;
    return UpdateFault(fmt::format("speech on node_id={}: {}", ToInteger(writer.id), status.detail));
  }
  if (status.recording_id != recording_.id || status.epoch < recording_.writer_epoch ||
      !recording_.expects_writer)
    return;
  recording_.writer_epoch = status.epoch;
  recording_.writer = writer;
  if (recording_.suspended_writer != writer) recording_.suspended_writer.reset();
  recording_.writer_deadline = context_.scheduler.GetNow() + kWriterTimeout;
  SetFault(status.fault, status.detail);
}

void RecordingMonitor::RunMaintenance() {
  const Timestamp now = context_.scheduler.GetNow();
  if (now >= recording_.track_fault_deadline && std::exchange(recording_.track_fault, std::nullopt))
    UpdateFault({});
  const bool is_refused = recording_.refusal_start_time.has_value();
  // The writer's silence says nothing while this node is cut off, unless the call has no composite.
  if (!context_.membership.HasAuthority() && !is_refused) recording_.writer_deadline = now + kWriterTimeout;
  if (recording_.expects_writer && now >= recording_.writer_deadline)
    SetFault(is_refused ? SaveFault::kNoEncoder : SaveFault::kNoWriter);
  if (recording_.exclusion_time && now - *recording_.exclusion_time >= kExclusionReportDelay)
    SetFault(SaveFault::kNoWriter, "no participant of the recorded meeting is in the call");
}

void RecordingMonitor::HandleRecord(const CallRecord& record) {
  const std::optional<RecordingIntent>& intent = record.head.recording;
  SetRecording(intent ? std::optional(intent->id) : std::nullopt, intent ? intent->fault : std::nullopt);
  if (!intent) return;
  if (intent->fault) recording_.uncommitted_fault.reset();
  if (recording_.uncommitted_refusal && recording_.uncommitted_refusal->end_time == intent->refusal_time)
    recording_.uncommitted_refusal.reset();
}

std::optional<NodeIdentity> RecordingMonitor::FindSuspendedWriter() const {
  const std::optional<NodeIdentity>& writer = recording_.suspended_writer;
  return writer && !context_.membership.IsRevoked(*writer) ? writer : std::nullopt;
}

void RecordingMonitor::SetFault(std::optional<SaveFault> fault, std::string_view detail) {
  recording_.composite_fault = fault;
  UpdateFault(detail);
}

void RecordingMonitor::UpdateFault(std::string_view detail) {
  const std::optional<SaveFault> fault =
      recording_.composite_fault ? recording_.composite_fault : recording_.track_fault;
  const std::optional<SaveFault> previous_fault = std::exchange(recording_.fault, fault);
  if (previous_fault == fault) return;
  if (fault) {
    if (!previous_fault) recording_.uncommitted_fault = fault;
    context_.counters.Increment("recording_save_faults");
    spdlog::error("event=recording_not_saving recording_id={} cause={} detail={:?}", *recording_.id,
                  GetName(*fault), detail);
  } else {
    spdlog::info("event=recording_saving recording_id={}", *recording_.id);
  }
  on_changed_();
}

void RecordingMonitor::ListDueCommands(const CallRecord& record, std::vector<CallCommand>& commands) const {
  const std::optional<RecordingIntent>& intent = record.head.recording;
  if (!intent || intent->id != recording_.id) return;
  if (recording_.media_start_time && !intent->has_media)
    commands.push_back({ReportMediaStart{*recording_.media_start_time}});
  if (recording_.uncommitted_refusal && recording_.uncommitted_refusal->end_time != intent->refusal_time)
    commands.push_back({*recording_.uncommitted_refusal});
  const std::optional<SaveFault> fault =
      recording_.uncommitted_fault ? recording_.uncommitted_fault : recording_.fault;
  if (fault != intent->fault) commands.push_back({ReportSaveFault{fault}});
}

}  // namespace ronde
