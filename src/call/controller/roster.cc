#include "call/controller/roster.h"

#include <algorithm>
#include <limits>
#include <ranges>

namespace ronde {
namespace {

// Longer than any edge keeps reporting a disconnected participant.
constexpr TimeDelta kTombstoneLifetime = 4 * kResumeGracePeriod;

bool HasScreenShare(const Participant& participant) {
  return std::ranges::any_of(participant.sources,
                             [](const VideoSource& source) { return source.id.kind == SourceKind::kScreen; });
}

}  // namespace

Roster::Generations Roster::ApplyReport(NodeIdentity edge_node, std::span<const Participant> participants,
                                        Timestamp now) {
  std::erase_if(tombstones_, [now](const auto& entry) { return entry.second.expiry_time <= now; });

  std::set<ParticipantId> reported_ids;
  for (const Participant& participant : participants) reported_ids.insert(participant.id);
  Generations departed;
  for (auto member = participants_by_edge_.lower_bound({edge_node, ParticipantId{}});
       member != participants_by_edge_.end() && member->first == edge_node; ++member) {
    if (!reported_ids.contains(member->second))
      departed.emplace_back(member->second, entries_.at(member->second).participant.generation);
  }
  // An edge that was only unreachable may report the same generation again.
  for (const auto& [participant_id, generation] : departed)
    RemoveParticipant(participant_id, generation - 1, now);

  Generations superseded;
  for (const Participant& participant : participants) {
    if (!InsertParticipant(participant, now)) superseded.emplace_back(participant.id, participant.generation);
  }
  return superseded;
}

Roster::HandoverVerdict Roster::ApplyHandover(NodeIdentity edge_node, ParticipantId participant_id,
                                              uint32_t generation) {
  const auto found = entries_.find(participant_id);
  if (found == entries_.end()) return HandoverVerdict::kUnlisted;
  Entry& entry = found->second;
  if (generation <= entry.participant.generation || generation < entry.handover_generation ||
      (generation == entry.handover_generation && edge_node != entry.handover_node))
    return HandoverVerdict::kSuperseded;
  entry.handover_generation = generation;
  entry.handover_node = edge_node;
  return HandoverVerdict::kAccepted;
}

const Participant* Roster::FindParticipant(ParticipantId participant_id) const {
  const auto entry = entries_.find(participant_id);
  return entry != entries_.end() ? &entry->second.participant : nullptr;
}

bool Roster::InsertParticipant(const Participant& participant, Timestamp now) {
  const auto tombstone = tombstones_.find(participant.id);
  if (tombstone != tombstones_.end() && participant.generation <= tombstone->second.generation) return false;

  if (const auto entry = entries_.find(participant.id); entry != entries_.end()) {
    Participant& listed = entry->second.participant;
    if (participant.generation < listed.generation) return false;
    // One resume token was used twice with the same generation.
    if (participant.generation == listed.generation && participant.edge_node != listed.edge_node)
      return false;
    RaiseTurnTime(listed, participant.turn_time);
    const WallTime turn_time = std::exchange(listed.turn_time, participant.turn_time);
    if (participant != listed) {
      RemoveFromIndexes(entry->second);
      listed = participant;
      AddToIndexes(entry->second);
    }
    listed.turn_time = turn_time;
    return true;
  }
  if (const auto existing = participant_ids_by_identity_.find(participant.identity);
      existing != participant_ids_by_identity_.end()) {
    const Entry& held = entries_.at(existing->second);
    // Reports arrive in any order, also that of a session that its client has given up.
    const bool is_older = participant.GetSessionOrder() < held.participant.GetSessionOrder();
    if (is_older && !held.participant.is_dialling) return false;
    if (participant.is_dialling) return true;
    // A newer room that is still dialling replaces this session once it is answered.
    RemoveParticipant(existing->second, is_older ? 0 : std::numeric_limits<uint32_t>::max(), now);
  }
  Entry& added = entries_.emplace(participant.id, Entry{participant}).first->second;
  // A client that lost its session and joined again is still one of the recent speakers.
  const auto turn = departed_turn_times_.extract(participant.identity);
  RaiseTurnTime(added.participant, turn ? turn.mapped() : WallTime());
  AddToIndexes(added);
  participant_ids_by_identity_.emplace(participant.identity, participant.id);
  return true;
}

void Roster::RemoveParticipant(ParticipantId participant_id, uint32_t last_generation, Timestamp now) {
  const auto entry = entries_.extract(participant_id);
  RemoveFromIndexes(entry.mapped());
  participant_ids_by_identity_.erase(entry.mapped().participant.identity);
  if (last_generation > 0) tombstones_[participant_id] = {last_generation, now + kTombstoneLifetime};
  RememberTurn(entry.mapped().participant);
  if (active_speaker_ == participant_id) active_speaker_.reset();
  if (const Entry& removed = entry.mapped();
      handover_observer_ && removed.handover_generation > removed.participant.generation)
    handover_observer_(removed.handover_node, participant_id, removed.handover_generation);
}

void Roster::RememberTurn(const Participant& departed) {
  if (departed.turn_time == WallTime()) return;
  WallTime& turn_time = departed_turn_times_[departed.identity];
  turn_time = std::max(turn_time, departed.turn_time);
  if (departed_turn_times_.size() <= kMaxAnnouncedPublishers) return;
  departed_turn_times_.erase(
      std::ranges::min_element(departed_turn_times_, {}, [](const auto& entry) { return entry.second; }));
}

void Roster::RaiseTurnTime(Participant& listed, WallTime turn_time) {
  listed.turn_time = std::max(listed.turn_time, turn_time);
  if (listed.turn_time <= last_turn_time_) return;
  last_turn_time_ = listed.turn_time;
  if (GetVisibility(listed) == Visibility::kListed) active_speaker_ = listed.id;
}

Roster::Visibility Roster::GetVisibility(const Participant& participant) const {
  static const CallSettings kNoSettings;
  const CallSettings& settings = settings_ != nullptr ? *settings_ : kNoSettings;
  // The commit of its join may still refuse the participant or make it wait.
  if (participant.is_dialling && settings.entry_policy != EntryPolicy()) return Visibility::kHidden;
  const ParticipantAccess access = settings.GetAccess(participant);
  if (access.is_waiting) return Visibility::kWaiting;
  return access.IsListed() ? Visibility::kListed : Visibility::kHidden;
}

void Roster::ApplySettings(const CallSettings& settings) {
  settings_ = &settings;
  for (auto& [participant_id, entry] : entries_) {
    if (GetVisibility(entry.participant) == entry.visibility) continue;
    RemoveFromIndexes(entry);
    AddToIndexes(entry);
  }
}

void Roster::AddToIndexes(Entry& entry) {
  const Participant& participant = entry.participant;
  participants_by_edge_.emplace(participant.edge_node, participant.id);
  if (participant.needs_participant_list) ++list_subscriber_count_;
  entry.visibility = GetVisibility(participant);
  if (entry.visibility != Visibility::kListed) {
    unlisted_participants_.emplace(entry.visibility, participant.join_time, participant.id);
    if (entry.visibility == Visibility::kWaiting) ++waiting_count_;
    if (active_speaker_ == participant.id) active_speaker_.reset();
    return;
  }
  participants_by_join_order_.emplace(participant.GetJoinOrder());
  if (!participant.sources.empty()) publisher_ids_.insert(participant.id);
  if (participant.has_microphone) ++microphone_counts_[participant.edge_node];
}

void Roster::RemoveFromIndexes(const Entry& entry) {
  const Participant& participant = entry.participant;
  participants_by_edge_.erase({participant.edge_node, participant.id});
  if (participant.needs_participant_list) --list_subscriber_count_;
  if (entry.visibility != Visibility::kListed) {
    unlisted_participants_.erase({entry.visibility, participant.join_time, participant.id});
    if (entry.visibility == Visibility::kWaiting) --waiting_count_;
    return;
  }
  participants_by_join_order_.erase(participant.GetJoinOrder());
  publisher_ids_.erase(participant.id);
  if (participant.has_microphone && --microphone_counts_.at(participant.edge_node) == 0)
    microphone_counts_.erase(participant.edge_node);
}

void Roster::AdoptState(const CallState& state, const std::function<bool(NodeIdentity)>& has_reported) {
  for (const Participant* participant : state.ListParticipants()) {
    // Another session of the identity may hold the entry, and passes the turn on.
    const auto existing = participant_ids_by_identity_.find(participant->identity);
    if (existing != participant_ids_by_identity_.end()) {
      RaiseTurnTime(entries_.at(existing->second).participant, participant->turn_time);
    } else if (!has_reported(participant->edge_node)) {
      InsertParticipant(*participant, {});
    } else {
      RememberTurn(*participant);
    }
  }
  // Edges may offer states of different ages.
  if (state.turn_time < last_turn_time_) return;
  last_turn_time_ = state.turn_time;
  active_speaker_ = state.active_speaker;
  const Participant* speaker = active_speaker_ ? FindParticipant(*active_speaker_) : nullptr;
  if (speaker != nullptr && GetVisibility(*speaker) != Visibility::kListed) active_speaker_.reset();
}

void Roster::RemoveEdge(NodeIdentity edge_node, Timestamp now) { ApplyReport(edge_node, {}, now); }

void Roster::RemoveParticipant(ParticipantId participant_id, Timestamp now) {
  if (entries_.contains(participant_id)) RemoveParticipant(participant_id, 0, now);
}

void Roster::RemoveParticipantsIf(const std::function<bool(const Participant&)>& predicate, Timestamp now) {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const Participant& participant = (entry++)->second.participant;
    if (predicate(participant)) RemoveParticipant(participant.id, 0, now);
  }
}

