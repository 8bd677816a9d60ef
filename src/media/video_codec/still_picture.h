#pragma once

#include <span>

#include "base/result.h"
#include "media/model/frame.h"

namespace ronde {

// Decodes `frames`, which start at a keyframe, and encodes the last picture as one keyframe: in H.264 if they
// are, and otherwise in VP8. The result satisfies `IsStillPicture`, and has the position of the last frame.
Result<Frame> EncodeStillPicture(std::span<const FramePointer> frames);

}  // namespace ronde
