#include "media/video_codec/picture_budget.h"

#include <fmt/format.h>

namespace ronde {

void PictureBudget::StartFrame(DecoderMemory* memory) {
  memory_ = memory;
  frame_pixel_count_ = 0;
  status_ = kOk;
}

std::shared_ptr<const void> PictureBudget::ReservePicture(int64_t size, int64_t pixel_count) {
  if (*total_size_ + size > kMaxTotalSize) {
    status_ = Error{ErrorCode::kResourceExhausted,
                    fmt::format("the stream's reference pictures and one of size={} bytes exceed "
                                "max_total_size={}; send smaller pictures or fewer references",
                                size, kMaxTotalSize)};
  } else if (frame_pixel_count_ + pixel_count > kMaxFramePixelCount) {
    status_ = Error{ErrorCode::kResourceExhausted,
                    fmt::format("the pictures of one frame exceed max_pixel_count={}", kMaxFramePixelCount)};
  } else if (status_ && memory_ != nullptr) {
    status_ = memory_->Reserve(*total_size_ + size);
  }
  if (!status_) return nullptr;
  frame_pixel_count_ += pixel_count;
  *total_size_ += size;
  return {total_size_.get(), [total_size = total_size_, size](const void*) { *total_size -= size; }};
}

}  // namespace ronde
