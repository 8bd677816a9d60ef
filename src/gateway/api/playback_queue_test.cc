#include "gateway/api/playback_queue.h"

#include <gmock/gmock.h>

#include "testing/simulated_io/simulated_world.h"

namespace ronde {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::SizeIs;

class PlaybackQueueTest : public testing::Test {
 protected:
  // The body starts with the number of reads that have started, this one included.
  Task<HttpResponse> ReadFile() {
    HttpResponse response{.body = std::to_string(++read_count)};
    response.body.resize(std::max(response.body.size(), file_size));
    co_await SleepFor(host, read_duration);
    co_return response;
  }

  void RequestFile(const std::string& recording_id, size_t index, int weight = 1) {
    const ApiRequest request{.path_parameters = {{"id", recording_id},
                                                 {"index", std::to_string(index)},
                                                 {"token", std::to_string(request_count++)}}};
    queue.AddRequest(
        "media", request, weight, [this] { return ReadFile(); },
        [this, recording_id](const HttpResponse& response) {
          statuses[recording_id].push_back(response.status);
          read_numbers.push_back(std::atoi(response.body.c_str()));
        });
  }

  simulation::SimulatedWorld world;
  simulation::SimulatedHost& host = world.AddHost();
  PlaybackQueue queue{host};
  TimeDelta read_duration = 100ms;
  size_t file_size = 0;
  int read_count = 0;
  int request_count = 0;
  std::map<std::string, std::vector<int>> statuses;
  std::vector<int> read_numbers;
};

TEST_F(PlaybackQueueTest, ViewersOfOneFileShareAReadThatStartsAfterTheirRequests) {
  for (int index = 0; index < 400; ++index) RequestFile("a", 0);
  world.RunFor(1s);
  EXPECT_EQ(read_count, 2);
  ASSERT_THAT(read_numbers, SizeIs(400));
  EXPECT_EQ(std::ranges::count(read_numbers, 2), 399);
  RequestFile("a", 0);
  world.RunFor(1s);
  EXPECT_EQ(read_numbers.back(), 3);
}

TEST_F(PlaybackQueueTest, ServesViewersAtDifferentPositionsWithinAFileDuration) {
  for (size_t index = 0; index < 400; ++index) RequestFile("a", index);
  EXPECT_EQ(read_count, PlaybackQueue::kMaxRecordingWeight);
  world.RunFor(1s);
  EXPECT_THAT(statuses["a"], testing::AllOf(SizeIs(400), Each(200)));
}

TEST_F(PlaybackQueueTest, BoundsTheRunningReadsAndPrefersTheRecordingWithTheFewest) {
  for (const char* recording_id : {"a", "b", "c"}) {
    for (size_t index = 0; index < 100; ++index) RequestFile(recording_id, index, /*weight=*/1000);
  }
  EXPECT_EQ(read_count, PlaybackQueue::kMaxNodeWeight / PlaybackQueue::kMaxReadWeight);
  RequestFile("d", 0);
  world.RunFor(3 * read_duration);
  EXPECT_THAT(statuses["d"], ElementsAre(200));
}

TEST_F(PlaybackQueueTest, RefusesRequestsAboveTheLimitsOfARecordingAndOfTheNode) {
  for (const char* recording_id : {"a", "b", "c", "d"}) {
    for (size_t count = 0; count <= PlaybackQueue::kMaxRecordingRequestCount; ++count)
      RequestFile(recording_id, 0);
    EXPECT_THAT(statuses[recording_id], ElementsAre(503));
  }
  RequestFile("e", 0);
  world.RunFor(1s);
  EXPECT_EQ(std::ranges::count(statuses["d"], 200), PlaybackQueue::kMaxRecordingRequestCount);
  RequestFile("e", 0);
  world.RunFor(1s);
  EXPECT_THAT(statuses["e"], ElementsAre(503, 200));
}

TEST_F(PlaybackQueueTest, RefusesARequestAfterTheQueueTimeout) {
  read_duration = PlaybackQueue::kQueueTimeout * 2 / 3;
  for (size_t index = 0; index < 7; ++index) RequestFile("a", index, PlaybackQueue::kMaxReadWeight);
  world.RunFor(3 * read_duration);
  EXPECT_EQ(read_count, 6);
  EXPECT_EQ(std::ranges::count(statuses["a"], 503), 1);
}

TEST_F(PlaybackQueueTest, PacesTheCopiesOfAResponse) {
  file_size = PlaybackQueue::kMaxBytesPerSecond / 500;
  for (int index = 0; index < 400; ++index) RequestFile("a", 0);
  world.RunFor(2 * read_duration + 400ms);
  EXPECT_NEAR(statuses["a"].size(), 200, 10);
  world.RunFor(420ms);
  EXPECT_THAT(statuses["a"], SizeIs(400));
}

}  // namespace
}  // namespace ronde
