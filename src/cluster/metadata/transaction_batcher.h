#pragma once

#include <array>
#include <list>
#include <map>

#include "base/counters.h"
#include "base/io/metadata_store.h"
#include "base/io/timer.h"
#include "cluster/metadata/request_pacer.h"

namespace ronde {

// Commits transactions in batches, by priority, with a bounded number in flight. The transactions of a batch
// commute, so the result is that of any serial order.
class TransactionBatcher {
 public:
  // Batches in flight. With five proxies, etcd's queue is then about 70 ms long at any cluster size.
  static constexpr size_t kDefaultWindowSize = 2;

  // The references must outlive this object. Its destruction ends the callbacks.
  TransactionBatcher(Scheduler& scheduler, BatchMetadataStore& store, Counters& counters,
                     size_t window_size = kDefaultWindowSize);

  // `transaction` is valid. `callback` must not destroy this object.
  void AddTransaction(MetadataTransaction transaction, MetadataStore::Callback callback);

 private:
  struct Request {
    MetadataTransaction transaction;
    MetadataStore::Callback callback;
    Timestamp expiry_time;
  };
  using Queue = std::list<Request>;
  class Batch;

  void ProcessQueues();
  void ExpireRequests();
  // Returns when the window and the pacer allow the next batch.
  Timestamp GetNextSendTime();
  void SendBatch();

  Scheduler& scheduler_;
  BatchMetadataStore& store_;
  Counters& counters_;
  const size_t window_size_;
  std::array<Queue, 3> queues_;  // By MetadataPriority.
  size_t queued_count_ = 0;
  // When each unanswered batch leaves the window, by its sequence number.
  std::map<uint64_t, Timestamp> window_;
  uint64_t batch_count_ = 0;
  RequestPacer pacer_;
  // When the background transactions conform to their share of etcd's time again.
  Timestamp background_time_;
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
