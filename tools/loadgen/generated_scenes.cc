#include "tools/loadgen/generated_scenes.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <random>
#include <span>

#include "media/video_codec/label.h"
#include "media/video_codec/test_pattern.h"

namespace ronde::tools {
namespace {

constexpr int kWidth = 1280;
constexpr int kHeight = 720;
constexpr int kCameraFrameCount = 45;
constexpr int kFramesPerSlide = 20;

// Sums enlarged noise of several scales, with less contrast in the finer ones, as in natural pictures.
Image GenerateTexture(Color color, std::minstd_rand& random) {
  Image texture(kWidth, kHeight);
  FillImage(texture.GetView(), color);
  const Image enlarged(kWidth, kHeight);
  for (const auto& [cell_size, contrast] : {std::pair(80, 90), {20, 50}, {5, 20}}) {
    const Image noise(kWidth / cell_size, kHeight / cell_size);
    const ImageView& view = noise.GetView();
    FillImage(view, {});
    std::generate_n(view.planes[0], view.strides[0] * view.height, [&] { return random() % contrast; });
    ScaleImage(view, enlarged.GetView());
    for (int index = 0; index < kWidth * kHeight; ++index)
      texture.GetView().planes[0][index] += enlarged.GetView().planes[0][index] - contrast / 2;
  }
  return texture;
}

// The texture moves with the ellipse.
void DrawEllipse(const ImageView& texture, const ImageView& destination, Rectangle bounds) {
  for (int y = 0; y < bounds.height && bounds.y + y < kHeight; y += 2) {
    const double position = 2.0 * (y + 1) / bounds.height - 1;
    const int margin =
        RoundDownToEven(static_cast<int>(bounds.width * (1 - std::sqrt(1 - position * position)) / 2));
    const int width = bounds.width - 2 * margin;
    ScaleImage(texture.Crop({margin, y, width, 2}),
               destination.Crop({bounds.x + margin, bounds.y + y, width, 2}));
  }
}

}  // namespace

std::vector<ImagePointer> GenerateCameraClip(int scene_index) {
  std::minstd_rand random(scene_index + 1);
  const Image background = GenerateTexture({140, 124, 130}, random);
  const Image body = GenerateTexture(GetPatternColor(scene_index), random);
  const Image head = GenerateTexture({150, 112, 150}, random);
  std::vector<ImagePointer> images;
  for (int index = 0; index < kCameraFrameCount; ++index) {
    const ImageView& view = images.emplace_back(std::make_shared<Image>(kWidth, kHeight))->GetView();
    const double phase = std::numbers::pi * index / (kCameraFrameCount - 1);
    const auto sway = [](double angle, int amplitude) {
      return static_cast<int>(amplitude * std::cos(angle));
    };
    ScaleImage(background.GetView(), view);
    DrawEllipse(body.GetView(), view, {340 + sway(phase, 20), 420, 600, 700});
    DrawEllipse(head.GetView(), view, {500 + sway(phase, 60), 100 + sway(2 * phase, 15), 280, 360});
    for (uint8_t& luma : std::span(view.planes[0], kWidth * kHeight)) luma += random() % 3 - 1;
  }
  return images;
}

std::vector<ImagePointer> GenerateScreenClip() {
  constexpr Color kSlideColor{40, 140, 122};
  constexpr int kLineHeight = 48;
  std::minstd_rand random;
  std::vector<ImagePointer> images;
  for (int slide_index = 0; slide_index < 3; ++slide_index) {
    const ImagePointer slide = std::make_shared<Image>(1920, 1080);
    FillImage(slide->GetView(), kSlideColor);
    for (int y = 2 * kLineHeight; y < 1000; y += kLineHeight * 3 / 2) {
      std::string text(40 + random() % 50, ' ');
      for (char& letter : text) letter = random() % 6 == 0 ? ' ' : static_cast<char>('a' + random() % 26);
      const ImagePointer line = RenderLabel(text, kLineHeight, 1720, kSlideColor);
      ScaleImage(line->GetView(), slide->GetView().Crop({100, y, line->GetView().width, kLineHeight}));
    }
    images.insert(images.end(), kFramesPerSlide, slide);
  }
  return images;
}

}  // namespace ronde::tools
