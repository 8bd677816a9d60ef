#include <dav1d/dav1d.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "media/video_codec/image_decoder.h"
#include "media/video_codec/image_pool.h"

namespace ronde {
namespace {

struct PictureBuffer {
  std::shared_ptr<const void> reservation;
  std::unique_ptr<uint8_t, decltype(&std::free)> samples;
};

// Follows the contract in dav1d/picture.h.
int AllocatePicture(Dav1dPicture* picture, void* budget) {
  const Dav1dPictureParameters& parameters = picture->p;
  const int64_t width = (parameters.w + 127) & ~127;
  const int64_t height = (parameters.h + 127) & ~127;
  const int64_t row_size = width * (parameters.bpc > 8 ? 2 : 1);
  const bool has_chroma = parameters.layout != DAV1D_PIXEL_LAYOUT_I400;
  // The addition keeps the rows of a column out of one cache set.
  picture->stride[0] = row_size + DAV1D_PICTURE_ALIGNMENT;
  picture->stride[1] =
      has_chroma ? row_size / (parameters.layout == DAV1D_PIXEL_LAYOUT_I444 ? 1 : 2) + DAV1D_PICTURE_ALIGNMENT
                 : 0;
  const int64_t luma_size = picture->stride[0] * height;
  const int64_t chroma_size =
      picture->stride[1] * height / (parameters.layout == DAV1D_PIXEL_LAYOUT_I420 ? 2 : 1);
  const int64_t size = luma_size + 2 * chroma_size + DAV1D_PICTURE_ALIGNMENT;
  auto reservation = static_cast<PictureBudget*>(budget)->ReservePicture(size, width * height);
  auto* samples =
      static_cast<uint8_t*>(reservation ? std::aligned_alloc(DAV1D_PICTURE_ALIGNMENT, size) : nullptr);
  if (samples == nullptr) return DAV1D_ERR(ENOMEM);
  picture->data[0] = samples;
  picture->data[1] = has_chroma ? samples + luma_size : nullptr;
  picture->data[2] = has_chroma ? samples + luma_size + chroma_size : nullptr;
  picture->allocator_data = new PictureBuffer{std::move(reservation), {samples, &std::free}};
  return 0;
}

void ReleasePicture(Dav1dPicture* picture, void* /*budget*/) {
  delete static_cast<PictureBuffer*>(picture->allocator_data);
}

class Av1Decoder : public ImageDecoder {
 public:
  Av1Decoder() {
    Dav1dSettings settings;
    dav1d_default_settings(&settings);
    settings.n_threads = 1;
    settings.max_frame_delay = 1;
    // The payload may lack the stream's upper spatial layers, so the last picture in it is the result.
    settings.all_layers = 1;
    settings.frame_size_limit = kMaxDecodedPixelCount;
    settings.logger.callback = nullptr;
    settings.allocator = {&GetBudget(), AllocatePicture, ReleasePicture};
    RONDE_CHECK(dav1d_open(&context_, &settings) == 0);
  }
  ~Av1Decoder() override {
    dav1d_picture_unref(&picture_);
    dav1d_close(&context_);
  }

 protected:
  Result<ImagePointer> DecodePayload(ByteView payload) override {
    dav1d_picture_unref(&picture_);
    if (const int status = payload.empty() ? DAV1D_ERR(EINVAL) : DecodeTemporalUnit(payload); status != 0) {
      return Error{ErrorCode::kDataCorrupted,
                   fmt::format("dav1d rejected payload_size={} with errno={}", payload.size(), -status)};
    }
    if (picture_.data[0] == nullptr) return ImagePointer();
    if (const Status status = CheckImageSize(picture_.p.w, picture_.p.h); !status) return status.GetError();
    ImageView view{picture_.p.w, picture_.p.h};
    for (const int plane : {0, 1, 2}) {
      view.planes[plane] = static_cast<uint8_t*>(picture_.data[plane]);
      view.strides[plane] = static_cast<int>(picture_.stride[std::min(plane, 1)]);
    }
    const Dav1dSequenceHeader& header = *picture_.seq_hdr;
    PixelFormat format{
        .bit_depth = picture_.p.bpc, .chroma_shift_x = header.ss_hor, .chroma_shift_y = header.ss_ver};
    if (picture_.p.layout == DAV1D_PIXEL_LAYOUT_I400) format.planes = PixelFormat::Planes::kGray;
    if (picture_.p.layout == DAV1D_PIXEL_LAYOUT_I444 && header.mtrx == DAV1D_MC_IDENTITY)
      format.planes = PixelFormat::Planes::kGbr;
    return pool_.ConvertImage(
        view, format,
        {header.mtrx == DAV1D_MC_BT709 ? kBt709 : (header.mtrx == DAV1D_MC_BT2020_NCL ? kBt2020 : kBt601),
         header.color_range != 0});
  }

 private:
  // Keeps the last picture in `picture_`. Returns zero or a negative errno.
  int DecodeTemporalUnit(ByteView payload) {
    Dav1dData data{};
    std::memcpy(dav1d_data_create(&data, payload.size()), payload.data(), payload.size());
    int status = dav1d_send_data(context_, &data);
    dav1d_data_unref(&data);
    while (status == 0) {
      Dav1dPicture picture{};
      status = dav1d_get_picture(context_, &picture);
      if (status == 0) std::swap(picture, picture_);
      dav1d_picture_unref(&picture);
    }
    return status == DAV1D_ERR(EAGAIN) ? 0 : status;
  }

  Dav1dContext* context_ = nullptr;
  Dav1dPicture picture_{};
  ImagePool pool_;
};

}  // namespace

std::unique_ptr<ImageDecoder> CreateAv1Decoder() { return std::make_unique<Av1Decoder>(); }

}  // namespace ronde
