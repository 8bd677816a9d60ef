#include "server/node/node_relief.h"

#include <cmath>

#include "call/protocol/controller_link.h"
#include "pipeline/encoding/rendition_relocation.h"

namespace ronde {
namespace {

constexpr TimeDelta kRenditionInterval = 300ms;
constexpr double kRemainingRoomLoad = 0.5;
constexpr TimeDelta kRoomInterval = 500ms;
// Rooms reserve nothing at their standbys, so they move only while the cluster has this much room.
constexpr double kMaxMeanLoadForRooms = 0.8;

}  // namespace

NodeRelief::NodeRelief(EdgeService& edge, const RenditionHost& rendition_host,
                       std::function<size_t()> count_rooms, std::function<void(size_t)> relocate_rooms)
    : context_(edge.GetContext()),
      overload_(edge.GetOverloadControl()),
      rendition_host_(rendition_host),
      count_rooms_(std::move(count_rooms)),
      relocate_rooms_(std::move(relocate_rooms)),
      call_relocator_(context_, overload_, edge.GetStandbyGroups(), edge.GetConnections()) {
  overload_.SetExcessObserver(std::bind_front(&NodeRelief::HandleExcess, this));
}

void NodeRelief::HandleExcess(const Excess& excess) {
  RelocateRenditions(excess.rendition_share);
  call_relocator_.RelocateClients(excess);
  RelocateRooms(call_relocator_.GetExcess());
}

// A room that refuses the re-INVITE loses its call, so rooms move only if they alone would saturate the node.
void NodeRelief::RelocateRooms(const Excess& excess) {
  const Timestamp now = context_.scheduler.GetNow();
  // A room has a weight of 1.
  const auto weight = static_cast<double>(count_rooms_());
  if (now < next_room_time_ || !excess.is_urgent || weight <= excess.saturating_weight ||
      overload_.GetClusterCapacity().mean_load > kMaxMeanLoadForRooms)
    return;
  next_room_time_ = now + kRoomInterval;
  relocate_rooms_(static_cast<size_t>(std::ceil(weight - kRemainingRoomLoad * excess.saturating_weight)));
}

void NodeRelief::RelocateRenditions(double share) {
  const Timestamp now = context_.scheduler.GetNow();
  if (share == 0 || now < next_rendition_time_) return;
  next_rendition_time_ = now + kRenditionInterval;
  // A repetition names the same ones. Recordings come first, since they keep what they have missed.
  std::vector<HostedRendition> renditions = rendition_host_.ListRenditions();
  std::ranges::stable_sort(renditions, std::greater(), [](const HostedRendition& rendition) {
    return std::pair(rendition.recording_id.has_value(), rendition.tile_count);
  });
  renditions.resize(static_cast<size_t>(std::ceil(share * static_cast<double>(renditions.size()))));
  for (const HostedRendition& rendition : renditions) {
    context_.messenger.Send(FindCallController(context_.membership, rendition.call_id).id,
                            RelocateRenditionMessage{rendition.call_id, rendition.key});
  }
}

}  // namespace ronde
