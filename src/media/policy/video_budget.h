#pragma once

#include "base/units.h"

namespace ronde {

// Turns a bandwidth estimate into the rate that a subscriber's video may use. The budget falls at once and
// rises slowly: only with headroom, and after an overuse only after a delay that doubles while upgrades fail.
class VideoBudget {
 public:
  // `available_rate` is the estimate less audio and RTCP; `allocated_rate` is what video uses now.
  DataRate UpdateBudget(DataRate available_rate, DataRate allocated_rate, Timestamp now);

  // Returns the available rate at which the budget reaches `rate`.
  static DataRate AddHeadroom(DataRate rate);

 private:
  DataRate previous_allocated_rate_;
  DataRate delayed_budget_;
  Timestamp last_upgrade_time_;
  Timestamp last_overuse_time_;
  TimeDelta upgrade_delay_{};
};

}  // namespace ronde
