#pragma once

#include <vector>

#include "media/video_codec/image.h"

namespace ronde::tools {

// A webcam's picture at 720p and 30 frames/s: a textured figure that sways before a static background, with
// sensor noise. Each `scene_index` gives another one.
std::vector<ImagePointer> GenerateCameraClip(int scene_index);
// Slides of text at 1080p and 5 frames/s, which change every 4 s.
std::vector<ImagePointer> GenerateScreenClip();

}  // namespace ronde::tools
