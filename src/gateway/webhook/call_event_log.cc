#include "gateway/webhook/call_event_log.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/hash.h"
#include "base/serialization.h"
#include "gateway/api/upload_json.h"

namespace ronde {
namespace {

namespace json = boost::json;

// A replaced connection may be that of a participant who has resumed on an edge that has yet to report.
constexpr TimeDelta kReplacementDelay = 3s;
// The events from a `replaced` on wait at most this long for the report of the replaced connection's edge.
constexpr TimeDelta kReplacementConfirmationTimeout = 1s;
constexpr size_t kMaxDepartedCount = 1000;
constexpr size_t kMaxRecordingCount = 32;
constexpr size_t kMaxReplayedBacklogCount = 32;

std::string FormatEventId(uint64_t number, std::string_view suffix) {
  return fmt::format("{:016x}-{}", number, suffix);
}

json::value ParseEvent(const WebhookEvent& event) {
  json::parse_options options;
  options.allow_invalid_utf8 = true;
  return json::parse(event.text, {}, options);
}

std::string ParseEventId(const WebhookEvent& event) {
  return std::string(ParseEvent(event).at("id").as_string());
}

// A standby may restore the record of a room that has hung up, and learns that only from its re-INVITE.
bool IsUnconfirmedResume(const Participant& participant) {
  return participant.IsResumed() && participant.is_unconfirmed;
}

}  // namespace

bool CallEventState::NeedsEndEvents() const {
  return session_id != 0 ||
         std::ranges::any_of(has_stopped_by_recording, [](const auto& entry) { return !entry.second; });
}

CallEventLog::CallEventLog(CallId call_id, CallEventState state, Scheduler& scheduler, Counters& counters,
                           std::function<size_t()> get_capacity, std::optional<Timestamp> replay_start_time)
    : call_id_(std::move(call_id)),
      state_(std::move(state)),
      scheduler_(scheduler),
      counters_(counters),
      get_capacity_(std::move(get_capacity)),
      replay_time_(replay_start_time) {
  ++state_.version.first;
  if (!state_.log_id) {
    state_.log_id = scheduler_.GetWallTime();
    state_.is_uncommitted = true;
  }
  RestartTimeouts(GetNow());
}

void CallEventLog::RestartTimeouts(Timestamp start_time) {
  min_timeout_start_time_ = start_time;
  empty_time_ = start_time;
  for (const auto& [participant_id, member] : state_.members) RestartTimeout(participant_id, member);
}

void CallEventLog::RestartTimeout(ParticipantId participant_id, const CallEventState::Member& member) {
  const Timestamp start_time = std::max(GetNow(), min_timeout_start_time_);
  Expiry& expiry = expiries_[participant_id];
  expiry = member.is_replaced ? Expiry{start_time + kReplacementDelay, DepartureReason::kReplaced}
                              : Expiry{std::max(expiry.time, start_time + kParticipantTimeout)};
}

bool CallEventLog::ExtendTimeout(const Participant& participant, Timestamp last_report_time) {
  const auto member = state_.members.find(participant.id);
  if (member == state_.members.end() || member->second.generation != participant.generation ||
      member->second.is_replaced)
    return false;
  Timestamp& expiry_time = expiries_.at(participant.id).time;
  expiry_time = std::max(expiry_time, last_report_time + kParticipantTimeout);
  return true;
}

void CallEventLog::AdvanceReplay(Timestamp time) {
  while (state_.session_id != 0) {
    Timestamp due_time = expiries_.empty() ? empty_time_ + kEmptyCallTimeout : Timestamp::max();
    for (const auto& [participant_id, expiry] : expiries_) due_time = std::min(due_time, expiry.time);
    if (due_time >= time) break;
    replay_time_ = due_time;
    ExpireParticipants();
  }
  replay_time_ = time;
}

void CallEventLog::FinishReplay() {
  AdvanceReplay(scheduler_.GetNow());
  replay_time_.reset();
  replay_seed_.reset();
}

void CallEventLog::AddReplayedBacklog(WallTime backlog_id) {
  std::set<WallTime>& ids = state_.replayed_backlog_ids;
  state_.version.second += ids.insert(backlog_id).second ? 1 : 0;
  if (ids.size() > kMaxReplayedBacklogCount) ids.erase(ids.begin());
}

uint64_t CallEventLog::GenerateEventId(uint64_t key) {
  return replay_seed_ ? ComputeHash(Serialize(std::tuple(call_id_, *replay_seed_, key)))
                      : scheduler_.GenerateRandom();
}

void CallEventLog::ApplyReport(std::span<const Participant> participants,
                               std::span<const Departure> departures) {
  // A later connection of a participant whose stay has ended in the log is no other stay.
  const auto is_unreported_leave = [this](const Participant& participant, DepartureReason reason) {
    return reason == DepartureReason::kLeft && !participant.is_dialling &&
           std::ranges::none_of(state_.departed_generations,
                                [&](const auto& entry) { return entry.first == participant.id; });
  };
  for (const Participant& participant : participants) {
    if (participant.is_dialling) continue;
    for (const Departure& departure : departures) {
      const Participant& previous = departure.participant;
      if (previous.id == participant.id || previous.identity != participant.identity ||
          previous.join_time > participant.join_time || participant.HasJoinedBefore(previous) ||
          !is_unreported_leave(previous, departure.reason))
        continue;
      // A short stay of the same identity, which no earlier report had.
      RemovePredecessor(previous, departures);
      AddParticipant(previous);
    }
    RemovePredecessor(participant, departures);
    AddParticipant(participant);
  }
  for (const auto& [participant, reason, time, is_unadmitted] : departures) {
    ConfirmReplacement(participant, reason);
    // A stay can be shorter than the time to the next report that a controller answers.
    if (is_unreported_leave(participant, reason)) {
      RemovePredecessor(participant, departures);
      AddParticipant(participant);
    }
    const auto member = state_.members.find(participant.id);
    const bool is_eviction = reason == DepartureReason::kRemoved || reason == DepartureReason::kCallEnded;
    if (member == state_.members.end() ||
        (member->second.generation > participant.generation && !is_eviction))
      continue;
    if (reason == DepartureReason::kReplaced) {
      if (!std::exchange(member->second.is_replaced, true)) ++state_.version.second;
      RestartTimeout(participant.id, member->second);
    } else {
      RemoveParticipant(participant.id, reason);
    }
  }
}

void CallEventLog::RemoveReplacedMembers(const std::set<ParticipantId>& lost_ids) {
  for (const ParticipantId participant_id : lost_ids) {
    const auto lost = state_.members.find(participant_id);
    if (lost == state_.members.end()) continue;
    const auto is_successor = [&](const CallEventState::Member& member) {
      return member.identity == lost->second.identity &&
             lost->second.DescribeJoin().HasJoinedBefore(member.DescribeJoin());
    };
    if (std::ranges::any_of(departed_members_, is_successor) ||
        std::ranges::any_of(state_.members, [&](const auto& entry) { return is_successor(entry.second); }))
      RemoveParticipant(participant_id, DepartureReason::kReplaced);
  }
}

bool CallEventLog::IsAbandonedJoin(const Participant& participant) const {
  return std::ranges::any_of(state_.members, [&](const auto& entry) {
    const CallEventState::Member& member = entry.second;
    return member.identity == participant.identity && member.join_time <= participant.join_time &&
           participant.HasJoinedBefore(member.DescribeJoin());
  });
}

bool CallEventLog::MayHaveDeparted(const Participant& participant) const {
  return IsUnconfirmedResume(participant) || IsAbandonedJoin(participant) ||
         std::ranges::any_of(state_.departed_generations, [&](const auto& entry) {
           return entry.first == participant.id && entry.second >= participant.generation;
         });
}

void CallEventLog::RemovePredecessor(const Participant& participant, std::span<const Departure> departures) {
  if (state_.members.contains(participant.id) || MayHaveDeparted(participant)) return;
  const auto predecessor = std::ranges::find_if(state_.members, [&](const auto& entry) {
    return entry.second.identity == participant.identity &&
           !participant.HasJoinedBefore(entry.second.DescribeJoin());
  });
  if (predecessor == state_.members.end()) return;
  const auto departure = std::ranges::find(departures, predecessor->first,
                                           [](const Departure& entry) { return entry.participant.id; });
  if (departure != departures.end()) return RemoveParticipant(predecessor->first, departure->reason);
  const CallEventState::UnconfirmedReplacement replacement{predecessor->first,
                                                           predecessor->second.generation};
  RemoveParticipant(predecessor->first, DepartureReason::kReplaced);
  if (state_.lost_count == 0) state_.unconfirmed_replacements[state_.next_sequence - 1] = replacement;
}

void CallEventLog::ConfirmReplacement(const Participant& participant, DepartureReason reason) {
  state_.version.second += std::erase_if(state_.unconfirmed_replacements, [&](const auto& entry) {
    const auto& [sequence, replacement] = entry;
    if (replacement.participant_id != participant.id || replacement.generation > participant.generation)
      return false;
    if (reason == DepartureReason::kLeft) {
      json::value event = ParseEvent(state_.pending_events.at(sequence - state_.GetFirstPendingSequence()));
      event.at("reason") = GetName(reason);
      state_.corrected_texts[sequence] = json::serialize(event);
    }
    return true;
  });
}

void CallEventLog::ExpireReplacements() {
  state_.version.second += std::erase_if(state_.unconfirmed_replacements, [this](const auto& entry) {
    const WebhookEvent& event = state_.pending_events.at(entry.first - state_.GetFirstPendingSequence());
    return std::chrono::abs(scheduler_.GetWallTime() - event.time) >= kReplacementConfirmationTimeout;
  });
}

std::vector<WebhookEvent> CallEventLog::ListEvents(uint64_t end_sequence) const {
  std::vector<WebhookEvent> events;
  for (const WebhookEvent& event : state_.pending_events) {
    if (event.sequence >= end_sequence) break;
    events.push_back(event);
    if (const auto text = state_.corrected_texts.find(event.sequence); text != state_.corrected_texts.end())
      events.back().text = text->second;
  }
  return events;
}

void CallEventLog::SetCommitted(bool is_committed) {
  if (std::exchange(state_.is_uncommitted, !is_committed) == is_committed) ++state_.version.second;
}

void CallEventLog::AppendRecoveredState(CallEventState recovered) {
  RONDE_CHECK(state_.session_id == 0);
  CallEventLog ended_log(call_id_, std::move(recovered), scheduler_, counters_,
                         [] { return std::numeric_limits<size_t>::max(); });
  ended_log.ReportLostEvents();
  const uint64_t session_id = ended_log.state_.session_id;
  if (session_id != 0) ended_log.AddEvent(FormatEventId(session_id, "recovered"), "call.recovered", {});
  for (const auto& [participant_id, expiry] : std::map(ended_log.expiries_))
    ended_log.RemoveParticipant(participant_id, expiry.reason);
  if (session_id != 0) ended_log.EndSession("empty");

  ++state_.version.second;
  for (const auto& [id, has_stopped] : ended_log.state_.has_stopped_by_recording)
    state_.has_stopped_by_recording[id] |= has_stopped;
  std::set<std::string> pending_ids;
  for (const WebhookEvent& event : state_.pending_events) pending_ids.insert(ParseEventId(event));
  for (WebhookEvent& event : ended_log.ListEvents(ended_log.state_.next_sequence)) {
    if (!pending_ids.empty() && pending_ids.contains(ParseEventId(event))) continue;
    event.sequence = state_.next_sequence++;
    event.time = scheduler_.GetWallTime();
    state_.pending_events.push_back(std::move(event));
  }
}

void CallEventLog::AddParticipant(const Participant& participant) {
  auto member = state_.members.find(participant.id);
  if (member == state_.members.end()) {
    if (MayHaveDeparted(participant)) return;
    const json::object fields = {{"is_resumed", participant.IsResumed()}};
    if (state_.session_id == 0) {
      state_.session_id = GenerateEventId() | 1;
      state_.session_start_time = participant.join_time;
      AddEvent(FormatEventId(state_.session_id, "started"), "call.started", fields);
    }
    member =
        state_.members
            .emplace(participant.id,
                     CallEventState::Member{GenerateEventId(ToInteger(participant.id)), 0,
                                            participant.identity, participant.name, participant.join_time,
                                            /*is_replaced=*/false, participant.join_sequence})
            .first;
    AddParticipantEvent("joined", participant.id, fields);
  }
  if (participant.generation < member->second.generation) return;
  if (std::exchange(member->second.generation, participant.generation) != participant.generation)
    ++state_.version.second;
  if (std::exchange(member->second.is_replaced, false)) ++state_.version.second;
  RestartTimeout(participant.id, member->second);
}

void CallEventLog::RemoveParticipant(ParticipantId participant_id, DepartureReason reason) {
  AddParticipantEvent("left", participant_id, {{"reason", GetName(reason)}});
  auto& departed = state_.departed_generations;
  // After a timeout, the same connection may be reported again.
  if (reason != DepartureReason::kTimeout)
    departed.emplace_back(participant_id, state_.members.at(participant_id).generation);
  if (departed.size() > kMaxDepartedCount) departed.erase(departed.begin());
  departed_members_.push_back(std::move(state_.members.extract(participant_id).mapped()));
  if (departed_members_.size() > kMaxDepartedCount) departed_members_.pop_front();
  expiries_.erase(participant_id);
  empty_time_ = std::max(GetNow(), min_timeout_start_time_);
  if (state_.members.empty() && reason == DepartureReason::kCallEnded) EndSession(GetName(reason));
}

void CallEventLog::ReportRecovery() {
  if (state_.session_id != 0)
    AddEvent(FormatEventId(scheduler_.GenerateRandom(), "recovered"), "call.recovered", {});
}

bool CallEventLog::IsOverdue(const Expiry& expiry) const {
  return expiry.reason == DepartureReason::kTimeout &&
         expiry.time - kParticipantTimeout + kResumeGracePeriod <= scheduler_.GetNow();
}

bool CallEventLog::NeedsSettings() const {
  return std::ranges::any_of(expiries_, [this](const auto& entry) { return IsOverdue(entry.second); });
}

void CallEventLog::ApplySettings(const CallSettings& settings) {
  if (settings.version <= settings_version_) return;
  settings_version_ = settings.version;
  for (auto entry = expiries_.begin(); entry != expiries_.end();) {
    const ParticipantId participant_id = (entry++)->first;
    const CallEventState::Member& member = state_.members.at(participant_id);
    const std::optional<DepartureReason> reason = settings.FindEviction(
        {.identity = member.identity, .join_time = member.join_time}, scheduler_.GetWallTime());
    if (reason) RemoveParticipant(participant_id, *reason);
  }
  const Participant first_participant{.join_time = state_.session_start_time.value_or(WallTime::max())};
  if (state_.session_id != 0 && state_.members.empty() &&
      settings.FindEviction(first_participant, scheduler_.GetWallTime()) == DepartureReason::kCallEnded)
    EndSession(GetName(DepartureReason::kCallEnded));
}

void CallEventLog::ExpireParticipants() {
  const Timestamp now = GetNow();
  for (auto entry = expiries_.begin(); entry != expiries_.end();) {
    const auto [participant_id, expiry] = *entry++;
    if (expiry.time <= now) RemoveParticipant(participant_id, expiry.reason);
  }
  if (state_.session_id != 0 && state_.members.empty() && now - empty_time_ >= kEmptyCallTimeout)
    EndSession("empty");
}

void CallEventLog::EndSession(std::string_view reason) {
  AddEvent(FormatEventId(state_.session_id, "ended"), "call.ended", {{"reason", reason}});
  state_.session_id = 0;
}

std::optional<RecordingId> CallEventLog::FindFirstActiveRecording() const {
  for (const auto& [id, has_stopped] : state_.has_stopped_by_recording) {
    if (!has_stopped) return id;
  }
  return std::nullopt;
}

void CallEventLog::ReportRecordingStart(const RecordingId& recording_id) {
  if (state_.has_stopped_by_recording.try_emplace(recording_id, false).second)
    AddEvent(recording_id + "-started", "recording.started", {{"recording_id", recording_id}});
}

void CallEventLog::ReportSaveFault(const RecordingId& recording_id, std::optional<SaveFault> fault) {
  const std::string_view action = fault ? "not_saving" : "saving";
  json::object fields = {{"recording_id", recording_id}};
  if (fault) fields["reason"] = GetName(*fault);
  AddEvent(FormatEventId(GenerateEventId(), action), fmt::format("recording.{}", action), std::move(fields));
}

bool CallEventLog::ReportUpload(const RecordingId& recording_id, const UploadedCopy& copy) {
  ReportLostEvents();
  if (state_.pending_events.size() >= get_capacity_()) return false;
  AddEvent(fmt::format("{}-uploaded-{}", recording_id, copy.attempt), "recording.uploaded",
           {{"recording_id", recording_id}, {"upload", ToUploadJson(copy)}});
  return true;
}

void CallEventLog::ApplyRecordings(std::span<const RecordingSummary> summaries) {
  auto& recordings = state_.has_stopped_by_recording;
  // One that is no longer listed was deleted, and its tombstone is gone.
  std::map<RecordingId, std::optional<StopReason>> stop_reasons;
  for (const auto& [id, has_stopped] : recordings) stop_reasons[id] = StopReason::kRequested;
  for (const RecordingSummary& summary : summaries) {
    const bool was_forgotten = recordings.size() >= kMaxRecordingCount &&
                               summary.id < recordings.begin()->first && summary.stop_reason;
    if (!was_forgotten) stop_reasons[summary.id] = summary.stop_reason;
  }
  for (const auto& [id, reason] : stop_reasons) {
    ReportRecordingStart(id);
    if (reason && !std::exchange(recordings.at(id), true))
      AddEvent(id + "-stopped", "recording.stopped", {{"recording_id", id}, {"reason", GetName(*reason)}});
  }
  while (recordings.size() > kMaxRecordingCount && recordings.begin()->second)
    recordings.erase(recordings.begin());
}

void CallEventLog::AddParticipantEvent(std::string_view action, ParticipantId participant_id,
                                       json::object fields) {
  const CallEventState::Member& member = state_.members.at(participant_id);
  fields["participant_id"] = ToInteger(participant_id);
  fields["identity"] = member.identity;
  fields["name"] = member.name;
  AddEvent(FormatEventId(member.join_event_id, action), fmt::format("participant.{}", action),
           std::move(fields));
}

void CallEventLog::AddEvent(const std::string& id, std::string_view type, json::object fields) {
  ++state_.version.second;
  ReportLostEvents();
  if (state_.pending_events.size() < get_capacity_()) return AppendEvent(id, type, std::move(fields));
  ++state_.lost_count;
  counters_.Increment("webhook_events_lost");
}

void CallEventLog::AppendEvent(const std::string& id, std::string_view type, json::object fields) {
  const WallTime now = scheduler_.GetWallTime();
  const WallTime event_time = replay_time_ ? now - (scheduler_.GetNow() - *replay_time_) : now;
  json::object event = {
      {"id", id}, {"type", type}, {"time_us", ToMicroseconds(event_time)}, {"call_id", call_id_}};
  event.insert(fields.begin(), fields.end());
  state_.pending_events.push_back({state_.next_sequence++, now, json::serialize(event)});
}

void CallEventLog::AcknowledgeEvents(uint64_t end_sequence) {
  ++state_.version.second;
  std::erase_if(state_.pending_events,
                [&](const WebhookEvent& event) { return event.sequence < end_sequence; });
  state_.corrected_texts.erase(state_.corrected_texts.begin(),
                               state_.corrected_texts.lower_bound(end_sequence));
  ReportLostEvents();
}

void CallEventLog::ReportLostEvents() {
  if (state_.lost_count == 0 || state_.pending_events.size() >= get_capacity_()) return;
  AppendEvent(FormatEventId(scheduler_.GenerateRandom(), "lost"), "events.lost",
              {{"lost_count", state_.lost_count}});
  state_.pending_events.back().lost_count = std::exchange(state_.lost_count, 0);
}

void CallEventLog::DiscardEvents(bool must_announce) {
  for (const WebhookEvent& event : std::exchange(state_.pending_events, {})) {
    state_.lost_count += std::max<uint64_t>(event.lost_count, 1);
    if (event.lost_count == 0) counters_.Increment("webhook_events_lost");
  }
  state_.unconfirmed_replacements.clear();
  state_.corrected_texts.clear();
  ++state_.version.second;
  if (must_announce || !IsFinished()) ReportLostEvents();
}

CallEventState CallEventLog::CopyStateFrom(size_t first_index) {
  std::vector<WebhookEvent> events = std::exchange(state_.pending_events, {});
  CallEventState copy = state_;
  copy.pending_events.assign(events.begin() + static_cast<ptrdiff_t>(first_index), events.end());
  copy.preceding_event_count = first_index;
  state_.pending_events = std::move(events);
  return copy;
}

bool CallEventLog::IsFinished() const { return state_.pending_events.empty() && !state_.NeedsEndEvents(); }

}  // namespace ronde
