#pragma once

#include <vector>

#include "base/io/task.h"
#include "cluster/membership/messenger.h"

namespace ronde {

// Passes a node's transactions to the metadata store and observes their outcomes. If the store answers a
// monitor but not this node, it has the node marked as detached, and it removes the mark once the store
// answers again.
class MetadataAccess final : public MetadataStore {
 public:
  // The arguments must outlive this object.
  MetadataAccess(Scheduler& scheduler, Messenger& messenger, Membership& membership, MetadataStore& store,
                 std::vector<SocketAddress> monitor_addresses, Counters& counters);

  void ExecuteTransaction(MetadataTransaction transaction, Callback callback) override;
  Registration WatchPrefix(std::string prefix,
                           std::function<void(const MetadataChanges&)> callback) override {
    return store_.WatchPrefix(std::move(prefix), std::move(callback));
  }

  // Call on any other sign that the store is unreachable.
  void CheckAccess();
  // False once the store has answered nothing for two intervals of the idle probe.
  bool IsStoreReachable() const;

 private:
  void RecordOutcome(const Result<MetadataResponse>& response);
  bool IsDetached() const;
  void SendProbe(const std::function<void()>& on_success);
  TimeDelta GetIdleProbeInterval() const;
  void ProbeIfIdle();
  // Returns whether the store answers any transaction of this node in time.
  Task<bool> ProbeStore();
  Task<bool> AskMonitor(bool should_detach);
  // Finishes once the store answers and the node has no mark.
  Task<bool> RunCheck();

  Scheduler& scheduler_;
  Messenger& messenger_;
  Membership& membership_;
  MetadataStore& store_;
  const std::vector<SocketAddress> monitor_addresses_;
  Counters& counters_;
  size_t monitor_index_;
  Timestamp success_time_;
  std::optional<Timestamp> return_time_;  // When the last mark was removed.
  Timer silence_timer_;
  Timer idle_timer_;
  Registration membership_observer_;
  CallbackGuard guard_;
  TaskSet tasks_;
};

}  // namespace ronde
