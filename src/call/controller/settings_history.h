#pragma once

#include <deque>

#include "call/protocol/settings_patch.h"

namespace ronde {

// Remembers which identities the last versions of a call's settings have changed.
class SettingsHistory {
 public:
  // `previous` is the `current` of the last call.
  void AddVersion(const CallSettings& previous, const CallSettings& current);
  // Returns nothing if `current` is small, or if `base_version` is unknown or forgotten.
  std::optional<SettingsPatch> CreatePatch(Epoch base_version, const CallSettings& current) const;

 private:
  struct Step {
    Epoch base_version{};
    std::set<std::string> identities;
  };

  std::deque<Step> steps_;
  size_t size_ = 0;  // Of the steps and their identities.
};

}  // namespace ronde
