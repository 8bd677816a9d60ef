#include "pipeline/encoding/software_encoder.h"

#include "base/lifetime.h"
#include "media/video_codec/canvas.h"
#include "media/video_codec/image_encoder.h"
#include "media/video_codec/label.h"

namespace ronde {
namespace {

// Used only by the one work item in flight, which may outlive the SoftwareEncoder.
class EncoderState {
 public:
  explicit EncoderState(const RenditionKey& key) : format_(key.GetFormat()), encoder_(key.codec, format_) {}

  Result<FramePointer> EncodePicture(const Picture& picture, bool force_keyframe) {
    if (!canvas_) canvas_.emplace(format_.width, format_.height);
    Result<Frame> frame =
        encoder_.EncodeImage(canvas_->DrawScene(picture.scene), picture.stamp, force_keyframe);
    if (!frame) return frame.GetError();
    frame->position = picture.position;
    return std::make_shared<const Frame>(std::move(*frame));
  }

 private:
  const VideoFormat format_;
  // Created on the worker, which keeps its page faults off the media thread.
  std::optional<Canvas> canvas_;
  ImageEncoder encoder_;
};

class SoftwareEncoder : public VideoEncoder {
 public:
  SoftwareEncoder(WorkerPool& worker_pool, const RenditionKey& key)
      : worker_pool_(worker_pool), state_(std::make_shared<EncoderState>(key)) {}

  void EncodePicture(const Picture& picture, bool force_keyframe, FrameCallback on_frame) override {
    const auto frame = std::make_shared<Result<FramePointer>>(nullptr);
    worker_pool_.SubmitWork(
        {.work = [state = state_, frame, picture,
                  force_keyframe] { *frame = state->EncodePicture(picture, force_keyframe); },
         .on_complete = guard_.Bind([frame, on_frame = std::move(on_frame)] { on_frame(*frame); })});
  }

 private:
  WorkerPool& worker_pool_;
  const std::shared_ptr<EncoderState> state_;
  CallbackGuard guard_;
};

}  // namespace

EncoderBackend CreateSoftwareBackend(const CodecEnvironment& environment) {
  WorkerPool& worker_pool = environment.worker_pool;
  // Loads the fonts now, and not during the first picture of a failover.
  worker_pool.SubmitWork({.work = [] { RenderLabel("A", 24, 24, kBlack); }});
  return {CreateDecodingReaderFactory(environment), [&worker_pool](const CallId&, const RenditionKey& key) {
            return std::make_unique<SoftwareEncoder>(worker_pool, key);
          }};
}

}  // namespace ronde
