#pragma once

#include <deque>

#include "base/counters.h"
#include "base/io/metadata_store.h"
#include "base/io/timer.h"

namespace ronde {

// Bounds the transactions that one node has in flight to its share of what etcd answers in time, for when the
// nodes use etcd without a proxy. They would otherwise queue ten seconds of work in etcd, all of which times
// out and is sent again. Transactions wait here instead, where reads merge into one transaction, and where
// one that expires has cost etcd nothing.
class MetadataLimiter final : public MetadataStore {
 public:
  // Of the whole cluster: about 0.2 s of etcd's writes.
  static constexpr size_t kClusterWindow = 1024;
  // Each transaction in flight needs a TLS connection, whose handshake costs as much as 30 transactions.
  static constexpr size_t kMaxWindow = 4;
  // A transaction that has waited this long fails with kUnavailable.
  static constexpr TimeDelta kQueueTimeout = 500ms;

  // The references must outlive this object. Its destruction ends the callbacks of transactions.
  MetadataLimiter(Scheduler& scheduler, MetadataStore& store, Counters& counters,
                  std::function<size_t()> get_node_count);

  // Reads and urgent writes go before the other writes and scans.
  void ExecuteTransaction(MetadataTransaction transaction, Callback callback) override;
  Registration WatchPrefix(std::string prefix,
                           std::function<void(const MetadataChanges&)> callback) override {
    return store_.WatchPrefix(std::move(prefix), std::move(callback));
  }

 private:
  struct Request {
    MetadataTransaction transaction;
    MetadataStore::Callback callback;
    Timestamp expiry_time;
  };
  using Queue = std::deque<Request>;

  void SendRequests();
  void SendMergedReads();
  void SendTransaction(MetadataTransaction transaction, MetadataStore::Callback callback);
  void HandleTimeouts();

  Scheduler& scheduler_;
  MetadataStore& store_;
  Counters& counters_;
  const std::function<size_t()> get_node_count_;
  Queue urgent_queue_;
  Queue read_queue_;
  Queue background_queue_;
  size_t in_flight_count_ = 0;
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
