#include <gmock/gmock.h>

#include "tools/checker/example_history_test_support.h"

namespace ronde::tools {
namespace {

using testing::HasSubstr;

class ExpectationTest : public testing::Test {
 protected:
  RunReport CreateReport(FigureExpectation expectation) {
    expectation.location = "test.toml:3";
    history_.plan.workload.expectations = {std::move(expectation)};
    return CreateRunReport(history_);
  }
  void ExpectMet(const FigureExpectation& expectation) {
    const RunReport report = CreateReport(expectation);
    EXPECT_TRUE(report.is_successful) << report.summary;
  }
  void ExpectUnmet(const FigureExpectation& expectation, const std::string& expected_text) {
    const RunReport report = CreateReport(expectation);
    EXPECT_FALSE(report.is_successful);
    EXPECT_THAT(report.summary, HasSubstr("Unmet expectation: test.toml:3: " + expected_text));
  }

  RunHistory history_ = CreateExampleHistory();
};

TEST_F(ExpectationTest, ComparesFigureWithInclusiveBounds) {
  ExpectMet({.figure = "recording.min_copies", .minimum = 3, .maximum = 3});
  ExpectUnmet({.figure = "served_share", .maximum = 0.5}, "served_share=1 is above max=0.5");
  history_.recordings.at(0).segments.at(1).copy_count = 2;
  ExpectUnmet({.figure = "recording.min_copies", .minimum = 3}, "recording.min_copies=2 is below min=3");
}

TEST_F(ExpectationTest, FailsForFigureThatIsNoNumber) {
  for (const std::string figure : {"resume_ms.p98", "resume_ms", ""}) {
    ExpectUnmet({.figure = figure, .maximum = 1}, "figure=\"" + figure + "\" is not a number");
  }
}

TEST_F(ExpectationTest, ChecksEachSecondOfHalfOpenInterval) {
  history_.clients.at(0).keyframe_requests.push_back({.time = 9500ms});
  ExpectMet({.figure = "keyframe_requests", .maximum = 0, .interval = {{8s, 9s}}});
  ExpectUnmet({.figure = "keyframe_requests", .maximum = 0, .interval = {{8s, 10s}}},
              "keyframe_requests=1 is above max=0 at time_s=9");
}

TEST_F(ExpectationTest, SumsStaleWritesAcrossRestart) {
  std::vector<uint64_t> counts = {2, 5, 5, 1};
  for (NodeSampleRecord& sample : history_.node_samples) {
    if (sample.node.id != history_.node_samples.front().node.id) continue;
    sample.stale_frame_count = counts.front();
    if (counts.size() > 1) counts.erase(counts.begin());
  }
  ExpectMet({.figure = "stale_writes.frames_rejected", .minimum = 6, .maximum = 6});
}

}  // namespace
}  // namespace ronde::tools
