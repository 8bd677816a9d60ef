#pragma once

#include <istream>
#include <vector>

#include "base/result.h"
#include "media/video_codec/image.h"

namespace ronde {

// Returns the images of a YUV4MPEG2 file with 8-bit 4:2:0 pixels: at least one.
Result<std::vector<ImagePointer>> ParseY4mClip(std::istream& input);

}  // namespace ronde
