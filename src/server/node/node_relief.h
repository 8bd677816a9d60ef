#pragma once

#include "call/edge/call_relocator.h"
#include "call/edge/edge_service.h"
#include "pipeline/encoding/rendition_host.h"

namespace ronde {

// Gives the work that a saturated node cannot do to other nodes. See docs/operate/overload.md.
class NodeRelief {
 public:
  // `relocate_rooms` starts the handover of up to that many rooms.
  NodeRelief(EdgeService& edge, const RenditionHost& rendition_host, std::function<size_t()> count_rooms,
             std::function<void(size_t count)> relocate_rooms);

 private:
  void HandleExcess(const Excess& excess);
  void RelocateRenditions(double share);
  void RelocateRooms(const Excess& excess);

  const EdgeContext& context_;
  OverloadControl& overload_;
  const RenditionHost& rendition_host_;
  const std::function<size_t()> count_rooms_;
  const std::function<void(size_t)> relocate_rooms_;
  CallRelocator call_relocator_;
  Timestamp next_rendition_time_ = Timestamp::min();
  Timestamp next_room_time_ = Timestamp::min();
};

}  // namespace ronde