void Roster::SetActiveSpeaker(ParticipantId participant_id, WallTime now) {
  const auto entry = entries_.find(participant_id);
  if (entry != entries_.end()) RaiseTurnTime(entry->second.participant, std::max(now, last_turn_time_ + 1us));
}

const Participant* Roster::FindEarliestParticipant() const {
  return participants_by_join_order_.empty()
             ? nullptr
             : &entries_.at(participants_by_join_order_.begin()->second).participant;
}

bool Roster::HasConfirmedParticipant() const {
  return std::ranges::any_of(entries_, [](const auto& entry) {
    return !entry.second.participant.is_unconfirmed && entry.second.visibility != Visibility::kWaiting;
  });
}

std::vector<Participant> Roster::ListParticipants(size_t offset, size_t max_count,
                                                  std::optional<ParticipantId> start_after) const {
  std::vector<Participant> page;
  size_t index = start_after ? offset : 0;
  for (auto entry = start_after ? entries_.upper_bound(*start_after) : entries_.begin();
       entry != entries_.end() && page.size() < max_count; ++entry) {
    if (entry->second.visibility == Visibility::kListed && index++ >= offset)
      page.push_back(entry->second.participant);
  }
  return page;
}

std::vector<Participant> Roster::ListParticipantsByIdentity(const std::string& start_after,
                                                            size_t max_count) const {
  std::vector<Participant> page;
  for (auto entry = participant_ids_by_identity_.upper_bound(start_after);
       entry != participant_ids_by_identity_.end() && page.size() < max_count; ++entry) {
    page.push_back(entries_.at(entry->second).participant);
  }
  return page;
}

