#include "media/policy/substitute_selection.h"

#include <algorithm>

#include "media/policy/delivery_options.h"

namespace ronde {
namespace {

constexpr uint16_t kSmallLayerHeight = 180;

bool IsOtherCamera(const VideoSource& source, ParticipantId viewer) {
  return source.id.kind == SourceKind::kCamera && source.id.participant_id != viewer;
}

std::vector<DeliveryOption> ListFittingOptions(const VideoSource& camera, const SubscriptionRequest& request,
                                               const SubscriberLink& link, DataRate budget) {
  // Such a subscriber has negotiated a profile and a level, and decodes nothing beyond them.
  const bool has_strict_limits = !link.supports_vp8;
  if (!link.CanReceive(camera) || (has_strict_limits && camera.profile != StreamProfile::kBaseline))
    return {};
  std::vector<DeliveryOption> options = ListForwardOptions(camera, request);
  std::erase_if(options, [&](const DeliveryOption& option) {
    return option.rate > budget ||
           (has_strict_limits && (option.height > request.height || option.frame_rate > request.frame_rate));
  });
  return options;
}

}  // namespace

std::vector<DeliveryOption> ListSubstituteOptions(const SubscriptionRequest& request,
                                                  std::span<const SubscriptionRequest> requests,
                                                  std::span<const VideoSource> sources,
                                                  const SubscriberLink& link, ParticipantId viewer,
                                                  DataRate budget) {
  const bool is_named_camera = request.source.kind == SourceKind::kCamera && !request.is_main;
  if (is_named_camera || !link.supports_fragments) return {};
  SubscriptionRequest camera_request = request;
  if (request.source.kind == SourceKind::kScreen) camera_request.height = kSmallLayerHeight;
  std::vector<DeliveryOption> selected;
  for (const VideoSource& camera : sources) {
    if (camera.id == request.source) continue;
    if (!IsOtherCamera(camera, viewer) || (!selected.empty() && camera.id != link.held_substitute)) continue;
    if (std::ranges::count(requests, camera.id, &SubscriptionRequest::source) > 0) break;
    std::vector<DeliveryOption> options = ListFittingOptions(camera, camera_request, link, budget);
    if (!options.empty()) selected = std::move(options);
  }
  return selected;
}

bool NeedsH264Cameras(std::span<const VideoSource> sources, const SubscriberLink& link,
                      ParticipantId viewer) {
  return !link.supports_vp8 && link.supports_fragments &&
         std::ranges::any_of(sources,
                             [&](const VideoSource& source) { return IsOtherCamera(source, viewer); });
}

}  // namespace ronde
