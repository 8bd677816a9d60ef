#pragma once

#include "media/video_codec/image.h"

namespace ronde {

// Returns the background of a pattern. Nine consecutive values of `pattern_index` have distinct hues.
Color GetPatternColor(int pattern_index);

// Draws a moving picture: a bouncing disc, which shows a wrong aspect ratio, over scrolling stripes along the
// bottom edge, which show a wrong orientation. The top quarter has only the background.
void DrawTestPattern(const ImageView& destination, int pattern_index, double time_s);

}  // namespace ronde
