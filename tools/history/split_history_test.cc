#include "tools/history/split_history.h"

#include <gmock/gmock.h>

namespace ronde::tools {
namespace {

using testing::HasSubstr;

// Calls of 1, 4, 2 and 1 clients. Each client has one connection in the part of its generator.
RunHistory CreatePart(uint32_t index) {
  RunPlan plan;
  for (const int size : {1, 4, 2, 1}) {
    PlannedCall& call = plan.calls.emplace_back();
    while (std::ssize(call.client_indexes) < size) {
      call.client_indexes.push_back(plan.clients.size());
      plan.clients.push_back({.call_index = static_cast<uint32_t>(plan.calls.size() - 1)});
    }
  }
  RunHistory part(std::move(plan), RunMode::kBench);
  part.unix_start_time = 1000s;
  part.share = CreateGeneratorShare(part, index, 2);
  for (ClientIndex client = 0; client < part.clients.size(); ++client) {
    if (part.share.HasCall(part.plan.clients[client].call_index)) part.clients[client].connections.resize(1);
  }
  part.node_samples = {{.time = 2s - 1ms * index}, {.time = 3s}};
  part.is_load_generator_saturated = index == 0;
  return part;
}

TEST(SplitHistoryTest, BalancesClientsWithAndWithoutMediaSeparately) {
  RunHistory history = CreatePart(0);
  EXPECT_THAT(history.share.generators_by_call, testing::ElementsAre(1, 0, 1, 1));
  for (const ClientIndex index : history.plan.calls[1].client_indexes)
    history.clients[index].has_media = false;
  EXPECT_THAT(CreateGeneratorShare(history, 0, 2).generators_by_call, testing::ElementsAre(1, 0, 0, 1));
}

TEST(SplitHistoryTest, MergesPartsInAnyOrder) {
  HistoryMerger merger;
  ASSERT_TRUE(merger.AddPart(CreatePart(1)));
  ASSERT_TRUE(merger.AddPart(CreatePart(0)));
  const RunHistory history = *std::move(merger).Finish();
  for (const ClientHistory& client : history.clients) EXPECT_EQ(client.connections.size(), 1);
  EXPECT_EQ(history.node_samples.size(), 4);
  EXPECT_TRUE(std::ranges::is_sorted(history.node_samples, {}, &NodeSampleRecord::time));
  EXPECT_TRUE(history.is_load_generator_saturated);
}

TEST(SplitHistoryTest, RejectsRepeatedForeignAndMissingParts) {
  HistoryMerger merger;
  ASSERT_TRUE(merger.AddPart(CreatePart(0)));
  EXPECT_THAT(merger.AddPart(CreatePart(0)).GetError().message,
              HasSubstr("generator_index=0 is given twice"));
  RunHistory later_run = CreatePart(1);
  later_run.unix_start_time = 2000s;
  EXPECT_THAT(merger.AddPart(later_run).GetError().message, HasSubstr("another run"));
  EXPECT_THAT(std::move(merger).Finish().GetError().message, HasSubstr("missing: 1"));
}

}  // namespace
}  // namespace ronde::tools
