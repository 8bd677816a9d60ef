#include "call/controller/settings_history.h"

#include <algorithm>

namespace ronde {
namespace {

// The patch of an edge that lags by more is hardly smaller than the settings.
constexpr size_t kMaxSize = 2048;

}  // namespace

void SettingsHistory::AddVersion(const CallSettings& previous, const CallSettings& current) {
  if (!AreSettingsLarge(current)) {
    *this = {};
    return;
  }
  steps_.push_back({previous.version, ListChangedIdentities(previous, current)});
  for (size_ += 1 + steps_.back().identities.size(); size_ > kMaxSize; steps_.pop_front())
    size_ -= 1 + steps_.front().identities.size();
}

std::optional<SettingsPatch> SettingsHistory::CreatePatch(Epoch base_version,
                                                          const CallSettings& current) const {
  // A version between two steps can differ from both.
  auto step = std::ranges::lower_bound(steps_, base_version, {}, &Step::base_version);
  if (step == steps_.end() || step->base_version != base_version) return std::nullopt;
  SettingsPatch patch{base_version};
  for (; step != steps_.end(); ++step)
    patch.identities.insert(step->identities.begin(), step->identities.end());
  patch.excerpt = CreateExcerpt(current, patch.identities);
  return patch;
}

}  // namespace ronde
