#pragma once

#include <map>
#include <set>
#include <variant>

#include "call/protocol/call_settings.h"
#include "call/protocol/connection_quality.h"
#include "call/protocol/data_log.h"
#include "call/protocol/remote_lease.h"
#include "cluster/membership/message.h"
#include "media/model/recording_sink.h"

namespace ronde {

// Each pair names one connection of a participant.
using ConnectionGenerations = std::vector<std::pair<ParticipantId, uint32_t>>;

struct EdgeReportResponse {
  // Set if the edge's state is not the current one.
  std::optional<CallState> state;
  // Connections of the report whose participant has left or resumed elsewhere, or whose identity has joined
  // again.
  ConnectionGenerations superseded_generations;
  // It or `settings_patch` is set if the edge's settings are older.
  std::optional<CallSettings> settings;
  // Connections that must wait: a handover of a participant whose current edge may not have reported yet, and
  // a session whose return must be committed first.
  ConnectionGenerations deferred_generations;
  RemoteLeaseGrant lease = RemoteLeaseGrant::kNone;  // Only for an edge of another cell.
  std::optional<SettingsPatch> settings_patch;
  // A recording lists the edge, or may. The edge's exit would mark a speech gap, so it goes on reporting.
  bool is_speech_edge = false;

  RONDE_SERIALIZE(state, superseded_generations, settings, deferred_generations, lease, settings_patch,
                  is_speech_edge)
};

struct SpeechStatus {
  // A participant or a pending join has a microphone that it may publish. It may be muted.
  bool has_microphone = false;
  // The recording that the edge knows.
  std::optional<std::string> recording_id;
  // Since the arrival of the first speech that is in no committed ledger or marker.
  std::optional<TimeDelta> uncommitted_age;

  bool CanHaveSpeech() const { return has_microphone || uncommitted_age; }
  RONDE_SERIALIZE(has_microphone, recording_id, uncommitted_age)
};

// Everything that one edge node knows about a call. Sent on each change and each second.
struct EdgeReport {
  static constexpr MessageType kType{"call.edge_report", PriorityChannel::kControl};
  using Response = EdgeReportResponse;

  CallId call_id;
  // On the sender's monotonic clock. It orders the reports of one incarnation.
  Timestamp send_time;
  // Each has a committed session, unless it `is_dialling`.
  std::vector<Participant> participants;
  std::set<RenditionKey> demanded_renditions;
  // The version of the edge's state, once the addressed controller has acknowledged a report.
  uint64_t state_version = 0;
  // The edge's state until then.
  std::optional<CallState> previous_state;
  Epoch settings_version{};
  // Sent with `previous_state`.
  std::optional<CallSettings> previous_settings;
  // See DeliveryDecision.
  bool needs_h264_cameras = false;
  // For each composite that local participants receive or wait for: one of them, or two if there are more.
  std::set<std::pair<RenditionKey, ParticipantId>> composite_viewers;
  // Standby connections, and those whose handover is not committed. They need the call's state, and are not
  // listed.
  ConnectionGenerations pending_handovers;
  // For those `participants` who are in their grace period: the time since the connection ended.
  std::map<ParticipantId, TimeDelta> loss_ages;
  // Release 0.3.0 sends a field with this number.
  std::optional<std::monostate> reserved_field;
  // Since a controller last answered a report.
  TimeDelta acknowledgement_age{};
  // Those `participants` whose connection waits for the controller's acceptance.
  std::set<ParticipantId> unadmitted_ids;
  // A remote edge gets its lease and the state while a join is being committed, which saves a round trip.
  bool has_pending_join = false;
  // Of those `participants` that were sampled since the last report, or are in their grace period.
  std::vector<std::pair<ParticipantId, QualitySample>> quality_samples;
  bool accepts_settings_patch = false;
  SpeechStatus speech;
  // For a controller in another cell: the clock of `Participant::join_time` at `send_time`.
  std::optional<WallTime> edge_time;
  // Set while the edge may have missed a DataDelivery of this controller, which then sends its own log.
  std::optional<std::vector<DataBatch>> data_log;

  bool NeedsState() const { return !participants.empty() || !pending_handovers.empty() || has_pending_join; }

  RONDE_SERIALIZE(call_id, send_time, participants, demanded_renditions, state_version, previous_state,
                  settings_version, previous_settings, needs_h264_cameras, composite_viewers,
                  pending_handovers, loss_ages, reserved_field, acknowledgement_age, unadmitted_ids,
                  has_pending_join, quality_samples, accepts_settings_patch, speech, edge_time, data_log)
};

// From a controller to a listed edge that has not reported. The edge sends a report.
struct ReportProbe {
  static constexpr MessageType kType{"call.report_probe", PriorityChannel::kControl};

  CallId call_id;

  RONDE_SERIALIZE(call_id)
};

struct CallStateUpdate {
  static constexpr MessageType kType{"call.state_update", PriorityChannel::kControl};

  CallId call_id;
  CallState state;

  RONDE_SERIALIZE(call_id, state)
};

// An edge found that one of its participants dominates the active speaker.
struct SpeakerClaim {
  static constexpr MessageType kType{"call.speaker_claim", PriorityChannel::kControl};

  CallId call_id;
  ParticipantId participant_id{};

  RONDE_SERIALIZE(call_id, participant_id)
};

// From an edge to the call's other edges: a participant has switched to it. They follow before the controller
// has published that, since it may have failed together with the participant's previous edge.
struct SwitchNotice {
  static constexpr MessageType kType{"call.switch_notice", PriorityChannel::kControl};

  CallId call_id;
  Participant participant;

  RONDE_SERIALIZE(call_id, participant)
};

struct RosterPage {
  uint32_t participant_count = 0;
  std::vector<Participant> participants;

  RONDE_SERIALIZE(participant_count, participants)
};

struct RosterRequest {
  static constexpr MessageType kType{"call.roster", PriorityChannel::kControl};
  static constexpr size_t kPageSize = 100;
  using Response = RosterPage;

  CallId call_id;
  uint32_t offset = 0;
  // Replaces `offset`, which skips a participant for each earlier one who leaves.
  std::optional<ParticipantId> start_after;

  RONDE_SERIALIZE(call_id, offset, start_after)
};

}  // namespace ronde
