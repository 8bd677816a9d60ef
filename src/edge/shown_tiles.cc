#include "edge/shown_tiles.h"

#include <algorithm>

namespace ronde {
namespace {

// A tile that is on time cannot trail a frame that was sent this long ago, unless its sender has reconnected
// and started another timeline.
constexpr TimeDelta kMaxOnTimeLag = 1s;
constexpr size_t kMaxTileCount = 4 * kMaxCompositeTiles;

}  // namespace

void ShownTiles::ReadLastFrame() {
  const FramePointer frame = std::exchange(last_frame_, nullptr);
  if (!frame) return;
  const Result<FrameStamp> stamp = ReadFrameStamp(frame->codec, frame->payload);
  if (!stamp) return;
  for (const TileStamp& tile : stamp->tiles) tiles_[tile.source] = {tile.capture_time, last_frame_time_};
  while (tiles_.size() > kMaxTileCount)
    tiles_.erase(
        std::ranges::min_element(tiles_, {}, [](const auto& entry) { return entry.second.send_time; }));
}

TileStamps ShownTiles::FindOlderTiles(const FrameStamp& stamp, Timestamp now) {
  ReadLastFrame();
  TileStamps older_tiles;
  for (const TileStamp& tile : stamp.tiles) {
    const auto shown = tiles_.find(tile.source);
    if (shown == tiles_.end() || tile.capture_time >= shown->second.capture_time) continue;
    if (tile.is_late || now - shown->second.send_time <= kMaxOnTimeLag) older_tiles.push_back(tile);
  }
  return older_tiles;
}

}  // namespace ronde
