// Backlogs that are too large to be caused by scripted clients, so the tests write the outbox.

#include <fmt/format.h>

#include "call/state/call_keys.h"
#include "recording/catalog/catalog_format.h"
#include "recording/model/recording_id.h"
#include "testing/known_issue.h"
#include "testing/simulated_io/seed_count_test_support.h"
#include "tests/integration/api/api_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using ::testing::IsEmpty;

class WebhookBacklogTest : public ApiTest {
 protected:
  explicit WebhookBacklogTest(uint64_t seed = 1, int node_count = kNodeCount)
      : ApiTest(seed, /*encoder_slots=*/24, WorkloadCluster().burn_ns_per_pixel, node_count),
        node_count_(node_count) {
    get_receiver_status_ = [] { return 503; };
  }

  // The events of a call have consecutive participant IDs.
  void AddEntry(const CallId& call_id, int event_count, TimeDelta age = {}) {
    OutboxEntry entry;
    uint64_t& number = event_counts_[call_id];
    for (int index = 0; index < event_count; ++index) {
      ++number;
      entry.events.push_back({.type = CallEventType::kParticipantJoined,
                              .number = number,
                              .time = client_host_.GetWallTime() - age,
                              .participant_id = ParticipantId{number},
                              .identity = std::string(identity_size_, 'a')});
    }
    ASSERT_TRUE(world_.GetMetadataService().ApplyTransaction(
        {.writes = {{GetOutboxKey(call_id, number), OutboxFormat::Encode(entry)}}}));
  }
  // Returns calls of one shard.
  static std::vector<CallId> ListCalls(size_t count) {
    std::vector<CallId> call_ids;
    for (int index = 0; call_ids.size() < count; ++index) {
      const CallId call_id = fmt::format("call-{}", index);
      if (GetOutboxPrefix(call_id).starts_with(GetOutboxShardPrefix(0))) call_ids.push_back(call_id);
    }
    return call_ids;
  }
  std::vector<MetadataEntry> ReadOutbox() {
    return world_.GetMetadataService().ReadRange({std::string(kOutboxPrefix), true});
  }
  size_t MeasureOutbox() {
    size_t size = 0;
    for (const MetadataEntry& entry : ReadOutbox()) size += entry.key.size() + entry.value.size();
    return size;
  }
  uint64_t SumCounters(std::string_view name) const {
    uint64_t sum = 0;
    for (int index = 0; index < node_count_; ++index) {
      const auto& values = cluster_.GetNodeCounters(index).GetValues();
      if (const auto value = values.find(name); value != values.end()) sum += value->second;
    }
    return sum;
  }
  json::value GetPendingCount() {
    return RequestJson("GET", "/v1/cluster").at_pointer("/load/pending_webhook_count");
  }
  int CountDisksWithPages() {
    int disk_count = 0;
    for (int index = 0; index < node_count_; ++index) {
      disk_count +=
          std::ranges::any_of(cluster_.GetNodeHost(index).GetDisk().TakeSnapshot(),
                              [](const auto& file) { return file.first.starts_with(kArchiveCallId); });
    }
    return disk_count;
  }
  void AdvanceClusterClock(TimeDelta duration) {
    for (int index = 0; index < 5; ++index)
      world_.FindHost(*SocketAddress::Parse(fmt::format("10.0.0.{}:1", index + 2)))->StepWallClock(duration);
    world_.RunFor(60s);
  }
  void DeliverBacklog() {
    get_receiver_status_ = [] { return 200; };
    world_.RunFor(70s);
  }
  // Each event has arrived in order, or an `events.lost` has in its place. Nothing of them is stored any
  // more.
  void ExpectEveryEvent(uint64_t expected_lost_count = 0) {
    std::map<CallId, uint64_t> actual_counts;
    uint64_t lost_count = 0;
    for (const json::value& event : events_) {
      uint64_t& count = actual_counts[CallId(event.at("call_id").as_string())];
      if (event.at("type") == "events.lost") {
        count += event.at("lost_count").to_number<uint64_t>();
        lost_count += event.at("lost_count").to_number<uint64_t>();
      } else {
        ASSERT_EQ(event.at("participant_id"), ++count) << event;
      }
    }
    EXPECT_EQ(actual_counts, event_counts_);
    EXPECT_EQ(lost_count, expected_lost_count);
    EXPECT_EQ(SumCounters("webhook_events_lost"), expected_lost_count);
    EXPECT_THAT(ReadOutbox(), IsEmpty());
    EXPECT_EQ(GetPendingCount(), 0);
  }

