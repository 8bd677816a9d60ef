#include <fmt/format.h>
#include <vpx/vp8dx.h>
#include <vpx/vpx_decoder.h>

#include <cstdlib>

#include "media/video_codec/image_decoder.h"
#include "media/video_codec/image_pool.h"

namespace ronde {
namespace {

// Four bytes per pixel cover 10-bit 4:2:0 or 8-bit 4:4:4, and the borders.
constexpr size_t kMaxFrameBufferSize = 4 * kMaxDecodedPixelCount;

struct FrameBuffer {
  std::shared_ptr<const void> reservation;
  std::unique_ptr<uint8_t, decltype(&std::free)> samples;
};

// A VP9 frame can change the size without being a keyframe, so its limit applies to the allocation.
int AllocateFrameBuffer(void* budget, size_t size, vpx_codec_frame_buffer_t* buffer) {
  if (size > kMaxFrameBufferSize) return -1;
  const auto byte_count = static_cast<int64_t>(size);
  // The pixels are those of 8-bit 4:2:0 in this size, borders included.
  auto reservation = static_cast<PictureBudget*>(budget)->ReservePicture(byte_count, byte_count * 2 / 3);
  auto* samples = static_cast<uint8_t*>(reservation ? std::calloc(size, 1) : nullptr);
  if (samples == nullptr) return -1;
  *buffer = {samples, size, new FrameBuffer{std::move(reservation), {samples, &std::free}}};
  return 0;
}

int FreeFrameBuffer(void* /*budget*/, vpx_codec_frame_buffer_t* buffer) {
  delete static_cast<FrameBuffer*>(std::exchange(buffer->priv, nullptr));
  return 0;
}

class Vp9Decoder : public ImageDecoder {
 public:
  Vp9Decoder() {
    RONDE_CHECK(vpx_codec_dec_init(&context_, vpx_codec_vp9_dx(), nullptr, 0) == VPX_CODEC_OK);
    vpx_codec_set_frame_buffer_functions(&context_, AllocateFrameBuffer, FreeFrameBuffer, &GetBudget());
  }
  ~Vp9Decoder() override { vpx_codec_destroy(&context_); }

 protected:
  Result<ImagePointer> DecodePayload(ByteView payload) override {
    vpx_codec_stream_info_t header{.sz = sizeof(header)};
    vpx_codec_peek_stream_info(vpx_codec_vp9_dx(), payload.data(), payload.size(), &header);
    if (const Status status = CheckImageSize(header.w, header.h); !status) return status.GetError();
    if (vpx_codec_decode(&context_, payload.data(), payload.size(), nullptr, 0) != VPX_CODEC_OK) {
      return Error{ErrorCode::kDataCorrupted, fmt::format("libvpx rejected payload_size={}: {}",
                                                          payload.size(), vpx_codec_error(&context_))};
    }
    vpx_codec_iter_t iterator = nullptr;
    const vpx_image_t* image = vpx_codec_get_frame(&context_, &iterator);
    if (image == nullptr) return ImagePointer();
    if (const Status status = CheckImageSize(image->d_w, image->d_h); !status) return status.GetError();
    const bool is_gbr = image->cs == VPX_CS_SRGB && image->x_chroma_shift + image->y_chroma_shift == 0;
    return pool_.ConvertImage(
        {static_cast<int>(image->d_w),
         static_cast<int>(image->d_h),
         {image->planes[0], image->planes[1], image->planes[2]},
         {image->stride[0], image->stride[1], image->stride[2]}},
        {is_gbr ? PixelFormat::Planes::kGbr : PixelFormat::Planes::kYuv, static_cast<int>(image->bit_depth),
         static_cast<int>(image->x_chroma_shift), static_cast<int>(image->y_chroma_shift)},
        {image->cs == VPX_CS_BT_709 ? kBt709 : (image->cs == VPX_CS_BT_2020 ? kBt2020 : kBt601),
         image->range == VPX_CR_FULL_RANGE});
  }

 private:
  ImagePool pool_;
  vpx_codec_ctx_t context_{};
};

}  // namespace

std::unique_ptr<ImageDecoder> CreateVp9Decoder() { return std::make_unique<Vp9Decoder>(); }

}  // namespace ronde
