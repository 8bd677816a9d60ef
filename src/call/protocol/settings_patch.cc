#include "call/protocol/settings_patch.h"

#include "base/serialization.h"

namespace ronde {
namespace {

constexpr size_t kMaxSmallSize = 2048;
// So many entries exceed `kMaxSmallSize`, or nearly so.
constexpr size_t kMaxSmallEntryCount = 128;

template <typename T>
constexpr bool kIsIdentityMap = false;
template <typename Value>
constexpr bool kIsIdentityMap<std::map<std::string, Value>> = true;

// Calls `visit` with each field of `first` and the same field of `second`.
template <typename Settings, typename Visitor>
void VisitFieldPairs(const CallSettings& first, Settings& second, const Visitor& visit) {
  first.VisitFields([&](const auto&... first_fields) {
    second.VisitFields([&](auto&... second_fields) { (visit(first_fields, second_fields), ...); });
  });
  visit(first.unknown_fields, second.unknown_fields);
}

void CopyFields(const CallSettings& source, const std::set<std::string>& identities, CallSettings& target) {
  VisitFieldPairs(source, target, [&]<typename Field>(const Field& source_field, Field& target_field) {
    if constexpr (kIsIdentityMap<Field>) {
      for (const std::string& identity : identities) {
        target_field.erase(identity);
        if (const auto entry = source_field.find(identity); entry != source_field.end())
          target_field.insert(*entry);
      }
    } else {
      target_field = source_field;
    }
  });
}

}  // namespace

void SettingsPatch::ApplyTo(CallSettings& settings) const { CopyFields(excerpt, identities, settings); }

CallSettings CreateExcerpt(const CallSettings& settings, const std::set<std::string>& identities) {
  CallSettings excerpt;
  CopyFields(settings, identities, excerpt);
  return excerpt;
}

std::set<std::string> ListChangedIdentities(const CallSettings& previous, const CallSettings& current) {
  std::set<std::string> identities;
  VisitFieldPairs(previous, current, [&]<typename Field>(const Field& first, const Field& second) {
    if constexpr (kIsIdentityMap<Field>) {
      for (auto left = first.begin(), right = second.begin(); left != first.end() || right != second.end();) {
        if (left != first.end() && right != second.end() && left->first == right->first) {
          if (left->second != right->second) identities.insert(left->first);
          ++left;
          ++right;
        } else if (right == second.end() || (left != first.end() && left->first < right->first)) {
          identities.insert((left++)->first);
        } else {
          identities.insert((right++)->first);
        }
      }
    }
  });
  return identities;
}

bool AreSettingsLarge(const CallSettings& settings) {
  size_t entry_count = 0;
  VisitFieldPairs(settings, settings, [&]<typename Field>(const Field& field, const Field&) {
    if constexpr (kIsIdentityMap<Field>) entry_count += field.size();
  });
  return entry_count > kMaxSmallEntryCount || Serialize(settings).size() > kMaxSmallSize;
}

}  // namespace ronde