  const int node_count_;
  std::map<CallId, uint64_t> event_counts_;
  size_t identity_size_ = 100;
};

TEST_F(WebhookBacklogTest, LeavesEtcdAndOutlastsAllNodesAndTwoDisks) {
  const std::vector<CallId> call_ids = ListCalls(20);
  for (int index = 0; index < 1000; ++index) {
    AddEntry(call_ids[index % 20], index % 20 == 0 ? 130 : 3);
    world_.RunFor(10ms);
  }
  world_.RunFor(3s);
  EXPECT_GT(SumCounters("webhook_pages_written"), 4);
  EXPECT_LT(MeasureOutbox(), 130 << 10);
  EXPECT_EQ(GetPendingCount(), 50 * 130 + 950 * 3);
  for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
  for (int index = 0; index < kNodeCount; ++index)
    ASSERT_TRUE(cluster_.RestartNode(index, index < 2 ? EventDisk::kEmpty : EventDisk::kKept));
  world_.RunFor(5s);
  EXPECT_EQ(GetPendingCount(), 50 * 130 + 950 * 3);
  DeliverBacklog();
  ExpectEveryEvent();
  EXPECT_EQ(repeated_event_count_, 0);
}

TEST_F(WebhookBacklogTest, ReportsTheEventsOfALostPage) {
  const std::vector<CallId> call_ids = ListCalls(3);
  for (int index = 0; index < 30; ++index) AddEntry(call_ids[index % 3], 50 + index);
  world_.RunFor(3s);
  for (const CallId& call_id : call_ids) AddEntry(call_id, 2);
  RestartAllNodes(EventDisk::kEmpty);
  world_.RunFor(10s);
  RestartAllNodes(EventDisk::kKept);
  DeliverBacklog();
  const uint64_t lost_count = SumCounters("webhook_events_lost");
  EXPECT_GT(lost_count, 0);
  ExpectEveryEvent(lost_count);
}

TEST_F(WebhookBacklogTest, KnownIssueReportsEachCallOfALostPage) {
  const std::vector<CallId> call_ids = ListCalls(400);
  for (const CallId& call_id : call_ids) AddEntry(call_id, 3);
  world_.RunFor(3s);
  RestartAllNodes(EventDisk::kEmpty);
  DeliverBacklog();
  ASSERT_GT(SumCounters("webhook_events_lost"), 0);
  std::set<CallId> reported_ids;
  for (const json::value& event : events_) reported_ids.emplace(event.at("call_id").as_string());
  ASSERT_GT(reported_ids.size(), 100);
  ExpectKnownIssue("OPEN-10", reported_ids.size() == call_ids.size());
}

TEST_F(WebhookBacklogTest, DeliveredPageIsDeletedOnceNoValidBackupListsIt) {
  for (int index = 0; index < 20; ++index) AddEntry("call", 100);
  world_.RunFor(3s);
  DeliverBacklog();
  AdvanceClusterClock(kMaxBackupAge - 1h);
  EXPECT_EQ(CountDisksWithPages(), 3);
  AdvanceClusterClock(1h);
  EXPECT_EQ(CountDisksWithPages(), 0);
}

TEST_F(WebhookBacklogTest, ExceedsAMessageInEtcdWhileTooFewNodesCanStoreAPage) {
  for (const int index : {2, 3, 4}) cluster_.KillNode(index);
  identity_size_ = 10'000;
  for (int index = 0; index < 100; ++index) AddEntry("call", 10);
  for (const int index : {0, 1}) ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kKept));
  world_.RunFor(10s);
  ASSERT_GT(MeasureOutbox(), 8 << 20);
  DeliverBacklog();
  ExpectEveryEvent();
}

