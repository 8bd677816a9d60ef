#include "cluster/overload/demand_forecast.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace ronde {
namespace {

constexpr size_t kSampleCount = 11;
// The usage of a node with fewer clients is mostly their handshakes and its fixed work.
constexpr double kMinMeasuredWeight = 60;
// Per sample. Refused clients retry all the time, so without an average each dip would admit some.
constexpr double kAverageGain = 0.04;

}  // namespace

void DemandForecast::AddSample(double usage, double client_weight) {
  if (samples_.empty()) samples_.resize(kSampleCount);
  samples_.pop_front();
  samples_.push_back({usage, client_weight});
  std::array<double, kSampleCount> usages{};
  std::ranges::transform(samples_, usages.begin(), &Sample::usage);
  std::ranges::nth_element(usages, usages.begin() + kSampleCount / 2);
  usage_ = usages[kSampleCount / 2];
  // The median is half the window old, and a client's media starts about as long after its admission.
  settled_weight_ = samples_.front().client_weight;
  average_.usage += kAverageGain * (usage_ - average_.usage);
  average_.client_weight += kAverageGain * (settled_weight_ - average_.client_weight);
}

double DemandForecast::GetCost(double min_cost) const {
  // The clients that have not settled cause part of the usage already.
  const double weight = samples_.empty() ? 0 : std::max(settled_weight_, samples_.back().client_weight);
  return std::max(usage_ / std::max(weight, kMinMeasuredWeight), min_cost);
}

double DemandForecast::GetLowestCost() const {
  double cost = HUGE_VAL;
  for (const Sample& sample : samples_)
    cost = std::min(cost, sample.usage / std::max(sample.client_weight, 1.0));
  return cost;
}

double DemandForecast::PredictUsage(double client_weight, double min_cost) const {
  const double prediction = usage_ + GetCost(min_cost) * std::max(client_weight - settled_weight_, 0.0);
  const double remaining_share =
      client_weight < average_.client_weight ? client_weight / average_.client_weight : 1;
  return std::max(prediction, average_.usage * remaining_share);
}

}  // namespace ronde
