#pragma once

#include <map>

#include "bitstream/frame_stamp.h"
#include "media/frame.h"

namespace ronde {

// The tiles that one viewer has been sent. Two composites of a call are composed independently, so a switch
// between them could take a tile back in time.
class ShownTiles {
 public:
  // Reads the frame's stamp only if it turns out to be the last before a switch.
  void AddFrame(FramePointer frame, Timestamp now) {
    last_frame_ = std::move(frame);
    last_frame_time_ = now;
  }

  // Returns the tiles of `stamp` that are older than what the viewer has seen of their sources.
  TileStamps FindOlderTiles(const FrameStamp& stamp, Timestamp now);

 private:
  struct ShownTile {
    TimeDelta capture_time{};
    Timestamp send_time;
  };

  void ReadLastFrame();

  FramePointer last_frame_;
  Timestamp last_frame_time_;
  std::map<SourceId, ShownTile> tiles_;
};

}  // namespace ronde
