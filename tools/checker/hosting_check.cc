#include "tools/checker/hosting_check.h"

#include "tools/checker/flag_history.h"
#include "tools/signalling_client/json_fields.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using enum HostAction;

// For this long after a leave or a timeout, an identity passes the lock and the limit.
constexpr TimeDelta kReloadGracePeriod = 30s;

// Returns the time after which no attempt of `change` can take effect.
RunTime GetFinalTime(const HostChangeRecord& change) {
  return change.has_unknown_attempt ? RunTime::max() : change.confirm_time.value_or(change.refusal_time);
}

struct HostedIdentity {
  FlagHistory is_demoted;
  FlagHistory is_hidden;
  FlagHistory is_blocked;
  FlagHistory is_waiting;
  FlagHistory is_removed;
  // The moves and recalls in the order of sending, each with the index of its destination.
  std::vector<std::pair<const HostChangeRecord*, int>> moves;
  RunTime first_move_time = RunTime::max();
  RunTime first_admission_time = RunTime::max();  // When an admission or a move was first sent.
  std::vector<const ClientHistory*> clients;

  // Returns the indexes of the calls that it can be in at some time of [start, end].
  std::set<int> ListPossibleCalls(RunTime start, RunTime end) const {
    std::optional<RunTime> last_send_time;  // Of those that were confirmed by `start`.
    for (const auto& [move, destination] : moves) {
      if (move->confirm_time && *move->confirm_time <= start) last_send_time = move->step.time;
    }
    std::set<int> call_indexes;
    if (!last_send_time) call_indexes.insert(0);
    for (const auto& [move, destination] : moves) {
      const bool has_no_effect = !move->refusal.empty() && !move->has_unknown_attempt && !move->confirm_time;
      if (move->step.time <= end && GetFinalTime(*move) >= last_send_time && !has_no_effect)
        call_indexes.insert(destination);
    }
    return call_indexes;
  }
};

class HostScriptCheck {
 public:
  HostScriptCheck(const HostScript& script, const HostScriptHistory& history, RunFindings& findings)
      : script_(script), history_(history), findings_(findings) {
    // An end applies to all of them.
    for (const ScriptClientRecord& client : history.clients)
      identities_[client.identity].clients.push_back(&client.history);
    for (const HostChangeRecord& change : history.changes) {
      for (const auto& subject : change.step.subjects) identities_.try_emplace(subject.first);
    }
    for (const HostChangeRecord& change : history.changes) AddChange(change);
    for (const auto& [name, identity] : identities_) AddSessions(name, identity);
    for (auto& [name, identity] : identities_) {
      if (identity.clients.empty()) continue;
      // It waits from its first join on, if nothing can have let it in before that was committed.
      const RunTime join_time = identity.clients.front()->connections.front().attempt_time;
      if (has_waiting_room_.IsCertain(true, join_time, join_time) &&
          identity.first_admission_time > join_time)
        identity.is_waiting.AddWrite({true, join_time, join_time});
    }
  }

  void CheckClients() {
    for (const ScriptClientRecord& client : history_.clients) {
      for (const ReceivedFrameRecord& frame : client.history.received_frames) CheckFrame(client, frame);
      for (const CallMessageRecord& message : *client.history.call_messages) CheckMessage(client, message);
    }
  }

  // The faults have ended long before.
  void CheckFinalListings(RunTime end_time) {
    Require(std::ssize(history_.listed_identities) == script_.breakout_count + 1, end_time, "-",
            "the API did not list each call at the end");
    for (const auto& [name, identity] : identities_) {
      const std::set<int> expected_calls = identity.ListPossibleCalls(end_time, end_time);
      size_t listing_count = 0;
      for (const auto& [call_index, names] : history_.listed_identities) {
        listing_count += names.count(name);
        Require(!names.contains(name) || expected_calls.contains(call_index), end_time, name,
                "is listed at the end in a call that it was moved out of");
      }
      Require(listing_count <= 1, end_time, name, "is in two calls at the end");
      if (!identity.is_removed.IsPossible(false, end_time, end_time) ||
          !is_ended_.IsPossible(false, end_time, end_time))
        Require(listing_count == 0, end_time, name, "is listed after its removal or the end");
      if (history_.running_identities.contains(name) && HasOwnSession(identity) &&
          !CanBeExpelled(identity, end_time))
        Require(listing_count > 0, end_time, name, "has joined, and is in no call at the end");
    }
  }

