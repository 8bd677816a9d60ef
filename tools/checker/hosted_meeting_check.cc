#include "tools/checker/hosted_meeting_check.h"

#include <fmt/format.h>

namespace ronde::tools {
namespace {

using enum HostAction;

// From docs/integrate/recording.md and streaming.md.
constexpr TimeDelta kRejoinTimeout = 10s;
constexpr TimeDelta kNewcomerTimeout = 5s;
// The destination of a script's stream never answers, so it fails after this time.
constexpr TimeDelta kStreamLifetime = 30s;
// Until the controller knows of a departure: without a fault, and if only a connection's silence shows it.
constexpr TimeDelta kDepartureDelay = 1500ms;
constexpr TimeDelta kSilentDepartureDelay = 10s;

// An interval in which a client may have been in the meeting: it ran, and did not certainly wait.
struct Stay {
  const ScriptClientRecord* client = nullptr;
  RunTime start_time;
  RunTime end_time;
  bool ends_with_loss = false;
};

class HostedMeetingCheck {
 public:
  HostedMeetingCheck(const HostScript& script, const HostScriptHistory& history,
                     const ClusterTimeline& cluster, RunTime run_end_time, PromiseFindings& findings)
      : script_(script),
        history_(history),
        cluster_(cluster),
        run_end_time_(run_end_time),
        findings_(findings) {
    for (const ScriptClientRecord& client : history.clients) AddStays(client);
    std::ranges::stable_sort(stays_, {}, &Stay::start_time);
  }

  // Nobody who is not part of the meeting of `start` is covered.
  void CheckExclusion(const HostChangeRecord& start) {
    // The meeting has begun at the latest with the first `call` message after the start.
    RunTime end_time = RunTime::max();
    for (const ScriptClientRecord& client : history_.clients) {
      for (const CallMessageRecord& message : *client.history.call_messages) {
        if (IsCovered(start, message))
          end_time = std::min(end_time, std::max(message.time, *start.confirm_time));
      }
    }
    if (end_time == RunTime::max()) return;
    RunTime max_entry_time = end_time;
    std::set<std::string> identities;
    for (auto stay = stays_.begin(); stay != stays_.end(); ++stay) {
      if (stay->start_time > max_entry_time) {
        // An earlier participant's return can continue the meeting.
        const auto own_return = std::find_if(stay, stays_.end(), [&](const Stay& other) {
          return identities.contains(other.client->identity);
        });
        return CheckUncovered(start, stay->start_time,
                              own_return != stays_.end() ? own_return->start_time : RunTime::max());
      }
      if (stay->end_time == RunTime::max()) return;
      identities.insert(stay->client->identity);
      const TimeDelta timeout =
          stay->ends_with_loss || start.step.action == kStream ? kNewcomerTimeout : kRejoinTimeout;
      const bool has_fault =
          cluster_.HasFault(stay->end_time - kSilentDepartureDelay, stay->end_time + timeout);
      max_entry_time = std::max(
          max_entry_time, stay->end_time + timeout + (has_fault ? kSilentDepartureDelay : kDepartureDelay));
    }
  }

  // The first participant stays covered until the end of the run, whatever the faults and its moves.
  void CheckCoverage(const HostChangeRecord& start) {
    if (stays_.empty() || stays_.front().end_time != RunTime::max() ||
        (start.step.action == kStream &&
         std::max(start.step.time, stays_.front().start_time) + kStreamLifetime < run_end_time_))
      return;
    const ScriptClientRecord& client = *stays_.front().client;
    const auto listed = history_.listed_identities.find(0);
    const auto restricts = [&](const HostChangeRecord& change) {
      return change.step.action == kEnd ||
             ((change.step.action == kRemove || change.step.action == kSendToWaitingRoom) &&
              change.step.subjects.front().first == client.identity);
    };
    if (listed == history_.listed_identities.end() || !listed->second.contains(client.identity) ||
        std::ranges::any_of(history_.changes, restricts))
      return;
    const CallMessageRecord* last = nullptr;
    for (const CallMessageRecord& message : *client.history.call_messages) {
      if (message.type == "call" && message.time <= run_end_time_) last = &message;
    }
    findings_.CheckFact(last != nullptr && IsCovered(start, *last), run_end_time_, [&] {
      return fmt::format("call={} identity={} has been in the meeting throughout, and its {} has ended",
                         script_.call_id, client.identity, GetSubject(start));
    });
  }

