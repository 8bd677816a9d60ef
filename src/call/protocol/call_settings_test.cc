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

// Merges `copy`, changed at 20 s, into settings that were restored as of 10 s and changed at 40 s.
CallSettings MergeAfterRestore(CallSettings settings, CallSettings copy) {
  copy.expiry_time = WallTime(1h);
  copy.MarkChanged(0, WallTime(20s));
  settings.MarkChanged(0, WallTime(10s));
  settings.MarkChanged(1, WallTime(40s));
  EXPECT_TRUE(settings.MergeCopy(copy));
  return settings;
}

TEST(CallSettingsTest, MergeKeepsTheFirstCreationAfterTheLastEnd) {
  const CallSettings copy{.creation_time = WallTime(20s), .end_time = WallTime(10s)};
  CallSettings settings{.creation_time = WallTime(40s), .end_time = WallTime(10s)};
  const Participant guest{.join_time = WallTime(25s)};
  EXPECT_FALSE(MergeAfterRestore(settings, copy).FindEviction(guest, WallTime(50s)));
  settings.repeated_end_time = WallTime(30s);
  EXPECT_TRUE(MergeAfterRestore(settings, copy).FindEviction(guest, WallTime(50s)));
}

TEST(CallSettingsTest, MergeKeepsAnEndOfACallThatHadEndedInTheBackup) {
  EXPECT_TRUE(
      MergeAfterRestore({.has_ended = true, .end_time = WallTime(10s), .repeated_end_time = WallTime(40s)},
                        {.creation_time = WallTime(20s), .end_time = WallTime(10s)})
          .has_ended);
}

TEST(CallSettingsTest, MergeIgnoresOnlyARepeatedReadmission) {
  const auto merge_times = [](TimeDelta own_time, TimeDelta copy_time) {
    return MergeAfterRestore({.readmission_times = {{"alice", WallTime(own_time)}}},
                             {.readmission_times = {{"alice", WallTime(copy_time)}}})
        .readmission_times.at("alice");
  };
  EXPECT_EQ(merge_times(40s, 20s), WallTime(20s));
  EXPECT_EQ(merge_times(10s, 20s), WallTime(20s));
  EXPECT_EQ(merge_times(40s, 10s), WallTime(40s));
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
