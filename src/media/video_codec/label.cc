#include "media/video_codec/label.h"

#include <pango/pangoft2.h>

#include <algorithm>
#include <mutex>

#include "base/bytes.h"

#ifdef __SANITIZE_ADDRESS__
// Fontconfig links its caches by offsets, which LeakSanitizer cannot follow.
extern "C" const char* __lsan_default_suppressions() { return "leak:libfontconfig"; }
#endif
#ifdef __SANITIZE_THREAD__
// Pango's font loading threads synchronize through GLib's futexes, which ThreadSanitizer cannot see.
extern "C" const char* __tsan_default_suppressions() { return "race:libglib-2.0\nrace:libfontconfig\n"; }
#endif

namespace ronde {
namespace {

constexpr int kWhiteLuma = 235;
constexpr double kFontSizePerHeight = 0.7;

using LayoutPointer = std::unique_ptr<PangoLayout, decltype(&g_object_unref)>;

LayoutPointer CreateLayout(std::string_view text, int height, int max_width) {
  static PangoContext* const context = pango_font_map_create_context(pango_ft2_font_map_new());
  LayoutPointer layout(pango_layout_new(context), g_object_unref);
  PangoFontDescription* font = pango_font_description_from_string("Sans");
  pango_font_description_set_absolute_size(font, height * kFontSizePerHeight * PANGO_SCALE);
  pango_layout_set_font_description(layout.get(), font);
  pango_font_description_free(font);
  pango_layout_set_single_paragraph_mode(layout.get(), TRUE);
  pango_layout_set_ellipsize(layout.get(), PANGO_ELLIPSIZE_END);
  pango_layout_set_width(layout.get(), max_width * PANGO_SCALE);
  pango_layout_set_text(layout.get(), text.data(), static_cast<int>(text.size()));
  return layout;
}

}  // namespace

ImagePointer RenderLabel(std::string_view text, int height, int max_width, Color background) {
  static std::mutex font_map_mutex;
  const std::lock_guard lock(font_map_mutex);
  const int padding = height / 3;
  const LayoutPointer layout = CreateLayout(text, height, std::max(1, max_width - 2 * padding));
  PangoRectangle extents;
  pango_layout_get_pixel_extents(layout.get(), nullptr, &extents);
  const int width = std::clamp(RoundDownToEven(extents.width + 2 * padding + 1), 2, max_width);

  Bytes coverage(static_cast<size_t>(width) * height);
  FT_Bitmap bitmap{.rows = static_cast<unsigned>(height),
                   .width = static_cast<unsigned>(width),
                   .pitch = width,
                   .buffer = coverage.data(),
                   .num_grays = 256,
                   .pixel_mode = FT_PIXEL_MODE_GRAY};
  pango_ft2_render_layout(&bitmap, layout.get(), padding - extents.x, (height - extents.height) / 2);

  ImagePointer image = std::make_shared<Image>(width, height);
  const ImageView& view = image->GetView();
  FillImage(view, background);
  for (int y = 0; y < height; ++y) {
    for (int x = 0; x < width; ++x) {
      view.planes[0][y * view.strides[0] + x] += (kWhiteLuma - background.y) * coverage[y * width + x] / 255;
    }
  }
  return image;
}

}  // namespace ronde
