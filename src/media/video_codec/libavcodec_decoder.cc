#include <fmt/format.h>

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavutil/imgutils.h>
#include <libavutil/pixdesc.h>
}

#include <algorithm>
#include <cstdio>

#include "media/video_codec/image_decoder.h"
#include "media/video_codec/image_pool.h"

namespace ronde {
namespace {

// The library's first error message during the current call, which names the cause.
thread_local std::array<char, 128> first_error{};

void StoreError(void* /*context*/, int level, const char* format, va_list arguments) {
  if (level <= AV_LOG_ERROR && first_error[0] == 0)
    std::vsnprintf(first_error.data(), first_error.size(), format, arguments);
}

using AvFramePointer = std::shared_ptr<AVFrame>;

DisplayProperties ReadDisplayProperties(const AVFrame& frame) {
  DisplayProperties properties{GetColorMatrix(frame.colorspace), frame.color_range == AVCOL_RANGE_JPEG};
  if (frame.sample_aspect_ratio.num > 0) properties.sample_aspect_ratio = av_q2d(frame.sample_aspect_ratio);
  return properties;
}

// All formats of the H.264 and VP8 decoders are planar.
PixelFormat ReadPixelFormat(const AVFrame& frame) {
  const AVPixFmtDescriptor& descriptor = *av_pix_fmt_desc_get(static_cast<AVPixelFormat>(frame.format));
  PixelFormat format{PixelFormat::Planes::kYuv, descriptor.comp[0].depth, descriptor.log2_chroma_w,
                     descriptor.log2_chroma_h};
  if (descriptor.nb_components == 1) format.planes = PixelFormat::Planes::kGray;
  if ((descriptor.flags & AV_PIX_FMT_FLAG_RGB) != 0) format.planes = PixelFormat::Planes::kGbr;
  return format;
}

// The frame's last buffer holds the reservation, so that it ends with the last reference to the picture.
int AllocatePicture(AVCodecContext* context, AVFrame* frame, int flags) {
  using Reservation = std::shared_ptr<const void>;
  const int64_t pixel_count = int64_t{frame->width} * frame->height;
  const int sample_size =
      av_image_get_buffer_size(static_cast<AVPixelFormat>(frame->format), frame->width, frame->height, 1);
  // The H.264 decoder keeps about 150 bytes of motion vectors for each macroblock.
  const int64_t motion_size = context->codec_id == AV_CODEC_ID_H264 ? pixel_count * 150 / 256 : 0;
  Reservation reservation = static_cast<PictureBudget*>(context->opaque)
                                ->ReservePicture(std::max(sample_size, 0) + motion_size, pixel_count);
  if (!reservation) return AVERROR(ENOMEM);
  if (const int status = avcodec_default_get_buffer2(context, frame, flags); status < 0) return status;
  AVBufferRef*& buffer = *std::ranges::find(frame->buf, nullptr);
  buffer = av_buffer_create(
      nullptr, 0, [](void* owner, uint8_t*) { delete static_cast<Reservation*>(owner); },
      new Reservation(std::move(reservation)), 0);
  RONDE_CHECK(buffer != nullptr);
  return 0;
}

class LibavcodecDecoder : public ImageDecoder {
 public:
  explicit LibavcodecDecoder(AVCodecID codec_id)
      : context_(avcodec_alloc_context3(avcodec_find_decoder(codec_id))) {
    [[maybe_unused]] static const bool kHasLogger = (av_log_set_callback(StoreError), true);
    context_->max_pixels = kMaxDecodedPixelCount;
    context_->opaque = &GetBudget();
    context_->get_buffer2 = AllocatePicture;
    // Crops the left edge exactly.
    context_->flags |= AV_CODEC_FLAG_UNALIGNED;
    RONDE_CHECK(avcodec_open2(context_, nullptr, nullptr) == 0);
  }
  ~LibavcodecDecoder() override {
    av_packet_free(&packet_);
    avcodec_free_context(&context_);
  }

 protected:
  Result<ImagePointer> DecodePayload(ByteView payload) override {
    first_error = {};
    // The library copies the payload into a padded buffer.
    packet_->data = const_cast<uint8_t*>(payload.data());
    packet_->size = static_cast<int>(payload.size());
    int status = payload.empty() ? AVERROR_INVALIDDATA : avcodec_send_packet(context_, packet_);
    AvFramePointer newest_frame;
    while (status == 0) {
      AvFramePointer frame(av_frame_alloc(), [](AVFrame* released_frame) { av_frame_free(&released_frame); });
      status = avcodec_receive_frame(context_, frame.get());
      if (status == 0) newest_frame = std::move(frame);
    }
    // A picture with damaged slices is an error. AV_EF_EXPLODE would also refuse intact pictures, for an
    // invalid SEI message or marking operation.
    if (status != AVERROR(EAGAIN) || (newest_frame && newest_frame->decode_error_flags != 0)) {
      const std::string_view cause = first_error.data();
      return Error{ErrorCode::kDataCorrupted,
                   fmt::format("libavcodec rejected payload_size={} with status={}: {}", payload.size(),
                               status, cause.substr(0, cause.find('\n')))};
    }
    return newest_frame ? CreateImage(newest_frame) : ImagePointer();
  }

 private:
  Result<ImagePointer> CreateImage(const AvFramePointer& frame) {
    if (const Status status = CheckImageSize(frame->width, frame->height); !status) return status.GetError();
    ImageView view{frame->width,
                   frame->height,
                   {frame->data[0], frame->data[1], frame->data[2]},
                   {frame->linesize[0], frame->linesize[1], frame->linesize[2]}};
    DisplayProperties properties = ReadDisplayProperties(*frame);
    // The two fields show different moments, so one of them is a picture without combing.
    if (frame->interlaced_frame != 0 && view.height >= 4) {
      view.height = view.height / 4 * 2;
      for (int& stride : view.strides) stride *= 2;
      properties.sample_aspect_ratio /= 2;
    }
    const PixelFormat format = ReadPixelFormat(*frame);
    return format == PixelFormat() ? std::make_shared<const Image>(view, properties, frame)
                                   : pool_.ConvertImage(view, format, properties);
  }

  AVCodecContext* context_;
  AVPacket* packet_ = av_packet_alloc();
  ImagePool pool_;
};

}  // namespace

std::unique_ptr<ImageDecoder> CreateLibavcodecDecoder(Codec codec) {
  return std::make_unique<LibavcodecDecoder>(codec == Codec::kVp8 ? AV_CODEC_ID_VP8 : AV_CODEC_ID_H264);
}

}  // namespace ronde
