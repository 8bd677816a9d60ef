#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "call/protocol/call_settings.h"

namespace ronde {

// The participants of one call, merged from the reports of its edge nodes. Each participant and each
// identity appears once, whatever the order in which the reports arrive.
class Roster {
 public:
  using Generations = std::vector<std::pair<ParticipantId, uint32_t>>;

  enum class HandoverVerdict { kAccepted, kSuperseded, kUnlisted };

  // Runs when a participant with a standby or a pending handover is removed. It must not change the roster.
  using HandoverObserver =
      std::function<void(NodeIdentity edge_node, ParticipantId participant_id, uint32_t generation)>;
  void ObserveEndedHandovers(HandoverObserver observer) { handover_observer_ = std::move(observer); }

  // They decide who is listed: who neither waits nor is hidden. `settings` must outlive this object. Call
  // again after each change of them.
  void ApplySettings(const CallSettings& settings);

  // Replaces the participants of `edge_node`. Returns those that are superseded, which it must disconnect.
  Generations ApplyReport(NodeIdentity edge_node, std::span<const Participant> participants, Timestamp now);
  // A participant has at most one pending handover: the first one with the highest generation.
  HandoverVerdict ApplyHandover(NodeIdentity edge_node, ParticipantId participant_id, uint32_t generation);
  // Adds the participants and the speaker order of an earlier controller, except where newer facts exist.
  // `has_reported` tells whether an edge node has reported to this roster.
  void AdoptState(const CallState& state, const std::function<bool(NodeIdentity)>& has_reported);
  void RemoveEdge(NodeIdentity edge_node, Timestamp now);
  // Does nothing for an unknown participant.
  void RemoveParticipant(ParticipantId participant_id, Timestamp now);
  void RemoveParticipantsIf(const std::function<bool(const Participant&)>& predicate, Timestamp now);

  // Does nothing for an unknown participant.
  void SetActiveSpeaker(ParticipantId participant_id, WallTime now);

  size_t GetParticipantCount() const { return entries_.size(); }
  size_t GetListedCount() const { return participants_by_join_order_.size(); }
  const Participant* FindParticipant(ParticipantId participant_id) const;
  // Returns the listed participant who joined first, or null.
  const Participant* FindEarliestParticipant() const;
  // See `Participant::is_unconfirmed`. Those who wait do not count.
  bool HasConfirmedParticipant() const;
  // The listed ones, in order of participant ID. `start_after` replaces `offset`.
  std::vector<Participant> ListParticipants(size_t offset, size_t max_count,
                                            std::optional<ParticipantId> start_after = {}) const;
  // In order of identity, starting after `start_after`.
  std::vector<Participant> ListParticipantsByIdentity(const std::string& start_after, size_t max_count) const;
  // Returns participants without video who have a microphone on or have spoken: the most recent speakers
  // first. It considers the active speaker and the earliest kMaxListedParticipants.
  std::vector<const Participant*> ListVoices() const;
  // Sets the active speaker, the publishers, the attendees and the audio nodes.
  void FillState(CallState& state, std::span<const std::string> pinned_identities = {}) const;

 private:
  enum class Visibility : uint8_t { kListed, kWaiting, kHidden };

  struct Entry {
    Participant participant;
    // Of the latest pending handover.
    uint32_t handover_generation = 0;
    NodeIdentity handover_node;
    Visibility visibility = Visibility::kListed;
  };
  // Rejects reports about a participant who has left that are no newer than the departure.
  struct Tombstone {
    uint32_t generation = 0;
    Timestamp expiry_time;
  };

  std::vector<Participant> ListAttendees(std::span<const Participant> publishers) const;
  bool InsertParticipant(const Participant& participant, Timestamp now);
  void RemoveParticipant(ParticipantId participant_id, uint32_t last_generation, Timestamp now);
  void RememberTurn(const Participant& departed);
  void RaiseTurnTime(Participant& listed, WallTime turn_time);
  Visibility GetVisibility(const Participant& participant) const;
  void AddToIndexes(Entry& entry);
  void RemoveFromIndexes(const Entry& entry);

  const CallSettings* settings_ = nullptr;
  HandoverObserver handover_observer_;
  std::map<ParticipantId, Entry> entries_;
  // Each edge reports every second, so neither a report nor `FillState` may visit all of `entries_`.
  std::set<std::pair<NodeIdentity, ParticipantId>> participants_by_edge_;
  std::set<std::pair<WallTime, ParticipantId>> participants_by_join_order_;  // The listed ones.
  std::set<std::tuple<Visibility, WallTime, ParticipantId>> unlisted_participants_;
  size_t waiting_count_ = 0;
  std::set<ParticipantId> publisher_ids_;
  std::map<NodeIdentity, size_t> microphone_counts_;
  size_t list_subscriber_count_ = 0;
  std::map<std::string, ParticipantId> participant_ids_by_identity_;
  std::map<ParticipantId, Tombstone> tombstones_;
  // By identity: the latest turns of those who have departed. One may resume late, or join with a new ID.
  std::map<std::string, WallTime> departed_turn_times_;
  std::optional<ParticipantId> active_speaker_;
  WallTime last_turn_time_;
};

}  // namespace ronde
