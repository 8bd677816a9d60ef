#include "gateway/api/settings_request.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

TEST(SettingsRequestTest, RemovalAndReadmissionBeforeTheMergeOfARestoreEndTheSession) {
  const auto apply_action = [](CallSettings& settings, SettingsAction action, uint32_t generation,
                               TimeDelta time) {
    const SettingsRequest request{.action = action, .identity = "alice", .ttl = 1h};
    ASSERT_TRUE(request.ApplyTo(settings, WallTime(time)));
    settings.MarkChanged(generation, WallTime(time));
  };
  CallSettings restored;
  apply_action(restored, SettingsAction::kRemove, 0, 10s);
  CallSettings copy = restored;
  apply_action(copy, SettingsAction::kReadmit, 0, 20s);
  apply_action(restored, SettingsAction::kRemove, 1, 40s);
  apply_action(restored, SettingsAction::kReadmit, 1, 41s);
  ASSERT_TRUE(restored.MergeCopy(copy));
  EXPECT_TRUE(
      restored.FindEviction({.identity = "alice", .join_time = WallTime(25s)}, WallTime(50s)).has_value());
}

}  // namespace
}  // namespace ronde
