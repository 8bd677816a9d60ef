#pragma once

#include <map>
#include <set>
#include <variant>

#include "call/protocol/call_settings.h"
#include "cluster/membership/message.h"

namespace ronde {

// Each pair names one connection of a participant.
using ConnectionGenerations = std::vector<std::pair<ParticipantId, uint32_t>>;

// A new participant whose identity may have seen one of the call's composites in an earlier session.
struct Rejoin {
  ParticipantId participant_id{};
  uint32_t generation = 0;
  // Of that composite. Absent if the call has had several.
  std::optional<Rung> rung;

  RONDE_SERIALIZE(participant_id, generation, rung)
};

struct EdgeReportResponse {
  // Set if the edge's state is not the current one.
  std::optional<CallState> state;
  // Connections of the report whose participant has left or resumed elsewhere, or whose identity has joined
  // again.
  ConnectionGenerations superseded_generations;
  // Set if the edge's settings are older.
  std::optional<CallSettings> settings;
  // Pending handovers of participants whose current edge may not have reported to this controller yet.
  ConnectionGenerations unlisted_handovers;
  // Of the report's confirmed participants.
  std::optional<Meeting> meeting;
  // When an edge last reported a participant of the call.
  std::optional<WallTime> presence_time;
  std::vector<Rejoin> rejoins;

  RONDE_SERIALIZE(state, superseded_generations, settings, unlisted_handovers, meeting, presence_time,
                  rejoins)
};

// A connection that has ended and will not resume.
struct Departure {
  Participant participant;
  DepartureReason reason = DepartureReason::kLeft;
  // Absent in a report of release 0.2.0.
  std::optional<WallTime> time;
  // The connection has sent and received nothing of the call.
  bool is_unadmitted = false;

  RONDE_SERIALIZE(participant, reason, time, is_unadmitted)
};

// Everything that one edge node knows about a call. Sent on each change and each second.
struct EdgeReport {
  static constexpr MessageType kType{"call.edge_report", Lane::kControl};
  using Response = EdgeReportResponse;

  CallId call_id;
  // On the sender's monotonic clock. It orders the reports of one incarnation.
  Timestamp send_time;
  std::vector<Participant> participants;
  std::set<RenditionKey> demanded_renditions;
  // The version of the edge's state, once the addressed controller has acknowledged a report.
  uint64_t state_version = 0;
  // The edge's state until then.
  std::optional<CallState> previous_state;
  Epoch settings_version{};
  // Sent with `previous_state`.
  std::optional<CallSettings> previous_settings;
  // Repeated until a controller has acknowledged them.
  std::vector<Departure> departures;
  // A client is connected whose handover is not committed. It needs the call's state, and is not listed.
  bool has_pending_handover = false;
  // See DeliveryDecision.
  bool needs_h264_cameras = false;
  // For each composite that local participants receive or wait for: one of them, or two if there are more.
  std::set<std::pair<RenditionKey, ParticipantId>> composite_viewers;
  // The connections behind `has_pending_handover`. Release 0.2.0 does not name them.
  ConnectionGenerations pending_handovers;
  // Sent with `previous_state`, which shows that its meeting was in progress only until this time.
  std::optional<WallTime> previous_presence_time;
  // When the connections of those `participants` ended who are in their grace period.
  std::map<ParticipantId, WallTime> loss_times;
  // Admitted participants whose grace period has passed without a response. Each has the time of its loss,
  // and may still resume.
  std::vector<Departure> unreported_losses;

  RONDE_SERIALIZE(call_id, send_time, participants, demanded_renditions, state_version, previous_state,
                  settings_version, previous_settings, departures, has_pending_handover, needs_h264_cameras,
                  composite_viewers, pending_handovers, previous_presence_time, loss_times, unreported_losses)
};

struct CallStateUpdate {
  static constexpr MessageType kType{"call.state_update", Lane::kControl};

  CallId call_id;
  CallState state;

  RONDE_SERIALIZE(call_id, state)
};

// An edge found that one of its participants dominates the active speaker.
struct SpeakerClaim {
  static constexpr MessageType kType{"call.speaker_claim", Lane::kControl};

  CallId call_id;
  ParticipantId participant_id{};

  RONDE_SERIALIZE(call_id, participant_id)
};

// A participant with the grant starts or stops the call's recording.
struct SetRecordingRequest {
  static constexpr MessageType kType{"call.set_recording", Lane::kControl};
  using Response = std::monostate;

  CallId call_id;
  bool is_enabled = false;
  // When the edge received it. Absent in release 0.2.0.
  std::optional<WallTime> time;
  // Of the sender. Absent in release 0.2.0.
  std::optional<WallTime> join_time;

  RONDE_SERIALIZE(call_id, is_enabled, time, join_time)
};

struct RosterPage {
  uint32_t participant_count = 0;
  std::vector<Participant> participants;

  RONDE_SERIALIZE(participant_count, participants)
};

struct RosterRequest {
  static constexpr MessageType kType{"call.roster", Lane::kControl};
  static constexpr size_t kPageSize = 100;
  using Response = RosterPage;

  CallId call_id;
  uint32_t offset = 0;

  RONDE_SERIALIZE(call_id, offset)
};

}  // namespace ronde
