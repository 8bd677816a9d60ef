#include "call/edge/shown_tiles.h"

#include <gmock/gmock.h>

#include "media/model/composite_time.h"

namespace ronde {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr Timestamp kResumeTime(100s);
constexpr CaptureTime kLastCaptureTime(1'799'359'682'000'123us);

FrameStamp CreateStamp(Rung rung, TimeDelta tile_capture_time, bool is_late) {
  FrameStamp stamp;
  stamp.rendition = RenditionKey{kCompositeSource, Codec::kH264, rung};
  stamp.tiles.push_back({{ParticipantId{7}, SourceKind::kCamera}, tile_capture_time, is_late});
  return stamp;
}

ShownTiles ResumeAfter(Rung rung) {
  ShownTiles tiles;
  tiles.SetResumePosition(AlignCompositeTime(kLastCaptureTime, rung), kResumeTime);
  return tiles;
}

TEST(ShownTilesTest, PositionNamesItsRungDespiteRtpRounding) {
  for (const Rung rung : kRungs) {
    for (TimeDelta offset{}; offset < kCompositeTimePeriod; ++offset) {
      const CaptureTime time = AlignCompositeTime(kLastCaptureTime + offset, rung);
      EXPECT_GE(time, kLastCaptureTime + offset);
      EXPECT_LT(time, kLastCaptureTime + offset + kCompositeTimePeriod);
      for (const TimeDelta error : {-12us, 0us, 12us}) EXPECT_EQ(GetCompositeRung(time + error), rung);
    }
  }
}

TEST(ShownTilesTest, RemembersTileThatLaterFramesOmit) {
  ShownTiles tiles;
  tiles.AddFrame(
      std::make_shared<CompositeFrameTiles>(CompositeFrameTiles{CreateStamp(Rung::k90p, 6s, true).tiles}),
      kResumeTime);
  tiles.AddFrame(std::make_shared<CompositeFrameTiles>(), kResumeTime + 1s);
  EXPECT_THAT(tiles.FindOlderTiles(CreateStamp(Rung::k720p, 5s, true), kResumeTime + 2s), SizeIs(1));
}

TEST(ShownTilesTest, AcceptsFrozenTileAtOnceAfterResumeOnSameRung) {
  ShownTiles tiles = ResumeAfter(Rung::k720p);
  EXPECT_LE(tiles.GetEarliestStartTime(Rung::k720p), kResumeTime);
  EXPECT_THAT(tiles.FindOlderTiles(CreateStamp(Rung::k720p, 5s, true), kResumeTime), IsEmpty());
}

TEST(ShownTilesTest, RejectsFrozenTileOfOtherRungUntilItHasAdvanced) {
  ShownTiles tiles = ResumeAfter(Rung::k90p);
  const Timestamp now = tiles.GetEarliestStartTime(Rung::k720p);
  EXPECT_EQ(now, kResumeTime + 400ms);
  EXPECT_THAT(tiles.FindOlderTiles(CreateStamp(Rung::k720p, 5s, true), now), SizeIs(1));
  EXPECT_THAT(tiles.FindOlderTiles(CreateStamp(Rung::k720p, 5s, true), now + 1s), SizeIs(1));
  EXPECT_THAT(tiles.FindOlderTiles(CreateStamp(Rung::k720p, 6s, true), now + 2s), IsEmpty());
  EXPECT_THAT(tiles.FindOlderTiles(CreateStamp(Rung::k360p, 6s, true), now + 2s), SizeIs(1));
  EXPECT_THAT(tiles.FindOlderTiles(CreateStamp(Rung::k180p, 4s, false), now + 2s), IsEmpty());
}

}  // namespace
}  // namespace ronde
