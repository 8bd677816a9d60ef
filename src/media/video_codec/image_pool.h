#pragma once

#include "media/video_codec/pixel_format.h"

namespace ronde {

// Reuses the images of one stream. Without it, the allocator returns their pages to the kernel and faults
// them in again for nearly every frame.
class ImagePool {
 public:
  ImagePool();

  // Returns a copy of `source`, rotated clockwise by 0, 90, 180 or 270 degrees. Any thread may release it,
  // also after the pool's destruction.
  ImagePointer CopyImage(const ImageView& source, int rotation_degrees = 0,
                         DisplayProperties properties = {});
  // Returns a copy in 8-bit 4:2:0. See `ConvertToI420`.
  ImagePointer ConvertImage(const ImageView& source, const PixelFormat& format,
                            const DisplayProperties& properties);
  // Its pixels are uninitialized.
  ImagePointer AcquireImage(int width, int height);

 private:
  struct FreeList;

  const std::shared_ptr<FreeList> free_list_;
};

}  // namespace ronde
