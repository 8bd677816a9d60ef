#include "gateway/sip/entry_screens.h"

#include "media/model/rendition.h"
#include "media/video_codec/image_encoder.h"
#include "media/video_codec/label.h"

namespace ronde {
namespace {

constexpr uint16_t kMaxHeight = 360;
constexpr Color kBackgroundColor{40, 136, 122};
// Indexed by EntryMessage.
constexpr std::array<std::string_view, 4> kMessages = {
    "Enter the meeting's PIN, then press #", "Wrong PIN. Enter it again, then press #",
    "The PIN could not be checked. Enter it again", "Too many wrong PINs. Try again later"};

// `center_y` and `line_count` are in lines of a picture with 36.
void DrawLine(const ImageView& image, std::string_view text, int center_y, int line_count) {
  const int height = RoundDownToEven(image.height * line_count / 36);
  const ImagePointer label = RenderLabel(text, height, image.width, kBackgroundColor);
  const int width = label->GetView().width;
  ScaleImage(label->GetView(),
             image.Crop({RoundDownToEven((image.width - width) / 2),
                         RoundDownToEven(image.height * center_y / 36 - height / 2), width, height}));
}

std::vector<FramePointer> EncodeScreen(const EntryScreens::Screen& screen) {
  const VideoFormat format{static_cast<uint16_t>(screen.max_height * 16 / 9), screen.max_height, 15, 1,
                           DataRate::FromKbps(screen.max_height)};
  const Image image(format.width, format.height);
  FillImage(image.GetView(), kBackgroundColor);
  DrawLine(image.GetView(), kMessages.at(static_cast<size_t>(screen.message)), 12, 4);
  if (screen.message != EntryMessage::kTooManyAttempts) {
    std::string digits;
    for (size_t index = 0; index < screen.digit_count; ++index) digits += "\u25cf ";
    DrawLine(image.GetView(), digits + "_", 19, 4);
    DrawLine(image.GetView(), "Press * to start again", 28, 3);
  }
  ImageEncoder encoder(Codec::kH264, format);
  std::vector<FramePointer> frames;
  for (int index = 0; index < 2; ++index) {
    Result<Frame> frame = encoder.EncodeImage(
        image.GetView(), {.source = kCompositeSource, .capture_time = index * TimeDelta(1s)},
        /*force_keyframe=*/true);
    if (frame) frames.push_back(std::make_shared<Frame>(*std::move(frame)));
  }
  return frames;
}

}  // namespace

std::span<const FramePointer> EntryScreens::FindFrames(Screen screen) {
  screen.max_height = std::min(screen.max_height, kMaxHeight);
  const auto [entry, is_new] = frames_.try_emplace(screen);
  if (is_new) {
    const auto frames = std::make_shared<std::vector<FramePointer>>();
    worker_pool_.SubmitWork(
        {.work = [frames, screen] { *frames = EncodeScreen(screen); },
         .on_complete = guard_.Bind([this, frames, screen] { frames_[screen] = std::move(*frames); })});
  }
  return entry->second;
}

}  // namespace ronde
