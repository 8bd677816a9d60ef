#pragma once

#include "media/policy/delivery_policy.h"

namespace ronde {

// What an overloaded node withholds from one viewer. The first level needs no keyframe, in either direction.
enum class SheddingLevel : uint8_t {
  kNone,
  kHalfFrameRate,
  kSmallestLayer,  // At half the frame rate too.
  kMainViewOnly,   // Its smallest layer, at the lowest frame rate.
  kAudioOnly,
};

// Returns the level of the viewer at `rank`, from 0 for the first to be shed to below 1 for the last.
SheddingLevel SelectSheddingLevel(double shedding_depth, double rank);

// Reduces the decisions of `plan`, and gives each changed one the reason kNodeOverloaded. The rates of `plan`
// stay those of the full view, which the link still has to fit. A rendition is only
// ever withheld, at the last level, since a smaller one would take a slot.
void ShedVideo(SheddingLevel level, const CallMedia& media, DeliveryPlan& plan);

}  // namespace ronde
