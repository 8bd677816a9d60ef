#include "rtc/rtp/rtp_parameters.h"

#include <fmt/format.h>

#include <algorithm>

#include "media/model/source.h"

namespace ronde {

Status TrackParameters::OrderLayers(std::span<const std::string> rids) {
  if (rids.size() > 1 && layers.size() == 1 && std::ranges::all_of(rids, &std::string::empty)) {
    if (!HasSpatialLayers(formats.front().codec)) {
      return Error(
          ErrorCode::kInvalidArgument,
          fmt::format(
              "mid={:?} declares {} layers without a rid, but its first codec={} has no spatial layers", mid,
              rids.size(), GetName(formats.front().codec)));
    }
    spatial_layer_count = static_cast<int>(rids.size());
    return kOk;
  }
  auto unlisted = layers.begin();
  for (const std::string& rid : rids) {
    const auto layer = std::ranges::find(unlisted, layers.end(), rid, &LayerParameters::rid);
    if (layer == layers.end()) {
      return Error(ErrorCode::kInvalidArgument,
                   fmt::format("rid={:?} is listed twice or was not negotiated for mid={:?}", rid, mid));
    }
    std::rotate(unlisted++, layer, layer + 1);
  }
  return kOk;
}

std::optional<int> RtpParameters::FindTrack(std::string_view mid) const {
  const auto track = std::ranges::find(tracks, mid, &TrackParameters::mid);
  return track == tracks.end() ? std::nullopt : std::optional<int>(track - tracks.begin());
}

}  // namespace ronde
