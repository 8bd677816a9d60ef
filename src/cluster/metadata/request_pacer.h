#pragma once

#include <algorithm>

#include "base/units.h"

namespace ronde {

// Spaces a proxy's requests to etcd. A busy proxy then merges more work into each request, instead of sending
// one per round trip, and an idle proxy adds no delay.
class RequestPacer {
 public:
  // Five proxies at this interval take a tenth of etcd's capacity. Raising it adds half as much to the delay.
  static constexpr TimeDelta kInterval = 12ms;
  static constexpr int kBurstCount = 8;

  Timestamp GetNextSendTime() const { return conforming_time_ - kBurstCount * kInterval; }
  void RecordRequest(Timestamp now) { conforming_time_ = std::max(conforming_time_, now) + kInterval; }

 private:
  Timestamp conforming_time_;
};

}  // namespace ronde
