#include <fmt/format.h>
#include <wels/codec_api.h>

#include <numeric>

#include "media/stamp/h264_bitstream.h"
#include "media/video_codec/image_encoder.h"

namespace ronde {
namespace {

class OpenH264Encoder : public CodecEncoder {
 public:
  OpenH264Encoder(const VideoFormat& format, int min_qp) : frame_rate_(format.frame_rate) {
    RONDE_CHECK(WelsCreateSVCEncoder(&encoder_) == 0);
    int log_level = WELS_LOG_QUIET;
    encoder_->SetOption(ENCODER_OPTION_TRACE_LEVEL, &log_level);
    SEncParamExt parameters;
    encoder_->GetDefaultParams(&parameters);
    SSpatialLayerConfig& layer = parameters.sSpatialLayers[0];
    parameters.iPicWidth = layer.iVideoWidth = format.width;
    parameters.iPicHeight = layer.iVideoHeight = format.height;
    parameters.fMaxFrameRate = layer.fFrameRate = format.frame_rate;
    parameters.iTargetBitrate = layer.iSpatialBitrate = static_cast<int>(format.bitrate.GetBitsPerSecond());
    parameters.iRCMode = RC_BITRATE_MODE;
    // No frame may be skipped, so only the coarsest quantizer keeps difficult content within the bitrate.
    parameters.iMinQp = min_qp;
    parameters.iMaxQp = 51;
    parameters.iTemporalLayerNum = format.temporal_layer_count;
    parameters.iMultipleThreadIdc = 1;
    parameters.bEnableFrameSkip = false;
    parameters.bEnableSceneChangeDetect = false;
    // Each keyframe then carries the same parameter sets, as one MP4 track requires.
    parameters.eSpsPpsIdStrategy = CONSTANT_ID;
    layer.uiProfileIdc = PRO_BASELINE;
    layer.sSliceArgument.uiSliceMode = SM_SIZELIMITED_SLICE;
    parameters.uiMaxNalSize = layer.sSliceArgument.uiSliceSizeConstraint = kMaxH264NalUnitSize;
    // Without these, players assume BT.709 at 720p. Browsers send BT.601.
    layer.bVideoSignalTypePresent = layer.bColorDescriptionPresent = true;
    layer.uiColorPrimaries = CP_SMPTE170M;
    layer.uiTransferCharacteristics = TRC_SMPTE170M;
    layer.uiColorMatrix = CM_SMPTE170M;
    initialization_status_ = encoder_->InitializeExt(&parameters);
  }
  ~OpenH264Encoder() override { WelsDestroySVCEncoder(encoder_); }

  Result<ByteView> EncodeImage(const ImageView& image, std::span<const Rectangle> /*changed_areas*/,
                               const FrameStamp& stamp) override {
    if (initialization_status_ != 0) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("OpenH264 refuses width={} height={} frame_rate={} with status={}",
                               image.width, image.height, frame_rate_, initialization_status_)};
    }
    const SSourcePicture input{.iColorFormat = videoFormatI420,
                               .iStride = {image.strides[0], image.strides[1], image.strides[2]},
                               .pData = {image.planes[0], image.planes[1], image.planes[2]},
                               .iPicWidth = image.width,
                               .iPicHeight = image.height,
                               .uiTimeStamp = int64_t{stamp.frame_number} * 1000 / frame_rate_};
    if (stamp.is_keyframe) encoder_->ForceIntraFrame(true);
    SFrameBSInfo output{};
    const int status = encoder_->EncodeFrame(&input, &output);
    if (status != 0 || output.eFrameType != (stamp.is_keyframe ? videoFrameTypeIDR : videoFrameTypeP) ||
        output.sLayerInfo[output.iLayerNum - 1].uiTemporalId != stamp.temporal_layer) {
      return Error{
          ErrorCode::kInternal,
          fmt::format("OpenH264 returned status={} frame_type={} for is_keyframe={} temporal_layer={}",
                      status, static_cast<int>(output.eFrameType), stamp.is_keyframe, stamp.temporal_layer)};
    }
    access_unit_.clear();
    for (const SLayerBSInfo& layer : std::span(output.sLayerInfo, output.iLayerNum)) {
      const size_t size = std::reduce(layer.pNalLengthInByte, layer.pNalLengthInByte + layer.iNalCount);
      AppendBytes(access_unit_, {layer.pBsBuf, size});
    }
    return ByteView(access_unit_);
  }

 private:
  const int frame_rate_;
  ISVCEncoder* encoder_ = nullptr;
  int initialization_status_ = 0;
  Bytes access_unit_;
};

}  // namespace

std::unique_ptr<CodecEncoder> CreateOpenH264Encoder(const VideoFormat& format, int min_qp) {
  return std::make_unique<OpenH264Encoder>(format, min_qp);
}

}  // namespace ronde
