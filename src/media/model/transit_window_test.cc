#include "media/model/transit_window.h"

#include <gtest/gtest.h>

#include <random>

namespace ronde {
namespace {

struct Path {
  // The RTP clock's speed over real time.
  double clock_rate = 1;
  // Uniform per packet, in order: always, and from 5 s on.
  TimeDelta jitter{};
  TimeDelta later_jitter{};
  // From 5 s on.
  TimeDelta added_delay{};
  int packets_per_frame = 1;
};

struct Lateness {
  double share = 0;  // Of the frames from 5 s on.
  TimeDelta last_time{};
};

Lateness SendFrames(const Path& path, int seed) {
  std::mt19937 random(seed);
  TransitWindow window;
  Lateness lateness;
  TimeDelta arrival_time{};
  for (int index = 0; index < 600; ++index) {
    const TimeDelta time = TimeDelta(1s) * index / 30;
    const TimeDelta jitter = time < 5s ? path.jitter : std::max(path.jitter, path.later_jitter);
    for (int packet = 0; packet < path.packets_per_frame; ++packet) {
      arrival_time = std::max(arrival_time, time + (time < 5s ? 0s : path.added_delay) +
                                                TimeDelta(random() % (jitter.count() + 1)));
    }
    if (!window.AddFrame({1, CaptureTime(FromSeconds(ToSeconds(time) * path.clock_rate))},
                         Timestamp(arrival_time)))
      continue;
    lateness.last_time = time;
    if (time >= 5s) lateness.share += 1.0 / 450;
  }
  return lateness;
}

TEST(TransitWindowTest, FollowsSlowClock) {
  for (const double clock_rate : {1.03, 0.97, 0.84})
    EXPECT_EQ(SendFrames({.clock_rate = clock_rate, .jitter = 30ms}, 1).last_time, 0s) << clock_rate;
  EXPECT_LT(SendFrames({.clock_rate = 0.5}, 1).last_time, 2500ms);
}

TEST(TransitWindowTest, DoesNotTakePartOfAGrowingQueueForASlowClock) {
  for (const TimeDelta rise_per_frame : {12ms, 20ms, 40ms}) {
    TransitWindow window;
    for (int index = 0; index < 50; ++index) {
      const TimeDelta delay = std::max(index - 30, 0) * rise_per_frame;
      const bool is_late = window.AddFrame({1, CaptureTime(index * 33ms)}, Timestamp(index * 33ms + delay));
      EXPECT_EQ(is_late, delay > TransitWindow::kMaxExcess) << rise_per_frame.count() << " " << index;
    }
  }
}

TEST(TransitWindowTest, DoesNotTakeAnEarlierQueueForASlowClock) {
  TransitWindow window;
  TimeDelta capture_time{};
  TimeDelta transit_time{};
  const auto send_frames = [&](int count, TimeDelta rise) {
    bool is_late = false;
    for (; count > 0; --count) {
      capture_time += 66ms;
      transit_time += rise;
      is_late = window.AddFrame({1, CaptureTime(capture_time)}, Timestamp(capture_time + transit_time));
    }
    return is_late;
  };
  ASSERT_FALSE(send_frames(30, 66ms));
  send_frames(60, 0ms);
  EXPECT_TRUE(send_frames(6, 66ms));
}

TEST(TransitWindowTest, KeepsItsDriftThroughAPauseOnlyIfTheClockFallsBehind) {
  for (const bool is_clock_slow : {true, false}) {
    TransitWindow window;
    TimeDelta capture_time{};
    TimeDelta transit_time{};
    const auto send_frames = [&](int count, TimeDelta interval, TimeDelta rise) {
      bool is_late = false;
      for (; count > 0; --count) {
        capture_time += interval;
        transit_time += rise;
        is_late = window.AddFrame({1, CaptureTime(capture_time)}, Timestamp(capture_time + transit_time));
      }
      return is_late;
    };
    ASSERT_FALSE(send_frames(40, 33ms, 33ms));
    send_frames(1, 300ms, is_clock_slow ? 190ms : 0ms);
    EXPECT_EQ(send_frames(8, 33ms, 33ms), !is_clock_slow);
  }
}

TEST(TransitWindowTest, DoesNotAdoptADelayThatBeginsSoonAfterAKeyframe) {
  for (int step_index = 22; step_index < 50; ++step_index) {
    TransitWindow window;
    for (int index = 0; index < step_index + 10; ++index) {
      const TimeDelta keyframe_delay = index < 5 ? 0ms : std::max(240ms - (index - 5) * 24ms, 0ms);
      const TimeDelta delay = index < step_index ? keyframe_delay : 300ms;
      const bool is_late = window.AddFrame({1, CaptureTime(index * 66ms)}, Timestamp(index * 66ms + delay));
      EXPECT_EQ(is_late, delay > TransitWindow::kMaxExcess) << step_index << " " << index;
    }
  }
}

TEST(TransitWindowTest, DoesNotTakeAStallForASteadyDelay) {
  TransitWindow window;
  EXPECT_FALSE(window.AddFrame({1, CaptureTime(0ms)}, Timestamp(20ms)));
  EXPECT_TRUE(window.AddFrame({1, CaptureTime(33ms)}, Timestamp(600ms)));
  EXPECT_TRUE(window.AddFrame({1, CaptureTime(66ms)}, Timestamp(2700ms)));
}

TEST(TransitWindowTest, AdoptsStepInDelayWithinTwoSeconds) {
  for (const TimeDelta jitter : {0ms, 20ms, 80ms}) {
    for (int seed = 0; seed < 20; ++seed) {
      for (const TimeDelta step : {300ms, 1000ms, 20'000ms}) {
        const TimeDelta last_time = SendFrames({.jitter = jitter, .added_delay = step}, seed).last_time;
        EXPECT_GT(last_time, 5s);
        EXPECT_LT(last_time, 7s) << jitter.count() << " " << step.count() << " " << seed;
      }
    }
  }
}

TEST(TransitWindowTest, AdoptsDelayOfCameraThatSharesItsUplinkWithScreen) {
  TransitWindow window;
  window.AddFrame({1, CaptureTime()}, Timestamp());
  for (int index = 1; index < 120; ++index) {
    const TimeDelta time = TimeDelta(1s) * index / 30;
    const TimeDelta queueing_delay = std::array{47ms, 14ms, 0ms, 0ms, 0ms, 0ms}[index % 6];
    const bool is_late = window.AddFrame({1, CaptureTime(time)}, Timestamp(time + 500ms + queueing_delay));
    if (time < 1s || time > 2s) {
      EXPECT_EQ(is_late, time < 1s) << index;
    }
  }
}

TEST(TransitWindowTest, DoesNotTakeTwoFramesOfCongestedLinkForSlowClock) {
  TransitWindow window;
  EXPECT_FALSE(window.AddFrame({1, CaptureTime()}, Timestamp()));
  EXPECT_TRUE(window.AddFrame({1, CaptureTime(33ms)}, Timestamp(500ms)));
  EXPECT_TRUE(window.AddFrame({1, CaptureTime(66ms)}, Timestamp(3s)));
}

TEST(TransitWindowTest, KeepsStreamWithJitterLate) {
  for (const int packet_count : {1, 3, 8}) {
    for (int seed = 0; seed < 20; ++seed) {
      EXPECT_GT(SendFrames({.later_jitter = 400ms, .packets_per_frame = packet_count}, seed).share, 0.5)
          << packet_count << " " << seed;
    }
  }
}

}  // namespace
}  // namespace ronde