TEST_F(WebhookBacklogTest, PagesOfABackupAreDeliveredAfterItsRestore) {
  for (int index = 0; index < 20; ++index) AddEntry("call", 100);
  world_.RunFor(3s);
  ASSERT_EQ(SumCounters("webhook_pages_written"), 1);
  cluster_.RestoreBackup(world_.GetMetadataService().TakeSnapshot());
  world_.RunFor(10s);
  CompleteCatalog();
  DeliverBacklog();
  ExpectEveryEvent();
}

TEST_F(WebhookBacklogTest, PageThatWasDeliveredSinceTheBackupIsNotLostInItsRestore) {
  for (int index = 0; index < 20; ++index) AddEntry("call", 100);
  world_.RunFor(3s);
  const auto snapshot = world_.GetMetadataService().TakeSnapshot();
  DeliverBacklog();
  ExpectEveryEvent();
  cluster_.RestoreBackup(snapshot);
  world_.RunFor(10s);
  CompleteCatalog();
  DeliverBacklog();
  ExpectEveryEvent();
  EXPECT_EQ(repeated_event_count_, 2000);
}

TEST_F(WebhookBacklogTest, PageThatWasRewrittenSinceTheBackupKeepsItsWaitingEventsInItsRestore) {
  for (int index = 0; index < 20; ++index) AddEntry("call", 100);
  world_.RunFor(3s);
  const auto snapshot = world_.GetMetadataService().TakeSnapshot();
  get_receiver_status_ = [this] { return events_.size() < 500 ? 200 : 503; };
  world_.RunFor(60s);
  ASSERT_EQ(SumCounters("webhook_pages_written"), 2);
  ASSERT_LT(events_.size(), 2000);
  cluster_.RestoreBackup(snapshot);
  world_.RunFor(10s);
  CompleteCatalog();
  DeliverBacklog();
  ExpectEveryEvent();
}

TEST_F(WebhookBacklogTest, CallWithUnreadableEntryBlocksNoOtherOfItsPage) {
  const std::vector<CallId> call_ids = ListCalls(2);
  ASSERT_TRUE(
      world_.GetMetadataService().ApplyTransaction({.writes = {{GetOutboxKey(call_ids[0], 0), "\x7f"}}}));
  for (int index = 0; index < 30; ++index) AddEntry(call_ids[index % 2], 100);
  world_.RunFor(3s);
  ASSERT_EQ(SumCounters("webhook_pages_written"), 1);
  DeliverBacklog();
  world_.RunFor(30s);
  // The page no longer has the delivered events.
  RestartAllNodes(EventDisk::kKept);
  world_.RunFor(5s);
  EXPECT_EQ(events_.size(), 1500);
  EXPECT_EQ(repeated_event_count_, 0);
  EXPECT_EQ(GetPendingCount(), 1501);
}

TEST_F(WebhookBacklogTest, QueueIsReplacedByItsCountAfterADay) {
  for (int index = 0; index < 20; ++index) AddEntry("old", 100, 24h - 10s);
  AddEntry("recent", 1, 23h);
  world_.RunFor(15s);
  ASSERT_EQ(SumCounters("webhook_pages_written"), 1);
  EXPECT_EQ(ReadOutbox().size(), 2);
  AddEntry("old", 5);
  RestartAllNodes(EventDisk::kEmpty);
  DeliverBacklog();
  ExpectEveryEvent(/*expected_lost_count=*/2000);
}

TEST_F(WebhookBacklogTest, UnreadablePageDelaysOnlyItsOwnTenant) {
  const std::string prefix = GetOutboxPrefix("globex~call").substr(0, GetOutboxShardPrefix(0).size());
  const RecordingId page_id = CreateRecordingId(CallId(kArchiveCallId), client_host_.GetWallTime(), 1);
  ASSERT_TRUE(world_.GetMetadataService().ApplyTransaction({.writes = {{prefix + '~' + page_id, "7 acme"}}}));
  for (int index = 0; index < 20; ++index) AddEntry("globex~call", 100);
  world_.RunFor(3s);
  ASSERT_EQ(SumCounters("webhook_pages_written"), 1);
  DeliverBacklog();
  EXPECT_EQ(events_.size(), 2000);
  EXPECT_EQ(GetPendingCount(), 7);
  // The delivered page is deleted.
  EXPECT_EQ(ReadOutbox().size(), 1);
}

