#pragma once

#include <deque>
#include <map>
#include <random>

#include "base/counters.h"
#include "base/io/metadata_store.h"
#include "base/io/timer.h"

namespace ronde::tools {

struct LatencySample {
  Timestamp start_time;
  TimeDelta latency;
};

// The transactions that a cluster's call controllers send, with the keys and value sizes of the call state.
// Commands arrive in a Poisson process whatever the latency is, and calls have Zipf-distributed rates. A call
// has one transaction in flight, and its waiting commands share the next one.
class CallTraffic {
 public:
  // The references must outlive this object. `stores` has one element per node.
  CallTraffic(Scheduler& scheduler, const std::vector<MetadataStore*>& stores, uint64_t seed);

  // The keys that the peak has for `node_count` nodes. They must be stored before `LoadCalls`.
  static std::vector<MetadataWrite> ListInitialEntries(size_t node_count);

  void LoadCalls();
  void StartCommands(double commands_per_second);
  void StopCommands() { arrival_timer_.Stop(); }
  // Stops a third of the nodes. After the time of their revocation, the others load their calls, and take
  // over their renditions.
  void FailZone();
  bool IsIdle() const;
  // Reads each call again, and counts `wrong_calls` if its head or sessions differ from what was confirmed.
  void VerifyCalls();

  const std::vector<LatencySample>& GetCommandSamples() const { return command_samples_; }
  const std::vector<LatencySample>& GetTakeoverSamples() const { return takeover_samples_; }
  Counters& GetCounters() { return counters_; }

 private:
  struct Call {
    std::string id;
    size_t node_index = 0;
    Revision head_revision = 0;
    int64_t committed_count = 0;  // Of commands. The head stores it.
    std::deque<Timestamp> arrival_times;
    bool is_busy = false;
  };
  struct Node {
    MetadataStore* store = nullptr;
    bool is_failed = false;
    std::vector<MetadataWrite> outbox_deletions;
  };

  void AddDueCommands();
  void LoadCall(Call& call);
  void CommitCommands(Call& call, bool is_retry = false);
  void ConfirmCommands(Call& call, int64_t committed_count, Revision head_revision);
  void DeleteOutboxEntries(size_t node_index);
  void TakeOverRendition(size_t node_index, const std::string& key, Timestamp start_time);
  // Drops the response if the node has failed. Calls `retry` after an error, with a delay.
  void ExecuteTransaction(size_t node_index, MetadataTransaction transaction,
                          std::function<void(const MetadataResponse&)> on_response,
                          std::function<void()> retry);
  size_t DrawLiveNode();

  Scheduler& scheduler_;
  std::mt19937_64 random_engine_;
  std::vector<Node> nodes_;
  std::vector<Call> calls_;
  std::discrete_distribution<size_t> call_distribution_;
  std::exponential_distribution<double> interval_distribution_;
  Timestamp next_arrival_time_;
  int pending_takeover_count_ = 0;
  std::vector<LatencySample> command_samples_;
  std::vector<LatencySample> takeover_samples_;
  Counters counters_;
  std::vector<Registration> watches_;
  Timer arrival_timer_;
};

}  // namespace ronde::tools
