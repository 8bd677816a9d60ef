#include "pipeline/encoding/composite_layout.h"

#include <algorithm>

namespace ronde {
namespace {

// A thumbnail has this fraction of the composite's width and height, or less if there are more.
constexpr int kThumbnailDivisor = 5;

int Center(int size, int outer_size) { return RoundDownToEven((outer_size - size) / 2); }

// Rows are filled from the top, and an incomplete one is centred.
std::vector<Rectangle> ComputeGridCells(int tile_count, const VideoFormat& format) {
  int column_count = 1;
  while (column_count * column_count < tile_count) ++column_count;
  const int row_count = (tile_count + column_count - 1) / column_count;
  const int width = RoundDownToEven(format.width / column_count);
  const int height = RoundDownToEven(format.height / column_count);
  std::vector<Rectangle> cells;
  for (int index = 0; index < tile_count; ++index) {
    const int row = index / column_count;
    const int row_length = std::min(column_count, tile_count - row * column_count);
    cells.push_back({Center(row_length * width, format.width) + index % column_count * width,
                     Center(row_count * height, format.height) + row * height, width, height});
  }
  return cells;
}

// Thumbnails are below a speaker, and to the right of a screen, which is often taller than 16:9.
std::vector<Rectangle> ComputeMainViewCells(int thumbnail_count, bool is_screen, const VideoFormat& format) {
  const int divisor = std::max(kThumbnailDivisor, thumbnail_count);
  const int width = RoundDownToEven(format.width / divisor);
  const int height = RoundDownToEven(format.height / divisor);
  const int main_width = format.width - width;
  const int main_height = format.height - height;
  std::vector<Rectangle> cells = {
      is_screen ? Rectangle{0, 0, main_width, format.height}
                : Rectangle{Center(main_width, format.width), 0, main_width, main_height}};
  for (int index = 0; index < thumbnail_count; ++index) {
    const int x = is_screen ? main_width : Center(thumbnail_count * width, format.width) + index * width;
    const int y = is_screen ? Center(thumbnail_count * height, format.height) + index * height : main_height;
    cells.push_back({x, y, width, height});
  }
  return cells;
}

}  // namespace

std::vector<Rectangle> ComputeTileCells(CompositeLayout layout, std::span<const VideoSource> sources,
                                        const VideoFormat& format, size_t name_count) {
  const int tile_count = static_cast<int>(sources.size() + name_count);
  if (layout == CompositeLayout::kGrid || sources.empty() || tile_count <= 1)
    return ComputeGridCells(tile_count, format);
  return ComputeMainViewCells(tile_count - 1, sources.front().id.kind == SourceKind::kScreen, format);
}

}  // namespace ronde
