#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cluster/membership/membership_keys.h"
#include "cluster/metadata/proxy_client.h"
#include "cluster/metadata/proxy_server.h"
#include "testing/metadata_checker/metadata_checker.h"
#include "testing/simulated_io/simulated_world.h"

namespace ronde {
namespace {

using simulation::SimulatedHost;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint16_t kPort = 7003;

struct Process {
  explicit Process(SimulatedHost& process_host) : host(process_host) {}

  SimulatedHost& host;
  Counters counters;
  const KeyRing key{std::string(16, 'k')};
  const std::unique_ptr<DatagramSocket> socket = host.BindDatagramSocket(kPort);
  Messenger messenger{host, *socket, key, counters};
};

struct ProxyProcess : Process {
  using Process::Process;

  MetadataProxy proxy{host, host.GetMetadataStore(), counters};
  ProxyServer server{messenger, proxy, {}};
};

struct NodeProcess : Process {
  NodeProcess(SimulatedHost& node_host, const std::vector<SocketAddress>& addresses)
      : Process(node_host), client(host, messenger, addresses, host.GetMetadataStore(), counters) {}

  ProxyClient client;
};

// A watch stays with the store on which it started, as if it had not noticed a restore.
struct SplitStore : BatchMetadataStore {
  explicit SplitStore(BatchMetadataStore& store) : target(&store) {}

  void ExecuteTransaction(MetadataTransaction transaction, Callback callback) override {
    target->ExecuteTransaction(std::move(transaction), std::move(callback));
  }
  void ExecuteBatch(std::vector<MetadataTransaction> transactions, BatchCallback callback) override {
    target->ExecuteBatch(std::move(transactions), std::move(callback));
  }
  Registration WatchPrefix(std::string prefix,
                           std::function<void(const MetadataChanges&)> callback) override {
    return target->WatchPrefix(std::move(prefix), std::move(callback));
  }

  BatchMetadataStore* target;
};

class MetadataProxyTest : public testing::Test {
 protected:
  void StartCluster(int proxy_count, int node_count) {
    std::vector<SocketAddress> addresses;
    addresses.reserve(proxy_count);
    for (int index = 0; index < proxy_count; ++index)
      addresses.push_back(proxies_.emplace_back(world_.AddHost()).host.GetAddress(kPort));
    for (int index = 0; index < node_count; ++index) nodes_.emplace_back(world_.AddHost(), addresses);
    world_.RunFor(1s);
  }

  template <typename Store>
  Result<MetadataResponse> ExecuteAndWait(Store& store, const MetadataTransaction& transaction) {
    std::optional<Result<MetadataResponse>> result;
    store.ExecuteTransaction(transaction, [&](const auto& response) { result = std::move(response); });
    RONDE_CHECK(world_.RunUntil([&] { return result.has_value(); }, 5s));
    return *result;
  }

  void WriteDirectly(const std::string& key, const std::string& value) {
    ASSERT_TRUE(service_.ApplyTransaction({.writes = {{key, value}}}));
  }

  uint64_t SumProxyCounters(const std::string& name) {
    uint64_t sum = 0;
    for (ProxyProcess& proxy : proxies_) sum += proxy.counters.GetCounter(name);
    return sum;
  }

  // Returns what a cached read gives after the store was replaced by one with `restored_writes`.
  std::string ReadAfterRestore(const std::vector<MetadataWrite>& restored_writes) {
    SimulatedHost& host = world_.AddHost();
    simulation::SimulatedMetadataService restored_service(world_);
    for (const MetadataWrite& write : restored_writes)
      EXPECT_TRUE(restored_service.ApplyTransaction({.writes = {write}}));
    const auto restored_store = restored_service.CreateClient(host);
    for (int count = 0; count < 2; ++count) WriteDirectly("key", "lost");
    SplitStore store(host.GetMetadataStore());
    Counters counters;
    MetadataProxy proxy(host, store, counters);
    world_.RunFor(1s);
    store.target = restored_store.get();
    const Result<MetadataResponse> response = ExecuteAndWait(proxy, {.reads = {{"key"}}});
    host.Crash();
    world_.RunFor(1s);
    return response ? response->reads.at(0).at(0).value : response.GetError().message;
  }