  // The events of a call are in the order of their commits.
  void CheckEvent(const json::value& event, RunTime time) {
    const std::string type = GetString(event, "type");
    if (type == "call.updated") {
      limit_ = GetInteger<size_t>(event, "max_participants");
      is_locked_in_events_ = event.at("is_locked").as_bool();
      has_waiting_room_in_events_ = event.at("has_waiting_room").as_bool();
      can_have_unreported_end_ = !has_meeting_;
    }
    if (type == "call.started") has_meeting_ = true;
    if (type == "call.ended") {
      has_meeting_ = false;
      can_have_unreported_end_ = true;
      if (event.at("reason") == "call_ended") is_locked_in_events_ = false;
    }
    if (type != "participant.joined" && type != "participant.left") return;
    const std::string name = GetString(event, "identity");
    const WallTime event_time{TimeDelta(GetInteger<int64_t>(event, "time_us"))};
    const bool is_replacement = std::exchange(replaced_name_, "") == name;
    if (type == "participant.left") {
      const std::string reason = GetString(event, "reason");
      if (reason == "replaced") replaced_name_ = name;
      if ((reason == "left" || reason == "timeout") &&
          (is_locked_in_events_ || limit_ != 0 || has_waiting_room_in_events_))
        leave_times_[name] = event_time;
      return void(open_names_.erase(name));
    }
    const auto leave = leave_times_.find(name);
    const bool is_reload = leave != leave_times_.end() && event_time - leave->second <= kReloadGracePeriod;
    if (identities_[name].first_move_time > time && event.at("is_resumed") == false && !is_replacement &&
        !is_reload) {
      Require(limit_ == 0 || open_names_.size() < limit_, time, name, "has joined beyond max_participants");
      if (is_locked_in_events_ && CanFollowUnreportedEnd(event, time)) is_locked_in_events_ = false;
      Require(!is_locked_in_events_, time, name, "has joined during a lock");
    }
    open_names_.insert(name);
  }

  // From the request until each viewer of a promoted identity, or each moved one, has a frame that follows
  // from it.
  void MeasureChanges() {
    for (const HostChangeRecord& change : history_.changes) {
      if (change.step.action == kPromote) {
        for (const auto& [name, identity] : identities_) {
          if (name != change.step.subjects.front().first)
            MeasureFirstFrame(name, change.step.time, change.step.time, findings_.promotion_latency);
        }
      }
      if (change.step.action != kMove) continue;
      for (const auto& [name, destination] : change.step.subjects) {
        const std::vector<CallMessageRecord>& messages = *identities_[name].clients.back()->call_messages;
        const auto arrival = std::ranges::find_if(messages, [&](const CallMessageRecord& message) {
          return message.time > change.step.time && message.type == "moved";
        });
        MeasureFirstFrame(name, change.step.time, arrival != messages.end() ? arrival->time : RunTime::max(),
                          findings_.move_latency);
      }
    }
  }

 private:
  struct Sender {
    std::string name;
    RunTime expulsion_time;
    RunTime attempt_time;  // Of its first connection.
  };

  void Require(bool holds, RunTime time, std::string_view name, std::string_view problem) {
    findings_.hosting.CheckFact(
        holds, time, [&] { return fmt::format("call={} identity={} {}", script_.call_id, name, problem); });
  }

  // The end of a call without a meeting clears its lock, and causes no event.
  bool CanFollowUnreportedEnd(const json::value& join_event, RunTime time) const {
    const auto sender = senders_.find(ParticipantId{GetInteger<uint64_t>(join_event, "participant_id")});
    const RunTime attempt_time = sender != senders_.end() ? sender->second.attempt_time : RunTime();
    return can_have_unreported_end_ && is_ended_.IsPossible(true, 0s, time) &&
           is_locked_.IsPossible(false, attempt_time, time);
  }

