#include "tools/checker/sampled_calls.h"

#include <gmock/gmock.h>

namespace ronde::tools {
namespace {

// Ten calls of two clients. Call 0 is sampled; a fault touches the calls 8 and 9, whose media starts at 5 s.
RunHistory CreateSampledHistory() {
  RunPlan plan;
  for (uint32_t index = 0; index < 10; ++index) {
    plan.calls.push_back({.client_indexes = {2 * index, 2 * index + 1}});
    plan.clients.insert(plan.clients.end(), 2, {.call_index = index});
  }
  RunHistory history(std::move(plan), RunMode::kSimulate);
  // Client 16 has left before 5 s.
  for (ClientIndex index = 2; index <= 16; ++index) history.clients[index].has_media = false;
  history.simulation = {.late_media_calls = {{8, 5s}, {9, 5s}}, .faulted_call_indexes = {8, 9}};
  return history;
}

TEST(SampledCallsTest, WeightsEachStratumByItsSampledShare) {
  RunFindings findings;
  for (const SampledCall& call : ListSampledCalls(CreateSampledHistory())) {
    AddSampledCall(call, findings, [&] {
      findings.served.AddCases(call.is_faulted ? 5 : 10, 10);
      findings.join_latency.histogram.AddSample(1s);
    });
  }
  EXPECT_EQ(findings.served.GetShare(), 0.9);
  EXPECT_EQ(findings.served.total, 100);
  EXPECT_EQ(findings.sample_served.total, 30);
  EXPECT_EQ(findings.faulted_served.GetShare(), 0.5);
  EXPECT_EQ(findings.join_latency.histogram.GetCount(), 1);
}

TEST(SampledCallsTest, LateCallStartsWithItsMediaAndLacksClientsThatHadLeft) {
  const std::vector<SampledCall> calls = ListSampledCalls(CreateSampledHistory());
  ASSERT_THAT(calls, testing::SizeIs(3));
  EXPECT_FALSE(calls[0].late_part);
  EXPECT_EQ(calls[1].late_part->start_time, 5s);
  EXPECT_THAT(calls[1].late_part->client_indexes, testing::ElementsAre(17));
}

}  // namespace
}  // namespace ronde::tools