std::vector<Participant> Roster::ListAttendees(std::span<const Participant> publishers) const {
  std::vector<ParticipantId> listed_ids;
  for (auto member = participants_by_join_order_.begin();
       member != participants_by_join_order_.end() && listed_ids.size() < kMaxListedParticipants; ++member) {
    listed_ids.push_back(member->second);
  }
  if (active_speaker_ && entries_.contains(*active_speaker_) &&
      std::ranges::count(listed_ids, *active_speaker_) == 0)
    listed_ids.push_back(*active_speaker_);
  std::vector<Participant> attendees;
  for (const ParticipantId participant_id : listed_ids) {
    if (std::ranges::find(publishers, participant_id, &Participant::id) == publishers.end())
      attendees.emplace_back(entries_.at(participant_id).participant).sources.clear();
  }
  return attendees;
}

std::vector<const Participant*> Roster::ListVoices() const {
  std::vector<const Participant*> voices;
  const auto add_voice = [&](ParticipantId participant_id) {
    const Participant& participant = entries_.at(participant_id).participant;
    if (participant.sources.empty() && (participant.has_microphone || participant.turn_time != WallTime()))
      voices.push_back(&participant);
  };
  // An adopted state can name a speaker who has left, or whose edge has not reported yet.
  if (active_speaker_ && entries_.contains(*active_speaker_)) add_voice(*active_speaker_);
  size_t visited_count = 0;
  for (const auto& [join_time, participant_id] : participants_by_join_order_) {
    if (++visited_count > kMaxListedParticipants) break;
    if (participant_id != active_speaker_) add_voice(participant_id);
  }
  std::ranges::stable_sort(voices, std::greater(), &Participant::turn_time);
  return voices;
}

void Roster::FillState(CallState& state, std::span<const std::string> pinned_identities) const {
  state.pinned_ids.clear();
  for (const std::string& identity : pinned_identities) {
    const auto entry = participant_ids_by_identity_.find(identity);
    if (entry != participant_ids_by_identity_.end() && publisher_ids_.contains(entry->second))
      state.pinned_ids.push_back(entry->second);
  }
  std::vector<const Entry*> publishers;
  publishers.reserve(publisher_ids_.size());
  for (const ParticipantId participant_id : publisher_ids_)
    publishers.push_back(&entries_.at(participant_id));
  const auto get_speaker_order = [](const Entry* entry) {
    return std::tuple(-entry->participant.turn_time.time_since_epoch(), entry->participant.join_time,
                      entry->participant.id);
  };
  // Pinned participants and screen sharers are always announced, but keep their position in the speaker
  // order.
  std::ranges::sort(publishers, {}, [&](const Entry* entry) {
    return std::tuple(std::ranges::count(state.pinned_ids, entry->participant.id) == 0,
                      !HasScreenShare(entry->participant), get_speaker_order(entry));
  });
  publishers.resize(std::min(publishers.size(), kMaxAnnouncedPublishers));
  std::ranges::sort(publishers, {}, get_speaker_order);

  state.active_speaker = active_speaker_;
  state.turn_time = last_turn_time_;
  state.audio_nodes.clear();
  for (const auto& [edge_node, count] : microphone_counts_) state.audio_nodes.push_back(edge_node);
  state.publishers.clear();
  for (const Entry* entry : publishers) state.publishers.push_back(entry->participant);
  state.attendees =
      list_subscriber_count_ > 0 ? std::optional(ListAttendees(state.publishers)) : std::nullopt;
  state.waiting_count = static_cast<uint32_t>(waiting_count_);
  state.unlisted_participants.clear();
  for (const auto& [visibility, join_time, participant_id] :
       unlisted_participants_ | std::views::take(kMaxListedParticipants))
    state.unlisted_participants.emplace_back(entries_.at(participant_id).participant).sources.clear();
}

}  // namespace ronde
