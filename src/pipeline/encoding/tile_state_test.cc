#include "pipeline/encoding/tile_state.h"

#include <gtest/gtest.h>

#include "testing/known_issue.h"

namespace ronde {
namespace {

constexpr SourceId kSource{ParticipantId{1}, SourceKind::kCamera};
constexpr TimeDelta kFrameInterval = 40ms;

class TileStateTest : public testing::Test {
 protected:
  void AddFrame(TimeDelta capture_time, TimeDelta arrival_time, uint32_t generation = 1) {
    tile_.AddFrame({.position = {generation, CaptureTime(capture_time + 1h)}}, capture_time,
                   Timestamp(arrival_time));
  }
  std::optional<TileStamp> SelectFrame(TimeDelta now) {
    return tile_.SelectFrame(kFrameInterval, Timestamp(now));
  }

  TileState tile_{kSource};
};

TEST_F(TileStateTest, FlagsFirstFrameIfIngressFoundItDelayed) {
  tile_.AddFrame({.is_delayed = true}, 0s, Timestamp(1s));
  EXPECT_TRUE(tile_.SelectFrame(40ms, Timestamp(1s))->is_late);
}

TEST_F(TileStateTest, ShowsNothingBeforeFirstFrame) { EXPECT_EQ(SelectFrame(10s), std::nullopt); }

TEST_F(TileStateTest, FlagsTileOnceNextFrameIsOverdueByDeadline) {
  AddFrame(0ms, 10ms);
  EXPECT_EQ(SelectFrame(250ms), (TileStamp{kSource, 0ms, false}));
  EXPECT_EQ(SelectFrame(251ms), (TileStamp{kSource, 0ms, true}));
}

TEST_F(TileStateTest, FreezesTileWhileTransitTimeExceedsMinimumByDeadline) {
  AddFrame(0ms, 10ms);
  AddFrame(40ms, 250ms);
  EXPECT_EQ(SelectFrame(250ms), (TileStamp{kSource, 40ms, false}));
  // The frame before has raised the recent transit time by 10 ms.
  AddFrame(80ms, 301ms);
  EXPECT_EQ(SelectFrame(301ms), (TileStamp{kSource, 40ms, true}));
  AddFrame(120ms, 310ms);
  EXPECT_EQ(SelectFrame(310ms), (TileStamp{kSource, 120ms, false}));
}

TEST_F(TileStateTest, HidesFrozenFrameUntilTileIsOnTime) {
  AddFrame(0ms, 10ms);
  SelectFrame(20ms);
  EXPECT_FALSE(tile_.HideFrame(40ms));
  EXPECT_EQ(SelectFrame(300ms), (TileStamp{kSource, 0ms, true}));
  EXPECT_TRUE(tile_.HideFrame(0ms));
  AddFrame(40ms, 400ms);
  EXPECT_EQ(SelectFrame(400ms), std::nullopt);
  AddFrame(440ms, 450ms);
  EXPECT_EQ(SelectFrame(450ms), (TileStamp{kSource, 440ms, false}));
}

TEST_F(TileStateTest, MovesAgainWithinTwoSecondsOfStepInDelay) {
  AddFrame(0s, 0s);
  for (TimeDelta time = kFrameInterval; time < 5s; time += kFrameInterval) {
    AddFrame(time, time + 300ms);
    if (time < 1s || time > 1600ms) {
      EXPECT_EQ(SelectFrame(time + 300ms)->is_late, time < 1s) << time.count();
    }
  }
}

TEST_F(TileStateTest, ShowsDelayedLastFrameOfStaticScreen) {
  AddFrame(0s, 0s);
  EXPECT_EQ(tile_.SelectFrame(std::nullopt, Timestamp(9s)), (TileStamp{kSource, 0s, false}));
  AddFrame(10s, 11s);
  EXPECT_EQ(tile_.SelectFrame(std::nullopt, Timestamp(11s)), (TileStamp{kSource, 0s, true}));
  EXPECT_EQ(tile_.SelectFrame(std::nullopt, Timestamp(11'300ms)), (TileStamp{kSource, 10s, false}));
}

TEST_F(TileStateTest, ShowsSlowSlideAfterPauseAtOnce) {
  TileState screen({ParticipantId{1}, SourceKind::kScreen});
  screen.AddFrame({.position = {1, CaptureTime(0s)}}, 0s, Timestamp(0s));
  screen.AddFrame({.position = {1, CaptureTime(10s)}, .is_delayed = true}, 10s, Timestamp(11s));
  EXPECT_FALSE(screen.SelectFrame(std::nullopt, Timestamp(11s))->is_late);
}

TEST_F(TileStateTest, FlagsATileWhoseDelayGrowsSlowly) {
  for (TimeDelta time = 0s; time <= 5s; time += 40ms) AddFrame(time, time + time / 5);
  ExpectKnownIssue("6.8", SelectFrame(6s)->is_late);
}

TEST_F(TileStateTest, HoldsFramesForTheirSyncDelayUpToTheDeadline) {
  for (const TimeDelta sync_delay : {120ms, 200ms, 600ms}) {
    TileState tile(kSource);
    for (TimeDelta time = 0s; time <= 1s; time += 40ms) {
      tile.AddFrame({.position = {1, CaptureTime(time)}, .sync_delay = sync_delay}, time, Timestamp(time));
      const TimeDelta expected_time = std::max(0us, time - std::min(sync_delay, TileState::kDeadline));
      EXPECT_EQ(tile.SelectFrame(40ms, Timestamp(time)), (TileStamp{kSource, expected_time, false}));
    }
    EXPECT_TRUE(tile.SelectFrame(40ms, Timestamp(1241ms))->is_late);
  }
}

TEST_F(TileStateTest, ForgetsTransitTimesWhenSenderReconnects) {
  AddFrame(0s, 0s);
  AddFrame(1s, 2s, 2);
  EXPECT_EQ(SelectFrame(2s), (TileStamp{kSource, 1s, false}));
}

TEST_F(TileStateTest, KeepsTransitTimesOfTileThatReturns) {
  AddFrame(0s, 0s);
  tile_.ClearFrames();
  EXPECT_EQ(SelectFrame(1s), std::nullopt);
  AddFrame(5s, 5s + 300ms);
  EXPECT_EQ(SelectFrame(5s + 300ms), (TileStamp{kSource, 5s, true}));
}

}  // namespace
}  // namespace ronde
