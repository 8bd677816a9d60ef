#pragma once

#include <string_view>

#include "media/video_codec/image.h"

namespace ronde {

// Returns one line of white UTF-8 `text` on `background`, in the system's sans-serif fonts. The text is not
// markup, and ends with an ellipsis if it does not fit. `height` and `max_width` are even and positive.
// Thread-safe. The first call loads the fonts.
ImagePointer RenderLabel(std::string_view text, int height, int max_width, Color background);

}  // namespace ronde
