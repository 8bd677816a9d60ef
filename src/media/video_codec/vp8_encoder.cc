#include <fmt/format.h>
#include <vpx/vp8cx.h>
#include <vpx/vpx_encoder.h>

#include "media/video_codec/image_encoder.h"

namespace ronde {
namespace {

// Negative values fix the speed instead of adapting it to the elapsed time. Lower ones cost less CPU time
// and quality.
constexpr int kCpuUsed = -8;
// Of the mean frame size. A larger keyframe is sharper, and delays the frames behind it on a slow link.
constexpr unsigned kMaxKeyframeSizePercent = 600;

// Temporal layer 0 writes the "last" buffer, and layer 1 the "golden" one.
vpx_enc_frame_flags_t SelectReferenceFlags(const FrameStamp& stamp, bool references_layer_1) {
  if (stamp.is_keyframe) return VPX_EFLAG_FORCE_KF;
  vpx_enc_frame_flags_t flags = VP8_EFLAG_NO_REF_ARF | VP8_EFLAG_NO_UPD_ARF;
  flags |= references_layer_1 ? VP8_EFLAG_NO_REF_LAST : VP8_EFLAG_NO_REF_GF;
  if (stamp.temporal_layer != 0) flags |= VP8_EFLAG_NO_UPD_LAST | VP8_EFLAG_NO_UPD_ENTROPY;
  if (stamp.temporal_layer != 1) flags |= VP8_EFLAG_NO_UPD_GF;
  return flags;
}

class Vp8Encoder : public CodecEncoder {
 public:
  explicit Vp8Encoder(const VideoFormat& format) {
    vpx_codec_enc_cfg_t config;
    RONDE_CHECK(vpx_codec_enc_config_default(vpx_codec_vp8_cx(), &config, 0) == VPX_CODEC_OK);
    config.g_w = format.width;
    config.g_h = format.height;
    config.g_timebase = {1, format.frame_rate};
    config.g_lag_in_frames = 0;
    config.g_error_resilient = format.temporal_layer_count > 1 ? VPX_ERROR_RESILIENT_DEFAULT : 0;
    config.kf_mode = VPX_KF_DISABLED;
    config.rc_end_usage = VPX_CBR;
    config.rc_dropframe_thresh = 0;
    config.rc_target_bitrate = format.bitrate.GetKbps();
    config.rc_buf_sz = 1000;
    config.rc_buf_optimal_sz = 600;
    config.rc_buf_initial_sz = 500;
    config.ts_number_layers = format.temporal_layer_count;
    config.ts_periodicity = 1;
    for (int layer = 0; layer < format.temporal_layer_count; ++layer) {
      config.ts_target_bitrate[layer] = format.GetBitrate(layer).GetKbps();
      config.ts_rate_decimator[layer] = 1 << (format.temporal_layer_count - 1 - layer);
    }
    initialization_status_ = vpx_codec_enc_init(&context_, vpx_codec_vp8_cx(), &config, 0);
    vpx_codec_control(&context_, VP8E_SET_CPUUSED, kCpuUsed);
    vpx_codec_control(&context_, VP8E_SET_MAX_INTRA_BITRATE_PCT, kMaxKeyframeSizePercent);
  }
  ~Vp8Encoder() override { vpx_codec_destroy(&context_); }

  Result<ByteView> EncodeImage(const ImageView& image, std::span<const Rectangle> /*changed_areas*/,
                               const FrameStamp& stamp) override {
    if (initialization_status_ != VPX_CODEC_OK) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("libvpx refuses width={} height={} or their rates with status={}", image.width,
                               image.height, static_cast<int>(initialization_status_))};
    }
    vpx_image_t input;
    vpx_img_wrap(&input, VPX_IMG_FMT_I420, image.width, image.height, 1, image.planes[0]);
    std::ranges::copy(image.planes, input.planes);
    std::ranges::copy(image.strides, input.stride);
    if (stamp.temporal_layer == 1) layer_1_frame_number_ = stamp.frame_number;
    vpx_codec_control(&context_, VP8E_SET_TEMPORAL_LAYER_ID, stamp.temporal_layer);
    const vpx_codec_err_t status = vpx_codec_encode(
        &context_, &input, stamp.frame_number, 1,
        SelectReferenceFlags(stamp, stamp.reference_frame_number == layer_1_frame_number_), VPX_DL_REALTIME);
    vpx_codec_iter_t iterator = nullptr;
    const vpx_codec_cx_pkt_t* packet = vpx_codec_get_cx_data(&context_, &iterator);
    if (status != VPX_CODEC_OK || packet == nullptr ||
        ((packet->data.frame.flags & VPX_FRAME_IS_KEY) != 0) != stamp.is_keyframe) {
      return Error{ErrorCode::kInternal,
                   fmt::format("libvpx returned status={} and no frame with is_keyframe={}",
                               static_cast<int>(status), stamp.is_keyframe)};
    }
    return ByteView(static_cast<const uint8_t*>(packet->data.frame.buf), packet->data.frame.sz);
  }

 private:
  vpx_codec_ctx_t context_{};
  vpx_codec_err_t initialization_status_ = VPX_CODEC_OK;
  uint32_t layer_1_frame_number_ = 0;
};

}  // namespace

std::unique_ptr<CodecEncoder> CreateVp8Encoder(const VideoFormat& format) {
  return std::make_unique<Vp8Encoder>(format);
}

}  // namespace ronde
