#include "pipeline/encoding/composite_layout.h"

#include <gmock/gmock.h>

namespace ronde {
namespace {

bool Overlap(const Rectangle& first, const Rectangle& second) {
  return first.x < second.x + second.width && second.x < first.x + first.width &&
         first.y < second.y + second.height && second.y < first.y + first.height;
}

void ExpectValidCells(const std::vector<Rectangle>& cells, const VideoFormat& format) {
  for (const Rectangle& cell : cells) {
    EXPECT_EQ((cell.x | cell.y | cell.width | cell.height) % 2, 0);
    EXPECT_TRUE(cell.x >= 0 && cell.width > 0 && cell.x + cell.width <= format.width);
    EXPECT_TRUE(cell.y >= 0 && cell.height > 0 && cell.y + cell.height <= format.height);
    EXPECT_EQ(std::ranges::count_if(cells, std::bind_front(Overlap, cell)), 1);
  }
}

TEST(CompositeLayoutTest, GivesEachTileItsOwnEvenCellInsideThePicture) {
  for (const Rung rung : kRungs) {
    const VideoFormat format = RenditionKey{.rung = rung}.GetFormat();
    for (const CompositeLayout layout : {CompositeLayout::kGrid, CompositeLayout::kSpeaker}) {
      for (const SourceKind kind : {SourceKind::kCamera, SourceKind::kScreen}) {
        for (size_t tile_count = 0; tile_count <= kMaxCompositeTiles; ++tile_count) {
          const std::vector<VideoSource> sources(tile_count, {.id = {.kind = kind}});
          const std::vector<Rectangle> cells = ComputeTileCells(layout, sources, format);
          EXPECT_EQ(cells.size(), tile_count);
          ExpectValidCells(cells, format);
        }
      }
    }
  }
}

TEST(CompositeLayoutTest, PutsThumbnailsBelowASpeakerAndBesideAScreen) {
  std::vector<VideoSource> sources(2);
  EXPECT_THAT(ComputeTileCells(CompositeLayout::kSpeaker, sources, kMainComposite.GetFormat()),
              testing::ElementsAre(Rectangle{128, 0, 1024, 576}, Rectangle{512, 576, 256, 144}));
  sources[0].id.kind = SourceKind::kScreen;
  EXPECT_THAT(ComputeTileCells(CompositeLayout::kSpeaker, sources, kMainComposite.GetFormat()),
              testing::ElementsAre(Rectangle{0, 0, 1024, 720}, Rectangle{1024, 288, 256, 144}));
}

}  // namespace
}  // namespace ronde
