#pragma once

#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/auth/permissions.h"
#include "base/clock_offset.h"
#include "call/protocol/live_stream_messages.h"
#include "media/model/rendition.h"
#include "media/policy/delivery_decision.h"
#include "recording/model/recording_types.h"

namespace ronde {

// How long a participant whose connection or node was lost stays in the call, so that it can resume.
inline constexpr TimeDelta kResumeGracePeriod = 5s;
inline constexpr TimeDelta kResumeTokenLifetime = 2h;

// Bounds `CallState::publishers`, and so the size of the state, whatever the size of the call.
inline constexpr size_t kMaxAnnouncedPublishers = 32;
// Likewise for `CallState::attendees`, apart from the active speaker.
inline constexpr size_t kMaxListedParticipants = 100;

// Orders the joins of one client, which nodes may carry out in another order.
struct JoinSequence {
  uint64_t client_id = 0;  // Random.
  uint32_t number = 0;

  // Marks a join with which an edge follows a move for a connected client. No client's own ID has it.
  static constexpr uint64_t kFollowerBit = uint64_t{1} << 63;

  bool IsFollower() const { return (client_id & kFollowerBit) != 0; }
  bool operator==(const JoinSequence&) const = default;
  RONDE_SERIALIZE(client_id, number)
};

struct Participant {
  ParticipantId id{};
  uint32_t generation = 0;
  NodeIdentity edge_node;
  std::string identity;
  std::string name;
  // Of the first join, on its edge's clock. It orders participants for display.
  WallTime join_time;
  bool has_microphone = false;
  std::vector<VideoSource> sources;
  CompositeLayout composite_layout = CompositeLayout::kGrid;
  std::optional<NodeId> encoder_node_hint;
  // Its client asked for `participants` messages.
  bool needs_participant_list = false;
  // A room that neither sends nor answers, or whose ACK or answer to a takeover is outstanding. It may have
  // hung up.
  bool is_unconfirmed = false;
  // Stored resume tokens and room records have a field with this number.
  std::optional<std::monostate> reserved_field;
  // A room whose first INVITE may still be refused or cancelled. It replaces nobody, and causes no event.
  bool is_dialling = false;
  // A room can use several generations before it has joined.
  uint32_t join_generation = 1;
  std::optional<JoinSequence> join_sequence;
  // The call's sequence number at the commit of the join. Zero before that.
  uint64_t session_number = 0;
  // When it last became the active speaker, or zero. Each of a call's turns has a later time than the one
  // before, so the highest copy is the right one. Resume tokens and room records carry it through any
  // failure.
  WallTime turn_time;
  // What its token or PIN grants. `CallSettings::GetAccess` gives what applies now.
  Permissions permissions = kDefaultPermissions;
  EntryRight entry_right = EntryRight::kGuest;
  // The commit of the join has put it into the waiting room.
  bool has_joined_waiting = false;
  // A sequence number of this call if a move has brought it here, and otherwise zero. See `Move::number`.
  uint64_t move_number = 0;
  // Of a follower: the `join_time` of its last join with a token or a PIN.
  std::optional<WallTime> origin_time;

  WallTime GetOriginTime() const { return origin_time.value_or(join_time); }
  // Returns a copy whose `join_time` and `origin_time`, which an edge has set, are local times.
  Participant ConvertTimes(const ClockOffset& offset) const {
    Participant local = *this;
    local.join_time = offset.ToLocalTime(join_time);
    if (origin_time) local.origin_time = offset.ToLocalTime(*origin_time);
    return local;
  }
  // An edge joins for a session that was moved, and not for a join token.
  bool IsFollower() const { return join_sequence && join_sequence->IsFollower(); }
  bool IsResumed() const { return generation > join_generation; }
  // A join that is not committed follows all that are.
  uint64_t GetSessionOrder() const {
    return session_number != 0 ? session_number : std::numeric_limits<uint64_t>::max();
  }
  std::pair<WallTime, ParticipantId> GetJoinOrder() const { return {join_time, id}; }
  bool operator==(const Participant&) const = default;
  RONDE_SERIALIZE(id, generation, edge_node, identity, name, join_time, has_microphone, sources,
                  composite_layout, encoder_node_hint, needs_participant_list, is_unconfirmed, reserved_field,
                  is_dialling, join_generation, join_sequence, session_number, turn_time, permissions,
                  entry_right, has_joined_waiting, move_number, origin_time)
};

// A call's speech is being passed to readers. See audio_feed_messages.h.
struct AudioFeedState {
  // Of its first packet. It changes if a controller fails together with all that had this state.
  WallTime start_time;
  // The edges that may have buffered speech, with the time at which their last participant has left.
  std::map<NodeIdentity, std::optional<WallTime>> departure_times;

