#pragma once

#include <span>

#include "media/rendition.h"

namespace ronde {

// Turns source streams into the pictures of a RenditionOutput: a compositor or a transcoder.
class PictureProducer {
 public:
  virtual ~PictureProducer() = default;

  // The arguments are those of a valid StartRenditionRequest.
  virtual void SetSources(CompositeLayout layout, std::span<const VideoSource> sources) = 0;
  // When the latest decodable frame of any source arrived.
  virtual Timestamp GetLastInputTime() const = 0;
};

}  // namespace ronde
