#include "call/controller/roster.h"

#include <gmock/gmock.h>

#include <numeric>

#include "media/policy/source_test_support.h"

namespace ronde {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr NodeIdentity kFirstEdge{NodeId{0}, Incarnation{1}};
constexpr NodeIdentity kSecondEdge{NodeId{1}, Incarnation{2}};
constexpr Timestamp kNow(1h);

Participant CreateParticipant(uint64_t id, NodeIdentity edge_node, uint32_t generation = 1) {
  return {ParticipantId{id},        generation, edge_node, std::to_string(id), "", WallTime(id * 1s), true,
          {CreateBrowserCamera(id)}};
}

std::vector<uint64_t> ListPublisherIds(const Roster& roster) {
  CallState state;
  roster.FillState(state);
  std::vector<uint64_t> ids;
  ids.reserve(state.publishers.size());
  for (const Participant& publisher : state.publishers) ids.push_back(ToInteger(publisher.id));
  return ids;
}

TEST(RosterTest, ResumesRestoreTheSpeakerOrderInAnyOrder) {
  std::array participants = {CreateParticipant(1, kFirstEdge), CreateParticipant(2, kFirstEdge),
                             CreateParticipant(3, kFirstEdge)};
  participants[1].turn_time = WallTime(20s);
  participants[2].turn_time = WallTime(10s);
  do {
    Roster roster;
    roster.ApplyReport(kFirstEdge, participants, kNow);
    EXPECT_THAT(ListPublisherIds(roster), ElementsAre(2, 3, 1));
    // The clock has stepped back, and the edge repeats its report.
    roster.SetActiveSpeaker(ParticipantId{1}, WallTime(5s));
    roster.ApplyReport(kFirstEdge, participants, kNow);
    EXPECT_THAT(ListPublisherIds(roster), ElementsAre(1, 2, 3));
  } while (std::ranges::next_permutation(participants, {}, &Participant::id).found);
}

TEST(RosterTest, DiallingRoomIsUnlistedUntilItsCommitInACallWithAnEntryPolicy) {
  CallSettings settings;
  settings.entry_policy.is_locked = true;
  Roster roster;
  roster.ApplySettings(settings);
  Participant room = CreateParticipant(1, kFirstEdge);
  room.is_dialling = true;
  roster.ApplyReport(kFirstEdge, std::vector{room}, kNow);
  EXPECT_EQ(roster.GetListedCount(), 0U);
  room.is_dialling = false;
  roster.ApplyReport(kFirstEdge, std::vector{room}, kNow);
  EXPECT_EQ(roster.GetListedCount(), 1U);
}

TEST(RosterTest, NewJoinOfAnIdentityKeepsItsSpeakerRank) {
  Roster roster;
  roster.ApplyReport(kFirstEdge,
                     std::vector{CreateParticipant(1, kFirstEdge), CreateParticipant(2, kFirstEdge)}, kNow);
  roster.SetActiveSpeaker(ParticipantId{2}, {});
  Participant successor = CreateParticipant(3, kSecondEdge);
  successor.identity = "2";
  roster.ApplyReport(kSecondEdge, std::vector{successor}, kNow);
  EXPECT_THAT(ListPublisherIds(roster), ElementsAre(3, 1));
}

TEST(RosterTest, RedialAfterTheLossOfItsEdgeKeepsItsSpeakerRank) {
  Roster roster;
  roster.ApplyReport(kFirstEdge, std::vector{CreateParticipant(1, kFirstEdge)}, kNow);
  roster.ApplyReport(kSecondEdge, std::vector{CreateParticipant(2, kSecondEdge)}, kNow);
  roster.SetActiveSpeaker(ParticipantId{2}, {});
  roster.RemoveEdge(kSecondEdge, kNow);
  Participant successor = CreateParticipant(3, kFirstEdge);
  successor.identity = "2";
  roster.ApplyReport(kFirstEdge, std::vector{CreateParticipant(1, kFirstEdge), successor}, kNow + 20s);
  EXPECT_THAT(ListPublisherIds(roster), ElementsAre(3, 1));
}

TEST(RosterTest, RedialKeepsTheSpeakerRankOfAnAdoptedState) {
  CallState state;
  state.publishers = {CreateParticipant(2, kSecondEdge)};
  state.publishers[0].turn_time = WallTime(10s);
  Roster roster;
  roster.AdoptState(state, [](NodeIdentity) { return true; });
  Participant successor = CreateParticipant(3, kFirstEdge);
  successor.identity = "2";
  roster.ApplyReport(kFirstEdge, std::vector{CreateParticipant(1, kFirstEdge), successor}, kNow);
  EXPECT_THAT(ListPublisherIds(roster), ElementsAre(3, 1));
}

TEST(RosterTest, ListsEarliestParticipantsPublishersAndActiveSpeakerOnlyOnRequest) {
  std::vector<Participant> report;
  for (uint64_t id = 1; id <= 200; ++id) {
    report.push_back(CreateParticipant(id, kFirstEdge));
    if (id != 2 && id != 150) report.back().sources.clear();
  }
  Roster roster;
  CallState state;
  roster.ApplyReport(kFirstEdge, report, kNow);
  roster.SetActiveSpeaker(ParticipantId{170}, {});
  roster.FillState(state);
  EXPECT_FALSE(state.attendees);

  report.back().needs_participant_list = true;
  roster.ApplyReport(kFirstEdge, report, kNow);
  roster.FillState(state);
  std::vector<uint64_t> expected_ids(kMaxListedParticipants);
  std::iota(expected_ids.begin(), expected_ids.end(), 1);
  expected_ids.insert(expected_ids.end(), {150, 170});
  std::vector<uint64_t> actual_ids;
  for (const Participant* participant : state.ListParticipants())
    actual_ids.push_back(ToInteger(participant->id));
  EXPECT_EQ(actual_ids, expected_ids);

  Roster successor;
  successor.AdoptState(state, [](NodeIdentity) { return false; });
  EXPECT_EQ(successor.GetParticipantCount(), expected_ids.size());
}

TEST(RosterTest, ResumedParticipantSupersedesReportOfOldEdge) {
  Roster roster;
  const std::vector old_report = {CreateParticipant(1, kFirstEdge)};
  roster.ApplyReport(kFirstEdge, old_report, kNow);
  EXPECT_THAT(roster.ApplyReport(kSecondEdge, std::vector{CreateParticipant(1, kSecondEdge, 2)}, kNow),
              IsEmpty());
  EXPECT_THAT(roster.ApplyReport(kFirstEdge, old_report, kNow), ElementsAre(Pair(ParticipantId{1}, 1)));
  roster.RemoveEdge(kFirstEdge, kNow);
  EXPECT_EQ(roster.GetParticipantCount(), 1);

  roster.ApplyReport(kSecondEdge, {}, kNow);
  roster.ApplyReport(kFirstEdge, old_report, kNow);
  EXPECT_EQ(roster.GetParticipantCount(), 0);
}

TEST(RosterTest, StateFollowsParticipantWhoMovesMutesAndLeaves) {
  Roster roster;
  CallState state;
  Participant moving = CreateParticipant(1, kFirstEdge);
  moving.needs_participant_list = true;
  roster.ApplyReport(kFirstEdge, std::vector{moving, CreateParticipant(2, kFirstEdge)}, kNow);
  moving.edge_node = kSecondEdge;
  moving.generation = 2;
  roster.ApplyReport(kSecondEdge, std::vector{moving}, kNow);
  roster.FillState(state);
  EXPECT_THAT(state.audio_nodes, ElementsAre(kFirstEdge, kSecondEdge));

  roster.RemoveEdge(kFirstEdge, kNow);
  EXPECT_THAT(ListPublisherIds(roster), ElementsAre(1));
  moving.has_microphone = false;
  moving.sources.clear();
  roster.ApplyReport(kSecondEdge, std::vector{moving}, kNow);
  roster.FillState(state);
  EXPECT_THAT(state.audio_nodes, IsEmpty());
  EXPECT_THAT(state.publishers, IsEmpty());
  EXPECT_EQ(state.attendees, std::vector{moving});

  roster.RemoveEdge(kSecondEdge, kNow);
  roster.FillState(state);
  EXPECT_FALSE(state.attendees);
  EXPECT_EQ(roster.FindEarliestParticipant(), nullptr);
}

TEST(RosterTest, ListsRejoinedIdentityOnce) {
  Roster roster;
  const std::vector old_report = {CreateParticipant(1, kFirstEdge)};
  Participant rejoined = CreateParticipant(2, kSecondEdge);
  rejoined.identity = old_report.front().identity;
  roster.ApplyReport(kFirstEdge, old_report, kNow);
  roster.ApplyReport(kSecondEdge, std::vector{rejoined}, kNow);
  EXPECT_THAT(roster.ApplyReport(kFirstEdge, old_report, kNow), ElementsAre(Pair(ParticipantId{1}, 1)));
  EXPECT_THAT(ListPublisherIds(roster), ElementsAre(2));
}

TEST(RosterTest, KeepsLaterJoinOfIdentityWhenEarlierOneIsReportedLast) {
  Roster roster;
  Participant abandoned = CreateParticipant(1, kFirstEdge);
  abandoned.session_number = 1;
  Participant rejoined = CreateParticipant(2, kSecondEdge);
  rejoined.identity = abandoned.identity;
  rejoined.session_number = 2;
  roster.ApplyReport(kSecondEdge, std::vector{rejoined}, kNow);
  EXPECT_THAT(roster.ApplyReport(kFirstEdge, std::vector{abandoned}, kNow),
              ElementsAre(Pair(ParticipantId{1}, 1)));
  EXPECT_THAT(ListPublisherIds(roster), ElementsAre(2));
}

TEST(RosterTest, SuccessorKeepsSpeakerOrderAndTrustsReportsOverAdoptedState) {
  Roster predecessor;
  predecessor.ApplyReport(
      kFirstEdge, std::vector{CreateParticipant(1, kFirstEdge), CreateParticipant(2, kFirstEdge)}, kNow);
  predecessor.ApplyReport(kSecondEdge, std::vector{CreateParticipant(3, kSecondEdge)}, kNow);
  predecessor.SetActiveSpeaker(ParticipantId{3}, {});
  predecessor.SetActiveSpeaker(ParticipantId{2}, {});
  CallState state;
  predecessor.FillState(state);

  Roster successor;
  successor.ApplyReport(kFirstEdge, std::vector{CreateParticipant(2, kFirstEdge)}, kNow);
  successor.AdoptState(state, [](NodeIdentity node) { return node == kFirstEdge; });
  EXPECT_THAT(ListPublisherIds(successor), ElementsAre(2, 3));
}

TEST(RosterTest, AdoptsOrderAndActiveSpeakerFromNewestState) {
  Roster predecessor;
  predecessor.ApplyReport(
      kFirstEdge, std::vector{CreateParticipant(1, kFirstEdge), CreateParticipant(2, kFirstEdge)}, kNow);
  std::array<CallState, 2> states;
  for (const uint64_t speaker_id : {1, 2}) {
    predecessor.SetActiveSpeaker(ParticipantId{speaker_id}, {});
    predecessor.FillState(states[speaker_id - 1]);
  }
  for (const size_t first_index : {0, 1}) {
    Roster successor;
    for (const size_t index : {first_index, 1 - first_index})
      successor.AdoptState(states[index], [](NodeIdentity) { return false; });
    EXPECT_THAT(ListPublisherIds(successor), ElementsAre(2, 1));
  }
}

TEST(RosterTest, ListsNoVoiceForAdoptedSpeakerWhoHasLeft) {
  Roster roster;
  roster.AdoptState({.active_speaker = ParticipantId{1}}, [](NodeIdentity) { return true; });
  EXPECT_TRUE(roster.ListVoices().empty());
}

TEST(RosterTest, AnnouncesBoundedPublishersIncludingScreenSharer) {
  std::vector<Participant> participants;
  for (uint64_t id = 1; id <= 100; ++id) participants.push_back(CreateParticipant(id, kFirstEdge));
  participants.back().sources.push_back(CreateScreenShare(100));
  Roster roster;
  roster.ApplyReport(kFirstEdge, participants, kNow);
  roster.SetActiveSpeaker(ParticipantId{70}, {});
  const std::vector<uint64_t> ids = ListPublisherIds(roster);
  EXPECT_EQ(ids.size(), kMaxAnnouncedPublishers);
  EXPECT_EQ(ids.front(), 70);
  EXPECT_EQ(ids.back(), 100);
  EXPECT_EQ(roster.ListParticipants(95, 100).size(), 5);
  // A leave between two pages skips nobody.
  const std::vector<Participant> listed = roster.ListParticipants(0, 100);
  roster.RemoveParticipant(listed[49].id, {});
  EXPECT_EQ(roster.ListParticipants(50, 100, listed[49].id).at(0).id, listed[50].id);
}

}  // namespace
}  // namespace ronde
