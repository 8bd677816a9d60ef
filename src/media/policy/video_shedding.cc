#include "media/policy/video_shedding.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "media/policy/delivery_options.h"

namespace ronde {
namespace {

std::optional<DeliveryOption> ReduceOption(SheddingLevel level, const CallMedia& media,
                                           const DeliveryOption& option, bool is_first) {
  if (level == SheddingLevel::kAudioOnly || (level == SheddingLevel::kMainViewOnly && !is_first))
    return std::nullopt;
  const auto source = std::ranges::find(media.sources, option.source, &VideoSource::id);
  if (!option.layer_index || source == media.sources.end()) return option;
  // The options of one layer are its temporal layers.
  VideoSource single_layer = *source;
  int layer_index = *option.layer_index;
  for (int index = layer_index; level >= SheddingLevel::kSmallestLayer && index >= 0; --index) {
    if (source->layers[index].is_available) layer_index = index;
  }
  for (int index = 0; index < std::ssize(single_layer.layers); ++index)
    single_layer.layers[index].is_available = index == layer_index;
  const double frame_rate =
      level == SheddingLevel::kMainViewOnly ? 0 : source->layers[layer_index].format.frame_rate / 2;
  const SubscriptionRequest request{option.source, option.height, static_cast<uint8_t>(frame_rate)};
  const DeliveryOption reduced = ListForwardOptions(single_layer, request).back();
  return reduced.rate < option.rate ? reduced : option;
}

}  // namespace

SheddingLevel SelectSheddingLevel(double shedding_depth, double rank) {
  return static_cast<SheddingLevel>(
      std::clamp<double>(std::ceil(shedding_depth - rank), 0, ToInteger(SheddingLevel::kAudioOnly)));
}

void ShedVideo(SheddingLevel level, const CallMedia& media, DeliveryPlan& plan) {
  if (level == SheddingLevel::kNone) return;
  bool is_first = true;
  for (DeliveryDecision& decision : plan.decisions) {
    if (!decision.option) continue;
    const std::optional<DeliveryOption> option =
        ReduceOption(level, media, *decision.option, std::exchange(is_first, false));
    if (option == decision.option) continue;
    decision.option = option;
    decision.mode = option ? DeliveryMode::kDowngrade : DeliveryMode::kRefuse;
    decision.reason = DeliveryReason::kNodeOverloaded;
  }
}

}  // namespace ronde