  simulation::SimulatedWorld world_;
  simulation::SimulatedMetadataService& service_ = world_.GetMetadataService();
  std::deque<ProxyProcess> proxies_;
  std::deque<NodeProcess> nodes_;
};

TEST_F(MetadataProxyTest, RestartedProxyDoesNotRepeatWriteOfItsPredecessor) {
  StartCluster(1, 1);
  SimulatedHost& proxy_host = proxies_.front().host;
  world_.GetNetwork().SetBlocked(proxy_host, nodes_.front().host, true);
  nodes_.front().client.ExecuteTransaction({.writes = {{"key", "earlier"}}}, [](const auto&) {});
  world_.RunFor(50ms);
  const auto read_value = [&] {
    return service_.ApplyTransaction({.reads = {{"key"}}})->reads.at(0).at(0).value;
  };
  ASSERT_EQ(read_value(), "earlier");
  WriteDirectly("key", "later");

  proxy_host.Crash();
  proxies_.clear();
  proxy_host.Restart();
  proxies_.emplace_back(proxy_host);
  world_.GetNetwork().SetBlocked(proxy_host, nodes_.front().host, false);
  world_.RunFor(2s);
  EXPECT_EQ(read_value(), "later");
  EXPECT_TRUE(ExecuteAndWait(nodes_.front().client, {.writes = {{"key", "latest"}}}));
}

TEST_F(MetadataProxyTest, IsLinearizableWhileProxiesPauseAndResponsesAreLost) {
  service_.SetLatency(1ms, 8ms);
  StartCluster(3, 12);
  SimulatedHost& host = world_.AddHost();
  simulation::MetadataChecker checker(host, host.GetMetadataStore());
  ASSERT_TRUE(world_.RunUntil([&] { return checker.IsWatching(); }, 1s));
  for (int index = 0; index < 48; ++index) checker.StartClient(nodes_[index % nodes_.size()].client);
  world_.RunFor(3s);
  service_.SetUnknownOutcomeProbability(0.01);
  for (ProxyProcess& proxy : proxies_) {
    proxy.host.Pause();
    world_.RunFor(1s);
    proxy.host.Resume();
    service_.SetWatchesStalled(proxy.host, true);
    world_.RunFor(1s);
    service_.SetWatchesStalled(proxy.host, false);
  }
  checker.StopClients();
  ASSERT_TRUE(world_.RunUntil([&] { return checker.IsComplete(); }, 5s));
  EXPECT_GT(checker.GetWriteCount(), 1000);
  EXPECT_GT(SumProxyCounters("proxy_cached_transactions"), 1000);
  EXPECT_EQ(checker.ListViolations().size(), 0) << checker.ListViolations().at(0);
}

TEST_F(MetadataProxyTest, BurstCostsFewTransactionsAndUrgentWritesGoFirst) {
  service_.LimitThroughput();
  StartCluster(1, 1);
  const uint64_t previous_count = service_.GetTransactionCount();
  std::vector<MetadataPriority> order;
  for (int index = 700; index < 3000; ++index) {
    const std::string key = std::to_string(index);
    const auto priority = static_cast<MetadataPriority>(2 - index / 1000);
    nodes_[0].client.ExecuteTransaction({.reads = {{key}}},
                                        [](const auto& response) { EXPECT_TRUE(response); });
    proxies_[0].proxy.ExecuteTransaction(
        {.conditions = {{key, 0}}, .writes = {{key, ""}}, .priority = priority},
        [&order, priority](const auto& response) {
          if (response && response->conditions_held) order.push_back(priority);
        });
  }
  world_.RunFor(1s);
  ASSERT_EQ(order.size(), 2300);
  EXPECT_LT(service_.GetTransactionCount() - previous_count, 80);
  EXPECT_EQ(std::count(order.begin(), order.begin() + 1300, MetadataPriority::kUrgent), 1000);
  EXPECT_GT(std::count(order.begin(), order.begin() + 1300, MetadataPriority::kBackground), 100);
}

TEST_F(MetadataProxyTest, BackgroundWritesTakeABoundedShareOfEtcdAndDelayNoOthers) {
  service_.LimitThroughput();
  StartCluster(1, 0);
  int background_count = 0;
  std::function<void(int)> write_repeatedly = [&](int writer_index) {
    MetadataTransaction transaction{.priority = MetadataPriority::kBackground};
    for (int index = 0; index < 10; ++index)
      transaction.writes.push_back({fmt::format("{}/{}", writer_index, index), std::string(2000, 'r')});
    proxies_[0].proxy.ExecuteTransaction(transaction, [&, writer_index](const auto& response) {
      if (response) ++background_count;
      write_repeatedly(writer_index);
    });
  };
  const auto previous_busy_time = service_.GetLoad().busy_time;
  for (int index = 0; index < 100; ++index) write_repeatedly(index);
  world_.RunFor(2s);
  EXPECT_LT(service_.GetLoad().busy_time - previous_busy_time, 150ms);
  EXPECT_GT(background_count, 50);

  const Timestamp start_time = world_.GetNow();
  EXPECT_TRUE(ExecuteAndWait(proxies_[0].proxy, {.writes = {{"key", ""}}}));
  EXPECT_LT(world_.GetNow() - start_time, 25ms);
}

TEST_F(MetadataProxyTest, OnlyOneOfTwoExclusiveWritesSucceeds) {
  StartCluster(1, 0);
  int success_count = 0;
  for (const auto& [absent_key, written_key] : {std::pair("a", "b"), std::pair("b", "a")}) {
    proxies_[0].proxy.ExecuteTransaction(
        {.conditions = {{absent_key, 0}}, .writes = {{written_key, ""}}},
        [&](const auto& response) { success_count += response->conditions_held; });
  }
  world_.RunFor(1s);
  EXPECT_EQ(success_count, 1);
}

TEST_F(MetadataProxyTest, InvalidAndLargeTransactionsDoNotFailOthers) {
  StartCluster(1, 0);
  MetadataTransaction large;
  for (int index = 0; index < 128; ++index) large.writes.push_back({std::to_string(index), ""});
  std::vector<bool> outcomes;
  for (const MetadataTransaction& transaction : std::vector<MetadataTransaction>{
           {.writes = {{"a", ""}, {"a", ""}}}, {.writes = {{"b", ""}}}, large, {.writes = {{"c", ""}}}})
    proxies_[0].proxy.ExecuteTransaction(transaction,
                                         [&](const auto& response) { outcomes.push_back(response.IsOk()); });
  world_.RunFor(1s);
  EXPECT_THAT(outcomes, ElementsAre(false, true, true, true));
}

TEST_F(MetadataProxyTest, ReadFailsInsteadOfUsingStaleCache) {
  StartCluster(1, 1);
  service_.SetWatchesStalled(proxies_[0].host, true);
  WriteDirectly("key", "value");
  EXPECT_FALSE(ExecuteAndWait(nodes_[0].client, {.reads = {{"key"}}}));
}

TEST_F(MetadataProxyTest, SuccessiveWritesOfOneKeyDoNotWaitForCache) {
  StartCluster(1, 1);
  service_.SetWatchesStalled(proxies_[0].host, true);
  Revision revision = 0;
  for (int count = 0; count < 3; ++count) {
    const Result<MetadataResponse> response =
        ExecuteAndWait(proxies_[0].proxy, {.conditions = {{"key", revision}}, .writes = {{"key", "value"}}});
    ASSERT_TRUE(response && response->conditions_held);
    revision = response->revision;
  }
}

TEST_F(MetadataProxyTest, IdleProxyStaysCurrentWithOneBarrierPerSecond) {
  StartCluster(1, 1);
  proxies_[0].proxy.SetIdle(true);
  const uint64_t barrier_count = SumProxyCounters("proxy_barriers");
  EXPECT_FALSE(world_.RunUntil([&] { return !proxies_[0].proxy.GetStatus().is_current; }, 10s));
  EXPECT_LE(SumProxyCounters("proxy_barriers") - barrier_count, 11);
}

TEST_F(MetadataProxyTest, IdleProxyFindsStalledWatchAtReadOrAtEndOfIdleState) {
  StartCluster(2, 0);
  for (ProxyProcess& process : proxies_) {
    process.proxy.SetIdle(true);
    service_.SetWatchesStalled(process.host, true);
  }
  world_.RunFor(200ms);
  WriteDirectly("key", "value");
  proxies_[0].proxy.SetIdle(false);
  proxies_[1].proxy.ExecuteTransaction({.reads = {{"key"}}}, [](const Result<MetadataResponse>&) {});
  world_.RunFor(260ms);
  for (const ProxyProcess& process : proxies_) EXPECT_FALSE(process.proxy.GetStatus().is_current);
}

TEST_F(MetadataProxyTest, DiscardsCacheOfEarlierGeneration) {
  EXPECT_EQ(ReadAfterRestore({{"key", "restored"}, {std::string(kClusterGenerationKey), "1"}}), "restored");
}

TEST_F(MetadataProxyTest, DiscardsCacheThatIsAheadOfStore) {
  EXPECT_EQ(ReadAfterRestore({{"key", "restored"}}), "restored");
}

TEST_F(MetadataProxyTest, WatchersChangeProxyWithoutSnapshotAndThenUseEtcd) {
  StartCluster(3, 20);
  std::vector<Revision> revisions(nodes_.size());
  int snapshot_count = 0;
  std::vector<Registration> watches;
  watches.reserve(nodes_.size());
  for (size_t index = 0; index < nodes_.size(); ++index) {
    watches.push_back(
        nodes_[index].client.WatchPrefix("watched/", [&, index](const MetadataChanges& changes) {
          snapshot_count += changes.is_snapshot;
          for (const MetadataEntry& entry : changes.updated) revisions[index] = entry.revision;
        }));
  }
  const auto is_change_delivered = [&](TimeDelta timeout) {
    const Revision revision = service_.ApplyTransaction({.writes = {{"watched/key", ""}}})->revision;
    return world_.RunUntil([&] { return std::ranges::min(revisions) == revision; }, timeout);
  };
  world_.RunFor(1s);
  EXPECT_TRUE(is_change_delivered(10ms));
  proxies_[0].host.Pause();
  EXPECT_TRUE(is_change_delivered(460ms));
  service_.SetWatchesStalled(proxies_[1].host, true);
  EXPECT_TRUE(is_change_delivered(800ms));
  EXPECT_EQ(snapshot_count, nodes_.size());

  proxies_[2].host.Pause();
  EXPECT_TRUE(is_change_delivered(1700ms));
  EXPECT_TRUE(ExecuteAndWait(nodes_[0].client, {.writes = {{"key", ""}}}));
  EXPECT_EQ(nodes_[0].counters.GetCounter("metadata_direct_transactions"), 1);

  proxies_[0].host.Resume();
  world_.RunFor(1s);
  EXPECT_TRUE(ExecuteAndWait(nodes_[0].client, {.writes = {{"key", ""}}}));
  EXPECT_EQ(nodes_[0].counters.GetCounter("metadata_direct_transactions"), 1);
  EXPECT_TRUE(is_change_delivered(10ms));
}

TEST_F(MetadataProxyTest, NodesStayWithProxiesWhileEtcdIsDown) {
  StartCluster(3, 1);
  service_.SetAvailable(false);
  world_.RunFor(5s);
  EXPECT_FALSE(ExecuteAndWait(nodes_[0].client, {.writes = {{"key", ""}}}));
  service_.SetAvailable(true);
  EXPECT_TRUE(ExecuteAndWait(nodes_[0].client, {.reads = {{"key"}}}));
  EXPECT_EQ(nodes_[0].counters.GetCounter("metadata_direct_transactions"), 0);
}

TEST(MetadataCacheTest, WatcherBehindTheLogGetsNoPartialChanges) {
  MetadataCache cache;
  cache.ApplyChanges({.is_snapshot = true, .revision = 1, .updated = {{"a/deleted", "", 1}}});
  cache.StartLog("a/");
  cache.ApplyChanges({.revision = 2, .updated = {{"b/other", "", 2}}, .deleted_keys = {"a/deleted"}});
  EXPECT_THAT(cache.FindChanges("a/", 1)->deleted_keys, ElementsAre("a/deleted"));
  EXPECT_THAT(cache.FindChanges("a/", 1)->updated, IsEmpty());
  EXPECT_FALSE(cache.FindChanges("a/", 3));
  for (Revision revision = 3; revision < Revision{MetadataCache::kMaxLoggedChangeCount} + 3; ++revision)
    cache.ApplyChanges({.revision = revision, .updated = {{"a/key", "", revision}}});
  EXPECT_FALSE(cache.FindChanges("a/", 1));
  EXPECT_EQ(cache.FindChanges("a/", 2)->updated.size(), 1);
}

}  // namespace
}  // namespace ronde
