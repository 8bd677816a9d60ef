#include "media/h264_decoder/reference_buffer.h"

#include <gmock/gmock.h>

namespace ronde::h264 {
namespace {

using testing::ElementsAre;

class ReferenceBufferTest : public testing::Test {
 protected:
  static SliceHeader CreateHeader(int frame_num) {
    return {.sequence = {.frame_num_bit_count = 4, .max_reference_count = 3},
            .is_idr = frame_num == 0,
            .is_reference = true,
            .frame_num = frame_num % 16,
            .reference_count = 3};
  }

  // The picture's stride identifies it.
  void AddPicture(int frame_num, std::optional<std::vector<ReferenceOperation>> operations = std::nullopt) {
    SliceHeader header = CreateHeader(frame_num);
    header.marking_operations = std::move(operations);
    buffer.StartPicture(header);
    buffer.FinishPicture(header, {{.luma_stride = frame_num}, std::make_shared<int>()});
  }

  std::vector<ptrdiff_t> ListPictures(int frame_num, std::vector<ReferenceOperation> modifications = {}) {
    SliceHeader header = CreateHeader(frame_num);
    header.list_modifications = std::move(modifications);
    buffer.StartPicture(header);
    const Result<ReferenceList> list = buffer.CreateList(header);
    std::vector<ptrdiff_t> pictures;
    for (int index = 0; list && index < list->count; ++index)
      pictures.push_back(list->pictures[index].luma_stride);
    return pictures;
  }

  ReferenceBuffer buffer;
};

TEST_F(ReferenceBufferTest, ListsTheNewestFirstAndAppliesModificationsAcrossTheWrapAround) {
  for (int frame_num = 0; frame_num <= 16; ++frame_num) AddPicture(frame_num);
  EXPECT_THAT(ListPictures(17), ElementsAre(16, 15, 14));
  EXPECT_THAT(ListPictures(17, {{0, 2}, {1, 1}}), ElementsAre(14, 16, 15));
  EXPECT_THAT(ListPictures(17, {{0, 3}}), testing::IsEmpty());
}

TEST_F(ReferenceBufferTest, KeepsALongTermPictureUntilItsIndexIsReusedOrRemoved) {
  AddPicture(0);
  AddPicture(1, {{{.kind = 3, .value = 0, .long_term_index = 1}}});
  for (const int frame_num : {2, 3, 4}) AddPicture(frame_num);
  EXPECT_THAT(ListPictures(5), ElementsAre(4, 3, 0));
  EXPECT_THAT(ListPictures(5, {{2, 1}}), ElementsAre(0, 4, 3));
  AddPicture(5, {{{.kind = 6, .long_term_index = 1}}});
  EXPECT_THAT(ListPictures(6), ElementsAre(4, 3, 5));
  AddPicture(6, {{{.kind = 2, .value = 1}, {.kind = 1, .value = 1}}});
  EXPECT_THAT(ListPictures(7), ElementsAre(6, 3));
}

TEST_F(ReferenceBufferTest, FillsAGapWithTheNewestPicture) {
  for (const int frame_num : {0, 1}) AddPicture(frame_num);
  EXPECT_THAT(ListPictures(3), ElementsAre(1, 1, 0));
}

TEST_F(ReferenceBufferTest, KeepsNoMorePicturesThanTheSequenceDeclares) {
  for (const int frame_num : {0, 1, 2}) AddPicture(frame_num);
  AddPicture(3, std::vector<ReferenceOperation>());
  EXPECT_THAT(ListPictures(4), ElementsAre(3, 2, 1));
  EXPECT_THAT(ListPictures(4, {{0, 3}}), testing::IsEmpty());
  for (const int frame_num : {4, 5, 6, 7})
    AddPicture(frame_num, {{{.kind = 6, .long_term_index = frame_num}}});
  EXPECT_THAT(ListPictures(8), ElementsAre(5, 6, 7));
}

}  // namespace
}  // namespace ronde::h264