  // A call answers `conflict` to the move of an identity that was removed, or recalled from it, while the
  // move was in flight.
  bool IsOvertakenMove(const HostChangeRecord& move) const {
    if (move.step.action != kMove) return false;
    std::string conflict;
    std::ignore = ReadJson(move.refusal, [&](const json::value& body) {
      if (body.at("error").at("code") == "conflict") conflict = GetString(body.at("error"), "message");
    });
    const auto explains_conflict = [&](const HostStep& recall, const std::string& name) {
      const std::string prefix = fmt::format("identity={:?} was ", name);
      return std::ranges::count(move.step.subjects, name, &std::pair<std::string, int>::first) > 0 &&
             ((recall.action == kRemove && conflict.starts_with(prefix + "removed")) ||
              conflict.starts_with(fmt::format("{}moved to call_id={}:", prefix, script_.call_id)));
    };
    return std::ranges::any_of(history_.changes, [&](const HostChangeRecord& other) {
      return IsRecall(other.step.action) && other.step.time >= move.step.time &&
             other.step.time <= move.refusal_time &&
             std::ranges::any_of(other.step.subjects, [&](const auto& subject) {
               return explains_conflict(other.step, subject.first);
             });
    });
  }

  // A session begins with an answered join with a token. It lasts through resumes and moves, and until the
  // first removal or end that was sent after that answer.
  void AddSessions(const std::string& name, const HostedIdentity& identity) {
    RunTime expulsion_time = RunTime::max();
    RunTime session_start_time{};
    for (const ClientHistory* client : identity.clients) {
      for (const ConnectionRecord& connection : client->connections) {
        if (!connection.is_resume && connection.joined_time) {
          session_start_time = connection.attempt_time;
          expulsion_time = std::min(identity.is_removed.FindConfirmedSet(*connection.joined_time),
                                    is_ended_.FindConfirmedSet(*connection.joined_time));
        }
        expulsion_times_[&connection] = expulsion_time;
        session_start_times_[&connection] =
            connection.is_resume ? session_start_time : connection.attempt_time;
        if (connection.joined_time)
          senders_.try_emplace(connection.participant_id, Sender{name, {}, connection.attempt_time})
              .first->second.expulsion_time = expulsion_time;
      }
    }
  }

  // Whether a removal or an end can have followed its last join with a token.
  bool CanBeExpelled(const HostedIdentity& identity, RunTime end_time) const {
    RunTime join_time{};
    for (const ClientHistory* client : identity.clients) {
      for (const ConnectionRecord& connection : client->connections) {
        if (!connection.is_resume && connection.joined_time) join_time = connection.attempt_time;
      }
    }
    return identity.is_removed.IsPossible(true, join_time, end_time) ||
           is_ended_.IsPossible(true, join_time, end_time);
  }

