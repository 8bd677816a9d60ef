#include "call/protocol/controller_link.h"

#include <spdlog/spdlog.h>

#include "base/failover_budget.h"
#include "cluster/cells/call_directory.h"
#include "cluster/membership/rendezvous_hash.h"
#include "cluster/transport/round_trip_estimator.h"

namespace ronde {
namespace {

constexpr TimeDelta kRefreshInterval = 1s;
// A controller that fails is replaced by a change of the membership, and not by this timeout.
constexpr TimeDelta kReportTimeout = kControlChannelLifetime;
// Two views of the membership differ for milliseconds, during which a controller refuses reports.
constexpr BackoffPolicy kRetryBackoff{.initial_delay = 30ms, .max_delay = 400ms};
// Bounds the reporting cost of a large call, whose every report lists all its local participants.
constexpr TimeDelta kSpacingPerParticipant = 200us;
// A deferred connection waits for one commit, or for the report of another edge.
constexpr TimeDelta kDeferralRetryDelay = 100ms;

// The lease outlasts the failover of the controller: its revocation, the view's transfer, a handshake and a
// report.
static_assert(kRemoteReportInterval + kSilenceTimeout + kHeartbeatInterval + 3 * kMaxRemoteRoundTrip +
                  kTakeoverAllowance <=
              kRemoteLeaseDuration);
// The clients of an edge that is cut off are told in time.
static_assert(kRemoteLeaseDuration + kMaxRemoteRoundTrip <= kFailoverDeadline);

}  // namespace

NodeIdentity SelectController(const Membership& membership, const CallId& call_id) {
  return SelectNodeByHash(membership.GetSchedulableNodes(), call_id)->identity;
}

NodeIdentity FindCallController(const Membership& membership, const CallId& call_id) {
  RemoteNodes* remote_nodes = membership.GetRemoteNodes();
  const std::optional<NodeIdentity> controller =
      remote_nodes != nullptr ? remote_nodes->FindRemoteController(call_id) : std::nullopt;
  return controller ? *controller : SelectController(membership, call_id);
}

bool HandleWrongHome(const Membership& membership, const CallId& call_id, const Error& error) {
  if (membership.GetRemoteNodes() == nullptr || !IsWrongHome(error)) return false;
  membership.GetRemoteNodes()->RefreshHome(call_id);
  return true;
}

Status CheckRecentLease(const Membership& membership, Timestamp now) {
  if (membership.HasLease() || (!membership.IsIsolated() &&
                                now - (kIsolationTimeout - kLeaseDuration) < membership.GetLeaseExpiryTime()))
    return kOk;
  return Error{ErrorCode::kUnavailable, fmt::format("node_id={} has no lease: it is cut off from the cluster",
                                                    ToInteger(membership.GetSelf().identity.id))};
}

ControllerLink::ControllerLink(CallId call_id, Scheduler& scheduler, Messenger& messenger,
                               Membership& membership, Callbacks callbacks)
    : call_id_(std::move(call_id)),
      scheduler_(scheduler),
      messenger_(messenger),
      membership_(membership),
      callbacks_(std::move(callbacks)),
      controller_(FindCallController(membership, call_id_)),
      retry_backoff_(kRetryBackoff),
      report_timer_(scheduler, [this] { SendReport(); }) {}

void ControllerLink::ScheduleReport() {
  has_changes_ = true;
  // The first participants are told in time, although their report waits for an unanswered one.
  if (is_in_flight_ && !lease_end_time_ && membership_.IsRemote(controller_.id))
    lease_timer_.StartAt(lease_end_time_.emplace(scheduler_.GetNow() + kRemoteLeaseDuration));
  if (!is_in_flight_) report_timer_.StartNoLaterThan(earliest_report_time_);
}

void ControllerLink::HandleMembershipChange() {
  const NodeIdentity controller = FindCallController(membership_, call_id_);
  if (controller == controller_) return;
  controller_ = controller;
  guard_.CancelCallbacks();
  is_in_flight_ = false;
  is_attached_ = false;
  retry_backoff_.Reset();
  earliest_report_time_ = scheduler_.GetNow();
  ScheduleReport();
}

void ControllerLink::HandleState(CallState state) {
  if (state.controller != controller_) return;
  if (state.controller == state_.controller && state.version <= state_.version) return;
  if (state.settings_version > settings_.version) {
    // The response to a report has the settings. An edge without participants stays idle.
    if (has_participants_) ScheduleReport();
    return;
  }
  std::swap(state, state_);
  callbacks_.on_state_changed(state);
}

void ControllerLink::ApplySettings(const CallSettings& settings) {
  if (settings.version <= settings_.version) return;
  settings_ = settings;
  callbacks_.on_settings_changed();
  ScheduleReport();  // Confirms the version.
}

bool ControllerLink::ApplyPatch(const SettingsPatch& patch) {
  if (patch.excerpt.version <= settings_.version) return true;
  const bool has_base = patch.base_version == settings_.version;
  if (has_base) {
    patch.ApplyTo(settings_);
    callbacks_.on_settings_changed();
  }
  ScheduleReport();  // Confirms the version, or asks for the settings.
  return has_base;
}

void ControllerLink::SendReport() {
  // The report would continue a recorded meeting whose participants are gone.
  if (state_.recording_id && callbacks_.is_catching_up())
    return report_timer_.StartAfter(kRetryBackoff.initial_delay);
  // Keeps the home in use, and repeats a lookup that has failed.
  if (membership_.GetRemoteNodes() != nullptr && FindCallController(membership_, call_id_) != controller_)
    return HandleMembershipChange();
  const Timestamp now = report_time_ = scheduler_.GetNow();
  EdgeReport report{call_id_, now};
  callbacks_.fill_report(report);
  has_participants_ = report.NeedsState();
  has_pending_join_ = report.has_pending_join;
  reports_speech_ = report.speech.CanHaveSpeech();
  can_have_speech_ |= reports_speech_;
  is_tracked_ &= has_participants_;
  if (!has_participants_) {
    lease_end_time_.reset();
    has_lease_ = false;
    lease_timer_.Stop();
  } else if (!lease_end_time_ && membership_.IsRemote(controller_.id)) {
    lease_timer_.StartAt(lease_end_time_.emplace(now + kRemoteLeaseDuration));
  }
  reported_generations_ = report.pending_handovers;
  for (const Participant& participant : report.participants)
    reported_generations_.emplace_back(participant.id, participant.generation);
  if (is_attached_) {
    report.state_version = state_.version;
  } else if (state_.version > 0) {
    report.previous_state = state_;
    report.previous_settings = settings_;
  }
  report.settings_version = settings_.version;
  report.accepts_settings_patch = true;
  has_changes_ = false;
  is_in_flight_ = true;
  earliest_report_time_ = now + kSpacingPerParticipant * (1 + std::ssize(report.participants));
  messenger_.Call(
      controller_.id, report, kReportTimeout,
      guard_.Bind([this](Result<EdgeReportResponse> response) { HandleResponse(std::move(response)); }));
}

bool ControllerLink::ApplyGrant(RemoteLeaseGrant grant) {
  if (IsInterrupted() && lease_timer_.IsRunning()) HandleLeaseEnd();
  const Timestamp end_time = report_time_ + kRemoteLeaseDuration;
  if (has_participants_ && end_time > scheduler_.GetNow() &&
      (grant == RemoteLeaseGrant::kFull || (grant == RemoteLeaseGrant::kExtension && has_lease_))) {
    has_lease_ = true;
    lease_timer_.StartAt(lease_end_time_.emplace(end_time));
  }
  // Only a grant shows that the controller's verdicts are current.
  return has_lease_ && grant != RemoteLeaseGrant::kNone;
}

void ControllerLink::HandleLeaseEnd() {
  lease_timer_.Stop();
  has_lease_ = is_tracked_ = false;
  callbacks_.on_interrupted();
}

void ControllerLink::HandleResponse(Result<EdgeReportResponse> response) {
  is_in_flight_ = false;
  is_attached_ = response.IsOk();
  if (!response) {
    // The call may have a new home.
    if (!HandleWrongHome(membership_, call_id_, response.GetError()) && IsInterrupted())
      membership_.GetRemoteNodes()->RefreshHome(call_id_);
    earliest_report_time_ = scheduler_.GetNow() + retry_backoff_.TakeDelay(scheduler_);
    return ScheduleReport();
  }
  retry_backoff_.Reset();
  const bool is_remote = membership_.IsRemote(controller_.id);
  is_remote&& has_participants_ ? report_timer_.StartAt(report_time_ + kRemoteReportInterval)
                                : report_timer_.StartAfter(kRefreshInterval);
  if (has_changes_) ScheduleReport();
  // If the join is refused, the next report gives the lease up.
  has_changes_ |= has_pending_join_;
  if (!response->deferred_generations.empty())
    report_timer_.StartNoLaterThan(scheduler_.GetNow() + kDeferralRetryDelay);
  can_have_speech_ = reports_speech_;
  is_speech_edge_ = response->is_speech_edge;
  if (is_speech_edge_ && !reports_speech_) {
    // The edge waits for the commit of its confirmation.
    report_timer_.StartNoLaterThan(scheduler_.GetNow() + confirmation_backoff_.TakeDelay(scheduler_));
  } else {
    confirmation_backoff_.Reset();
  }
  if (response->settings) ApplySettings(*response->settings);
  // The verdicts and the lease hold only with the controller's settings.
  if (response->settings_patch && !ApplyPatch(*response->settings_patch)) return;
  callbacks_.on_acknowledged();
  if (response->state) HandleState(*std::move(response->state));
  for (const auto& [participant_id, generation] : response->superseded_generations) {
    callbacks_.on_superseded(participant_id, generation);
  }
  if (is_remote && !ApplyGrant(response->lease)) return;
  if (!is_remote && std::exchange(lease_end_time_, std::nullopt)) {
    has_lease_ = false;
    lease_timer_.Stop();
  }
  // A controller forgets an edge whose connections it has all refused.
  is_tracked_ = has_pending_join_ || std::ranges::any_of(reported_generations_, [&](const auto& connection) {
                  return std::ranges::count(response->superseded_generations, connection) == 0;
                });
  std::erase_if(reported_generations_, [&](const auto& connection) {
    return std::ranges::count(response->superseded_generations, connection) > 0 ||
           std::ranges::count(response->deferred_generations, connection) > 0;
  });
  callbacks_.on_accepted(std::exchange(reported_generations_, {}));
}

}  // namespace ronde
