#include "cluster/overload/overload_control.h"

#include <gmock/gmock.h>

#include <cmath>

#include "testing/fake_cluster/fake_cluster.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

// A node whose usage follows its clients with the delay of their handshakes, and falls with shedding.
class OverloadControlTest : public testing::Test {
 protected:
  ResourceUsage MeasureUsage() {
    weights_.push_back(static_cast<double>(clients_.size()));
    const double weight = weights_[weights_.size() - std::min<size_t>(weights_.size(), 5)];
    const double demand = weight * (control_ ? std::pow(0.6, control_->GetSheddingDepth()) : 1);
    const auto bytes = static_cast<uint64_t>(demand * bytes_per_client_);
    const auto link_bytes = static_cast<uint64_t>(link_rate_.GetBytesIn(OverloadControl::kSampleInterval));
    ResourceUsage usage{.packet_path_load = std::min(demand * client_cost_, 1.0),
                        .queue_delay = demand * client_cost_ > 1 ? 400ms : 1ms,
                        .encoder_load = encoder_load_,
                        .link = {.sent_bytes = bytes}};
    if (encoder_core_share_ > 0) {
      usage.encoder_core_share = encoder_core_share_;
      usage.packet_path_core_share = usage.packet_path_load;
      usage.encoder_load = encoder_core_share_ / (1 - usage.packet_path_load);
    }
    if (bytes >= link_bytes) usage.link = {bytes, OverloadControl::kSampleInterval, bytes};
    if (bytes < link_bytes && 2 * bytes > link_bytes) usage.link = {bytes, 10ms, link_bytes / 10};
    if (stalled_sample_count_ == 0) return usage;
    --stalled_sample_count_;
    return {.packet_path_load = 1, .queue_delay = stall_queue_delay_};
  }

  void Start(size_t zone_count = 3) {
    cluster_.emplace(world_, zone_count);
    simulation::FakeNode& node = cluster_->GetNode(0);
    control_.emplace(
        OverloadControl::Config{.measure_usage = [this] { return MeasureUsage(); },
                                .is_network_congested = [this] { return is_network_congested_; },
                                .count_skipped_pictures = [this] { return skipped_picture_count_; },
                                .max_starting_rendition_count = max_starting_rendition_count_},
        node.host, *node.membership, node.counters);
  }

  // Offers `count` clients every 100 ms. The other nodes are as full as this one.
  void OfferClients(ClientPriority priority, int count, TimeDelta duration) {
    simulation::FakeMembership& membership = *cluster_->GetNode(0).membership;
    for (TimeDelta time{}; time < duration; time += 100ms) {
      for (int index = 0; index < count; ++index) {
        // Each call has six clients, which arrive together.
        const CallId call_id = std::to_string(clients_.size() / 6);
        const ClientPriority client_priority =
            clients_.size() % 6 == 0 ? priority : std::max(priority, ClientPriority::kJoin);
        if (control_->AdmitClient(client_priority, call_id))
          clients_.push_back(control_->AddClient(client_priority, call_id, 1));
      }
      world_.RunFor(100ms);
      for (uint32_t index = 1; index < cluster_->GetNodeCount(); ++index)
        membership.SetLoad(NodeId{index}, membership.GetLoad(NodeId{0}));
    }
  }

  simulation::SimulatedWorld world_;
  std::optional<simulation::FakeCluster> cluster_;
  double client_cost_ = 1.0 / 600;
  double bytes_per_client_ = 20'000;
  double encoder_load_ = 0;
  double encoder_core_share_ = 0;  // If set, the encoders share one core with the packet path.
  DataRate link_rate_ = DataRate::FromKbps(10'000'000);
  int stalled_sample_count_ = 0;
  int max_starting_rendition_count_ = std::numeric_limits<int>::max();
  TimeDelta stall_queue_delay_ = 400ms;
  bool is_network_congested_ = false;
  uint64_t skipped_picture_count_ = 0;
  std::vector<double> weights_;
  std::optional<OverloadControl> control_;
  std::vector<Registration> clients_;
};

