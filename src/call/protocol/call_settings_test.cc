#include "call/protocol/call_settings.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

TEST(CallSettingsTest, RemovalOfBackendIdentityWithPinPrefixRefusesNoOther) {
  CallSettings settings{.expiry_time = WallTime(1h), .removed_identities = {"sip-101"}};
  settings.pin_removal_times["sip-101"] = WallTime();
  for (const std::string identity : {"sip-101", "sip-0101", "sip-262245"}) {
    const Participant participant{.id = ParticipantId{7}, .identity = identity};
    EXPECT_EQ(settings.FindEviction(participant, WallTime(1s)).has_value(), identity == "sip-101")
        << identity;
  }
}

}  // namespace
}  // namespace ronde
