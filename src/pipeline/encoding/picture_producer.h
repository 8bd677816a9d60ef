#pragma once

#include "pipeline/encoding/rendition_messages.h"

namespace ronde {

// Turns source streams into the pictures of a RenditionOutput: a compositor or a transcoder.
class PictureProducer {
 public:
  virtual ~PictureProducer() = default;

  // `request` is valid.
  virtual void SetContent(const StartRenditionRequest& request) = 0;
  // When the latest decodable frame of any source arrived.
  virtual Timestamp GetLastInputTime() const = 0;
  // True once each source has delivered a decodable frame.
  virtual bool HasAllInputs() const = 0;
  virtual std::map<SourceId, FramePosition> GetTilePositions() const { return {}; }
  // Continues the stream of a predecessor.
  virtual void ContinueAfter(const ProducerProgress& progress) = 0;
};

}  // namespace ronde
