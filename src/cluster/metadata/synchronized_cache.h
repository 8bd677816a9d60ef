#pragma once

#include "base/counters.h"
#include "base/io/timer.h"
#include "cluster/metadata/metadata_cache.h"
#include "cluster/metadata/request_pacer.h"

namespace ronde {

// A cache that follows the store through a watch, and tells when reading it is linearizable. For that it
// sends a barrier, a linearizable read of the generation key, and waits for the barrier's revision.
class SynchronizedCache {
 public:
  // The references must outlive this object. No callback may destroy it.
  SynchronizedCache(Scheduler& scheduler, MetadataStore& store, Counters& counters,
                    std::function<void()> on_changed);

  MetadataCache& GetCache() { return cache_; }
  // Whether the cache has reached a recent barrier, or no barrier is overdue.
  bool IsCurrent() const;
  // While idle, periodic barriers are rare. See `Monitor::Config::on_idle_changed`.
  void SetIdle(bool is_idle);
  // Calls back once the cache is loaded and has every write that was committed before this call, or with an
  // error after about a second.
  void WaitForBarrier(std::function<void(const Status&)> callback);

 private:
  struct Waiter {
    uint64_t barrier_number = 0;  // This barrier or a later one releases it.
    Timestamp expiry_time;
    std::function<void(const Status&)> callback;
  };
  struct Barrier {
    uint64_t number = 0;
    Timestamp send_time;
    Revision revision = 0;  // The cache's when it was sent, and the store's once it is answered.
  };

  void Reload(std::string_view reason);
  void HandleChanges(const MetadataChanges& changes);
  void HandleTimer();
  bool HasReachedLastBarrier() const { return synchronized_time_ == last_sent_barrier_.send_time; }
  Timestamp GetNextBarrierTime() const;
  void SendBarrier();
  void HandleBarrierResponse(Barrier barrier, const Result<MetadataResponse>& response);
  void ReleaseWaiters();

  Scheduler& scheduler_;
  MetadataStore& store_;
  Counters& counters_;
  const std::function<void()> on_changed_;
  MetadataCache cache_;
  Registration watch_;
  std::deque<Waiter> waiters_;
  Barrier last_sent_barrier_;
  bool is_barrier_pending_ = false;
  std::deque<Barrier> answered_barriers_;  // Those that the cache has not reached.
  Timestamp synchronized_time_ = Timestamp::min();
  // Of the last barrier that was sent when the cache had reached all earlier ones.
  Timestamp check_start_time_ = Timestamp::min();
  bool is_idle_ = false;
  RequestPacer pacer_;
  Timer timer_;
  CallbackGuard barrier_guard_;
};

}  // namespace ronde
