#include "pipeline/encoding/software_encoder.h"

#include "base/lifetime.h"
#include "media/video_codec/canvas.h"
#include "media/video_codec/image_encoder.h"
#include "media/video_codec/label.h"
#include "pipeline/encoding/output_rate_limiter.h"

namespace ronde {
namespace {

// Used only by the one work item in flight, which may outlive the SoftwareEncoder.
class EncoderState {
 public:
  explicit EncoderState(const RenditionKey& key) : format_(key.GetFormat()), encoder_(key.codec, format_) {}

  Result<FramePointer> EncodePicture(const Picture& picture, bool force_keyframe) {
    if (!canvas_) canvas_.emplace(format_.width, format_.height);
    const ImageView& image = canvas_->DrawScene(picture.scene);
    Result<Frame> frame =
        encoder_.EncodeImage(image, picture.stamp, force_keyframe, canvas_->GetChangedAreas());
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
  SoftwareEncoder(const CodecEnvironment& environment, const RenditionKey& key)
      : environment_(environment),
        rate_limiter_(key.GetFormat().bitrate),
        state_(std::make_shared<EncoderState>(key)) {}

  void EncodePicture(const Picture& picture, bool force_keyframe, FrameCallback on_frame) override {
    const auto frame = std::make_shared<Result<FramePointer>>(nullptr);
    environment_.worker_pool.SubmitWork(
        {.work = [state = state_, frame, picture,
                  force_keyframe] { *frame = state->EncodePicture(picture, force_keyframe); },
         .on_complete =
             guard_.Bind([this, frame, on_frame = std::move(on_frame)] { DeliverFrame(*frame, on_frame); })});
  }

 private:
  // While a frame waits, the encoder counts as busy, so pictures are dropped before they are encoded.
  void DeliverFrame(const Result<FramePointer>& frame, const FrameCallback& on_frame) {
    const Timestamp now = environment_.scheduler.GetNow();
    const Timestamp time = frame ? rate_limiter_.ScheduleFrame((*frame)->payload.size(), now) : now;
    if (time == now) return on_frame(frame);
    environment_.counters.Increment("encoding_frames_held_for_rate");
    environment_.scheduler.ScheduleTask(time, guard_.Bind([frame, on_frame] { on_frame(frame); }));
  }

  const CodecEnvironment environment_;
  OutputRateLimiter rate_limiter_;
  const std::shared_ptr<EncoderState> state_;
  CallbackGuard guard_;
};

}  // namespace

EncoderBackend CreateSoftwareBackend(const CodecEnvironment& environment) {
  // Loads the fonts now, and not during the first picture of a failover.
  environment.worker_pool.SubmitWork({.work = [] { RenderLabel("A", 24, 24, kBlack); }});
  return {CreateDecodingReaderFactory(environment), [environment](const CallId&, const RenditionKey& key) {
            return std::make_unique<SoftwareEncoder>(environment, key);
          }};
}

}  // namespace ronde
