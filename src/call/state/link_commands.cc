// Carries a main call's removals and withdrawals to the breakouts in which an identity has rights that no
// move has given it: a token of that breakout, a prepared grant, or a moderator's request in flight.

#include <fmt/format.h>

#include "base/hash.h"
#include "call/state/breakout_commands.h"
#include "call/state/head_retention.h"
#include "call/state/transition.h"

namespace ronde {
namespace {

// A link lasts this much longer than its `ttl`, so that it is written again at most that often.
constexpr TimeDelta kLinkRenewalInterval = 1h;
// Bounds the settings, and the commits of one removal.
constexpr size_t kMaxLinkCount = 2000;
// Of all links together. Each of these callers costs a write of the settings.
constexpr size_t kMaxPinCallerCount = 256;

uint64_t GetFilterBit(const std::string& identity) {
  return uint64_t{1} << ComputeHash(AsBytes(identity)) % 64;
}

size_t CountPinCallers(const CallSettings& settings) {
  size_t caller_count = 0;
  for (const auto& [breakout_id, link] : settings.breakout_links) caller_count += link.pin_callers.size();
  return caller_count;
}

void AddPinCaller(WallTime now, const std::string& identity, BreakoutLink& link, CallSettings& settings) {
  for (auto& [breakout_id, other_link] : settings.breakout_links) {
    std::erase_if(other_link.pin_callers, [&](const auto& entry) { return entry.second <= now; });
    if (other_link.overflow_expiry_time <= now) other_link.overflow_expiry_time = {};
  }
  if (CountPinCallers(settings) < kMaxPinCallerCount) {
    link.pin_callers[identity] = link.expiry_time;
  } else {
    link.overflow_expiry_time = link.expiry_time;
  }
}

// Whether `link` already has everything that `command` would add for `identity`.
bool IsLinked(const Transition& transition, const BreakoutLink& link, const std::string& identity,
              const ChangeSettings& command) {
  const WallTime expiry_time = transition.now + command.ttl;
  if ((link.identity_filter & GetFilterBit(identity)) == 0 || link.expiry_time < expiry_time) return false;
  return !command.has_breakout_pin || link.pin_callers.contains(identity) ||
         link.overflow_expiry_time >= expiry_time;
}

// Its restrictions stand until a grant of the main call lifts them. No grant is stored, since that would
// outlast the link.
void ApplyPermissions(Transition& transition, const PermissionChange& change, AccessOverride& entry) {
  const PermissionChange restrictions = SelectRestrictions(change);
  MainCallUpdate main_update = entry.main_update.value_or(MainCallUpdate());
  const auto select_lifted = [&](Permissions granted) { return granted - (granted - main_update.mask); };
  entry.permissions = {entry.permissions.added - select_lifted(change.removed - restrictions.removed),
                       entry.permissions.removed - select_lifted(change.added - restrictions.added)};
  if (restrictions.IsEmpty()) return;
  entry.permissions.AppendChange(restrictions);
  if (main_update.mask.IsEmpty()) main_update.commit_sequence = transition.TakeSequence();
  main_update.mask = main_update.mask | restrictions.added | restrictions.removed;
  entry.main_update = main_update;
}

}  // namespace

Status AddLink(Transition& transition, const std::string& identity, const ChangeSettings& command,
               CallSettings& settings) {
  std::erase_if(settings.breakout_links,
                [&](const auto& entry) { return entry.second.expiry_time <= transition.now; });
  BreakoutLink& link = settings.breakout_links[command.linked_breakout_id];
  if (settings.breakout_links.size() > kMaxLinkCount) {
    return Error{ErrorCode::kResourceExhausted,
                 fmt::format("call_id={} already has {} breakouts with their own tokens or grants",
                             command.call_id, kMaxLinkCount)};
  }
  link.identity_filter |= GetFilterBit(identity);
  link.expiry_time = std::max(link.expiry_time, transition.now + command.ttl + kLinkRenewalInterval);
  if (command.has_breakout_pin) AddPinCaller(transition.now, identity, link, settings);
  // A link prolongs no other setting. `ExpireSettings` retains it.
  settings.expiry_time = settings.expiry_time.value_or(transition.now + kMinSettingsTtl);
  transition.head.expiry_time = std::max(transition.head.expiry_time, *settings.expiry_time);
  return kOk;
}

Status ApplyLink(Transition& transition, const ChangeSettings& command) {
  const CallRecord& record = transition.record;
  const std::string& identity =
      command.moderator_id ? record.FindSession(*command.moderator_id)->identity : command.identity;
  CommandResult& result = transition.changes.result;
  result.link_sequence = transition.head.sequence;
  if (command.moderator_id) result.moderator_identity = identity;
  if (record.settings.removals.contains(identity)) result.eviction = DepartureReason::kRemoved;
  // Linking a removed identity too lets its readmission reach the breakout.
  if (const auto link = record.settings.breakout_links.find(command.linked_breakout_id);
      link != record.settings.breakout_links.end() && IsLinked(transition, link->second, identity, command))
    return kOk;
  CallSettings settings = transition.CopySettings();
  if (Status status = AddLink(transition, identity, command, settings); !status) return status;
  StoreSettings(transition, std::move(settings));
  return kOk;
}

bool HasBreakoutPin(const CallSettings& settings, const std::string& identity) {
  return std::ranges::any_of(settings.breakout_links,
                             [&](const auto& entry) { return entry.second.pin_callers.contains(identity); });
}

std::optional<ChangeSettings> CreateInheritCommand(const CallSettings& main_settings,
                                                   const std::string& identity) {
  const auto entry = main_settings.overrides.find(identity);
  if (entry == main_settings.overrides.end()) return std::nullopt;
  const BreakoutUpdate update{.identity = identity,
                              .sequence = ToInteger(main_settings.version),
                              .permissions = SelectRestrictions(entry->second.permissions),
                              .is_linked = true};
  if (update.permissions.IsEmpty()) return std::nullopt;
  return ChangeSettings{.action = SettingsAction::kUpdateBreakout,
                        .ttl = kMinSettingsTtl,
                        .breakout_updates = {update},
                        .precedes_join = true};
}

std::vector<BreakoutUpdate> ListLinkUpdates(const CallSettings& settings, const ChangeSettings& command) {
  using enum SettingsAction;
  const PermissionChange& named = command.access.permissions;
  const bool is_update =
      command.action == kUpdateParticipant && (!named.IsEmpty() || command.access.is_waiting == true);
  if (settings.breakout_links.empty() ||
      (!is_update && command.action != kRemove && command.action != kReadmit))
    return {};
  // The main call has ignored the change, or has only linked its breakout.
  if (const auto move = settings.moves.find(command.identity);
      command.is_relayed && (move == settings.moves.end() || (is_update && !move->second.IsOutstanding() &&
                                                              SelectRestrictions(named).IsEmpty())))
    return {};
  const bool is_removed = settings.removals.contains(command.identity);
  BreakoutUpdate update{.identity = command.identity,
                        .sequence = ToInteger(settings.version),
                        .is_readmission = command.action == kReadmit && !is_removed,
                        .is_linked = true,
                        .is_removal = is_removed};
  // An update replaces the earlier ones that it overtakes, so it has each restriction.
  if (const auto entry = settings.overrides.find(command.identity); entry != settings.overrides.end()) {
    const PermissionChange& current = entry->second.permissions;
    update.permissions = {current.added - (current.added - named.added),
                          current.removed - (current.removed - named.removed)};
    update.permissions.AppendChange(SelectRestrictions(current));
  }
  std::vector<BreakoutUpdate> updates;
  for (const auto& [breakout_id, link] : settings.breakout_links) {
    if ((link.identity_filter & GetFilterBit(command.identity)) == 0 ||
        breakout_id == command.relay_source_id)
      continue;
    update.breakout_id = breakout_id;
    update.may_have_breakout_pin =
        link.pin_callers.contains(command.identity) || link.overflow_expiry_time != WallTime();
    updates.push_back(update);
  }
  return updates;
}

void ApplyLinkUpdate(Transition& transition, const BreakoutUpdate& update, CallSettings& settings) {
  AccessOverride& entry = settings.overrides[update.identity];
  if (entry.link_sequence >= update.sequence) return;
  entry.link_sequence = update.sequence;
  if (!entry.main_update || entry.main_update->sequence < update.sequence)
    ApplyPermissions(transition, update.permissions, entry);
  if (update.is_readmission && settings.removals.erase(update.identity) > 0)
    settings.min_session_numbers[update.identity] = transition.TakeSequence();
  if (update.is_removal)
    return RemoveIdentity(transition, update.identity, update.may_have_breakout_pin, settings);
  // The update for a visitor has reported the change.
  const auto is_reported = [&](const CallEvent& event) { return event.identity == update.identity; };
  if (std::ranges::none_of(transition.changes.events, is_reported))
    AddAccessEvent(transition, update.identity, settings);
}

// The breakout's own decisions take precedence: a withdrawal that follows its grant arrives through the link.
Status InheritRestrictions(Transition& transition, const ChangeSettings& command) {
  CallSettings settings = transition.record.settings;
  for (const BreakoutUpdate& update : command.breakout_updates) {
    AccessOverride& entry = settings.overrides[update.identity];
    if (entry.link_sequence >= update.sequence ||
        (entry.main_update && entry.main_update->sequence >= update.sequence))
      continue;
    const Permissions decided = entry.permissions.added | entry.permissions.removed;
    ApplyPermissions(transition, {update.permissions.added - decided, update.permissions.removed - decided},
                     entry);
  }
  if (settings == transition.record.settings) return kOk;
  settings.expiry_time =
      std::max(settings.expiry_time.value_or(transition.now), transition.now + command.ttl);
  transition.head.expiry_time = std::max(transition.head.expiry_time, *settings.expiry_time);
  StoreSettings(transition, std::move(settings));
  return kOk;
}

Status CheckLinkedModerator(const CallSettings& settings, const ChangeSettings& command) {
  const auto entry = settings.overrides.find(command.moderator_identity);
  if (entry == settings.overrides.end() || entry->second.link_sequence <= command.link_sequence) return kOk;
  return Error{ErrorCode::kPermissionDenied,
               fmt::format("the main call has changed the rights of identity={:?} since the request",
                           command.moderator_identity)};
}

}  // namespace ronde