TEST_F(OverloadControlTest, RefusesJoinsOnCongestedNetworkAndShedsIfThatLasts) {
  Start();
  OfferClients(ClientPriority::kNewCall, 6, 1s);
  is_network_congested_ = true;
  world_.RunFor(1500ms);
  const Status refusal = control_->AdmitClient(ClientPriority::kJoin, "call");
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.GetError().message, testing::HasSubstr("network"));
  EXPECT_TRUE(control_->HasRoomFor(ClientPriority::kResume));
  EXPECT_EQ(control_->GetSheddingDepth(), 0);
  world_.RunFor(7s);
  EXPECT_EQ(control_->GetSheddingDepth(), LoadShedder::kMaxDepth);
  TimeDelta max_retry_delay{};
  for (int index = 0; index < 20; ++index) {
    const Status status = control_->AdmitClient(ClientPriority::kNewCall, std::to_string(index));
    max_retry_delay = std::max(max_retry_delay, status.GetError().retry_after);
  }
  EXPECT_GT(max_retry_delay, 20s);

  is_network_congested_ = false;
  world_.RunFor(3s);
  EXPECT_GT(control_->GetSheddingDepth(), 3);
  world_.RunFor(10s);
  EXPECT_EQ(control_->GetSheddingDepth(), 0);
  EXPECT_TRUE(control_->HasRoomFor(ClientPriority::kNewCall));
}

TEST_F(OverloadControlTest, FullCoresWithAShortQueueCauseSheddingOnlyIfThatLasts) {
  Start();
  OfferClients(ClientPriority::kNewCall, 6, 1s);
  world_.RunFor(2s);
  const auto is_shedding = [this] { return control_->GetSheddingDepth() > 0; };
  stall_queue_delay_ = 15ms;
  stalled_sample_count_ = 40;
  EXPECT_FALSE(world_.RunUntil(is_shedding, 5s));
  stall_queue_delay_ = 100ms;
  stalled_sample_count_ = 15;
  EXPECT_FALSE(world_.RunUntil(is_shedding, 3s));
  stall_queue_delay_ = 30ms;
  stalled_sample_count_ = 40;
  EXPECT_TRUE(world_.RunUntil(is_shedding, 2200ms));
}

TEST(LoadShedderTest, ShedsForAnExcessInEverySecondSampleButNotForOneBurst) {
  LoadShedder shedder;
  for (const double load : {0.5, 0.5, 3.0, 3.0, 0.5, 0.5, 0.0, 0.0}) {
    shedder.AddSample(load, 0, {});
    EXPECT_EQ(shedder.GetDepth(), 0);
  }
  for (int index = 0; index < 20; ++index) shedder.AddSample(index % 2 == 0 ? 3 : 0, 0, {});
  EXPECT_GT(shedder.GetDepth(), 2);
}

TEST(LoadShedderTest, OneLowSampleDoesNotStopTheIncrease) {
  LoadShedder shedder;
  for (int index = 0; index < 4; ++index) shedder.AddSample(1.2, 0, {});
  for (const double load : {0.9, 1.2, 1.2, 1.2}) {
    const double previous_depth = shedder.GetDepth();
    shedder.AddSample(load, 0, {});
    EXPECT_GT(shedder.GetDepth(), previous_depth);
  }
}

TEST_F(OverloadControlTest, SheddingWaitsAtTheFirstLevelAndWhileTheQueueDrains) {
  Start();
  OfferClients(ClientPriority::kNewCall, 6, 1s);
  world_.RunFor(2s);
  stall_queue_delay_ = 200ms;
  stalled_sample_count_ = 100;
  world_.RunFor(800ms);
  EXPECT_EQ(control_->GetSheddingDepth(), 1);
  for (; stall_queue_delay_ > 30ms; world_.RunFor(100ms)) stall_queue_delay_ = stall_queue_delay_ * 4 / 5;
  EXPECT_EQ(control_->GetSheddingDepth(), 1);
  world_.RunFor(1s);
  EXPECT_GT(control_->GetSheddingDepth(), 1);
}

