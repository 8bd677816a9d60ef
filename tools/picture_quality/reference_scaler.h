#pragma once

#include "media/video_codec/image.h"

namespace ronde::tools {

// Scales with a Lanczos filter in floating point. It shares no code with the product's scalers, whose error
// it measures.
void ScaleAccurately(const ImageView& source, const ImageView& destination);

}  // namespace ronde::tools
