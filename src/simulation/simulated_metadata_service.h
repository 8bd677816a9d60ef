#pragma once

#include <map>
#include <memory>
#include <set>

#include "io/metadata_store.h"
#include "simulation/event_queue.h"
#include "simulation/random_source.h"

namespace ronde {

class SimulatedHost;

// The etcd cluster that all hosts share through `SimulatedHost::GetMetadataStore`. Its faults are
// independent of those of the network.
class SimulatedMetadataService {
 public:
  // After this time, a transaction without a response fails with kTimeout.
  static constexpr TimeDelta kTransactionTimeout = 1s;

  SimulatedMetadataService(EventQueue& event_queue, RandomSource& random_source)
      : event_queue_(event_queue), random_source_(random_source) {}

  // A request, a response and a watch event each take `latency` plus up to `jitter`. The default is 1 ms.
  void SetLatency(TimeDelta latency, TimeDelta jitter = {});
  // During an outage transactions time out and watches stall. A watch that missed changes gets a snapshot.
  void SetAvailable(bool is_available);
  void SetReachable(const SimulatedHost& host, bool is_reachable);
  // The share of transactions that time out. A third of them each are applied at once, applied after the
  // timeout, and never applied.
  void SetUnknownOutcomeProbability(double probability) { unknown_outcome_probability_ = probability; }

  // Direct access, without latency or faults.
  Result<MetadataResponse> ApplyTransaction(const MetadataTransaction& transaction);
  std::vector<MetadataEntry> ReadRange(const MetadataRange& range) const;
  uint64_t GetTransactionCount() const { return transaction_count_; }

  std::unique_ptr<MetadataStore> CreateClient(SimulatedHost& host);

 private:
  class Client;
  struct Watch;

  bool IsConnected(const SimulatedHost& host) const;
  TimeDelta GenerateLatency() { return latency_ + random_source_.GenerateDelay(jitter_); }
  void ApplyWrites(const std::vector<MetadataWrite>& writes);
  void SendChanges(Watch& watch, MetadataChanges changes);
  void SendMissingSnapshots();

  EventQueue& event_queue_;
  RandomSource& random_source_;
  TimeDelta latency_ = 1ms;
  TimeDelta jitter_{};
  bool is_available_ = true;
  double unknown_outcome_probability_ = 0;
  std::set<uint32_t> unreachable_ips_;

  Revision revision_ = 1;
  uint64_t transaction_count_ = 0;
  std::map<std::string, MetadataEntry> entries_;
  uint64_t next_watch_id_ = 0;
  std::map<uint64_t, std::shared_ptr<Watch>> watches_;
};

}  // namespace ronde
