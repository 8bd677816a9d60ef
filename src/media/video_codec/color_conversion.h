#pragma once

#include "media/video_codec/image.h"

namespace ronde {

// Converts samples with the given matrix and range to those of `Color`. `image` has an even width and height.
void ConvertToBt601(const ImageView& image, const DisplayProperties& properties);

}  // namespace ronde
