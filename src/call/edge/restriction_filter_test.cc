#include "call/edge/restriction_filter.h"

#include <gmock/gmock.h>

#include <functional>

namespace ronde {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr TimeDelta kStartTime = 3s;
constexpr TimeDelta kEndTime = 7s;

// Sends a frame every 20 ms for 20 s. `get_arrival_time` maps its capture time to its arrival time. Returns
// the intervals of the capture times that pass.
std::vector<std::pair<TimeDelta, TimeDelta>> FilterFrames(
    const std::function<TimeDelta(TimeDelta)>& get_arrival_time, Codec codec = Codec::kOpus) {
  RestrictionFilter filter;
  std::vector<std::pair<TimeDelta, TimeDelta>> intervals;
  std::vector<TimeDelta> change_times = {kEndTime, kStartTime};
  for (TimeDelta time = 0s; time < 20s; time += 20ms) {
    const ReceivedFrame received{
        .frame = std::make_shared<Frame>(Frame{.codec = codec, .position = {1, CaptureTime(time)}}),
        .arrival_time = Timestamp(get_arrival_time(time))};
    for (; !change_times.empty() && Timestamp(change_times.back()) <= received.arrival_time;
         change_times.pop_back())
      filter.SetRestricted(change_times.back() == kStartTime, Timestamp(change_times.back()));
    const bool is_allowed = filter.AdmitFrame(received);
    std::vector<ReceivedFrame> frames = filter.TakeReleasedPackets();
    if (is_allowed) frames.push_back(received);
    for (const ReceivedFrame& passed : frames) {
      const TimeDelta capture_time = passed.frame->position.capture_time.time_since_epoch();
      if (intervals.empty() || intervals.back().second != capture_time)
        intervals.emplace_back(capture_time, 0s);
      intervals.back().second = capture_time + 20ms;
    }
  }
  return intervals;
}

const auto kOmitsRestriction = ElementsAre(Pair(0s, kStartTime), Pair(kEndTime, 20s));

TEST(RestrictionFilterTest, PassesAllOtherFramesWithoutAStall) {
  EXPECT_THAT(FilterFrames(std::identity()), kOmitsRestriction);
}

TEST(RestrictionFilterTest, DropsWhatAStallDeliversAfterTheRestriction) {
  for (const Codec codec : {Codec::kOpus, Codec::kH264}) {
    EXPECT_THAT(
        FilterFrames([](TimeDelta time) { return time < 4s ? time : std::max<TimeDelta>(time, 7100ms); },
                     codec),
        kOmitsRestriction);
  }
}

TEST(RestrictionFilterTest, KeepsTheEarlierSpeechOfAStallThatCoversTheRestriction) {
  EXPECT_THAT(FilterFrames([](TimeDelta time) { return time < 2s ? time : std::max<TimeDelta>(time, 9s); }),
              kOmitsRestriction);
}

TEST(RestrictionFilterTest, DropsABacklogThatArrivesSlowlyOrInSteps) {
  EXPECT_THAT(
      FilterFrames([](TimeDelta time) { return time < 4s ? time : std::max(time, 4s + time * 4 / 5); }),
      kOmitsRestriction);
  EXPECT_THAT(FilterFrames([](TimeDelta time) {
                return time < 4s ? time : std::max<TimeDelta>(time, time < 5s ? 7100ms : 8500ms);
              }),
              kOmitsRestriction);
}

TEST(RestrictionFilterTest, KeepsTheSpeechAfterAPauseOfTheRtpClock) {
  EXPECT_THAT(FilterFrames([](TimeDelta time) { return time < 4s ? time : time + 3100ms; }),
              ElementsAre(Pair(0s, kStartTime), Pair(4s, 20s)));
}

}  // namespace
}  // namespace ronde
