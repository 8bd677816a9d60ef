#pragma once

#include <span>

#include "base/result.h"
#include "media/frame.h"

namespace ronde {

// Describes a segment. It is the same on every replica.
struct SegmentInfo {
  uint32_t index = 0;        // In the ledger.
  uint64_t file_offset = 0;  // The total size of the ledger's earlier segments.
  uint32_t size = 0;
  CaptureTime start_time;
  CaptureTime end_time;  // Exclusive. Equal to the next segment's `start_time` unless a gap follows.
  uint32_t frame_count = 0;
  bool follows_dropped_frames = false;
  uint64_t checksum = 0;        // Of `Segment::data`.
  uint64_t video_checksum = 0;  // Of the Annex B stream.

  bool operator==(const SegmentInfo&) const = default;
  RONDE_SERIALIZE(index, file_offset, size, start_time, end_time, frame_count, follows_dropped_frames,
                  checksum, video_checksum)
};

struct Segment {
  SegmentInfo info;
  Bytes data;  // In the format of docs/recording.md.

  bool IsIntact() const;
  RONDE_SERIALIZE(info, data)
};

// `frames` are H.264 access units in order, of which the first is a keyframe. Leaves the segment's position
// in its ledger (`index`, `file_offset` and `follows_dropped_frames`) to the caller.
Segment EncodeSegment(std::span<const FramePointer> frames, CaptureTime end_time);

// Returns the H.264 Annex B stream in a segment's `data`.
Result<Bytes> ExtractVideo(ByteView data);

}  // namespace ronde
