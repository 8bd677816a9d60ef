#include "server/node/node_config.h"

#include <algorithm>

namespace ronde {
namespace {

// More would let one crash interrupt more renditions than the failover reserve is sized for.
constexpr double kMaxDefaultEncoderSlots = 24;
// The rest carries the packets of the calls that the renditions serve.
constexpr double kEncoderCoreShare = 0.75;
// Decoding, scaling and encoding one 720p30 composite.
constexpr double kSoftwareCoresPerSlot = 0.36;
constexpr double kPixelsPerSlotSecond = 1280.0 * 720 * 30;

}  // namespace

int GetDefaultEncoderSlots(double core_count, EncoderKind encoder_kind, double burn_ns_per_pixel) {
  const double cores_per_slot = encoder_kind == EncoderKind::kSoftware
                                    ? kSoftwareCoresPerSlot
                                    : std::max(burn_ns_per_pixel * 1e-9 * kPixelsPerSlotSecond, 1e-3);
  return static_cast<int>(
      std::clamp(core_count * kEncoderCoreShare / cores_per_slot, 1.0, kMaxDefaultEncoderSlots));
}

// Idle media threads cost little. The main thread routes only, so each core needs a loop to be used in full.
int GetDefaultMediaThreadCount(double core_count) {
  constexpr int kMaxThreadCount = 12;  // The main thread is saturated by then.
  return core_count < 2 ? 0 : std::min(static_cast<int>(core_count), kMaxThreadCount);
}

}  // namespace ronde
