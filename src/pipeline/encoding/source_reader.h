#pragma once

#include <functional>
#include <memory>

#include "media/video_codec/image.h"
#include "pipeline/forwarding/stream_switcher.h"

namespace ronde {

// One rendition's input from one source. Destroying it ends the delivery.
class SourceReader {
 public:
  // Takes decodable frames in strictly increasing position. `image` is upright, and is null unless the reader
  // decodes. Of a replay, it takes only the last frame. It must not create or destroy a reader.
  using FrameCallback = std::function<void(const Frame& frame, const ImagePointer& image)>;

  virtual ~SourceReader() = default;

  // Starts the delivery, or changes the layer. A reader may deliver a better one.
  virtual void SetTarget(const StreamTarget& target) = 0;
  virtual void RequestKeyframe() = 0;
  virtual SourceState GetSourceState() const = 0;
  // Returns since when the source has yielded no image although it sends, once that has lasted for seconds.
  virtual std::optional<Timestamp> GetUndecodableTime() const { return std::nullopt; }
};

using SourceReaderFactory =
    std::function<std::unique_ptr<SourceReader>(SourceId source, SourceReader::FrameCallback on_frame)>;

}  // namespace ronde
