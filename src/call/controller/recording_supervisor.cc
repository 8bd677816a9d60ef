#include "call/controller/recording_supervisor.h"

#include <algorithm>

#include "call/protocol/call_messages.h"

namespace ronde {
namespace {

// A recording survives this long without participants, so that one who rejoins continues it.
constexpr TimeDelta kEmptyCallTimeout = 10s;
constexpr TimeDelta kRetryInterval = 250ms;

}  // namespace

RecordingSupervisor::RecordingSupervisor(const ControllerContext& context,
                                         RecordingService& recording_service, const CallId& call_id,
                                         std::function<void(bool)> on_refreshed)
    : context_(context),
      recording_service_(recording_service),
      call_id_(call_id),
      on_refreshed_(std::move(on_refreshed)),
      creation_time_(context.scheduler.GetNow()),
      retry_timer_(context.scheduler, [this] { RefreshRecording(); }) {}

void RecordingSupervisor::RefreshRecording() {
  retry_timer_.Stop();
  read_guard_.CancelCallbacks();
  recording_service_.FindActiveRecording(
      call_id_, read_guard_.Bind([this](const Result<std::optional<RecordingId>>& id) {
        if (id) {
          knowledge_ = Knowledge::kRead;
          return on_refreshed_(std::exchange(recording_id_, *id) != *id);
        }
        knowledge_ = std::max(knowledge_, Knowledge::kPresumed);
        retry_timer_.StartAfter(kRetryInterval +
                                TimeDelta(context_.scheduler.GenerateRandom() % kRetryInterval.count()));
        on_refreshed_(false);
      }));
}

void RecordingSupervisor::AdoptState(const CallState& state) {
  if (knowledge_ == Knowledge::kRead) return;
  recording_id_ = state.recording_id;
  knowledge_ = Knowledge::kPresumed;
}

void RecordingSupervisor::FillState(CallState& state, bool is_composite_refused) {
  if (recording_id_ && !state.publishers.empty())
    ReportVideoStart(*std::ranges::min_element(state.publishers, {}, &Participant::join_time));
  const bool is_encoder_missing = recording_id_ && is_composite_refused;
  if (!std::exchange(has_reported_missing_encoder_, is_encoder_missing) && is_encoder_missing)
    recording_service_.ReportMissingEncoder(*recording_id_);
  state.recording_id = recording_id_;
}

// After a loss of all nodes, a room dials in as a new participant, possibly before an earlier sender resumes.
void RecordingSupervisor::ReportVideoStart(const Participant& earliest_publisher) {
  const WallTime time = earliest_publisher.join_time;
  const bool is_first = std::exchange(recording_id_with_video_, recording_id_) != recording_id_;
  const bool is_young = context_.scheduler.GetNow() - creation_time_ < kResumeGracePeriod;
  if (!is_first && !(is_young && earliest_publisher.generation > 1 && time < video_start_time_)) return;
  recording_service_.ReportVideoStart(*recording_id_, time,
                                      is_first ? std::nullopt : std::optional(video_start_time_));
  video_start_time_ = time;
}

bool RecordingSupervisor::IsAwaitingParticipants(TimeDelta empty_duration) const {
  return recording_id_ && empty_duration < kEmptyCallTimeout;
}

void RecordingSupervisor::HandleCallEnd() {
  if (recording_id_) recording_service_.StopRecording(*recording_id_, [](const Result<RecordingSummary>&) {});
}

}  // namespace ronde