// With one node less, the cluster watches 16 shards at a time.
class LargerWebhookBacklogTest : public WebhookBacklogTest {
 protected:
  LargerWebhookBacklogTest() : WebhookBacklogTest(/*seed=*/1, /*node_count=*/17) {}
};

TEST_F(LargerWebhookBacklogTest, BacklogThatNoDiskAcceptsStaysWithinItsNodesShareOfEtcd) {
  for (int index = 0; index < node_count_; ++index) ASSERT_TRUE(cluster_.SetNodeDiskFull(index, true));
  identity_size_ = 10'000;
  const auto add_megabytes = [this](int count) {
    for (int index = 0; index < 10 * count; ++index) {
      AddEntry("call", 10);
      world_.RunFor(20ms);
    }
    world_.RunFor(30s);
  };
  // A node has about 15 shards.
  add_megabytes(15);
  EXPECT_EQ(SumCounters("webhook_events_lost"), 0);
  add_megabytes(40);
  EXPECT_LT(MeasureOutbox(), 30 << 20);
  DeliverBacklog();
  ExpectEveryEvent(SumCounters("webhook_events_lost"));
}

TEST_F(LargerWebhookBacklogTest, DrainAndRestartRepeatNoEvent) {
  get_receiver_status_ = [] { return 200; };
  for (int index = 0; index < 1000; ++index) {
    AddEntry(fmt::format("call-{}", index % 300), 1);
    if (index == 200) cluster_.DrainNode(16);
    if (index == 700) std::ignore = cluster_.RestartNode(16, EventDisk::kKept);
    world_.RunFor(5ms);
  }
  world_.RunFor(2s);
  ExpectEveryEvent();
  EXPECT_EQ(repeated_event_count_, 0);
}

class WebhookBacklogFaultTest : public WebhookBacklogTest, public testing::WithParamInterface<int> {
 protected:
  WebhookBacklogFaultTest() : WebhookBacklogTest(GetParam()) {}

  int Draw(int count) { return static_cast<int>(client_host_.GenerateRandom() % count); }
};

// Nodes crash, pause and are cut off while pages are written, delivered and replaced.
TEST_P(WebhookBacklogFaultTest, EveryEventArrivesInOrder) {
  const std::vector<CallId> call_ids = ListCalls(6);
  world_.GetMetadataService().SetUnknownOutcomeProbability(0.05);
  for (int round = 0; round < 10; ++round) {
    const bool is_receiver_down = Draw(3) != 0;
    get_receiver_status_ = [=, this] {
      return is_receiver_down ? 503 : std::array{200, 200, 503, 0}[Draw(4)];
    };
    for (int count = 0; count < 20; ++count) AddEntry(call_ids[Draw(6)], 1 + Draw(60));
    world_.RunFor(Draw(1500) * 1ms);
    const int node_index = Draw(kNodeCount);
    const int kind = Draw(3);
    if (kind == 0) cluster_.KillNode(node_index);
    if (kind == 1) cluster_.SetNodePaused(node_index, true);
    if (kind == 2) std::ignore = cluster_.SetNodePartition(node_index, true, true);
    world_.RunFor(Draw(3000) * 1ms);
    if (kind == 0) std::ignore = cluster_.RestartNode(node_index, EventDisk::kKept);
    if (kind == 1) cluster_.SetNodePaused(node_index, false);
    if (kind == 2) std::ignore = cluster_.SetNodePartition(node_index, false, false);
  }
  world_.GetMetadataService().SetUnknownOutcomeProbability(0);
  DeliverBacklog();
  EXPECT_GT(SumCounters("webhook_pages_written"), 0);
  ExpectEveryEvent();
}

INSTANTIATE_TEST_SUITE_P(Seeds, WebhookBacklogFaultTest, testing::Range(1, simulation::GetSeedCount(4) + 1));

}  // namespace
}  // namespace ronde::tools
