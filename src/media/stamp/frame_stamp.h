#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "base/result.h"
#include "media/model/rendition.h"

namespace ronde {

struct TileStamp {
  SourceId source;
  TimeDelta capture_time{};  // As stamped on the source's frame that the tile shows.
  bool is_late = false;

  bool operator==(const TileStamp&) const = default;
};

using TileStamps = boost::container::static_vector<TileStamp, kMaxCompositeTiles>;

// What the writer of a frame embeds in its payload, together with a checksum of the whole payload. It
// reaches receivers and recordings unchanged. The layout is in docs/develop/encoding.md.
struct FrameStamp {
  SourceId source;  // The sender's, also on a transcode; kCompositeSource on a composite.
  // Absent if the sender wrote the frame. Its `source` equals the field above.
  std::optional<RenditionKey> rendition;
  uint8_t layer_index = 0;  // The sender's simulcast layer.
  NodeIdentity writer;      // Of a rendition.
  Epoch epoch{};
  TimeDelta capture_time{};  // On the timeline of `source`.
  TileStamps tiles;

  // Numbers the frames of one writer and stream from 1.
  uint32_t frame_number = 0;
  // The frame that a decoder needs for this one. Zero on a keyframe.
  uint32_t reference_frame_number = 0;
  uint16_t width = 0;
  uint16_t height = 0;
  uint8_t temporal_layer = 0;
  bool is_keyframe = false;

  bool operator==(const FrameStamp&) const = default;
};

// Returns a real encoder's VP8 or H.264 `payload` with `stamp` in it.
Bytes AddFrameStamp(Codec codec, ByteView payload, const FrameStamp& stamp);

// Returns kNotFound if the payload has no stamp, as from a real browser, and kDataCorrupted if the
// checksum does not match. Allocates only on an error.
Result<FrameStamp> ReadFrameStamp(Codec codec, ByteView payload);

}  // namespace ronde
