#pragma once

#include <array>
#include <span>
#include <string_view>
#include <vector>

#include "media/model/source.h"

namespace ronde::tools {

enum class ClientKind : uint8_t { kBrowser, kPhone, kRoom };
inline constexpr std::array<ClientKind, 3> kClientKinds = {ClientKind::kBrowser, ClientKind::kPhone,
                                                           ClientKind::kRoom};

inline constexpr std::array<std::string_view, kClientKinds.size()> kClientKindNames = {"browser", "phone",
                                                                                       "room"};

inline std::string_view GetName(ClientKind kind) { return kClientKindNames.at(ToInteger(kind)); }

// What a synthetic client of one kind sends, and its access link without events.
struct ClientProfile {
  Codec codec = Codec::kVp8;
  std::vector<VideoFormat> camera_layers;  // Smallest first.
  DataRate downlink_rate;
  DataRate uplink_rate;
  TimeDelta round_trip_time{};
};

const ClientProfile& GetClientProfile(ClientKind kind);

// Returns the largest `layer_count` VP8 layers of a browser's screen share, smallest first.
std::span<const VideoFormat> GetScreenShareLayers(int layer_count);

// Opus while a client speaks.
inline constexpr DataRate kSpeechBitrate = DataRate::FromKbps(32);
inline constexpr TimeDelta kSpeechPacketInterval = 20ms;

}  // namespace ronde::tools
