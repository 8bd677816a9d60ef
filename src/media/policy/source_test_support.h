#pragma once

#include "media/model/source.h"

namespace ronde {

inline VideoSource CreateSource(uint64_t participant_id, SourceKind kind, Codec codec,
                                std::vector<SimulcastLayer> layers) {
  return {{ParticipantId{participant_id}, kind}, codec, {NodeId{1}, Incarnation{1}}, 1, std::move(layers)};
}

inline VideoSource CreateBrowserCamera(uint64_t participant_id) {
  return CreateSource(participant_id, SourceKind::kCamera, Codec::kVp8,
                      {{{320, 180, 30, 3, DataRate::FromKbps(150)}},
                       {{640, 360, 30, 3, DataRate::FromKbps(500)}},
                       {{1280, 720, 30, 3, DataRate::FromKbps(1500)}}});
}

inline VideoSource CreateRoomCamera(uint64_t participant_id) {
  return CreateSource(participant_id, SourceKind::kCamera, Codec::kH264,
                      {{{1280, 720, 30, 1, DataRate::FromKbps(1500)}}});
}

inline VideoSource CreateScreenShare(uint64_t participant_id) {
  return CreateSource(participant_id, SourceKind::kScreen, Codec::kVp8,
                      {{{1920, 1080, 5, 1, DataRate::FromKbps(800)}}});
}

}  // namespace ronde
