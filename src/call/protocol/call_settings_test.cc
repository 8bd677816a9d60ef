#include "call/protocol/call_settings.h"

#include <gtest/gtest.h>

#include "call/protocol/pin_identity.h"

namespace ronde {
namespace {

Participant CreatePinCaller(uint64_t random_id, uint64_t session_number) {
  const ParticipantId id = CreatePinParticipantId(ParticipantId{random_id << 40}, /*caller_hash=*/7);
  return {.id = id, .identity = FormatPinIdentity(id), .session_number = session_number};
}

TEST(CallSettingsTest, RecreatedCallRefusesTheSessionsFromBeforeItsEnd) {
  const CallSettings settings{.version = Epoch{30}, .min_session_number = 20};
  EXPECT_EQ(settings.FindEviction({.identity = "a", .session_number = 19}), DepartureReason::kCallEnded);
  EXPECT_FALSE(settings.FindEviction({.identity = "a", .session_number = 21}));
  EXPECT_FALSE(settings.FindEviction({.identity = "a"}));
}

TEST(CallSettingsTest, OutdatedSettingsDoNotEvictALaterSession) {
  const CallSettings settings{.version = Epoch{30}, .removals = {{"a", {29}}}};
  EXPECT_EQ(settings.FindEviction({.identity = "a", .session_number = 10}), DepartureReason::kRemoved);
  EXPECT_EQ(settings.FindEviction({.identity = "a"}), DepartureReason::kRemoved);
  EXPECT_FALSE(settings.FindEviction({.identity = "a", .session_number = 40}));
}

TEST(CallSettingsTest, RemovalOfAPinCallerRefusesOnlyItsLaterCalls) {
  const CallSettings settings{.version = Epoch{30}, .removals = {{CreatePinCaller(1, 10).identity, {29}}}};
  EXPECT_EQ(settings.FindEviction(CreatePinCaller(2, 0)), DepartureReason::kRemoved);
  EXPECT_FALSE(settings.FindEviction(CreatePinCaller(3, 11)));
}

TEST(CallSettingsTest, RemovalOfBackendIdentityWithPinPrefixRefusesNoOther) {
  const CallSettings settings{.version = Epoch{30}, .removals = {{CreatePinCaller(1, 10).identity, {29}}}};
  EXPECT_FALSE(settings.FindEviction({.id = ParticipantId{7}, .identity = CreatePinCaller(2, 0).identity}));
}

}  // namespace
}  // namespace ronde
