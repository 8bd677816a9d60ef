#include "tools/workload/client_profile.h"

namespace ronde::tools {

const ClientProfile& GetClientProfile(ClientKind kind) {
  constexpr auto kFromKbps = DataRate::FromKbps;
  static const std::array<ClientProfile, kClientKinds.size()> kProfiles = {{
      {.codec = Codec::kVp8,
       .camera_layers = {{320, 180, 30, 3, kFromKbps(150)},
                         {640, 360, 30, 3, kFromKbps(500)},
                         {1280, 720, 30, 3, kFromKbps(1500)}},
       .downlink_rate = kFromKbps(20'000),
       .uplink_rate = kFromKbps(5000),
       .round_trip_time = 30ms},
      {.codec = Codec::kVp8,
       .camera_layers = {{320, 180, 15, 1, kFromKbps(120)}},
       .downlink_rate = kFromKbps(300),
       .uplink_rate = kFromKbps(300),
       .round_trip_time = 80ms},
      {.codec = Codec::kH264,
       .camera_layers = {{1280, 720, 30, 1, kFromKbps(1500)}},
       .downlink_rate = kFromKbps(4000),
       .uplink_rate = kFromKbps(4000),
       .round_trip_time = 30ms},
  }};
  return kProfiles.at(ToInteger(kind));
}

std::span<const VideoFormat> GetScreenShareLayers(int layer_count) {
  // The sizes and bitrates of web/sdk/src/local_source.ts, for a screen that changes five times a second.
  static constexpr std::array<VideoFormat, 2> kLayers = {
      {{768, 432, 5, 1, DataRate::FromKbps(100)}, {1920, 1080, 5, 1, DataRate::FromKbps(800)}}};
  return std::span(kLayers).last(layer_count);
}

}  // namespace ronde::tools
