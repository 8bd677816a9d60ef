#include "rtp/rtp_parameters.h"

#include <fmt/format.h>

#include <algorithm>

namespace ronde {

Status TrackParameters::OrderLayers(std::span<const std::string> rids) {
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
