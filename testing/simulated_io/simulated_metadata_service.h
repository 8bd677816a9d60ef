#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/io/metadata_store.h"
#include "testing/simulated_io/random_source.h"
#include "testing/simulated_io/service_queue.h"

namespace ronde::simulation {

class SimulatedHost;
class SimulatedWorld;

// An etcd cluster that hosts share, usually through `SimulatedHost::GetMetadataStore`. Its faults are
// independent of those of the network. It runs on the serial shard.
class SimulatedMetadataService {
 public:
  // After this time, a transaction without a response fails with kTimeout.
  static constexpr TimeDelta kTransactionTimeout = 1s;

  // Cumulative, for the transactions of hosts.
  struct Load {
    uint64_t read_count = 0;   // Transactions without writes.
    uint64_t write_count = 0;  // The other transactions.
    uint64_t watch_event_count = 0;
    ServiceQueue::Cost busy_time{};
  };

  struct Snapshot {
    Revision revision = 0;
    std::map<std::string, MetadataEntry> entries;
  };

  explicit SimulatedMetadataService(SimulatedWorld& world) : world_(world) {}

  // Adds the commit latency and the throughput limit of a real etcd cluster.
  void LimitThroughput(bool is_limited = true) { is_throughput_limited_ = is_limited; }
  bool IsThroughputLimited() const { return is_throughput_limited_; }
  const Load& GetLoad() const { return load_; }
  size_t GetKeyCount() const { return entries_.size(); }

  // A request, a response and a watch event each take `latency` plus up to `jitter`. The default is 1 ms.
  void SetLatency(TimeDelta latency, TimeDelta jitter = {});
  // For members in several regions: the host's distance to the leader, and the leader's round trip to a
  // majority.
  void SetHostDelay(const SimulatedHost& host, TimeDelta delay);
  void SetQuorumDelay(TimeDelta delay) { quorum_delay_ = delay; }
  // During an outage transactions time out and watches stall. A watch of a prefix that missed changes gets a
  // snapshot.
  void SetAvailable(bool is_available);
  void SetReachable(const SimulatedHost& host, bool is_reachable);
  // The host's watches deliver nothing, while its transactions are answered.
  void SetWatchesStalled(const SimulatedHost& host, bool is_stalled);
  // The share of transactions that time out. A third of them each are applied at once, applied after the
  // timeout, and never applied.
  void SetUnknownOutcomeProbability(double probability) { unknown_outcome_probability_ = probability; }

  // Every batch is then applied, and its client times out.
  void SetResponsesLost(bool are_lost) { are_responses_lost_ = are_lost; }
  // As etcd at its quota, the store then refuses each batch that would write a value.
  void SetFull(bool is_full) { is_full_ = is_full; }
  // Like the write that raises etcd's space alarm, the next refused batch that writes `key` is applied.
  void ApplyNextRefusedWrite(std::string key) { alarm_key_ = std::move(key); }

  // Direct access, without latency or faults.
  Result<MetadataResponse> ApplyTransaction(const MetadataTransaction& transaction);
  std::vector<MetadataEntry> ReadRange(const MetadataRange& range) const;
  const std::map<std::string, MetadataEntry>& GetEntries() const { return entries_; }
  uint64_t GetTransactionCount() const { return transaction_count_; }

  // As a restore of etcd, it takes the revision back too. The service must be unavailable.
  void RestoreSnapshot(const Snapshot& snapshot);
  Snapshot TakeSnapshot() const { return {revision_, entries_}; }

  std::unique_ptr<BatchMetadataStore> CreateClient(SimulatedHost& host);
  // Makes `SetReachable` and `SetWatchesStalled` apply to a `store` of `host` that has another path here.
  std::unique_ptr<MetadataStore> ApplyHostFaults(SimulatedHost& host,
                                                 std::unique_ptr<MetadataStore> store) const;

 private:
  class Client;
  struct Watch {
    SimulatedHost* host = nullptr;
    std::string prefix;
    // Owned and called by the host's thread.
    std::weak_ptr<std::function<void(const MetadataChanges&)>> callback;
    bool needs_snapshot = true;
    // A watch of the whole keyspace resumes with these after an interruption, instead of a snapshot.
    std::vector<MetadataChanges> missed_changes;
    Timestamp last_delivery_time;
  };

  bool IsConnected(const SimulatedHost& host) const;
  bool CanDeliverChanges(const SimulatedHost& host) const;
  TimeDelta GetHostDelay(const SimulatedHost& host) const;
  TimeDelta GenerateLatency(const SimulatedHost& host, RandomSource& random) const;
  // Returns when the batch, which arrives now, is applied.
  Timestamp QueueBatch(const std::vector<MetadataTransaction>& transactions);
  // Returns when etcd has done this work, which starts now.
  Timestamp AddWork(ServiceQueue::Cost cost);
  Timestamp AddSnapshotWork(size_t key_count);
  Result<std::vector<MetadataResponse>> ApplyBatch(const std::vector<MetadataTransaction>& transactions);
  bool CheckConditions(const std::vector<MetadataCondition>& conditions) const;
  size_t CountKeys(const MetadataRange& range) const;
  // Returns when a message that the service sends now arrives.
  Timestamp GenerateArrivalTime(const SimulatedHost& host);
  void ApplyWrites(const std::vector<MetadataWrite>& writes);
  void SendChanges(Watch& watch, MetadataChanges changes);
  void SendMissingSnapshots();

  SimulatedWorld& world_;
  TimeDelta latency_ = 1ms;
  TimeDelta jitter_{};
  TimeDelta quorum_delay_{};
  std::map<uint32_t, TimeDelta> delays_by_ip_;
  bool is_available_ = true;
  bool is_full_ = false;
  std::optional<std::string> alarm_key_;
  bool are_responses_lost_ = false;
  double unknown_outcome_probability_ = 0;
  std::set<uint32_t> unreachable_ips_;
  std::set<uint32_t> stalled_watch_ips_;

  Revision revision_ = 1;
  uint64_t transaction_count_ = 0;
  std::map<std::string, MetadataEntry> entries_;
  // By the host's index and its own count of watches.
  std::map<std::pair<uint32_t, uint64_t>, Watch> watches_;
  bool is_throughput_limited_ = false;
  ServiceQueue log_queue_;
  Load load_;
};

}  // namespace ronde::simulation