  void AddChange(const HostChangeRecord& change) {
    const HostStep& step = change.step;
    Require(change.refusal.empty() || IsOvertakenMove(change), step.time, "-",
            fmt::format("{} was refused: {}", GetName(step.action), change.refusal));
    const auto add_write = [&](FlagHistory& flag, bool value, bool is_optional = false) {
      if (change.confirm_time) flag.AddWrite({value, step.time, *change.confirm_time, is_optional});
      if (!change.confirm_time || change.has_unknown_attempt) flag.AddWrite({value, step.time});
    };
    if (step.action == kOpenWaitingRoom) add_write(has_waiting_room_, true);
    if (step.action == kLock || step.action == kUnlock) add_write(is_locked_, step.action == kLock);
    if (step.action == kLimit || step.action == kUnlimit) add_write(is_limited_, step.action == kLimit);
    if (step.action == kEnd || step.action == kReopen) add_write(is_ended_, step.action == kEnd);
    if (step.action == kEnd) {
      add_write(is_locked_, false);
      for (auto& [name, identity] : identities_) {
        for (FlagHistory* flag :
             {&identity.is_demoted, &identity.is_hidden, &identity.is_blocked, &identity.is_waiting})
          add_write(*flag, false);
        identity.moves.emplace_back(&change, 0);
      }
    }
    for (const auto& [name, destination] : step.subjects) {
      HostedIdentity& identity = identities_[name];
      if (step.action == kRemove || step.action == kReadmit)
        add_write(identity.is_removed, step.action == kRemove);
      if (step.action == kDemote || step.action == kPromote)
        add_write(identity.is_demoted, step.action == kDemote);
      if (step.action == kHide || step.action == kShow) add_write(identity.is_hidden, step.action == kHide);
      if (step.action == kBlock || step.action == kUnblock)
        add_write(identity.is_blocked, step.action == kBlock);
      if (step.action == kSendToWaitingRoom) add_write(identity.is_waiting, true);
      if (step.action == kMove || IsRecall(step.action)) identity.moves.emplace_back(&change, destination);
      if (step.action == kMove) identity.first_move_time = std::min(identity.first_move_time, step.time);
      if (step.action != kAdmit && step.action != kMove) continue;
      add_write(identity.is_waiting, false, /*is_optional=*/step.action == kMove);
      identity.first_admission_time = std::min(identity.first_admission_time, step.time);
    }
  }

  void CheckFrame(const ScriptClientRecord& client, const ReceivedFrameRecord& frame) {
    const RunTime start = frame.capture_time;
    const RunTime end = frame.exit_time;
    const auto require = [&](bool holds, std::string_view problem) {
      Require(holds, start, client.identity, problem);
    };
    const HostedIdentity& viewer = identities_[client.identity];
    require(viewer.is_waiting.IsPossible(false, start, end), "got a frame in the waiting room");
    require(viewer.is_blocked.IsPossible(false, start, end), "got a frame without can_subscribe");
    require(is_ended_.IsPossible(false, start, end), "got a frame after the end");
    require(viewer.is_removed.IsPossible(false, start, end), "got a frame after its removal");
    require(start < expulsion_times_.at(&client.history.connections.at(frame.connection_index)),
            "got a frame in a session from before a removal or an end");
    const auto source = senders_.find(client.history.streams[frame.stream_index].source.participant_id);
    require(source != senders_.end(), "got a frame from outside the script");
    if (source == senders_.end()) return;
    const HostedIdentity& sender = identities_[source->second.name];
    require(sender.is_removed.IsPossible(false, start, end), "got a frame of someone who was removed");
    require(start < source->second.expulsion_time,
            "got a frame of a session from before a removal or an end");
    require(sender.is_waiting.IsPossible(false, start, end), "got a frame of someone who waits");
    require(sender.is_demoted.IsPossible(false, start, end), "got a frame of someone without can_publish");
    require(sender.is_hidden.IsPossible(false, start, end), "got a frame of someone who is hidden");
    const std::set<int> sender_calls = sender.ListPossibleCalls(start, end);
    require(std::ranges::any_of(viewer.ListPossibleCalls(start, end),
                                [&](int call_index) { return sender_calls.contains(call_index); }),
            "got a frame from another call");
  }

  // A message was sent at some time since its connection's join.
  void CheckMessage(const ScriptClientRecord& client, const CallMessageRecord& message) {
    const ConnectionRecord& connection = client.history.connections[message.connection_index];
    const RunTime start = connection.attempt_time;
    // A readmission or a reopening does not revive an earlier session.
    const RunTime session_start = session_start_times_.at(&connection);
    const auto require = [&](bool holds, std::string_view problem) {
      Require(holds, message.time, client.identity, problem);
    };
    if (message.type == "error") {
      require(
          message.detail.empty() ||
              (message.detail == "removed" &&
               identities_[client.identity].is_removed.IsPossible(true, session_start, message.time)) ||
              (message.detail == "call_ended" && is_ended_.IsPossible(true, session_start, message.time)) ||
              (message.detail == "call_locked" && is_locked_.IsPossible(true, start, message.time)) ||
              (message.detail == "call_full" && is_limited_.IsPossible(true, start, message.time)),
          "was refused without a cause as " + message.detail);
    } else if (message.type != "joined" && message.type != "moved") {
      require(identities_[client.identity].is_waiting.IsPossible(false, start, message.time),
              "got the message " + message.type + " in the waiting room");
    }
  }

