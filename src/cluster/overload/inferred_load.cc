#include "cluster/overload/inferred_load.h"

#include <algorithm>

#include "cluster/overload/load_shedder.h"

namespace ronde {
namespace {

constexpr double kMinLoad = 0.7;
constexpr double kInitialLoad = 0.8;
constexpr double kMaxLoad = 1.05;
// The load falls from here once the excess has ended.
constexpr double kRecoveryLoad = 0.88;
// Per sample, while video is shed and afterwards. The first restores one level in 5 s and all in 9 s. A
// faster fall renews the excess more often.
constexpr double kDecreaseWhileShedding = 0.0008;
constexpr double kDecrease = 0.004;
// Restores two levels in 2 s. If that renews the excess, it is no burst any more.
constexpr double kDecreaseAfterBurst = 0.008;
// Without an excess. A later one starts a new series.
constexpr int kSeriesTimeoutSampleCount = 300;

}  // namespace

void InferredLoad::AddSample(bool has_excess, bool is_shedding) {
  // Shedding for another cause must neither deepen nor last longer through a short excess.
  is_cause_of_shedding_ = is_shedding && (is_cause_of_shedding_ || load_ > LoadShedder::kMaxLoad);
  if (series_age_ - series_span_ > kSeriesTimeoutSampleCount) series_age_ = series_span_ = 0;
  if (has_excess || series_age_ > 0) ++series_age_;
  if (has_excess) {
    series_span_ = series_age_;
    load_ = is_cause_of_shedding_ ? kMaxLoad : std::clamp(load_ + increase_, kInitialLoad, kMaxLoad);
    return;
  }
  const double shedding_decrease =
      series_span_ < max_burst_sample_count_ ? kDecreaseAfterBurst : kDecreaseWhileShedding;
  load_ = std::min(load_, kRecoveryLoad) - (is_cause_of_shedding_ ? shedding_decrease : kDecrease);
  if (load_ < kMinLoad) load_ = 0;
}

double InferredLoad::GetSheddingLoad() const {
  if (load_ > LoadShedder::kMaxLoad) return load_;
  // Video returns in proportion to the load's fall.
  return is_cause_of_shedding_ && load_ > 0 ? LoadShedder::kTargetLoad - (kRecoveryLoad - load_) : 0;
}

}  // namespace ronde
