#include <fmt/format.h>
#include <wels/codec_api.h>

#include "media/video_codec/image_decoder.h"

namespace ronde {
namespace {

// OpenH264 limits the size itself, to that of level 5.2.
class H264Decoder : public ImageDecoder {
 public:
  H264Decoder() {
    RONDE_CHECK(WelsCreateDecoder(&decoder_) == 0);
    int log_level = WELS_LOG_QUIET;
    decoder_->SetOption(DECODER_OPTION_TRACE_LEVEL, &log_level);
    const SDecodingParam parameters{.eEcActiveIdc = ERROR_CON_DISABLE,
                                    .sVideoProperty = {.eVideoBsType = VIDEO_BITSTREAM_AVC}};
    RONDE_CHECK(decoder_->Initialize(&parameters) == 0);
  }
  ~H264Decoder() override { WelsDestroyDecoder(decoder_); }

  Result<std::optional<ImageView>> DecodeFrame(ByteView payload) override {
    ImageView view;
    SBufferInfo output{};
    const DECODING_STATE state = decoder_->DecodeFrameNoDelay(
        payload.data(), static_cast<int>(payload.size()), view.planes.data(), &output);
    if (state != dsErrorFree) {
      return Error{ErrorCode::kDataCorrupted,
                   fmt::format("OpenH264 rejected payload_size={} with state={:#x}", payload.size(),
                               static_cast<int>(state))};
    }
    // Above the Baseline profile, OpenH264 holds a picture back for reordering, which calls do not use.
    if (output.iBufferStatus == 0) decoder_->FlushFrame(view.planes.data(), &output);
    if (output.iBufferStatus == 0) return std::optional<ImageView>();
    const SSysMEMBuffer& buffer = output.UsrData.sSystemBuffer;
    view.width = buffer.iWidth;
    view.height = buffer.iHeight;
    view.strides = {buffer.iStride[0], buffer.iStride[1], buffer.iStride[1]};
    return std::optional(view);
  }

 private:
  ISVCDecoder* decoder_ = nullptr;
};

}  // namespace

std::unique_ptr<ImageDecoder> CreateH264Decoder() { return std::make_unique<H264Decoder>(); }

}  // namespace ronde