  // Whether its last join with a token was answered, and no join of an earlier client can be committed after
  // it.
  static bool HasOwnSession(const HostedIdentity& identity) {
    bool has_session = false;
    bool has_unanswered_join = false;
    bool has_rival = false;
    for (const ClientHistory* client : identity.clients) {
      const auto is_join = [](const ConnectionRecord& connection) {
        return connection.join_send_time && !connection.is_resume;
      };
      const auto is_resume = [](const ConnectionRecord& connection) { return connection.is_resume; };
      if (std::ranges::any_of(client->connections, is_join) ||
          std::ranges::none_of(client->connections, is_resume)) {
        has_session = false;
        has_rival = has_unanswered_join;
      }
      for (const ConnectionRecord& connection : client->connections) {
        has_session |= connection.joined_time.has_value();
        has_unanswered_join |= is_join(connection) && !connection.joined_time && !connection.error_time;
      }
    }
    return has_session && !has_rival;
  }

  // Of the first keyframe that was captured after `request_time`, and was delivered after `min_time`.
  void MeasureFirstFrame(const std::string& name, RunTime request_time, RunTime min_time,
                         LatencyFindings& latency) {
    const std::vector<ReceivedFrameRecord>& frames = identities_[name].clients.back()->received_frames;
    const auto frame = std::ranges::find_if(frames, [&](const ReceivedFrameRecord& candidate) {
      return candidate.is_keyframe && candidate.capture_time > request_time &&
             candidate.delivery_time > min_time;
    });
    Require(frame != frames.end(), request_time, name, "got no video after a promotion or a move");
    if (frame != frames.end())
      latency.AddSample(frame->delivery_time - request_time, request_time,
                        [&] { return "identity=" + name; });
  }

  const HostScript& script_;
  const HostScriptHistory& history_;
  RunFindings& findings_;
  std::map<std::string, HostedIdentity> identities_;
  std::map<ParticipantId, Sender> senders_;
  std::map<const ConnectionRecord*, RunTime> expulsion_times_;
  std::map<const ConnectionRecord*, RunTime> session_start_times_;
  FlagHistory is_ended_;
  FlagHistory has_waiting_room_;
  FlagHistory is_locked_;
  FlagHistory is_limited_;
  // The main call, as of the last event.
  size_t limit_ = 0;
  bool is_locked_in_events_ = false;
  bool has_waiting_room_in_events_ = false;
  bool has_meeting_ = false;
  bool can_have_unreported_end_ = true;  // Since the last `call.updated`.
  std::set<std::string> open_names_;
  std::map<std::string, WallTime> leave_times_;  // Of the leaves that allow a reload.
  std::string replaced_name_;
};

}  // namespace

void CheckHostScripts(const RunHistory& history, RunFindings& findings) {
  for (size_t index = 0; index < history.host_scripts.size(); ++index) {
    const HostScript& script = history.plan.workload.host_scripts.at(index);
    HostScriptCheck check(script, history.host_scripts[index], findings);
    check.CheckClients();
    check.CheckFinalListings(history.plan.workload.duration);
    if (script.is_measured) check.MeasureChanges();
    std::set<std::string> event_ids;
    for (const WebhookRequestRecord& request : history.webhooks) {
      const Status status = ReadJson(request.body, [&](const json::value& body) {
        for (const json::value& event : GetArray(body, "events")) {
          if (GetString(event, "call_id") == script.call_id &&
              event_ids.insert(GetString(event, "id")).second)
            check.CheckEvent(event, request.time);
        }
      });
      findings.hosting.CheckFact(status.IsOk(), request.time, [&] { return status.GetError().message; });
    }
  }
}

}  // namespace ronde::tools
