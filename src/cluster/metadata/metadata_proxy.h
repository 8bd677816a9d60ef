#pragma once

#include "cluster/metadata/proxy_protocol.h"
#include "cluster/metadata/synchronized_cache.h"
#include "cluster/metadata/transaction_batcher.h"

namespace ronde {

// Serves the nodes' transactions and watches on a control host: reads from a cache, and writes in batches.
// It has no durable state. See docs/develop/metadata-proxy.md.
class MetadataProxy {
 public:
  using WatchCallback = std::function<void(Result<ProxyWatchResponse>)>;

  // The references must outlive this object. Callbacks may run inside the call, and must not destroy it.
  MetadataProxy(Scheduler& scheduler, BatchMetadataStore& store, Counters& counters);

  ProxyStatus GetStatus() const { return {cache_.IsCurrent()}; }
  void SetIdle(bool is_idle) { cache_.SetIdle(is_idle); }
  void ExecuteTransaction(MetadataTransaction transaction, MetadataStore::Callback callback);
  // Answers with the next changes after the request's position, or with a snapshot that is not older.
  void PollChanges(ProxyWatchRequest request, WatchCallback callback);

 private:
  struct Poll {
    ProxyWatchRequest request;
    WatchCallback callback;
    Timestamp expiry_time;
  };

  // Whether the cache can answer, because `transaction` would write nothing.
  bool IsReadOnlyInCache(const MetadataTransaction& transaction);
  std::optional<MetadataChanges> FindChanges(const ProxyWatchRequest& request);
  void AnswerPoll(Poll poll);
  void SchedulePolls();
  void AnswerDuePolls();

  Scheduler& scheduler_;
  Counters& counters_;
  TransactionBatcher batcher_;
  // By prefix, in order of arrival.
  std::map<std::string, std::deque<Poll>> polls_;
  // The last change of each prefix that its polls were answered for.
  std::map<std::string, Revision> announced_revisions_;
  size_t poll_count_ = 0;
  Timestamp next_announcement_time_;
  Timer poll_timer_;
  SynchronizedCache cache_;
};

}  // namespace ronde
