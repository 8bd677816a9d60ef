#pragma once

#include <array>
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

// One VP8 layer, from a browser.
inline constexpr VideoFormat kScreenShareFormat{1920, 1080, 5, 1, DataRate::FromKbps(800)};

// Opus while a client speaks.
inline constexpr DataRate kSpeechBitrate = DataRate::FromKbps(32);
inline constexpr TimeDelta kSpeechPacketInterval = 20ms;

}  // namespace ronde::tools
