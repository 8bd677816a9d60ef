#include "call/controller/speech_coverage.h"

#include "base/io/backoff.h"
#include "call/protocol/lost_speech_request.h"
#include "recording/model/finish_speech_request.h"
#include "recording/model/track_timeline.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// Bounds the head of a call. The call's state lists further edges, and their failure or a stop commits them.
constexpr size_t kMaxListedEdgeCount = 64;
// Exceeds the interval between two reports. An edge that has dropped the call sends none unless it is probed.
constexpr TimeDelta kMaxReportInterval = 1750ms;
constexpr TimeDelta kMaintenanceInterval = 250ms;
// An edge whose join is refused has nothing to report either.
constexpr TimeDelta kJoinProbeDelay = 200ms;
// A state that is handed over within this time cannot list a confirmed edge again.
constexpr TimeDelta kConfirmedEdgeRetention = kResumeGracePeriod;
constexpr BackoffPolicy kRetryPolicy = {.initial_delay = 100ms, .max_delay = 1s};

Task<Status> WriteMarker(RecordingCatalog& catalog, RecordingId recording_id, LostSpeech speech,
                         bool is_late) {
  const RecordingCatalog::Mutation mark_speech =
      [&](RecordingRecord& record) -> Result<RecordingCatalog::Change> {
    const bool has_changed = is_late ? MarkLateSpeech(*speech.edge_node, speech.start_time, record)
                                     : record.MarkLostSpeech(speech);
    return has_changed ? RecordingCatalog::Change::kWrite : RecordingCatalog::Change::kNone;
  };
  const Result<StoredRecording> stored = co_await catalog.UpdateRecording(recording_id, mark_speech);
  co_return stored ? Status(kOk) : stored.GetError();
}

}  // namespace

SpeechCoverage::SpeechCoverage(const ControllerContext& context, RecordingService& recording_service,
                               CallId call_id)
    : context_(context),
      recording_service_(recording_service),
      call_id_(std::move(call_id)),
      tasks_(context.scheduler) {}

void SpeechCoverage::HandleRecord(const CallRecord& record) {
  const std::optional<RecordingIntent>& recording = record.head.recording;
  const std::optional<RecordingId> previous_id =
      std::exchange(recording_id_, recording ? std::optional(recording->id) : std::nullopt);
  const bool has_stopped = previous_id && previous_id != recording_id_;
  if (has_stopped) {
    for (const auto& [node, edge] : edges_) {
      if (edge.is_committed || edge.CanHaveSpeech()) stopping_edges_.insert(node);
    }
    tasks_.AddTask(ConfirmStop(*previous_id));
  }
  if (recording) {
    for (const auto& [node, start_time] : recording->speech_edges) AdoptEdge(node, start_time);
  }
  for (auto& [node, edge] : edges_) {
    const bool was_committed =
        std::exchange(edge.is_committed, recording && recording->speech_edges.contains(node));
    // Its marker is committed, or it has failed while no recording was active.
    if (edge.failure_time && !edge.is_committed && (was_committed || !recording || has_stopped))
      edge = {.receive_time = context_.scheduler.GetNow()};
  }
  DetectFailures();
}

void SpeechCoverage::HandleJoin(const NodeIdentity& node, Timestamp send_time) {
  Edge& edge = edges_[node];
  if (send_time < edge.send_time) return;
  if (!edge.CanHaveSpeech()) {
    if (!edge.is_committed) edge.start_time = context_.scheduler.GetWallTime();
    edge.covered_time = context_.scheduler.GetWallTime();
    edge.probe_time = context_.scheduler.GetNow() + kJoinProbeDelay;
  }
  edge.has_microphone = true;
  edge.send_time = send_time;
  edge.receive_time = context_.scheduler.GetNow();
}

bool SpeechCoverage::HandleReport(const NodeIdentity& node, const EdgeReport& report) {
  Edge& edge = edges_[node];
  if (report.send_time < edge.send_time) return false;
  const SpeechStatus& status = report.speech;
  edge.covered_time = context_.scheduler.GetWallTime() - status.uncommitted_age.value_or(0us);
  if (!edge.CanHaveSpeech() && !edge.is_committed) edge.start_time = edge.covered_time;
  edge.has_microphone = status.has_microphone;
  edge.has_uncommitted_speech = status.uncommitted_age.has_value();
  edge.recording_id = status.recording_id;
  edge.send_time = report.send_time;
  edge.receive_time = context_.scheduler.GetNow();
  edge.probe_time = edge.receive_time + kMaxReportInterval;
  edge.failure_time.reset();
  return recording_id_ && edge.IsUnconfirmed(*recording_id_) != edge.is_committed;
}

SpeechCoverage::Edge* SpeechCoverage::AdoptEdge(const NodeIdentity& node, WallTime start_time) {
  const Timestamp now = context_.scheduler.GetNow();
  const auto [entry, is_new] = edges_.try_emplace(node, Edge{.has_microphone = true,
                                                             .start_time = start_time,
                                                             .receive_time = now,
                                                             .probe_time = now + kJoinProbeDelay});
  return is_new ? &entry->second : nullptr;
}

void SpeechCoverage::AdoptState(const CallState& state, TimeDelta age) {
  if (!state.speech_edges) return;
  const WallTime min_covered_time =
      context_.scheduler.GetWallTime() - age - kMaxReportInterval - kMaintenanceInterval;
  for (const auto& [node, covered_time] : *state.speech_edges) {
    AdoptEdge(node, WallTime());
    Edge& edge = edges_.at(node);
    if (edge.recording_id || edge.send_time != Timestamp::min()) continue;
    edge.recording_id = state.recording_id;
    edge.covered_time = covered_time.value_or(min_covered_time);
  }
  DetectFailures();
}

