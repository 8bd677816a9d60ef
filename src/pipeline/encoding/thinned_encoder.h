#pragma once

#include "base/io/scheduler.h"
#include "pipeline/encoding/video_encoder.h"

namespace ronde {

// For a load test with a media sample. Returns a factory whose encoders hold their first picture, and so stop
// their rendition's output, for as long as `has_media` is false for their call.
VideoEncoderFactory ThinEncoders(Scheduler& scheduler, VideoEncoderFactory create_encoder,
                                 std::function<bool(const CallId&)> has_media);

}  // namespace ronde
