#include <fmt/format.h>

#include "media/video_codec/decoded_picture.h"
#include "media/video_codec/image_decoder.h"
#include "media/vp8/picture_decoder.h"

namespace ronde {
namespace {

class Vp8Decoder : public ImageDecoder {
 public:
  explicit Vp8Decoder(InstructionSet instruction_set) : decoder_(instruction_set) {}

 protected:
  Result<ImagePointer> DecodePayload(ByteView payload) override {
    Result<ImagePointer> image = DecodePicture(payload);
    if (image) return image;
    // The references may no longer have the header's size.
    parser_ = {};
    return Error{image.GetError().code,
                 fmt::format("cannot decode payload_size={}: {}", payload.size(), image.GetError().message)};
  }

 private:
  Result<ImagePointer> DecodePicture(ByteView payload) {
    if (const Status status = parser_.ParseHeader(payload); !status) return status.GetError();
    const vp8::FrameHeader& header = parser_.GetHeader();
    if (const Status status = CheckImageSize(header.width, header.height); !status) return status.GetError();
    if (header.is_keyframe) pictures_ = {};
    auto pictures = pictures_;
    Result<PaddedPicture> picture =
        AcquirePicture(pool_, GetBudget(), header.GetColumnCount(), header.GetRowCount());
    if (!picture) return picture.GetError();
    pictures[vp8::kCurrent] = *std::move(picture);
    std::array<PlanePointers, vp8::kReferenceCount> planes;
    std::ranges::transform(pictures, planes.begin(), &PaddedPicture::planes);
    if (const Status status = decoder_.DecodePicture(header, planes); !status) return status.GetError();
    for (const int reference : {vp8::kLast, vp8::kGolden, vp8::kAlternate})
      pictures_[reference] = pictures[header.next_references[reference]];
    return header.is_shown ? CreateImage(pictures[vp8::kCurrent], {0, 0, header.width, header.height})
                           : nullptr;
  }

  vp8::HeaderParser parser_;
  vp8::PictureDecoder decoder_;
  ImagePool pool_;
  std::array<PaddedPicture, vp8::kReferenceCount> pictures_;
};

}  // namespace

std::unique_ptr<ImageDecoder> CreateVp8Decoder(InstructionSet instruction_set) {
  if (instruction_set == InstructionSet::kBaseline) return CreateLibavcodecDecoder(Codec::kVp8);
  return std::make_unique<Vp8Decoder>(instruction_set);
}

}  // namespace ronde
