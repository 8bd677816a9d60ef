#pragma once

// Parts of a call's settings, so that a change costs its own size and not that of the settings. Each map of
// `CallSettings` with a string key is divided by that key, the identity. The other fields are always
// included.

#include "call/protocol/call_settings.h"

namespace ronde {

// Turns the settings of `base_version` into those of `excerpt.version`.
struct SettingsPatch {
  Epoch base_version{};
  // Their entries are replaced with those of `excerpt`, or erased.
  std::set<std::string> identities;
  CallSettings excerpt;

  void ApplyTo(CallSettings& settings) const;
  bool operator==(const SettingsPatch&) const = default;
  RONDE_SERIALIZE(base_version, identities, excerpt)
};

// Returns `settings` without the entries of other identities.
CallSettings CreateExcerpt(const CallSettings& settings, const std::set<std::string>& identities);
std::set<std::string> ListChangedIdentities(const CallSettings& previous, const CallSettings& current);
// Whether a part is worth sending or storing instead. Its cost does not depend on the size of `settings`.
bool AreSettingsLarge(const CallSettings& settings);

}  // namespace ronde
