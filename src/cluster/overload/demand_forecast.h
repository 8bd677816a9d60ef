#pragma once

#include <deque>

#include "base/units.h"

namespace ronde {

// Predicts the use of one resource once the clients that were admitted so far are all sending and receiving.
// A measurement alone would admit a whole burst before the first client of it had any effect.
class DemandForecast {
 public:
  // `usage` was measured over the interval that ends now. `client_weight` is the sum for the admitted
  // clients.
  void AddSample(double usage, double client_weight);

  // The median of the last second, which a stall does not move.
  double GetUsage() const { return usage_; }
  // The usage per weight, or `min_cost` if that is higher.
  double GetCost(double min_cost) const;
  // The lowest usage per weight of the last second's samples, which neither handshakes nor stalls raise.
  double GetLowestCost() const;
  double GetSettledWeight() const { return settled_weight_; }
  // `min_cost` is the least usage per weight that is assumed for the clients that are not measured yet.
  double PredictUsage(double client_weight, double min_cost) const;

 private:
  struct Sample {
    double usage = 0;
    double client_weight = 0;
  };

  std::deque<Sample> samples_;
  double usage_ = 0;
  // Of the clients that `usage_` includes.
  double settled_weight_ = 0;
  Sample average_;
};

}  // namespace ronde
