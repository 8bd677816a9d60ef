// Moderation, the layout, and a call's creation and end.

#include <fmt/format.h>

#include <algorithm>

#include "base/serialization.h"
#include "call/protocol/pin_identity.h"
#include "call/state/apply_command.h"
#include "call/state/breakout_commands.h"
#include "call/state/head_retention.h"
#include "call/state/transition.h"

namespace ronde {
namespace {

// A removal or a link outlasts the settings in steps of the shortest `ttl`, so that it prolongs no later
// change.
constexpr TimeDelta kRemovalExtension = kMinSettingsTtl;

// Readmissions share the capacity of the removals, and the oldest is dropped first.
void LimitReadmissions(CallSettings& settings) {
  auto& numbers = settings.min_session_numbers;
  while (!numbers.empty() && numbers.size() + settings.removals.size() > kMaxRestrictedIdentityCount)
    numbers.erase(std::ranges::min_element(numbers, {}, [](const auto& entry) { return entry.second; }));
}

Status CheckRestrictionCount(const CallRecord& record, const ChangeSettings& command,
                             const CallSettings& settings) {
  const bool is_mute = command.action == SettingsAction::kMute;
  const auto get_count = [is_mute](const CallSettings& version) {
    return is_mute ? version.muted_kinds_by_identity.size() : version.removals.size();
  };
  if (get_count(settings) <= std::max(kMaxRestrictedIdentityCount, get_count(record.settings)) ||
      (record.FindSession(command.identity) != nullptr && Serialize(settings).size() <= kMaxSettingsSize))
    return kOk;
  return Error{ErrorCode::kResourceExhausted,
               fmt::format("the call already has {} {} identities", get_count(record.settings),
                           is_mute ? "muted" : "removed")};
}

void SetLayout(Transition& transition, const ChangeSettings& command, CallSettings& settings) {
  const CallSettings& previous = transition.record.settings;
  if (!command.keeps_layout) settings.layout = command.layout;
  if (command.pinned_identities) settings.pinned_identities = *command.pinned_identities;
  if (settings.layout == previous.layout && settings.pinned_identities == previous.pinned_identities) return;
  CallEvent& event = transition.AddEvent(CallEventType::kLayoutChanged);
  event.layout = settings.layout;
  event.pinned_identities = settings.pinned_identities;
}

Removal CreateRemoval(Transition& transition, const std::string& identity, bool may_have_own_pin) {
  const uint64_t sequence = transition.TakeSequence();
  if (const SessionRecord* session = transition.record.FindSession(identity))
    return {sequence, session->credentials};
  const std::map<std::string, Move>& moves = transition.record.settings.moves;
  if (const auto move = moves.find(identity);
      move != moves.end() && move->second.credentials && move->second.IsOutstanding())
    return {sequence, *move->second.credentials};
  const JoinCredentials& all = transition.head.credentials;
  if (!ParsePinIdentity(identity)) return {sequence, {all.expiry_time}};
  const size_t used_pin_count = may_have_own_pin ? all.pin_hashes.size() : 0;
  return {sequence, {.pin_expiry_time = all.pin_expiry_time}, static_cast<uint32_t>(used_pin_count)};
}

}  // namespace

void StoreSettings(Transition& transition, CallSettings settings) {
  transition.head.settings_version = settings.version = Epoch{transition.TakeSequence()};
  transition.changes.settings = std::move(settings);
}

void RemoveIdentity(Transition& transition, const std::string& identity, bool may_have_own_pin,
                    CallSettings& settings) {
  settings.removals.try_emplace(identity, CreateRemoval(transition, identity, may_have_own_pin));
  const SessionRecord* session = transition.record.FindSession(identity);
  if (session != nullptr && !transition.changes.sessions.contains(session->id))
    CloseSession(transition, *session, DepartureReason::kRemoved, transition.now);
}

bool IsPinRemoved(const CallRecord& record, const JoinCredentials& credentials) {
  const std::vector<uint64_t>& used_hashes = record.head.credentials.pin_hashes;
  return std::ranges::any_of(credentials.pin_hashes, [&](uint64_t hash) {
    const size_t index = std::ranges::find(used_hashes, hash) - used_hashes.begin();
    return std::ranges::any_of(record.settings.removals, [&](const auto& entry) {
      const Removal& removal = entry.second;
      return index < removal.used_pin_count || removal.used_pin_count == JoinCredentials::kMaxPinHashCount ||
             std::ranges::count(removal.credentials.pin_hashes, hash) > 0;
    });
  });
}

void EndCall(Transition& transition, CallSettings& settings) {
  CallHead& head = transition.head;
  settings.end_time = settings.end_time.value_or(transition.now);
  settings.creation_time.reset();
  settings.muted_kinds_by_identity.clear();
  settings.pinned_identities.clear();
  EndHostControls(settings);
  head.recent_leavers.clear();
  head.end_sequence = settings.min_session_number = transition.TakeSequence();
  head.stop_request_time = transition.now;
  EndCallRecording(transition);
}

Status Apply(Transition& transition, const ChangeSettings& command) {
  if (command.is_relayed) {
    Result<std::optional<ChangeSettings>> own_change = FilterRelayedChange(transition.record, command);
    if (!own_change) return own_change.GetError();
    // A grant that stays in the breakout must end with a later withdrawal.
    const PermissionChange& permissions = command.access.permissions;
    if (SelectRestrictions(permissions) != permissions &&
        (!*own_change || (*own_change)->access.permissions != permissions)) {
      if (!*own_change) {
        *own_change = ChangeSettings{.action = SettingsAction::kUpdateCall,
                                     .identity = command.identity,
                                     .ttl = command.ttl,
                                     .call_id = command.call_id};
      }
      (*own_change)->linked_breakout_id = command.relay_source_id;
    }
    return *own_change ? Apply(transition, **own_change) : kOk;
  }
  if (Status status = command.moderator_id ? CheckModerator(transition.record, *command.moderator_id) : kOk;
      !status)
    return status;
  if (command.precedes_join) return InheritRestrictions(transition, command);
  const bool is_link = !command.linked_breakout_id.empty();
  if (is_link && command.action == SettingsAction::kUpdateCall) return ApplyLink(transition, command);
  if (Status status =
          command.link_sequence != 0 ? CheckLinkedModerator(transition.record.settings, command) : kOk;
      !status)
    return status;
  if (command.moderator_id && IsBreakout(command.call_id))
    transition.changes.result.moderator_identity =
        transition.record.FindSession(*command.moderator_id)->identity;
  const WallTime now = transition.now;
  CallHead& head = transition.head;
  CallSettings settings = transition.CopySettings();
  settings.expiry_time = std::max(settings.expiry_time.value_or(now), now + command.ttl);
  head.expiry_time = std::max(head.expiry_time, *settings.expiry_time);
  const SessionRecord* session = transition.record.FindSession(command.identity);
  transition.changes.result.was_connected = command.identity.empty()
                                                ? transition.record.GetOpenSessionCount() > 0
                                                : session != nullptr && !session->timeout;
  if (command.is_disconnected) transition.changes.result.was_connected = false;
  auto& muted_kinds = settings.muted_kinds_by_identity;
  switch (command.action) {
    case SettingsAction::kCreate:
      settings.end_time.reset();
      settings.creation_time = settings.creation_time.value_or(now);
      UpdateEntryPolicy(transition, command.entry_policy, settings);
      break;
    case SettingsAction::kUpdateCall:
      UpdateEntryPolicy(transition, command.entry_policy, settings);
      break;
    case SettingsAction::kUpdateParticipant:
      UpdateParticipant(transition, command.identity, command.access, settings);
      break;
    case SettingsAction::kAdmitAll:
      AdmitAll(transition, settings);
      break;
    case SettingsAction::kMove:
      if (Status status = MoveParticipants(transition, command, settings); !status) return status;
      break;
    case SettingsAction::kEnd:
      EndCall(transition, settings);
      break;
    case SettingsAction::kUpdateBreakout:
      UpdateBreakout(transition, command, settings);
      break;
    case SettingsAction::kConfirmMoves:
      ConfirmMoves(transition, command, settings);
      break;
    case SettingsAction::kSetLayout:
      SetLayout(transition, command, settings);
      break;
    case SettingsAction::kRemove:
      RemoveIdentity(transition, command.identity, !HasBreakoutPin(settings, command.identity), settings);
      break;
    case SettingsAction::kReadmit:
      if (settings.removals.erase(command.identity) > 0)
        settings.min_session_numbers[command.identity] = transition.TakeSequence();
      break;
    case SettingsAction::kMute:
      if (command.is_muted) {
        muted_kinds[command.identity].insert(command.kind);
      } else {
        muted_kinds[command.identity].erase(command.kind);
        if (muted_kinds[command.identity].empty()) muted_kinds.erase(command.identity);
      }
      break;
  }
  MarkPendingMoves(transition, command, settings);
  if (Status status = is_link ? AddLink(transition, command.identity, command, settings) : kOk; !status)
    return status;
  LimitReadmissions(settings);
  // The main call's limit bounds its updates, which a breakout must not refuse.
  if (Status status = LimitHostControls(transition, settings);
      !status && command.action != SettingsAction::kUpdateBreakout)
    return status;
  if (Status status = CheckRestrictionCount(transition.record, command, settings); !status) return status;
  if (Status status = ApplyWaitingChanges(transition, command.identity, settings); !status) return status;
  if (head.recording && head.recording->exclusion)
    settings.exclusion_sequence = head.recording->exclusion->sequence;
  StoreSettings(transition, std::move(settings));
  return kOk;
}

Status Apply(Transition& transition, const ExpireSettings& /*command*/) {
  const std::optional<WallTime>& expiry_time = transition.record.settings.expiry_time;
  if (!expiry_time || *expiry_time > transition.now) return kOk;
  CallSettings settings;
  // No session and no token may outlast a host's decision.
  const CallSettings& previous = transition.record.settings;
  if ((previous.entry_policy != EntryPolicy() || previous.admission_sequence != 0 ||
       !previous.overrides.empty()) &&
      (!transition.record.GetSessions().empty() ||
       transition.head.credentials.expiry_time > transition.now)) {
    settings.entry_policy = previous.entry_policy;
    settings.admission_sequence = previous.admission_sequence;
    settings.overrides = previous.overrides;
    settings.expiry_time = transition.now + kRemovalExtension;
  }
  for (const auto& [breakout_id, link] : previous.breakout_links) {
    if (link.expiry_time <= transition.now) continue;
    settings.breakout_links.emplace(breakout_id, link);
    settings.expiry_time = transition.now + kRemovalExtension;
  }
  for (const auto& [identity, removal] : transition.record.settings.removals) {
    const WallTime end_time = std::max(removal.credentials.expiry_time, removal.credentials.pin_expiry_time);
    if (end_time <= transition.now) continue;
    settings.removals.emplace(identity, removal);
    settings.expiry_time =
        std::min(settings.expiry_time.value_or(transition.now + kRemovalExtension), end_time);
  }
  transition.head.expiry_time =
      std::max(transition.head.expiry_time, settings.expiry_time.value_or(transition.now));
  StoreSettings(transition, std::move(settings));
  return kOk;
}

}  // namespace ronde