TEST_F(OverloadControlTest, BatchesFramesOnlyAboveTheAdmissionLimit) {
  Start();
  std::vector<TimeDelta> delays;
  control_->SetBatchDelayObserver([&](TimeDelta delay) { delays.push_back(delay); });
  OfferClients(ClientPriority::kNewCall, 12, 20s);
  EXPECT_THAT(delays, testing::ElementsAre(0ms));
  const double full_rate = control_->GetStandbyRate();
  const size_t admitted_count = clients_.size();

  OfferClients(ClientPriority::kResume, static_cast<int>(admitted_count / 2), 100ms);
  EXPECT_THAT(delays, testing::ElementsAre(0ms, 20ms));
  client_cost_ *= 0.8;
  OfferClients(ClientPriority::kJoin, 12, 10s);
  EXPECT_EQ(clients_.size(), admitted_count + admitted_count / 2);
  EXPECT_THAT(delays, testing::ElementsAre(0ms, 20ms));
  EXPECT_GT(control_->GetStandbyRate(), 0);
  EXPECT_LT(control_->GetStandbyRate(), full_rate);

  clients_.resize(admitted_count);
  world_.RunFor(3s);
  EXPECT_THAT(delays, testing::ElementsAre(0ms, 20ms, 0ms));
}

TEST_F(OverloadControlTest, ShortCongestionDoesNotProlongSheddingForAnotherCause) {
  Start();
  OfferClients(ClientPriority::kResume, 6, 500ms);
  world_.RunFor(3s);
  stalled_sample_count_ = 10;
  is_network_congested_ = true;
  world_.RunFor(1s);
  ASSERT_GT(control_->GetSheddingDepth(), 2);
  is_network_congested_ = false;
  world_.RunFor(1500ms);
  EXPECT_EQ(control_->GetSheddingDepth(), 0);
}

TEST_F(OverloadControlTest, ShedsWhileEncodersSkipPicturesOnFullCores) {
  Start();
  OfferClients(ClientPriority::kResume, 6, 6s);
  const auto skip_pictures = [&](TimeDelta duration) {
    for (TimeDelta time{}; time < duration; time += 100ms, ++skipped_picture_count_) world_.RunFor(100ms);
  };
  skip_pictures(3s);
  EXPECT_EQ(control_->GetSheddingDepth(), 0) << "the cores have idle time";
  world_.RunFor(1s);
  encoder_load_ = 1;
  skip_pictures(100ms);
  world_.RunFor(1s);
  EXPECT_EQ(control_->GetSheddingDepth(), 0);
  skip_pictures(2s);
  EXPECT_GT(control_->GetSheddingDepth(), 1);
  skip_pictures(10s);
  EXPECT_LE(control_->GetSheddingDepth(), 2) << "no viewer loses a tile";
  // Nothing else frees time for the encoders.
  ExpectKnownIssue("TIME-11", control_->GetSheddingDepth() > 2);
  world_.RunFor(10s);
  EXPECT_EQ(control_->GetSheddingDepth(), 0);
}

TEST_F(OverloadControlTest, RestoresVideoQuicklyAfterEncodersSkippedPicturesOnlyOnce) {
  Start();
  OfferClients(ClientPriority::kResume, 6, 6s);
  world_.RunFor(3s);
  encoder_load_ = 1;
  const auto measure_depth_after_burst = [&] {
    for (int index = 0; index < 20; ++index, ++skipped_picture_count_) world_.RunFor(100ms);
    EXPECT_GT(control_->GetSheddingDepth(), 1);
    world_.RunFor(2500ms);
    return control_->GetSheddingDepth();
  };
  EXPECT_EQ(measure_depth_after_burst(), 0);
  EXPECT_GT(measure_depth_after_burst(), 1) << "the cores are too few";
  world_.RunFor(40s);
  EXPECT_EQ(measure_depth_after_burst(), 0);
}

TEST_F(OverloadControlTest, AdmitsBurstOnlyUpToReserveAndThenByPriority) {
  Start();
  OfferClients(ClientPriority::kNewCall, 200, 10s);
  EXPECT_THAT(clients_.size(), testing::AllOf(testing::Ge(315), testing::Le(385)));
  const Status refusal = control_->AdmitClient(ClientPriority::kNewCall, "call");
  ASSERT_FALSE(refusal);
  EXPECT_EQ(refusal.GetError().code, ErrorCode::kUnavailable);
  EXPECT_GE(refusal.GetError().retry_after, 1s);
  EXPECT_TRUE(control_->AdmitClient(ClientPriority::kResume, "call"));
  EXPECT_EQ(control_->GetSheddingDepth(), 0);

  clients_.resize(250);
  world_.RunFor(5s);
  OfferClients(ClientPriority::kNewCall, 1, 20s);
  const size_t new_call_count = clients_.size();
  OfferClients(ClientPriority::kJoin, 1, 10s);
  EXPECT_NEAR(new_call_count, 334, 15);
  EXPECT_NEAR(clients_.size(), 348, 15);
}

