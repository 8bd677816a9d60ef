#pragma once

#include "media/video_codec/canvas.h"
#include "media/video_codec/image_decoder.h"
#include "media/video_codec/image_encoder.h"
#include "tools/picture_quality/composite_scenes.h"

namespace ronde::tools {

// Thread CPU time.
struct StageTimes {
  std::chrono::nanoseconds decode{};
  std::chrono::nanoseconds draw{};
  std::chrono::nanoseconds encode{};
};

// Makes the composite of a scene with a node's decoders, canvas and encoder, without its clocks.
class ScenePipeline {
 public:
  // `scene` outlives this object.
  explicit ScenePipeline(const CompositeScene& scene);

  // Returns the next frame of the composite, and adds its cost to `times`. The inputs repeat.
  Result<Frame> EncodeFrame(StageTimes& times);

 private:
  const CompositeScene& scene_;
  std::vector<std::unique_ptr<ImageDecoder>> decoders_;
  Scene tiles_;
  Canvas canvas_{kSceneFormat.width, kSceneFormat.height};
  ImageEncoder encoder_{Codec::kH264, kSceneFormat};
  int frame_index_ = 0;
};

// Of the tiles' areas in the decoded composite, against the clips from before their senders encoded them.
struct PictureQuality {
  double luma_psnr = 0;
  double chroma_psnr = 0;
  DataRate bitrate;
};

// The most that a change for speed may cost, in dB.
inline constexpr double kMaxPsnrLoss = 0.3;

Result<PictureQuality> MeasurePictureQuality(const CompositeScene& scene, TimeDelta duration);

}  // namespace ronde::tools
