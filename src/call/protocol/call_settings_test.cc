#include "call/protocol/call_settings.h"

#include <gtest/gtest.h>

#include "call/protocol/meeting_note.h"
#include "call/protocol/pin_identity.h"

namespace ronde {
namespace {

TEST(CallSettingsTest, RecreatedCallRefusesAJoinThatWasConcurrentWithItsEnd) {
  CallSettings settings{
      .expiry_time = WallTime(1h), .creation_time = WallTime(20s), .end_time = WallTime(10s)};
  const Participant guest{.join_time = WallTime(10'005ms)};
  EXPECT_EQ(settings.FindEviction(guest, WallTime(30s)), DepartureReason::kCallEnded);
  EXPECT_FALSE(settings.FindEviction({.join_time = WallTime(20s)}, WallTime(30s)));
  settings.end_time.reset();
  EXPECT_FALSE(settings.FindEviction(guest, WallTime(30s)));
}

TEST(CallSettingsTest, RemovalOfBackendIdentityWithPinPrefixRefusesNoOther) {
  CallSettings settings{.expiry_time = WallTime(1h), .removed_identities = {"sip-101"}};
  settings.pin_removal_times["sip-101"] = WallTime();
  for (const std::string identity : {"sip-101", "sip-0101", "sip-262245"}) {
    const Participant participant{.id = ParticipantId{7}, .identity = identity};
    EXPECT_EQ(settings.FindEviction(participant, WallTime(1s)).has_value(), identity == "sip-101")
        << identity;
  }
}

TEST(CallSettingsTest, RedialOfRemovedRoomIsNoMeeting) {
  const auto create_identity = [](uint64_t random_id) {
    return FormatPinIdentity(CreatePinParticipantId(ParticipantId{random_id << 32}, "caller"));
  };
  CallSettings settings{.expiry_time = WallTime(1h), .removed_identities = {create_identity(1)}};
  settings.pin_removal_times[create_identity(1)] = WallTime();
  MeetingNote note;
  note.unadmitted_identities = {create_identity(2)};
  EXPECT_TRUE(note.IsRefused(settings, WallTime(1s)));
}

}  // namespace
}  // namespace ronde