TEST_F(OverloadControlTest, ReservesRoomForNewCallsToFillAndAlignsRetriesOfOneCall) {
  Start();
  int call_count = 0;
  for (; call_count < 1000 && control_->AdmitClient(ClientPriority::kNewCall, "new"); ++call_count)
    clients_.push_back(control_->AddClient(ClientPriority::kNewCall, std::to_string(call_count), 1));
  EXPECT_NEAR(call_count, 72, 10);
  EXPECT_TRUE(control_->AdmitClient(ClientPriority::kJoin, "0"));

  const auto get_retry_time = [this](const CallId& call_id) {
    return world_.GetNow() + control_->AdmitClient(ClientPriority::kNewCall, call_id).GetError().retry_after;
  };
  const Timestamp retry_time = get_retry_time("refused");
  world_.RunFor(10ms);
  EXPECT_EQ(get_retry_time("refused"), retry_time);
  EXPECT_NE(get_retry_time("other"), retry_time);
  world_.RunFor(10s);
  EXPECT_TRUE(control_->AdmitClient(ClientPriority::kNewCall, "refused"));
}

TEST_F(OverloadControlTest, ReservesTheCapacityOfTheLargestZone) {
  Start();
  simulation::FakeMembership& membership = *cluster_->GetNode(0).membership;
  const auto get_limit = [&] {
    world_.RunFor(1s);
    return MeasureClusterCapacity(membership).GetAdmissionLimit(ClientPriority::kJoin);
  };
  EXPECT_DOUBLE_EQ(get_limit(), 0.87 * 2 / 3);
  cluster_->AddNode("zone-3", 24);
  EXPECT_DOUBLE_EQ(get_limit(), 0.87 * 3 / 4);
  cluster_->AddNode("zone-3", 24);
  EXPECT_DOUBLE_EQ(get_limit(), 0.87 * 3 / 5);
  membership.SetLoad(NodeId{1}, {.load_percent = 50, .capacity = 4 * membership.GetLoad(NodeId{0}).capacity});
  EXPECT_DOUBLE_EQ(get_limit(), 0.87 * 4 / 8);
  EXPECT_DOUBLE_EQ(MeasureClusterCapacity(membership).mean_load, 0.25);
}

TEST_F(OverloadControlTest, KeepsItsLimitWhileOneZoneOfThreeIsDown) {
  Start(2);
  EXPECT_DOUBLE_EQ(control_->GetClusterCapacity().GetAdmissionLimit(ClientPriority::kJoin), 0.87 * 2 / 3);
}

TEST_F(OverloadControlTest, EmptyNodeAdmitsABurstAtTheCostThatOthersHaveMeasured) {
  Start();
  cluster_->GetNode(0).membership->SetLoad(NodeId{1}, {.load_percent = 10, .client_cost_percent = 1000});
  world_.RunFor(1s);
  int call_count = 0;
  for (; call_count < 1000 && control_->AdmitClient(ClientPriority::kNewCall, "new"); ++call_count)
    clients_.push_back(control_->AddClient(ClientPriority::kNewCall, std::to_string(call_count), 1));
  EXPECT_NEAR(call_count, 8, 1);
}

TEST_F(OverloadControlTest, SpreadsRetriesWhileRefusalsTakeTooMuchTime) {
  Start();
  OfferClients(ClientPriority::kResume, 40, 1s);
  world_.RunFor(5s);
  const auto measure_max_retry_delay = [&](int refusals_per_interval) {
    TimeDelta max_delay{};
    for (int index = 0; index < 100 * refusals_per_interval; ++index) {
      const Status status = control_->AdmitClient(ClientPriority::kNewCall, std::to_string(index));
      max_delay = std::max(max_delay, status.GetError().retry_after);
      if (index % refusals_per_interval == 0) world_.RunFor(100ms);
    }
    return max_delay;
  };
  EXPECT_LE(measure_max_retry_delay(5), 9s);
  EXPECT_GT(measure_max_retry_delay(30), 30s);
}

