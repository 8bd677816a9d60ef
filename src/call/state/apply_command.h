#pragma once

#include "base/result.h"
#include "call/protocol/preview_messages.h"
#include "call/state/call_changes.h"
#include "call/state/call_commands.h"

namespace ronde {

// Of the removed identities, and of the muted ones. An identity with a session can be added beyond it.
inline constexpr size_t kMaxRestrictedIdentityCount = 1000;
// Of the encoded settings with such identities, in bytes. etcd accepts requests of 1.5 MiB.
inline constexpr size_t kMaxSettingsSize = 1 << 20;
// Of the overrides and the moves, in bytes.
inline constexpr size_t kMaxHostControlSize = 256 << 10;
// A repeat of a command is recognised for this long. The controller refuses a request that is older.
inline constexpr TimeDelta kResultRetention = 10s;
// Of the refusal of an admission, which can be repeated once the controller has stopped that stream.
inline constexpr std::string_view kStreamedMeetingOverMessage =
    "the live stream of the previous meeting is still connected";

// The call's state machine. It is pure, and its cost does not depend on the number of sessions. A command
// without an effect returns the head unchanged. If `spare_settings` has a value, that equals the record's
// settings, and the command may take it instead of copying them.
Result<CallChanges> ApplyCommand(const CallRecord& record, const CallCommand& command, WallTime now,
                                 std::optional<CallSettings>* spare_settings = nullptr);

// Applies the rules of a join without its effects.
EntryForecast ForecastEntry(const CallRecord& record, const Participant& participant, WallTime now);

}  // namespace ronde
