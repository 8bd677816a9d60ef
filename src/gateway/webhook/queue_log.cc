#include "gateway/webhook/queue_log.h"

#include "base/serialization.h"

namespace ronde {
namespace {

// Without an open stay or recording, a queue whose events are delivered sooner costs no write.
constexpr TimeDelta kMinQueueAge = 1s;
// Holds a node's own events and its copies when all are at their limit.
constexpr uint64_t kMaxLogSize = 128 << 20;
constexpr size_t kMaxEventsPerChange = 10;
// A stay can outlast the record of its member.
constexpr TimeDelta kRenewalInterval = kMaxEventAge / 4;
// A state whose delivery is forgotten is delivered again, with the same event IDs.
constexpr size_t kMaxDeliveredCount = 100'000;
constexpr size_t kMaxListedDeliveredCount = 100;

}  // namespace

QueueLog::QueueLog(Scheduler& scheduler, Disk& disk, Counters& counters, Incarnation incarnation)
    : scheduler_(scheduler),
      counters_(counters),
      incarnation_(incarnation),
      log_(scheduler, disk, ".events", kMaxLogSize, std::bind_front(&QueueLog::LoadChange, this)) {}

void QueueLog::LoadChange(ByteView record) {
  Result<Change> change = Deserialize<Change>(record);
  if (!change || is_loaded_) return;
  if (change->delivered_version) {
    InsertDeliveredVersion(change->call_id, *change->delivered_version);
    return;
  }
  auto& states = recovered_states_[change->call_id];
  if (change->is_removed) {
    states.erase({change->incarnation, change->backlog_id});
    if (states.empty()) recovered_states_.erase(change->call_id);
    return;
  }
  auto& [state, first_sequence, backlog] = states[{change->incarnation, change->backlog_id}];
  if (change->backlog_page) {
    const uint64_t input_count = change->backlog_page->GetVersion().input_count;
    if (!backlog.AddPage(*std::move(change->backlog_page)))
      state.lost_count = input_count - backlog.inputs.size();
    return;
  }
  first_sequence = change->first_sequence;
  std::vector<WebhookEvent> events = std::exchange(state.pending_events, {});
  const auto find_event = [&](uint64_t sequence) {
    return std::ranges::lower_bound(events, sequence, {}, &WebhookEvent::sequence);
  };
  if (!change->events.empty()) events.erase(find_event(change->events.front().sequence), events.end());
  events.erase(events.begin(), find_event(first_sequence));
  std::ranges::move(change->events, std::back_inserter(events));
  if (change->state) {
    for (const ParticipantId participant_id : change->departed_ids) state.members.erase(participant_id);
    state.members.merge(change->state->members);
    change->state->members = std::move(state.members);
    state = *std::move(change->state);
    events.erase(find_event(state.next_sequence), events.end());
  }
  state.pending_events = std::move(events);
}

CallEventState QueueLog::ReplayBacklog(const CallId& call_id, const BacklogRecord& backlog) {
  const Timestamp start_time = scheduler_.GetNow() - (scheduler_.GetWallTime() - backlog.id);
  CallEventLog log(
      call_id, {.log_id = backlog.id, .is_recovered = true}, scheduler_, counters_,
      [] { return kMaxEventsPerCall; }, start_time);
  backlog.ReplayInputs(log, start_time);
  return log.GetState();
}

std::optional<std::vector<CallId>> QueueLog::FinishLoading() {
  if (log_.IsLoading() || std::exchange(is_loaded_, true)) return std::nullopt;
  std::vector<CallId> call_ids;
  for (auto& [call_id, states] : recovered_states_) {
    for (auto& [origin, recovered] : states) {
      if (!origin.backlog_id) continue;
      const uint64_t lost_count = recovered.state.lost_count;
      recovered.state = ReplayBacklog(call_id, std::exchange(recovered.backlog, {}));
      recovered.state.lost_count += lost_count;
    }
    std::erase_if(states, [](const auto& entry) { return !entry.second.state.log_id; });
    if (!states.empty()) call_ids.push_back(call_id);
    for (auto& [origin, recovered] : states) {
      CallEventState& state = recovered.state;
      state.is_recovered = true;
      // A damaged or expired file leaves a hole.
      const uint64_t end_sequence = recovered.first_sequence + state.pending_events.size();
      state.lost_count += state.next_sequence - std::min(state.next_sequence, end_sequence);
    }
  }
  std::erase_if(recovered_states_, [](const auto& entry) { return entry.second.empty(); });
  return call_ids;
}

const CallEventState* QueueLog::FindRecoveredState(const CallId& call_id) const {
  const auto states = recovered_states_.find(call_id);
  return is_loaded_ && states != recovered_states_.end() ? &states->second.rbegin()->second.state : nullptr;
}

void QueueLog::RemoveRecoveredState(const CallId& call_id, const EventLogVersion& log_version) {
  if (FindRecoveredState(call_id) == nullptr) return;
  auto& states = recovered_states_.at(call_id);
  std::erase_if(states, [&](const auto& entry) {
    if (!log_version.Includes(entry.second.state.GetLogVersion())) return false;
    AppendChange({.call_id = call_id,
                  .incarnation = entry.first.incarnation,
                  .is_removed = true,
                  .backlog_id = entry.first.backlog_id});
    return true;
  });
  if (states.empty()) recovered_states_.erase(call_id);
}

bool QueueLog::InsertDeliveredVersion(const CallId& call_id, const EventLogVersion& log_version) {
  const auto [first, end] = delivered_versions_.equal_range(call_id);
  if (first != end && std::prev(end)->second.Includes(log_version)) return false;
  delivery_order_.push_back(delivered_versions_.emplace(call_id, log_version));
  if (delivery_order_.size() > kMaxDeliveredCount) {
    delivered_versions_.erase(delivery_order_.front());
    delivery_order_.pop_front();
  }
  return true;
}

void QueueLog::AddDeliveredVersion(const CallId& call_id, const EventLogVersion& log_version) {
  if (InsertDeliveredVersion(call_id, log_version))
    AppendChange({.call_id = call_id, .delivered_version = log_version});
}

void QueueLog::InvalidateTerm(const CallId& call_id, EventLogVersion log_version) {
  log_version.version.second = std::numeric_limits<uint64_t>::max();
  AddDeliveredVersion(call_id, log_version);
}

std::vector<EventLogVersion> QueueLog::ListDeliveredVersions(const CallId& call_id) const {
  std::vector<EventLogVersion> versions;
  auto [first, end] = delivered_versions_.equal_range(call_id);
  while (end != first && versions.size() < kMaxListedDeliveredCount) versions.push_back((--end)->second);
  return versions;
}

void QueueLog::WriteStates(const std::map<CallId, const CallEventState*>& states) {
  if (!is_loaded_) return;
  std::erase_if(written_states_, [&](const auto& entry) {
    const auto state = states.find(entry.first);
    if (state != states.end() && state->second->log_id == entry.second.log_version.log_id) {
      if (!state->second->is_uncommitted) return false;
      // A node of release 0.2.0 may end the log, which a holder that is down must not take for its loss.
      AddDeliveredVersion(entry.first, state->second->GetLogVersion());
    }
    AppendChange({.call_id = entry.first, .incarnation = incarnation_, .is_removed = true});
    return true;
  });
  for (const auto& [call_id, state] : states) {
    if (!state->log_id || state->is_uncommitted) continue;
    const std::vector<WebhookEvent>& events = state->pending_events;
    if (written_states_.contains(call_id) || state->NeedsEndEvents() ||
        (!events.empty() && std::chrono::abs(scheduler_.GetWallTime() - events.front().time) >= kMinQueueAge))
      WriteState(call_id, *state);
  }
}

void QueueLog::WriteState(const CallId& call_id, const CallEventState& state) {
  WrittenState& written = written_states_[call_id];
  const bool is_renewal = scheduler_.GetNow() >= written.renewal_time;
  if (!is_renewal && written.log_version.version == state.version) return;
  if (is_renewal) written.renewal_time = scheduler_.GetNow() + kRenewalInterval;
  written.log_version = state.GetLogVersion();
  WriteEvents(call_id, state, written);
  Change change{.call_id = call_id,
                .first_sequence = written.first_sequence,
                .incarnation = incarnation_,
                .state = CallEventState{.version = state.version,
                                        .session_id = state.session_id,
                                        .has_stopped_by_recording = state.has_stopped_by_recording,
                                        .next_sequence = state.next_sequence,
                                        .lost_count = state.lost_count,
                                        .log_id = state.log_id,
                                        .corrected_texts = state.corrected_texts}};
  std::erase_if(written.join_event_ids, [&](const auto& entry) {
    const auto member = state.members.find(entry.first);
    if (member != state.members.end() && member->second.join_event_id == entry.second) return false;
    change.departed_ids.push_back(entry.first);
    return true;
  });
  for (const auto& [participant_id, member] : state.members) {
    if (written.join_event_ids.try_emplace(participant_id, member.join_event_id).second || is_renewal)
      change.state->members.emplace(participant_id, member);
  }
  AppendChange(change);
}

void QueueLog::WriteEvents(const CallId& call_id, const CallEventState& state, WrittenState& written) {
  std::span<const WebhookEvent> events = state.pending_events;
  const uint64_t first_sequence = state.GetFirstPendingSequence();
  // A new owner can continue from an earlier state.
  const uint64_t last_index = written.last_event.sequence - first_sequence;
  const bool is_continued = written.first_sequence <= first_sequence && last_index < events.size() &&
                            events[last_index].text == written.last_event.text;
  written.first_sequence = first_sequence;
  written.last_event = events.empty() ? WebhookEvent() : events.back();
  if (is_continued) events = events.subspan(last_index + 1);
  while (!events.empty()) {
    const std::span<const WebhookEvent> part = events.first(std::min(events.size(), kMaxEventsPerChange));
    AppendChange({call_id, first_sequence, {part.begin(), part.end()}, incarnation_});
    events = events.subspan(part.size());
  }
}

void QueueLog::WriteBacklog(const CallId& call_id, const BacklogRecord& backlog, size_t first_index) {
  Change change{.call_id = call_id, .incarnation = incarnation_, .backlog_id = backlog.id};
  while (!change.backlog_page || first_index < backlog.inputs.size()) {
    change.backlog_page = backlog.CreatePage(first_index);
    first_index += change.backlog_page->inputs.size();
    AppendChange(change);
  }
}

void QueueLog::RemoveBacklog(const CallId& call_id, WallTime backlog_id) {
  AddDeliveredVersion(call_id, {backlog_id, {std::numeric_limits<uint64_t>::max(), 0}});
  AppendChange(
      {.call_id = call_id, .incarnation = incarnation_, .is_removed = true, .backlog_id = backlog_id});
}

void QueueLog::RecoverBacklog(const CallId& call_id, const BacklogRecord& backlog) {
  recovered_states_[call_id][{incarnation_, backlog.id}] =
      is_loaded_ ? RecoveredState{ReplayBacklog(call_id, backlog)} : RecoveredState{.backlog = backlog};
}

void QueueLog::AppendChange(const Change& change) {
  log_.AppendRecord(Serialize(change), scheduler_.GetWallTime() + kMaxEventAge + kRenewalInterval);
}

}  // namespace ronde