void SpeechCoverage::DetectFailures() {
  const Timestamp now = context_.scheduler.GetNow();
  if (!context_.membership.HasAuthority()) listen_start_time_ = now;
  for (auto& [node, edge] : edges_) {
    if (edge.failure_time || (!edge.CanHaveSpeech() && !edge.is_committed)) continue;
    // In a partition, this cell cannot learn of a remote edge's revocation.
    if (context_.membership.IsRevoked(node) ||
        (context_.membership.IsRemote(node.id) &&
         now - std::max(edge.receive_time, listen_start_time_) >= kRemoteEdgeTimeout))
      edge.failure_time = context_.scheduler.GetWallTime();
  }
}

bool SpeechCoverage::RunMaintenance() {
  DetectFailures();
  const Timestamp now = context_.scheduler.GetNow();
  std::erase_if(edges_, [&](const auto& entry) {
    const Edge& edge = entry.second;
    if (edge.failure_time) return !recording_id_;
    return !edge.CanHaveSpeech() && !edge.is_committed && now - edge.receive_time >= kConfirmedEdgeRetention;
  });
  for (auto& [node, edge] : edges_) {
    if (!edge.is_committed || edge.failure_time || now < edge.probe_time) continue;
    edge.probe_time = now + kMaxReportInterval;
    context_.messenger.Send(node.id, ReportProbe{call_id_});
  }
  if (tasks_.GetTaskCount() == 0) stopping_edges_.clear();
  return tasks_.GetTaskCount() > 0;
}

bool SpeechCoverage::IsListed(const NodeIdentity& node) const {
  if (tasks_.GetTaskCount() > 0 && stopping_edges_.contains(node)) return true;
  const auto entry = edges_.find(node);
  return recording_id_ && entry != edges_.end() &&
         (entry->second.is_committed || entry->second.CanHaveSpeech());
}

decltype(CallState::speech_edges) SpeechCoverage::DescribeEdges(
    const std::optional<RecordingId>& recording_id) const {
  decltype(CallState::speech_edges) description;
  for (const auto& [node, edge] : edges_) {
    if (!edge.CanHaveSpeech()) continue;
    if (!description) description.emplace();
    std::optional<WallTime>& covered_time = (*description)[node];
    // A time that advances with each report would change the state.
    if (recording_id &&
        context_.scheduler.GetWallTime() - edge.GetCoveredTime(*recording_id) > kMaxReportInterval)
      covered_time = edge.GetCoveredTime(*recording_id);
  }
  return description;
}

SpeechEdges SpeechCoverage::ListUnconfirmedEdges(const RecordingId& recording_id) const {
  SpeechEdges edges;
  for (const auto& [node, edge] : edges_) {
    const bool is_new_recording = recording_id != recording_id_;
    if (is_new_recording ? edge.CanHaveSpeech() && !edge.failure_time && edges.size() < kMaxListedEdgeCount
                         : edge.IsUnconfirmed(recording_id))
      edges[node] = edge.GetCoveredTime(recording_id);
  }
  return edges;
}

UpdateSpeechEdges SpeechCoverage::CreateUpdate(const CallRecord& record, bool is_recorded) const {
  const RecordingIntent& recording = *record.head.recording;
  UpdateSpeechEdges update{recording.id};
  for (const auto& [node, edge] : edges_) {
    const bool is_unconfirmed = is_recorded ? edge.IsUnconfirmed(recording.id) : edge.has_uncommitted_speech;
    const WallTime covered_time = edge.GetCoveredTime(recording.id);
    if (!recording.speech_edges.contains(node)) {
      // A failed edge is listed before it is marked, so the record shows when its marker is committed.
      if (is_unconfirmed && (edge.failure_time ? !edge.is_committed && recording.id == recording_id_
                                               : recording.speech_edges.size() + update.listed_edges.size() <
                                                     kMaxListedEdgeCount))
        update.listed_edges[node] = covered_time;
    } else if (!edge.is_committed) {
      continue;
    } else if (edge.failure_time && edge.IsUnconfirmed(recording.id)) {
      update.failed_edges.push_back({node, covered_time, *edge.failure_time});
    } else if (!is_unconfirmed && edge.send_time != Timestamp::min()) {
      update.confirmed_edges.push_back(node);
    }
  }
  return update;
}

Task<Status> SpeechCoverage::ConfirmStop(RecordingId recording_id) {
  Backoff backoff(kRetryPolicy);
  while (true) {
    const Status status = co_await recording_service_.ConfirmStop(recording_id);
    if (status || status.GetError().code != ErrorCode::kUnavailable) co_return status;
    co_await SleepFor(context_.scheduler, backoff.TakeDelay(context_.scheduler));
  }
}

LostSpeechHandler::LostSpeechHandler(const ControllerContext& context, RecordingCatalog& catalog)
    : tasks_(context.scheduler),
      handler_(context.messenger.RegisterRequestHandler<LostSpeechRequest>(
          [this, &context, &catalog](const MessageSender& sender, const LostSpeechRequest& request,
                                     const auto& responder) {
            const WallTime now = context.scheduler.GetWallTime();
            const LostSpeech speech{sender, now - request.start_age, now - request.end_age, true};
            tasks_.AddTask(WriteMarker(catalog, request.recording_id, speech, request.is_late), responder);
          })) {}

}  // namespace ronde
