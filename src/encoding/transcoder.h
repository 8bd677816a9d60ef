#pragma once

#include <deque>

#include "encoding/picture_producer.h"
#include "encoding/rendition_output.h"
#include "forwarding/stream_switcher.h"

namespace ronde {

// Produces a rendition of one source, at no more than the rung's frame rate. Pictures keep the source's
// positions, so a subscriber can switch between a forwarded layer and the rendition without reordering.
class Transcoder : public PictureProducer {
 public:
  // `environment` and `output` outlive this object.
  Transcoder(const RenditionEnvironment& environment, RenditionOutput& output);

  void SetSources(CompositeLayout layout, std::span<const VideoSource> sources) override;
  Timestamp GetLastInputTime() const override { return last_input_time_; }

 private:
  void HandleFrame(const Frame& frame);
  // Returns false for the frames that exceed the output's frame rate.
  bool AdmitPosition(FramePosition position);
  void EncodeQueuedPictures();

  const RenditionEnvironment& environment_;
  RenditionOutput& output_;
  const VideoFormat format_;
  StreamSwitcher switcher_;
  Timestamp last_input_time_;
  std::optional<FramePosition> next_position_;
  std::deque<Picture> queue_;
};

}  // namespace ronde
