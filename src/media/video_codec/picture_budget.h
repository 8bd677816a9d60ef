#pragma once

#include <atomic>
#include <memory>

#include "base/result.h"
#include "media/video_codec/decoder_memory.h"

namespace ronde {

// The limit of the highest levels of H.264, VP9 and AV1, which covers 8K. A frame header can ask for far
// more.
inline constexpr int64_t kMaxDecodedPixelCount = 8192 * 4352;

// Bounds what one stream can make its decoder allocate and compute. A frame of a few bytes can name a large
// picture, and keep it as a reference. See journal/decisions/decoder_limits.md.
class PictureBudget {
 public:
  // Of the pictures that exist at once. That is six of the largest, or 18 at 4096 x 2304.
  static constexpr int64_t kMaxTotalSize = 320 << 20;
  // A frame of VP9 or AV1 can have any number of pictures.
  static constexpr int64_t kMaxFramePixelCount = 8 * kMaxDecodedPixelCount;

  // The frame's pictures also count in `memory`, unless that is null.
  void StartFrame(DecoderMemory* memory = nullptr);
  // Call before allocating `size` bytes, which count until any thread releases the result. Returns null, and
  // sets the status, if they or `pixel_count` exceed a limit.
  std::shared_ptr<const void> ReservePicture(int64_t size, int64_t pixel_count);
  // For work that allocates no picture.
  void AddPixels(int64_t pixel_count) { frame_pixel_count_ += pixel_count; }

  // These describe the current frame.
  DecoderMemory* GetMemory() const { return memory_; }
  const Status& GetStatus() const { return status_; }
  int64_t GetFramePixelCount() const { return frame_pixel_count_; }

 private:
  const std::shared_ptr<std::atomic<int64_t>> total_size_ = std::make_shared<std::atomic<int64_t>>(0);
  DecoderMemory* memory_ = nullptr;
  int64_t frame_pixel_count_ = 0;
  Status status_ = kOk;
};

}  // namespace ronde
