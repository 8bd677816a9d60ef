#pragma once

#include "base/counters.h"
#include "base/io/timer.h"
#include "cluster/membership/membership.h"

namespace ronde {

// Deletes the ownership keys of revoked nodes that nobody took over, because their calls ended. Every node
// has a sweeper, and the one chosen by rendezvous hash works; two at once are harmless.
class OwnershipSweeper {
 public:
  static constexpr TimeDelta kSweepInterval = 30s;

  OwnershipSweeper(Scheduler& scheduler, MetadataStore& metadata_store, Membership& membership,
                   Counters& counters);

 private:
  void ReadNextPage();
  void HandlePage(const Result<MetadataResponse>& response);
  void FinishSweep();

  MetadataStore& metadata_store_;
  const Membership& membership_;
  Counters& counters_;
  std::string last_key_;
  Timer timer_;
  Registration membership_observer_;
  Timer failover_timer_;
  bool is_postponed_ = false;
  CallbackGuard guard_;
};

}  // namespace ronde