TEST_F(OverloadControlTest, RestoresAllVideoOnASurvivorThatStaysNearlyFull) {
  Start();
  OfferClients(ClientPriority::kResume, 57, 1s);
  stalled_sample_count_ = 10;
  world_.RunFor(1s);
  ASSERT_GT(control_->GetSheddingDepth(), 2);
  world_.RunFor(3s);
  EXPECT_EQ(control_->GetSheddingDepth(), 0);
  EXPECT_NEAR(control_->GetLoads().packet_path, 0.95, 0.01);
}

TEST_F(OverloadControlTest, KeepsNoReserveInSingleZone) {
  Start(1);
  OfferClients(ClientPriority::kNewCall, 5, 20s);
  EXPECT_NEAR(clients_.size(), 510, 20);
}

TEST_F(OverloadControlTest, EmptyNodeRefusesNewCallsWhileOthersCarryItsShare) {
  Start();
  for (const uint32_t index : {1, 2})
    cluster_->GetNode(0).membership->SetLoad(NodeId{index}, {.load_percent = 105});
  world_.RunFor(1s);
  EXPECT_FALSE(control_->AdmitClient(ClientPriority::kNewCall, "call"));
  EXPECT_TRUE(control_->AdmitClient(ClientPriority::kResume, "call"));
}

TEST_F(OverloadControlTest, DiscountsTheReservationsOfOtherNodes) {
  Start();
  simulation::FakeMembership& membership = *cluster_->GetNode(0).membership;
  const auto set_other_loads = [&](int load_percent, int reserved_percent) {
    for (const uint32_t index : {1, 2})
      membership.SetLoad(NodeId{index}, {.load_percent = load_percent, .reserved_percent = reserved_percent});
    world_.RunFor(1s);
  };
  // The mean is 62%, of which 20 points are reserved.
  set_other_loads(93, 30);
  EXPECT_TRUE(control_->AdmitClient(ClientPriority::kNewCall, "call"));
  // At 66%, the reservations exceed their allowance, and still hold room for joins.
  set_other_loads(99, 30);
  EXPECT_FALSE(control_->AdmitClient(ClientPriority::kNewCall, "call"));
  EXPECT_TRUE(control_->AdmitClient(ClientPriority::kJoin, "call"));
  set_other_loads(93, 0);
  EXPECT_FALSE(control_->AdmitClient(ClientPriority::kJoin, "call"));

  clients_.push_back(control_->AddClient(ClientPriority::kNewCall, "call", 10));
  world_.RunFor(200ms);
  EXPECT_NEAR(membership.GetLoad(NodeId{0}).reserved_percent, 9, 1);
}

TEST_F(OverloadControlTest, StallCausesNoRefusalAndNoShedding) {
  Start();
  OfferClients(ClientPriority::kNewCall, 3, 8s);
  stalled_sample_count_ = 3;
  OfferClients(ClientPriority::kNewCall, 1, 3s);
  EXPECT_EQ(clients_.size(), 270);
  EXPECT_EQ(cluster_->GetNode(0).counters.GetCounter("overload_shedding_episodes"), 0);
}

TEST_F(OverloadControlTest, StarvedNodeWithFewClientsNeitherRefusesNorSheds) {
  Start();
  stalled_sample_count_ = 100;
  for (int index = 0; index < 6; ++index) OfferClients(ClientPriority::kNewCall, 1, 100ms);
  world_.RunFor(5s);
  EXPECT_TRUE(control_->AdmitClient(ClientPriority::kJoin, "0"));
  EXPECT_EQ(control_->GetSheddingDepth(), 0);
}

