#include "cluster/overload/excess_estimator.h"

#include <algorithm>

#include "cluster/overload/load_shedder.h"

namespace ronde {
namespace {

// The median of three ignores the sample of a stall, and those of its backlog show no demand. Each further
// one would delay the moves by 100 ms.
constexpr size_t kSampleCount = 3;
// Most samples of a saturated thread are above the first load, and all are above the second.
constexpr double kMinFullLoad = 0.8;
constexpr double kMinSaturatedLoad = 0.6;
constexpr double kDrainingQueueShare = 0.8;
constexpr double kMinReferenceLoad = 0.01;
constexpr double kReferenceGain = 0.05;
// A node that drops its input sends almost nothing.
constexpr double kMaxDemand = 8;
// The keyframes of a failover raise the cost by less.
constexpr double kMinCostJump = 2;
constexpr double kMinSuddenSlowdown = 2.5;
constexpr double kRemainingLoad = 0.75;
// Above this demand or slowdown, the backlog needs room too, and so does the estimate's error: a second round
// of moves would come late.
constexpr double kMinSevereRatio = 1.3;
constexpr double kRemainingLoadIfSevere = 0.5;
constexpr TimeDelta kMaxHandoverQueueDelay = 80ms;
constexpr double kRemainingCoreShare = 0.85;
// Of the last 3 s. Renditions move after the first count of samples with skipped pictures. Clients follow
// after the second, which shows that no slot is free.
constexpr size_t kMinEncoderShortageCount = 5;
constexpr size_t kLastingEncoderShortageCount = 20;
// The clients of a packet path that takes less would free no time worth their move.
constexpr double kMinFreedCoreShare = 0.3;
// Skipped pictures do not show how much time is missing, so this share moves at a time.
constexpr double kEncoderShortageShare = 0.15;
constexpr double kEncoderShortageDemand = 1.05;

double GetLoad(const ExcessEstimator::Sample& sample) {
  return std::max(sample.usage.packet_path_load, sample.link_load);
}

}  // namespace

void ExcessEstimator::AddSample(const Sample& sample) {
  client_weight_ = sample.client_weight;
  packet_path_core_share_ = sample.usage.packet_path_core_share;
  recent_costs_ = {recent_costs_[1], sample.usage.packet_path_load / std::max(client_weight_, 1.0)};
  (encoder_shortages_ <<= 1)[0] = sample.lacks_encoder_time;
  if (GetLoad(sample) > kMinSaturatedLoad) {
    saturated_samples_.push_back(sample);
    if (saturated_samples_.size() > kSampleCount) saturated_samples_.pop_front();
  } else {
    saturated_samples_.clear();
  }
  if (sample.is_shedding || GetLoad(sample) > LoadShedder::kTargetLoad ||
      sample.usage.queue_delay > LoadShedder::kMaxHarmlessQueueDelay)
    return;
  const auto update = [](double& average, double value) { average += kReferenceGain * (value - average); };
  update(reference_.bit_rate, sample.bit_rate);
  update(reference_.core_count, sample.usage.packet_path_core_count);
  update(reference_.client_weight, sample.client_weight);
  update(reference_.packet_path_load, sample.usage.packet_path_load);
  update(reference_.encoder_core_share, sample.usage.encoder_core_share);
}

double ExcessEstimator::EstimateDemand(const Sample& sample) const {
  if (reference_.bit_rate == 0 || reference_.client_weight == 0) return GetLoad(sample);
  const double expected_rate = reference_.bit_rate / reference_.client_weight * sample.client_weight;
  return std::min(GetLoad(sample) * expected_rate / std::max(sample.bit_rate, 1.0), kMaxDemand);
}

double ExcessEstimator::GetReferenceCost() const {
  return reference_.client_weight > 0 ? reference_.packet_path_load / reference_.client_weight : HUGE_VAL;
}

std::optional<double> ExcessEstimator::FindSlowedCost() const {
  const double cost = std::ranges::min(recent_costs_);
  return cost > kMinCostJump * GetReferenceCost() ? std::optional(cost) : std::nullopt;
}

std::optional<Excess> ExcessEstimator::FindExcess() const {
  std::optional<Excess> excess = FindPacketExcess();
  const size_t shortage_count = encoder_shortages_.count();
  if (!encoder_shortages_[0] || shortage_count < kMinEncoderShortageCount) return excess;
  if (!excess) {
    const bool moves_clients =
        shortage_count >= kLastingEncoderShortageCount && packet_path_core_share_ > kMinFreedCoreShare;
    excess = {kEncoderShortageDemand, client_weight_ * (moves_clients ? 1 - kEncoderShortageShare : 1)};
  }
  excess->rendition_share = std::max(excess->rendition_share, kEncoderShortageShare);
  return excess;
}

double ExcessEstimator::MeasureContention(const ResourceUsage& usage) const {
  return reference_.core_count / usage.packet_path_core_count;
}

bool ExcessEstimator::IsSaturated() const {
  if (saturated_samples_.size() < kSampleCount) return false;
  const TimeDelta queue_delay = saturated_samples_.back().usage.queue_delay;
  const bool is_draining = queue_delay > LoadShedder::kMaxHarmlessQueueDelay &&
                           queue_delay < saturated_samples_.front().usage.queue_delay * kDrainingQueueShare;
  const auto is_full = [](const Sample& sample) { return GetLoad(sample) > kMinFullLoad; };
  return !is_draining && std::ranges::count_if(saturated_samples_, is_full) > 1;
}

std::optional<Excess> ExcessEstimator::FindPacketExcess() const {
  if (!IsSaturated()) return std::nullopt;
  std::array<double, kSampleCount> demands{};
  std::ranges::transform(saturated_samples_, demands.begin(),
                         [this](const Sample& sample) { return EstimateDemand(sample); });
  std::ranges::sort(demands);
  double demand = demands[kSampleCount / 2];

  const Sample& last = saturated_samples_.back();
  const TimeDelta queue_delay = last.usage.queue_delay;
  const bool is_link_full = last.link_load >= last.usage.packet_path_load;
  const double expected_load = std::max(GetReferenceCost() * last.client_weight, kMinReferenceLoad);
  const double slowdown =
      is_link_full ? 1 : std::max({demand / expected_load, MeasureContention(last.usage), 1.0});
  // Larger batches let a machine that has slowed down keep up for a moment, until the keyframes come.
  const bool has_slowed_down = slowdown > kMinSuddenSlowdown && demand > kMinFullLoad &&
                               queue_delay > LoadShedder::kMaxHarmlessQueueDelay / 2;
  if (!has_slowed_down && (demand <= LoadShedder::kMaxLoad ||
                           (!last.is_shedding && queue_delay <= LoadShedder::kMaxHarmlessQueueDelay)))
    return std::nullopt;

  demand = std::max(demand, 1.0);
  const bool is_severe = std::max(demand, slowdown) > kMinSevereRatio;
  const double remaining_share = (is_severe ? kRemainingLoadIfSevere : kRemainingLoad) / demand;
  // The inputs of renditions load the packet path too.
  Excess excess{.demand = demand,
                .max_client_weight = remaining_share * last.client_weight,
                .rendition_share = is_severe ? 1 - remaining_share : 0,
                .is_urgent = is_severe || queue_delay > kMaxHandoverQueueDelay,
                .has_slowed_down = slowdown > kMinCostJump,
                .saturating_weight = last.client_weight / demand};
  if (!is_link_full && reference_.encoder_core_share > 0 && last.usage.packet_path_core_share > 0) {
    // The encoders yield to the packet path, and have slowed down as much.
    const double encoder_demand = reference_.encoder_core_share * slowdown;
    const double core_demand = demand * last.usage.packet_path_core_share / last.usage.packet_path_load;
    excess.demand = std::max(demand, core_demand + encoder_demand);
    excess.rendition_share =
        std::clamp(1 - (kRemainingCoreShare - remaining_share * core_demand) / encoder_demand,
                   excess.rendition_share, 1.0);
  }
  return excess;
}

}  // namespace ronde
