#include <gmock/gmock.h>

#include "tools/workload/workload_parser.h"

namespace ronde::tools {
namespace {

using testing::HasSubstr;

Result<std::string> ReadExampleFile(const std::string& path) {
  const std::string calls = "[[calls]]\nname = 'team'\nsize = 3\nstart_s = 20\nencoder_node = 4";
  if (path == "faults/mix.toml") return "duration_s = 60\n[cluster]\nnodes = 7\nzones = 2\n" + calls;
  if (path == "small.toml") return "duration_s = 60\n[cluster]\nnodes = 5\n" + calls;
  if (path == "faults/cycle.toml") return std::string("duration_s = 60\nbase = 'cycle.toml'");
  return Error{ErrorCode::kNotFound, "no file " + path};
}

Result<Workload> ParseScenario(std::string_view text, const WorkloadOverrides& overrides = {}) {
  return ParseWorkload(text, "faults/zone.toml", overrides, ReadExampleFile);
}

TEST(WorkloadBaseTest, ExtendsClusterAndCallsOfBase) {
  constexpr std::string_view kText =
      "duration_s = 30\nbase = 'mix.toml'\n[cluster]\nencoder_slots = 2\n[[calls]]\nsize = 2";
  const Result<Workload> workload = ParseScenario(kText);
  ASSERT_TRUE(workload) << workload.GetError().message;
  EXPECT_EQ(workload->cluster.node_count, 7);
  EXPECT_EQ(workload->cluster.zone_count, 2);
  EXPECT_EQ(workload->cluster.encoder_slots, 2);
  EXPECT_EQ(workload->groups.size(), 2);
  EXPECT_EQ(ParseScenario(kText, {.base_path = "small.toml"})->cluster.node_count, 5);
}

TEST(WorkloadBaseTest, RejectsUnusableBaseOrExpectation) {
  for (const auto& [text, expected_message] : std::vector<std::pair<std::string, std::string>>{
           {"duration_s = 30\nbase = 'absent.toml'", "zone.toml:2: base: no file faults/absent.toml"},
           {"duration_s = 30\nbase = 'cycle.toml'", "cannot have a base"},
           {"duration_s = 10\nbase = 'mix.toml'", "20 is not less than duration_s=10"},
           {"duration_s = 30\nbase = 'mix.toml'\ncluster.nodes = 4",
            "encoder_node=4 is not less than nodes=4"},
           {"duration_s = 30\nbase = 'mix.toml'\nexpect = [{figure = 'calls'}]", "needs min or max"},
           {"duration_s = 30\nbase = 'mix.toml'\nexpect = [{figure = 'a', min = 1, from_s = 5, to_s = 5}]",
            "to_s"}}) {
    const Result<Workload> workload = ParseScenario(text);
    ASSERT_FALSE(workload) << text;
    EXPECT_THAT(workload.GetError().message, HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace ronde::tools
