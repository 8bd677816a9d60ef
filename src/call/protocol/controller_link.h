#pragma once

#include <functional>

#include "base/io/backoff.h"
#include "base/io/timer.h"
#include "call/protocol/call_messages.h"
#include "cluster/membership/messenger.h"
#include "cluster/membership/remote_nodes.h"

namespace ronde {

// Returns the node that controls `call_id` in this node's view of the cluster.
NodeIdentity SelectController(const Membership& membership, const CallId& call_id);

// Likewise in the call's home, which may be another cell. Returns kUnknownController during a lookup, after
// which `on_remote_controller_changed` follows.
NodeIdentity FindCallController(const Membership& membership, const CallId& call_id);
// Call with the error of a request to that controller. Returns true if the call's home is being resolved
// again.
bool HandleWrongHome(const Membership& membership, const CallId& call_id, const Error& error);

// Fails if this node's lease ended so long ago that the cluster may have revoked it, and confirmed a removal
// without it.
Status CheckRecentLease(const Membership& membership, Timestamp now);

// An edge node's connection to the controller of one call, whichever node that is. The state stays valid
// while no controller is reachable.
class ControllerLink {
 public:
  struct Callbacks {
    // Sets the participants and the demanded renditions.
    std::function<void(EdgeReport& report)> fill_report;
    std::function<void(const CallState& previous_state)> on_state_changed;
    std::function<void(ParticipantId participant_id, uint32_t generation)> on_superseded;
    // Runs before `on_state_changed` for a state that depends on the settings.
    std::function<void()> on_settings_changed = [] {};
    // The controller has acknowledged a report.
    std::function<void()> on_acknowledged = [] {};
    // The controller has accepted these connections of a report. Runs after the other callbacks.
    std::function<void(const ConnectionGenerations&)> on_accepted = [](const ConnectionGenerations&) {};
    // Returns true while the node may not have read the leaves and losses of a pause.
    std::function<bool()> is_catching_up = [] { return false; };
    // `IsInterrupted` has become true. Connections must be accepted again.
    std::function<void()> on_interrupted = [] {};
  };

  ControllerLink(CallId call_id, Scheduler& scheduler, Messenger& messenger, Membership& membership,
                 Callbacks callbacks);

  // Coalesces changes into the next report.
  void ScheduleReport();
  // True if the controller has acknowledged every change.
  bool IsSynchronized() const { return !has_changes_ && !is_in_flight_; }
  // Whether the exit of this edge could mark a speech gap in a recording.
  bool IsSpeechEdge() const { return is_speech_edge_ || (state_.recording_id && can_have_speech_); }
  bool IsAttached() const { return is_attached_; }
  // True if no change of the settings is confirmed without this edge, unless its node is revoked.
  bool IsTracked() const { return is_tracked_ && !IsInterrupted(); }
  // True if the call's home is another cell, and this edge's lease has ended or was never granted in time. It
  // reads the clock, so it is right after a pause too.
  bool IsInterrupted() const { return lease_end_time_ && *lease_end_time_ <= scheduler_.GetNow(); }
  bool HasRecordedParticipants(const std::string& recording_id) const {
    return has_participants_ && state_.recording_id == recording_id;
  }
  void HandleMembershipChange();
  void HandleState(CallState state);
  // Ignores settings that are not newer.
  void ApplySettings(const CallSettings& settings);
  // Returns false if the settings stay older than the patch, because they are not its base.
  bool ApplyPatch(const SettingsPatch& patch);

  const CallState& GetState() const { return state_; }
  // Empty until the controller has answered.
  const CallSettings& GetSettings() const { return settings_; }
  NodeIdentity GetController() const { return controller_; }
  NodeId GetControllerId() const { return controller_.id; }

 private:
  void SendReport();
  void HandleResponse(Result<EdgeReportResponse> response);
  // Returns whether the lease is running.
  bool ApplyGrant(RemoteLeaseGrant grant);
  void HandleLeaseEnd();

  const CallId call_id_;
  Scheduler& scheduler_;
  Messenger& messenger_;
  Membership& membership_;
  Callbacks callbacks_;
  NodeIdentity controller_;
  CallState state_;
  CallSettings settings_;
  bool has_changes_ = false;
  bool has_participants_ = false;  // As last reported.
  bool has_pending_join_ = false;  // Likewise.
  bool reports_speech_ = false;    // Likewise: see `SpeechStatus::CanHaveSpeech`.
  bool can_have_speech_ = false;   // From such a report until another is acknowledged.
  bool is_speech_edge_ = false;    // Of the last response.
  Backoff confirmation_backoff_{{.initial_delay = 50ms, .max_delay = 1s}};
  ConnectionGenerations reported_generations_;
  // The controller has acknowledged a report with participants, and each later report had some.
  bool is_tracked_ = false;
  bool is_in_flight_ = false;
  // The controller has acknowledged a report, and so has the previous controller's state.
  bool is_attached_ = false;
  Timestamp earliest_report_time_;
  Timestamp report_time_;
  // Set from the first report with participants to another cell until a report without. It is a lease only
  // with `has_lease_`, and before that the time at which the clients are told.
  std::optional<Timestamp> lease_end_time_;
  bool has_lease_ = false;
  Backoff retry_backoff_;
  Timer report_timer_;
  Timer lease_timer_{scheduler_, [this] { HandleLeaseEnd(); }, Timer::Priority::kUrgent};
  CallbackGuard guard_;
};

}  // namespace ronde
