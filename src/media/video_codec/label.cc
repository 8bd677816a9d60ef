#include "media/video_codec/label.h"

#include <pango/pangofc-fontmap.h>
#include <pango/pangoft2.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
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

// Pango's FreeType renderer does not scale bitmap fonts, and does not draw colours.
PangoContext* CreateContext() {
  constexpr const char* kRejectedFonts =
      "<fontconfig><selectfont><rejectfont>"
      "<pattern><patelt name='outline'><bool>false</bool></patelt></pattern>"
      "<pattern><patelt name='color'><bool>true</bool></patelt></pattern>"
      "</rejectfont></selectfont></fontconfig>";
  FcConfig* config = FcInitLoadConfig();
  FcConfigParseAndLoadFromMemory(config, reinterpret_cast<const FcChar8*>(kRejectedFonts), FcTrue);
  FcConfigBuildFonts(config);
  PangoFontMap* font_map = pango_ft2_font_map_new();
  pango_fc_font_map_set_config(PANGO_FC_FONT_MAP(font_map), config);
  FcConfigDestroy(config);
  return pango_font_map_create_context(font_map);
}

// Returns one line of valid UTF-8 without directional embeddings, overrides and isolates. FriBidi reads freed
// memory if an isolate meets a paragraph separator.
std::string SanitizeText(std::string_view text) {
  std::u32string line;
  for (const char32_t character : boost::locale::conv::utf_to_utf<char32_t>(std::string(text))) {
    if ((character >= 0x202a && character <= 0x202e) || (character >= 0x2066 && character <= 0x2069))
      continue;
    line += g_unichar_iscntrl(character) || character == 0x2028 || character == 0x2029 ? U' ' : character;
  }
  return boost::locale::conv::utf_to_utf<char>(line);
}

// Pango writes outside its own box for a missing glyph if that is one pixel high. Glyph 0 is the font's box.
void ReplaceMissingGlyphs(PangoLayout* layout) {
  for (const GSList* run = pango_layout_get_line(layout, 0)->runs; run != nullptr; run = run->next) {
    const PangoGlyphString& glyphs = *static_cast<PangoGlyphItem*>(run->data)->glyphs;
    for (PangoGlyphInfo& info : std::span(glyphs.glyphs, glyphs.num_glyphs)) {
      if ((info.glyph & PANGO_GLYPH_UNKNOWN_FLAG) != 0) info.glyph = 0;
    }
  }
}

LayoutPointer CreateLayout(std::string_view text, int height, int max_width) {
  static PangoContext* const context = CreateContext();
  LayoutPointer layout(pango_layout_new(context), g_object_unref);
  PangoFontDescription* font = pango_font_description_from_string("DejaVu Sans,Sans");
  pango_font_description_set_absolute_size(font, height * kFontSizePerHeight * PANGO_SCALE);
  pango_layout_set_font_description(layout.get(), font);
  pango_font_description_free(font);
  pango_layout_set_single_paragraph_mode(layout.get(), TRUE);
  pango_layout_set_ellipsize(layout.get(), PANGO_ELLIPSIZE_END);
  pango_layout_set_width(layout.get(), max_width * PANGO_SCALE);
  pango_layout_set_text(layout.get(), SanitizeText(text).c_str(), -1);
  ReplaceMissingGlyphs(layout.get());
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
