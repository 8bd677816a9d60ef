#pragma once

#include <functional>
#include <list>
#include <vector>

#include "base/identifiers.h"
#include "base/io/timer.h"

namespace ronde {

// Delays the answer to an API request until the call's edges have applied its change.
class SettingsConfirmations {
 public:
  // Returns the edges whose settings are older than the version.
  using EdgeLister = std::function<std::vector<NodeId>(Epoch version)>;
  using Callback = std::function<void(std::vector<NodeId> unconfirmed_edges)>;

  SettingsConfirmations(Scheduler& scheduler, EdgeLister list_outdated_edges);

  // Calls back within 400 ms, and possibly at once.
  void WaitForEdges(Epoch version, Callback callback);
  // Call after each report.
  void CheckEdges();

 private:
  struct Waiter {
    Epoch version{};
    Timestamp deadline;
    Callback callback;
  };

  Scheduler& scheduler_;
  const EdgeLister list_outdated_edges_;
  std::list<Waiter> waiters_;
  Timer timer_;
};

}  // namespace ronde
