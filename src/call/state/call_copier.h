#pragma once

#include <list>

#include "call/state/call_copy.h"
#include "call/state/home_claimer.h"

namespace ronde {

// Keeps the partner's copy of one call equal to what a CallStore has committed. One transaction is in flight,
// and the commits meanwhile share the next. Without a known copy, it reads that and writes the difference.
class CallCopier {
 public:
  // The references must outlive this object. `record` is the committed state.
  CallCopier(Scheduler& scheduler, HomeClaimer& home, CallId call_id, const CallRecord& record);

  // The record was read, so it may have commits that nobody has copied: those of a failed controller, or one
  // whose response was lost. The copy is compared with it soon.
  void HandleRead();
  // The record has the result of `writes`. A change of the head alone is copied only with `needs_copy`, or
  // with the next one.
  void HandleCommit(const std::vector<MetadataWrite>& writes, bool needs_copy);

  // Calls back once no takeover can lose the present record, or fails at `deadline`. May call back at once.
  void WaitForCopy(Timestamp deadline, std::function<void(Status)> callback);
  // Calls back once the copy in progress is complete, or the partner has been slow. May call back at once.
  void WaitBriefly(std::function<void(Status)> callback);
  // Calls back once no takeover can lose the commit with `sequence`, or at `deadline`. It does not hasten the
  // end of the protection. May call back at once.
  void ObserveCopy(uint64_t sequence, Timestamp deadline, std::function<void(Status)> callback);
  void FailWaiters(const Error& error);
  // Must precede the deletion of the head, so that a takeover brings back no call that has another home.
  Task<Status> DeleteCopy();

  // Whether no takeover can lose the commit with `sequence`.
  bool IsCopied(uint64_t sequence) const;
  bool IsIdle() const { return waiters_.empty() && !is_copying_ && !comparison_timer_.IsRunning(); }

 private:
  struct Waiter {
    uint64_t sequence = 0;
    Timestamp deadline;
    // When the protection has to end for it. Without it, the waiter does not depend on the copy.
    std::optional<Timestamp> release_time;
    std::function<void(Status)> callback;
  };

  void DiscardPendingValues();
  void AddWaiter(Waiter waiter);
  void ServeWaiters();
  void StartCopy();
  Task<Status> WriteCopy(CellProtection protection);
  CallKeySet::Executor CreateExecutor(const CellProtection& protection);

  Scheduler& scheduler_;
  HomeClaimer& home_;
  const CallId call_id_;
  const CallRecord& record_;
  // The partner has the record up to `copied_sequence_` under `copied_term_`.
  uint32_t copied_term_ = 0;
  uint64_t copied_sequence_ = 0;
  uint64_t needed_sequence_ = 0;
  // While it is set, the copy lacks only `pending_values_` and the head.
  std::unique_ptr<CallKeySet> keys_;
  bool is_pending_complete_ = false;
  std::map<std::string, std::optional<std::string>> pending_values_;
  bool is_copying_ = false;
  // The start of the first attempt since the last successful one.
  std::optional<Timestamp> silence_time_;
  std::list<Waiter> waiters_;
  Timer copy_timer_;
  Timer waiter_timer_;
  Timer comparison_timer_{scheduler_, [this] {
                            if (!is_copying_) StartCopy();
                          }};
  TaskSet tasks_;
};

}  // namespace ronde
