#include "media/video_codec/image_pool.h"

#include <libyuv.h>

#include <mutex>
#include <vector>

#include "base/check.h"

namespace ronde {

// Holds no more images than were in use at once.
struct ImagePool::FreeList {
  std::mutex mutex;
  std::vector<std::unique_ptr<Image>> images;
};

ImagePool::ImagePool() : free_list_(std::make_shared<FreeList>()) {}

ImagePointer ImagePool::CopyImage(const ImageView& source, int rotation_degrees,
                                  DisplayProperties properties) {
  RONDE_CHECK(rotation_degrees % 90 == 0 && rotation_degrees < 360);
  ImagePointer image = rotation_degrees % 180 == 0 ? AcquireImage(source.width, source.height)
                                                   : AcquireImage(source.height, source.width);
  const ImageView& copy = image->GetView();
  libyuv::I420Rotate(source.planes[0], source.strides[0], source.planes[1], source.strides[1],
                     source.planes[2], source.strides[2], copy.planes[0], copy.strides[0], copy.planes[1],
                     copy.strides[1], copy.planes[2], copy.strides[2], source.width, source.height,
                     static_cast<libyuv::RotationMode>(rotation_degrees));
  if (rotation_degrees % 180 != 0) properties.sample_aspect_ratio = 1 / properties.sample_aspect_ratio;
  return std::make_shared<const Image>(copy, properties, image);
}

ImagePointer ImagePool::ConvertImage(const ImageView& source, const PixelFormat& format,
                                     const DisplayProperties& properties) {
  const ImagePointer image = AcquireImage(source.width, source.height);
  const ImageView& view = image->GetView();
  return std::make_shared<const Image>(view, ConvertToI420(source, format, properties, view), image);
}

ImagePointer ImagePool::AcquireImage(int width, int height) {
  std::unique_ptr<Image> image;
  if (const std::lock_guard lock(free_list_->mutex); !free_list_->images.empty()) {
    image = std::move(free_list_->images.back());
    free_list_->images.pop_back();
    // Images of earlier sizes would otherwise accumulate below those of the current one.
    if (image->GetView().width != width || image->GetView().height != height) {
      image.reset();
      free_list_->images.clear();
    }
  }
  if (!image) image = std::make_unique<Image>(width, height);
  return {image.release(), [free_list = free_list_](Image* released_image) {
            const std::lock_guard lock(free_list->mutex);
            free_list->images.emplace_back(released_image);
          }};
}

}  // namespace ronde