  bool operator==(const AudioFeedState&) const = default;
  RONDE_SERIALIZE(start_time, departure_times)
};

// What the controller tells the nodes that serve a call's participants. They hand it to the next
// controller, which continues from it.
struct CallState {
  NodeIdentity controller;
  // Increases with each change, also across the controllers that one incarnation runs for the call.
  uint64_t version = 0;

  uint32_t participant_count = 0;  // Without those who wait or are hidden.
  std::optional<ParticipantId> active_speaker;
  // Participants with video: the most recent speakers, then the others in order of joining.
  std::vector<Participant> publishers;
  // The nodes that serve a participant with an enabled microphone.
  std::vector<NodeIdentity> audio_nodes;
  std::vector<RenditionStatus> renditions;
  std::optional<std::string> recording_id;
  // The call's latest `Participant::turn_time`, which is that of `active_speaker` if there is one.
  WallTime turn_time;
  // The earliest participants and the active speaker, except `publishers`, in order of joining and without
  // sources. Absent while no participant needs the list.
  std::optional<std::vector<Participant>> attendees;
  // An edge applies the state only together with these settings or newer ones.
  Epoch settings_version{};
  // Senders are asked for H.264, so that a camera can replace the refused composite of a room.
  bool needs_h264_cameras = false;
  // Set while the recording is not being saved.
  std::optional<SaveFault> recording_fault;
  // The nodes with connections, for whose reports a successor waits.
  std::vector<NodeIdentity> edge_nodes;
  // Of all composites so far, also stopped ones and those of earlier controllers.
  std::set<Rung> composite_rungs;
  // For moderators: the first `kMaxListedParticipants` of those who wait, and then of those who are hidden.
  std::vector<Participant> unlisted_participants;
  uint32_t waiting_count = 0;
  // The listed participants whose sessions have ended. They stay listed until their edge reports that, or a
  // successor takes their place in the speaker order.
  std::vector<ParticipantId> ended_ids;
  uint32_t generation_offset = 0;       // See `CallHead::generation_offset`.
  bool has_composite_variants = false;  // One of all composites so far was not the shared one.
  // The rungs at which a room that is its own main view may have `CompositeVariant::kPreviousSpeaker`.
  std::vector<Rung> previous_speaker_rungs;
  // Those of `CallSettings::pinned_identities` who send video, in that order.
  std::vector<ParticipantId> pinned_ids;
  // Present while the call has an active live stream. It lists those that have a writer.
  std::optional<std::map<LiveStreamId, NodeIdentity>> stream_writers;
  std::optional<AudioFeedState> audio_feed;
  // Release 0.3.0 sends a field with this number.
  std::optional<std::monostate> reserved_field;
  // The edges that can have speech: see `SpeechCoverage`. One whose speech was last known to be covered over
  // two seconds ago has that time. Absent instead of empty.
  std::optional<std::map<NodeIdentity, std::optional<WallTime>>> speech_edges;
  // The call has a recording, and `recording_id` is absent because that waits for its meeting.
  bool has_pending_recording = false;

  // Returns the publishers and the attendees, in order of joining.
  std::vector<const Participant*> ListParticipants() const;
  // Returns the pinned publishers, and then the others in their order.
  std::vector<const Participant*> RankPublishers() const;
  // Returns the publishers' sources, in that order.
  std::vector<VideoSource> ListSources() const;
  std::vector<StreamLocation> ListAudioLocations(const CallId& call_id) const;

  bool operator==(const CallState&) const = default;
  RONDE_SERIALIZE(controller, version, participant_count, active_speaker, publishers, audio_nodes, renditions,
                  recording_id, turn_time, attendees, settings_version, recording_fault, needs_h264_cameras,
                  edge_nodes, composite_rungs, unlisted_participants, waiting_count, ended_ids,
                  generation_offset, has_composite_variants, previous_speaker_rungs, pinned_ids,
                  stream_writers, audio_feed, reserved_field, speech_edges, has_pending_recording)
};

// Returns the stream that carries the loudest speakers of `call_id` whom `node` serves.
StreamLocation GetAudioLocation(const CallId& call_id, NodeIdentity node);

}  // namespace ronde
