#pragma once

// The part of a workload that exercises a host's controls: one call with its breakouts.

#include <array>
#include <string>
#include <vector>

#include "base/serializable.h"
#include "base/units.h"

namespace ronde {
class TomlReader;
}

namespace ronde::tools {

enum class HostAction : uint8_t {
  // Of an identity's client.
  kJoin,   // With a token of the main call. It replaces the identity's client, as a reload does.
  kWatch,  // Likewise, without a camera.
  kLeave,
  kResume,  // A new client continues the session on another node.
  // API requests about an identity.
  kDemote,
  kPromote,
  kHide,
  kShow,
  kBlock,  // can_subscribe
  kUnblock,
  kSendToWaitingRoom,
  kAdmit,
  kMove,
  // API requests about the main call.
  kOpenWaitingRoom,
  kLock,
  kUnlock,
  kLimit,  // To `HostScript::kParticipantLimit`.
  kUnlimit,
  kEnd,
  kReopen,
  kRecord,
  kStream,
  // Further API requests about an identity.
  kRemove,
  kReadmit,
  kRecall,
  kDrop,  // The identity's client ends without a leave.
};

inline constexpr std::array<std::string_view, 26> kHostActionNames = {"join",
                                                                      "watch",
                                                                      "leave",
                                                                      "resume",
                                                                      "demote",
                                                                      "promote",
                                                                      "hide",
                                                                      "show",
                                                                      "block",
                                                                      "unblock",
                                                                      "send_to_waiting_room",
                                                                      "admit",
                                                                      "move",
                                                                      "open_waiting_room",
                                                                      "lock",
                                                                      "unlock",
                                                                      "limit",
                                                                      "unlimit",
                                                                      "end",
                                                                      "reopen",
                                                                      "record",
                                                                      "stream",
                                                                      "remove",
                                                                      "readmit",
                                                                      "recall",
                                                                      "drop"};

inline std::string_view GetName(HostAction action) {
  return kHostActionNames.at(static_cast<size_t>(action));
}
constexpr bool HasIdentity(HostAction action) {
  return action <= HostAction::kMove || action >= HostAction::kRemove;
}
// Whether the action brings its identity, or with kEnd everybody, back to the main call.
constexpr bool IsRecall(HostAction action) {
  using enum HostAction;
  return action == kRecall || action == kRemove || action == kSendToWaitingRoom || action == kEnd;
}

struct HostStep {
  TimeDelta time{};
  HostAction action{};
  // Of kMove: the index of each identity's destination. Otherwise zero.
  std::vector<std::pair<std::string, int>> subjects;
  // A restriction goes to the breakout that its identity is in, if any, instead of the main call.
  bool is_in_breakout = false;

  RONDE_SERIALIZE(time, action, subjects, is_in_breakout)
};

// A step does not wait for the previous one, except that a move or a readmission needs a known location.
struct HostScript {
  static constexpr size_t kParticipantLimit = 2;

  std::string call_id;
  int breakout_count = 0;
  // Each promotion and move must lead to video, whose delay the report has.
  bool is_measured = false;
  std::vector<HostStep> steps;

  // Index 0 is the main call.
  std::string GetCallId(int index) const;
  RONDE_SERIALIZE(call_id, breakout_count, is_measured, steps)
};

// Reports errors through `table`.
HostScript ReadHostScript(TomlReader& table, TimeDelta run_duration);

}  // namespace ronde::tools
