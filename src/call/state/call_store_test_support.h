#pragma once

#include "call/state/call_keys.h"
#include "call/state/call_state_test_support.h"
#include "call/state/call_store.h"
#include "testing/fake_cluster/fake_cluster.h"

namespace ronde {

using Outcome = std::optional<Result<CommandResult>>;

// Counts the bytes of the values that are written.
struct CountingStore : MetadataStore {
  explicit CountingStore(MetadataStore& next_store) : next(next_store) {}

  void ExecuteTransaction(MetadataTransaction transaction, Callback callback) override {
    for (const MetadataWrite& write : transaction.writes)
      written_size += write.value ? write.value->size() : 0;
    next.ExecuteTransaction(std::move(transaction), std::move(callback));
  }
  Registration WatchPrefix(std::string prefix,
                           std::function<void(const MetadataChanges&)> callback) override {
    return next.WatchPrefix(std::move(prefix), std::move(callback));
  }

  MetadataStore& next;
  size_t written_size = 0;
};

struct TestStore {
  explicit TestStore(simulation::FakeNode& fake_node) : node(fake_node) {}

  std::shared_ptr<Outcome> Request(const CallCommand& command, TimeDelta timeout = 5s) {
    const auto outcome = std::make_shared<Outcome>();
    store.AddRequest({[command](const CallRecord&) { return command; }, node.host.GetNow() + timeout,
                      [outcome](const Result<CommandResult>& result) { *outcome = result; }});
    return outcome;
  }

  simulation::FakeNode& node;
  CountingStore metadata_store{node.host.GetMetadataStore()};
  RecordingCatalog catalog{node.host, node.host.GetMetadataStore(), nullptr, [](const auto&...) {}};
  CallStoreContext context{node.host, *node.membership, metadata_store, catalog, node.counters, true};
  CallStore store{context,
                  "call",
                  {[](const CallRecord&) { return std::vector<CallCommand>(); }, [](const CallChanges*) {}}};
};

class CallStoreTest : public testing::Test {
 protected:
  Result<CommandResult> Execute(TestStore& store, const CallCommand& command) {
    const std::shared_ptr<Outcome> outcome = store.Request(command);
    EXPECT_TRUE(world_.RunUntil([&] { return outcome->has_value(); }, 6s));
    return outcome->value();
  }
  size_t CountSessions() { return metadata_.ReadRange({GetSessionPrefix("call"), true}).size(); }
  std::vector<CallEvent> ReadOutbox() {
    std::vector<CallEvent> events;
    for (const MetadataEntry& entry : metadata_.ReadRange({GetOutboxPrefix("call"), true}))
      std::ranges::copy(OutboxFormat::Decode(entry.value, entry.key)->events, std::back_inserter(events));
    return events;
  }

  simulation::SimulatedWorld world_;
  simulation::SimulatedMetadataService& metadata_ = world_.GetMetadataService();
  simulation::FakeCluster cluster_{world_, 3};
  TestStore first_{cluster_.GetNode(0)};
  TestStore second_{cluster_.GetNode(1)};
};

}  // namespace ronde
