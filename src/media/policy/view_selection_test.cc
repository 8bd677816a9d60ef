#include "media/policy/view_selection.h"

#include <gmock/gmock.h>

#include "media/policy/source_test_support.h"

namespace ronde {
namespace {

using testing::ElementsAre;
using testing::Field;

std::vector<VideoSource> CreateCameras(int count) {
  std::vector<VideoSource> sources;
  for (int index = count; index >= 1; --index) sources.push_back(CreateBrowserCamera(index));
  return sources;
}

TEST(ViewSelectionTest, GridHeightFollowsCameraCount) {
  for (const auto& [camera_count, expected_count, expected_height] :
       {std::tuple{1, 1, 720}, {2, 2, 360}, {4, 4, 360}, {5, 5, 180}, {12, 9, 180}}) {
    const auto requests = SelectSubscriptions({}, CreateCameras(camera_count), ParticipantId{99}, 25);
    EXPECT_EQ(std::ssize(requests), expected_count);
    EXPECT_THAT(requests, testing::Each(Field(&SubscriptionRequest::height, expected_height)));
  }
}

TEST(ViewSelectionTest, SpeakerSeesPreviousSpeaker) {
  const auto sources = CreateCameras(3);
  EXPECT_THAT(SelectSubscriptions({ViewLayout::kMain}, sources, ParticipantId{3}, 1),
              ElementsAre(SubscriptionRequest{sources[1].id, 180, 15, true}));
}

TEST(ViewSelectionTest, ScreenShareReplacesGridAndItsSenderSeesSpeaker) {
  auto sources = CreateCameras(8);
  sources.push_back(CreateScreenShare(2));
  const auto requests = SelectSubscriptions({}, sources, ParticipantId{1}, 9);
  ASSERT_EQ(requests.size(), 6U);
  EXPECT_EQ(requests[0], (SubscriptionRequest{sources.back().id, 1080, 30, true}));
  EXPECT_EQ(SelectSubscriptions({}, sources, ParticipantId{2}, 9).at(0),
            (SubscriptionRequest{sources[0].id, 720, 30, true}));
}

TEST(ViewSelectionTest, ManualViewSkipsUnknownAndRepeatedSources) {
  const auto sources = CreateCameras(1);
  const SubscriptionRequest known{sources[0].id, 360, 30};
  const View view{ViewLayout::kManual, {{{ParticipantId{7}}, 360, 30}, known, known}};
  EXPECT_THAT(SelectSubscriptions(view, sources, ParticipantId{9}, 9), ElementsAre(known));
}

TEST(ViewSelectionTest, CompositeGridKeepsTileOrderAcrossSpeakerChanges) {
  auto sources = CreateCameras(4);
  const CompositeTiles expected = SelectCompositeTiles(CompositeLayout::kGrid, sources);
  std::swap(sources[0], sources[2]);
  EXPECT_EQ(SelectCompositeTiles(CompositeLayout::kGrid, sources), expected);
  EXPECT_EQ(SelectCompositeTiles(CompositeLayout::kSpeaker, sources).tiles.front(), sources[0]);
}

std::vector<ParticipantId> ListTileParticipants(const CompositeTiles& content) {
  std::vector<ParticipantId> ids;
  ids.reserve(content.tiles.size() + content.name_tiles.size());
  for (const VideoSource& tile : content.tiles) ids.push_back(tile.id.participant_id);
  ids.insert(ids.end(), content.name_tiles.begin(), content.name_tiles.end());
  return ids;
}

TEST(CompositeTilesTest, LeavesOutTheOnlyViewerAndNamesVoicesInFreeCells) {
  const auto select = [](CompositeLayout layout, uint64_t camera_count, uint64_t viewer) {
    std::vector<VideoSource> sources;
    for (uint64_t id = 1; id <= camera_count; ++id)
      sources.push_back({{ParticipantId{id}, SourceKind::kCamera}});
    const std::array voices = {ParticipantId{9}, ParticipantId{8}};
    std::string ids;
    for (const ParticipantId id :
         ListTileParticipants(SelectCompositeTiles(layout, sources, voices, ParticipantId{viewer})))
      ids += std::to_string(ToInteger(id));
    return ids;
  };
  EXPECT_EQ(select(CompositeLayout::kSpeaker, 3, 1), "2389");
  EXPECT_EQ(select(CompositeLayout::kGrid, 3, 0), "1239");
  EXPECT_EQ(select(CompositeLayout::kGrid, 5, 2), "1345");
  EXPECT_EQ(select(CompositeLayout::kGrid, 2, 1), "2");
  EXPECT_EQ(select(CompositeLayout::kSpeaker, 1, 1), "89");
  EXPECT_EQ(select(CompositeLayout::kGrid, 0, 9), "8");
  const std::vector<VideoSource> own_camera = {{{ParticipantId{1}, SourceKind::kCamera}}};
  EXPECT_EQ(SelectCompositeTiles(CompositeLayout::kGrid, own_camera, {}, ParticipantId{1}).tiles, own_camera);
}

}  // namespace
}  // namespace ronde