 private:
  static bool IsCovered(const HostChangeRecord& start, const CallMessageRecord& message) {
    return start.step.action == kRecord ? message.is_recorded : message.is_streamed;
  }
  static std::string_view GetSubject(const HostChangeRecord& start) {
    return start.step.action == kRecord ? "recording" : "stream";
  }

  void AddStays(const ScriptClientRecord& client) {
    if (client.history.connections.empty()) return;
    Stay stay{&client, client.history.connections.front().attempt_time, RunTime::max()};
    const auto has_subject = [&](const HostStep& step) {
      return !step.subjects.empty() && step.subjects.front().first == client.identity;
    };
    const auto stop = std::ranges::find_if(script_.steps, [&](const HostStep& step) {
      return step.time > stay.start_time && has_subject(step) &&
             (step.action <= kLeave || step.action == kDrop);
    });
    if (stop != script_.steps.end()) stay = {&client, stay.start_time, stop->time, stop->action == kDrop};
    // It waits from a confirmed request until the next one that can admit it is sent.
    for (const HostChangeRecord& change : history_.changes) {
      if (change.step.action != kSendToWaitingRoom || !has_subject(change.step) || !change.confirm_time)
        continue;
      RunTime admission_time = RunTime::max();
      for (const HostChangeRecord& other : history_.changes) {
        const HostAction action = other.step.action;
        const bool can_admit =
            action == kEnd || ((action == kAdmit || action == kMove) && has_subject(other.step));
        if (can_admit &&
            (other.has_unknown_attempt || other.confirm_time.value_or(RunTime::max()) >= change.step.time))
          admission_time = std::min(admission_time, other.step.time);
      }
      if (admission_time <= std::max(*change.confirm_time, stay.start_time) ||
          *change.confirm_time >= stay.end_time)
        continue;
      if (stay.start_time < *change.confirm_time)
        stays_.push_back({&client, stay.start_time, *change.confirm_time});
      if (admission_time >= stay.end_time) return;
      stay.start_time = admission_time;
    }
    stays_.push_back(stay);
  }

  void CheckUncovered(const HostChangeRecord& start, RunTime start_time, RunTime end_time) {
    for (const Stay& stay : stays_) {
      if (stay.start_time < start_time) continue;
      for (const CallMessageRecord& message : *stay.client->history.call_messages) {
        if (message.type != "call" || message.time < stay.start_time || message.time >= end_time) continue;
        findings_.CheckFact(!IsCovered(start, message), message.time, [&] {
          return fmt::format("call={} identity={} is in the {} of an earlier meeting", script_.call_id,
                             stay.client->identity, GetSubject(start));
        });
      }
    }
  }

  const HostScript& script_;
  const HostScriptHistory& history_;
  const ClusterTimeline& cluster_;
  const RunTime run_end_time_;
  PromiseFindings& findings_;
  std::vector<Stay> stays_;  // By start.
};

}  // namespace

void CheckHostedMeetings(const RunHistory& history, const ClusterTimeline& cluster,
                         PromiseFindings& findings) {
  for (size_t index = 0; index < history.host_scripts.size(); ++index) {
    const HostScriptHistory& script_history = history.host_scripts[index];
    if (script_history.starts.empty()) continue;
    HostedMeetingCheck check(history.plan.workload.host_scripts.at(index), script_history, cluster,
                             history.plan.workload.duration, findings);
    for (const HostChangeRecord& start : script_history.starts) {
      if (!start.confirm_time) continue;
      check.CheckCoverage(start);
      // Another attempt or request can start one for a later meeting.
      const auto has_same_action = [&](const HostChangeRecord& other) {
        return other.step.action == start.step.action;
      };
      if (!start.has_unknown_attempt && std::ranges::count_if(script_history.starts, has_same_action) == 1)
        check.CheckExclusion(start);
    }
  }
}

}  // namespace ronde::tools
