#pragma once

#include <future>
#include <vector>

#include "base/io/worker_pool.h"
#include "base/result.h"
#include "media/model/frame.h"
#include "media/video_codec/decoder_memory.h"

namespace ronde {

class StillPictureEncoder;

// The frames of a screen since its last keyframe. Some senders ignore keyframe requests and send nothing
// while the screen is static, so a new subscriber can get the picture only from here.
class StaticPictureCache {
 public:
  // Without `decoder_memory`, there is no still picture.
  void AddFrame(const FramePointer& frame, const std::shared_ptr<DecoderMemory::SharedSize>& decoder_memory);
  void RecordKeyframeRequest(Timestamp now) { request_time_ = request_time_.value_or(now); }
  // True if the frames will soon be too many to keep. A keyframe then saves decoding them.
  bool NeedsKeyframe() const;
  // Once the sender has left a request without any frame for longer than a keyframe takes, this returns
  // copies of the frames, which are marked as replayed. There are none after an overflow.
  std::optional<std::vector<std::shared_ptr<Frame>>> PollReplay(Timestamp now);
  // A viewer who has seen a replayed frame before cannot take the replay. So once after each replay, this
  // returns the last picture as a new keyframe, when `worker_pool` has encoded it. Call it regularly: it also
  // has the frames decoded that are too many to keep.
  std::optional<Result<Frame>> PollStillPicture(WorkerPool& worker_pool);
  std::optional<FramePosition> GetLastPosition() const { return last_position_; }

 private:
  struct FrameList {
    std::vector<FramePointer> frames;
    size_t byte_count = 0;

    void AddFrame(const FramePointer& frame);
    bool Exceeds(size_t max_frame_count, size_t max_byte_count) const {
      return frames.size() > max_frame_count || byte_count > max_byte_count;
    }
  };

  void SubmitFrames(WorkerPool& worker_pool, bool encodes_picture);

  // Empty from an overflow until the next keyframe.
  FrameList replay_;
  // Null from an overflow of `undecoded_` until the next keyframe. Only work items call it.
  std::shared_ptr<StillPictureEncoder> encoder_;
  FrameList undecoded_;
  // Of the first request since the last frame or replay.
  std::optional<Timestamp> request_time_;
  bool is_still_picture_due_ = false;
  std::optional<FramePosition> last_position_;
  // The latest work item, and the position of its last input if it encodes. At most one runs at a time.
  std::shared_future<std::optional<Result<Frame>>> still_picture_;
  std::optional<FramePosition> encoded_position_;
  // Kept here, so that a work item that a stopping pool drops does not break the future.
  std::shared_ptr<std::promise<std::optional<Result<Frame>>>> promise_;
};

}  // namespace ronde