TEST_F(OverloadControlTest, ShedsWhileSlowAndRestoresAfterwards) {
  Start();
  OfferClients(ClientPriority::kNewCall, 3, 10s);
  client_cost_ *= 20;
  world_.RunFor(3s);
  EXPECT_EQ(control_->GetSheddingDepth(), LoadShedder::kMaxDepth);
  EXPECT_FALSE(control_->AdmitClient(ClientPriority::kResume, "call"));
  client_cost_ /= 20;
  world_.RunFor(1500ms);
  EXPECT_EQ(control_->GetSheddingDepth(), 0);
}

TEST_F(OverloadControlTest, LearnsLinkRateAndShedsOnlyWhatExceedsIt) {
  link_rate_ = DataRate::FromKbps(160'000);  // For 100 clients.
  Start();
  OfferClients(ClientPriority::kNewCall, 1, 20s);
  EXPECT_NEAR(clients_.size(), 60, 6);
  EXPECT_NEAR(control_->GetLinkRate()->GetKbps(), 160'000, 8'000);

  OfferClients(ClientPriority::kResume, 10, 900ms);
  world_.RunFor(5s);
  EXPECT_NEAR(control_->GetSheddingDepth(), 1.2, 0.4);
  EXPECT_NEAR(control_->GetLinkRate()->GetKbps(), 160'000, 8'000);
}

TEST_F(OverloadControlTest, CountsABurstOfRenditionsAtTheCostOfTheRunningOnes) {
  Start();
  encoder_load_ = 0.26;
  world_.RunFor(2s);
  size_t rendition_count = 1;
  for (int index = 0; index < 15; ++index) {
    if (control_->HasRoomForRendition(rendition_count)) control_->AddRendition(rendition_count++);
    world_.RunFor(20ms);
  }
  EXPECT_EQ(rendition_count, 3);
}

TEST_F(OverloadControlTest, PublishesRefusalsForItsEncoderLoad) {
  Start();
  Membership& membership = *cluster_->GetNode(0).membership;
  membership.SetLocalSlotsUsed(1, 0);
  for (const double load : {0.95, 0.5, 0.3}) {
    encoder_load_ = load;
    world_.RunFor(2s);
    EXPECT_EQ(membership.GetLoad(NodeId{0}).is_refusing_clients, load > 0.9);
    EXPECT_EQ(membership.GetLoad(NodeId{0}).is_refusing_renditions, load > 0.45);
  }
}

TEST_F(OverloadControlTest, PublishesTheSlotsThatItsCoresCannotEncode) {
  Start();
  Membership& membership = *cluster_->GetNode(0).membership;
  membership.SetLocalSlotsUsed(2, 0);
  for (const auto& [load, expected_count] : {std::pair(0.02, 24), {0.4, 4}, {1.0, 2}}) {
    encoder_load_ = load;
    world_.RunFor(2s);
    EXPECT_EQ(membership.GetSelf().encoder_slots - membership.GetLoad(NodeId{0}).unusable_slot_count,
              expected_count);
  }
}

TEST_F(OverloadControlTest, IdleNodePublishesAllItsSlots) {
  max_starting_rendition_count_ = 2;
  Start();
  world_.RunFor(2s);
  EXPECT_EQ(cluster_->GetNode(0).membership->GetLoad(NodeId{0}).unusable_slot_count, 0);
}

TEST_F(OverloadControlTest, ProtectsRunningRenditions) {
  Start();
  encoder_load_ = 0.7;
  world_.RunFor(2s);
  EXPECT_TRUE(control_->HasRoomForRendition(4));
  EXPECT_FALSE(control_->HasRoomForRendition(2));
  encoder_load_ = 0.95;
  world_.RunFor(2s);
  EXPECT_FALSE(control_->AdmitClient(ClientPriority::kJoin, "call"));
}

TEST_F(OverloadControlTest, LeavesRunningRenditionsTheirCoresThroughAZonesLoss) {
  encoder_core_share_ = 0.5;
  Start();
  world_.RunFor(2s);
  OfferClients(ClientPriority::kNewCall, 1, 40s);
  const auto client_count = static_cast<int>(clients_.size());
  EXPECT_NEAR(client_count, (0.96 - 0.5) * 600 / 1.5, 6);
  ASSERT_TRUE(control_->HasRoomForRendition(10));
  // A failed node's renditions arrive before the media of its clients.
  OfferClients(ClientPriority::kResume, client_count / 2, 100ms);
  EXPECT_FALSE(control_->HasRoomForRendition(10));
}

TEST(LinkCapacityTest, ForgetsLimitThatWasLifted) {
  LinkCapacity capacity(std::nullopt);
  EXPECT_FALSE(capacity.GetRate());
  capacity.AddSample({100'000, 40ms, 50'000}, 100ms);
  EXPECT_EQ(capacity.GetRate(), DataRate::FromKbps(10'000));
  for (int index = 0; index < 20; ++index) capacity.AddSample({.sent_bytes = 1'000'000}, 100ms);
  EXPECT_GT(capacity.GetRate(), DataRate::FromKbps(80'000));
  for (int index = 0; index < 10'000; ++index) capacity.AddSample({}, 100ms);
  EXPECT_FALSE(capacity.GetRate());
}

TEST(LinkCapacityTest, ForgetsADipOnceTheTrafficHasRecovered) {
  LinkCapacity capacity(std::nullopt);
  capacity.AddSample({100'000, 100ms, 100'000}, 100ms);
  for (int index = 0; index < 50; ++index) capacity.AddSample({.sent_bytes = 80'000}, 100ms);
  EXPECT_EQ(capacity.GetRate(), DataRate::FromKbps(8'000));
  for (int index = 0; index < 10; ++index) capacity.AddSample({.sent_bytes = 400'000}, 100ms);
  EXPECT_FALSE(capacity.GetRate());
}

TEST(LinkCapacityTest, IgnoresTheQueueOfOneSlowClient) {
  LinkCapacity capacity(std::nullopt);
  capacity.AddSample({10'000, 100ms, 3'750}, 100ms);
  EXPECT_FALSE(capacity.GetRate());
}

TEST(LinkCapacityTest, NeverExceedsConfiguredRate) {
  LinkCapacity capacity(DataRate::FromKbps(5'000));
  capacity.AddSample({100'000, 40ms, 50'000}, 100ms);
  EXPECT_EQ(capacity.GetRate(), DataRate::FromKbps(5'000));
}

TEST_F(OverloadControlTest, ReservesEachPartOfItsRoomOnce) {
  Start();
  OfferClients(ClientPriority::kResume, 30, 1s);
  world_.RunFor(10s);
  // 300 clients are a load of 50%.
  EXPECT_NEAR(control_->ReserveWeight(1, 200, 0.9), 240, 5);
  EXPECT_NEAR(control_->ReserveWeight(2, 200, 0.9), 40, 5);
  EXPECT_EQ(control_->ReserveWeight(3, 200, 0.9), 0);
  control_->ReduceReservation(1, 50);
  EXPECT_NEAR(control_->ReserveWeight(4, 0, 0.9), 150, 5);
  world_.RunFor(2s);
  EXPECT_NEAR(control_->ReserveWeight(5, 0, 0.9), 240, 5);
}

TEST_F(OverloadControlTest, ReservesNothingSoonAfterItsOwnSaturation) {
  Start();
  OfferClients(ClientPriority::kResume, 30, 1s);
  world_.RunFor(10s);
  client_cost_ *= 4;
  world_.RunFor(500ms);
  clients_.resize(10);
  world_.RunFor(5s);
  EXPECT_EQ(control_->ReserveWeight(1, 10, 0.9), 0);
  world_.RunFor(10s);
  EXPECT_GT(control_->ReserveWeight(2, 10, 0.9), 10);
}

TEST_F(OverloadControlTest, AcceptsStandbysInProportionToItsSpeed) {
  Start();
  const auto count_accepted_calls = [this] {
    int count = 0;
    for (int index = 0; index < 1000; ++index)
      count += control_->AcceptsStandbys(std::to_string(index)) ? 1 : 0;
    return count;
  };
  OfferClients(ClientPriority::kResume, 10, 1s);
  OfferClients(ClientPriority::kResume, 0, 3s);
  EXPECT_EQ(count_accepted_calls(), 1000);
  client_cost_ *= 4;
  world_.RunFor(3s);
  EXPECT_NEAR(count_accepted_calls(), 250, 50);
}

}  // namespace
}  // namespace ronde
