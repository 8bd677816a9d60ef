#pragma once

#include <functional>
#include <memory>

#include "media/stamp/frame_stamp.h"
#include "media/video_codec/scene.h"
#include "pipeline/encoding/source_reader.h"

namespace ronde {

// One input of an encoder.
struct Picture {
  FramePosition position;
  // The encoder sets the fields from `frame_number` on.
  FrameStamp stamp;
  Scene scene;
  std::optional<WallTime> source_publish_time;  // Of a transcode's input frame.
  // A requested keyframe waits for the next picture.
  bool defers_keyframe = false;
  // The previous picture again, as a keyframe for the subscribers that lack it.
  bool is_replayed = false;
  // It is replayed at a later position, for those who have seen it before. See `IsStillPicture`.
  bool is_still = false;
};

// Encodes the pictures of one rendition, in the format of its key.
class VideoEncoder {
 public:
  using FrameCallback = std::function<void(const Result<FramePointer>& frame)>;

  virtual ~VideoEncoder() = default;

  // Takes one picture at a time. The first frame is a keyframe, as is the one after an error. `on_frame` runs
  // later on the scheduler's thread, unless the encoder is destroyed first.
  virtual void EncodePicture(const Picture& picture, bool force_keyframe, FrameCallback on_frame) = 0;
  // Whether it holds its picture on purpose, so that the pictures which are due meanwhile are not missed.
  virtual bool IsSuspended() const { return false; }
};

using VideoEncoderFactory =
    std::function<std::unique_ptr<VideoEncoder>(const CallId& call_id, const RenditionKey& key)>;

// The two ends of a node's renditions: both synthetic, or both with real pixels.
struct EncoderBackend {
  SourceReaderFactory create_reader;
  VideoEncoderFactory create_encoder;
};

}  // namespace ronde
