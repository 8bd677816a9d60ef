#include "media/video_codec/y4m_clip.h"

#include <fmt/format.h>

#include <array>
#include <regex>

namespace ronde {
namespace {

constexpr int64_t kMaxPixelCount = 1'000'000'000;

std::string ReadHeaderLine(std::istream& input) {
  std::array<char, 256> line{};
  input.getline(line.data(), line.size());
  return line.data();
}

}  // namespace

Result<std::vector<ImagePointer>> ParseY4mClip(std::istream& input) {
  const std::string header = ReadHeaderLine(input);
  std::smatch size;
  if (!std::regex_match(
          header, size,
          std::regex(R"(YUV4MPEG2 W([1-9]\d{0,3}) H([1-9]\d{0,3})( [^C]\S*| C420(jpeg|mpeg2|paldv)?)*)"))) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("header={:?} is not that of a YUV4MPEG2 file with 8-bit 4:2:0 pixels", header)};
  }
  const int width = std::stoi(size[1]);
  const int height = std::stoi(size[2]);
  std::vector<ImagePointer> images;
  while (images.empty() || input.peek() != EOF) {
    if (std::ssize(images) * width * height > kMaxPixelCount) {
      return Error{ErrorCode::kResourceExhausted,
                   fmt::format("the clip exceeds pixel_count={}", kMaxPixelCount)};
    }
    const bool has_frame_header = ReadHeaderLine(input).starts_with("FRAME");
    const ImageView& view = images.emplace_back(std::make_shared<Image>(width, height))->GetView();
    for (const int plane : {0, 1, 2}) {
      const int shift = plane == 0 ? 0 : 1;
      for (int row = 0; row < (height + shift) >> shift; ++row) {
        input.read(reinterpret_cast<char*>(view.planes[plane] + row * view.strides[plane]),
                   (width + shift) >> shift);
      }
    }
    if (!has_frame_header || !input) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("frame_index={} is incomplete", images.size() - 1)};
    }
  }
  return images;
}

}  // namespace ronde
