#include "pipeline/encoding/thinned_encoder.h"

#include "base/io/timer.h"

namespace ronde {
namespace {

constexpr TimeDelta kPollInterval = 100ms;

class ThinnedEncoder final : public VideoEncoder {
 public:
  ThinnedEncoder(Scheduler& scheduler, std::unique_ptr<VideoEncoder> encoder, std::function<bool()> has_media)
      : encoder_(std::move(encoder)), has_media_(std::move(has_media)), poll_timer_(scheduler, [this] {
          if (!has_media_()) return;
          poll_timer_.Stop();
          std::exchange(on_held_frame_, nullptr)(Error{ErrorCode::kUnavailable, "the call had no media yet"});
        }) {}

  void EncodePicture(const Picture& picture, bool force_keyframe, FrameCallback on_frame) override {
    if (has_media_()) return encoder_->EncodePicture(picture, force_keyframe, std::move(on_frame));
    on_held_frame_ = std::move(on_frame);
    poll_timer_.StartPeriodic(kPollInterval);
  }

  bool IsSuspended() const override { return poll_timer_.IsRunning(); }

 private:
  const std::unique_ptr<VideoEncoder> encoder_;
  const std::function<bool()> has_media_;
  FrameCallback on_held_frame_;
  Timer poll_timer_;
};

}  // namespace

VideoEncoderFactory ThinEncoders(Scheduler& scheduler, VideoEncoderFactory create_encoder,
                                 std::function<bool(const CallId&)> has_media) {
  return [&scheduler, create_encoder = std::move(create_encoder), has_media = std::move(has_media)](
             const CallId& call_id, const RenditionKey& key) -> std::unique_ptr<VideoEncoder> {
    std::unique_ptr<VideoEncoder> encoder = create_encoder(call_id, key);
    if (has_media(call_id)) return encoder;
    return std::make_unique<ThinnedEncoder>(scheduler, std::move(encoder),
                                            std::bind_front(has_media, call_id));
  };
}

}  // namespace ronde
