#pragma once

#include <deque>
#include <list>

#include "call/state/call_copy.h"
#include "call/state/home_claimer.h"

namespace ronde {

// Keeps the partner's copy of one call equal to a state that a CallStore has committed. Each commit is
// copied. One transaction is in flight, and the commits meanwhile share the next.
class CallCopier {
 public:
  // What a waiter does once the partner has been silent for `kMaxSilence`.
  enum class OnSilence : uint8_t { kEndTerm, kWait };

  // The references must outlive this object. `record` is the committed state.
  CallCopier(Scheduler& scheduler, HomeClaimer& home, CallId call_id, const CallRecord& record);

  // The record was read, so it may have commits that nobody has copied: those of a failed controller, or one
  // whose response was lost. The copy is compared with it soon.
  void HandleRead();
  // Whether one transaction could still update the copy after a commit of `writes`, so that a takeover finds
  // whole commits. Otherwise that commit must follow `WaitForCopy`. `is_claim`: it changes the controller.
  bool CanCommit(const std::vector<MetadataWrite>& writes, bool is_claim) const;
  // The record has the result of `writes`.
  void HandleCommit(const std::vector<MetadataWrite>& writes);

  // Calls back once no takeover can lose the commit with `sequence`, or fails at `deadline`. May call back at
  // once.
  void WaitForCopy(uint64_t sequence, Timestamp deadline, OnSilence on_silence,
                   std::function<void(Status)> callback);
  // Likewise, but it neither ends the term nor advances the comparison that follows a read.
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
    OnSilence on_silence = OnSilence::kWait;
    std::function<void(Status)> callback;
  };
  struct Commit {
    uint64_t sequence = 0;
    std::vector<MetadataWrite> writes;  // Of the keys that a copy has.
  };
  // By key. No value is a deletion.
  using Values = std::map<std::string, std::optional<std::string>>;

  void DiscardCommits();
  void AddWaiter(Waiter waiter);
  void ServeWaiters();
  void StartCopy();
  Task<Status> WriteCopy(CellProtection protection);
  // Returns what the commits since `sequence` have written, unless they are unknown.
  std::optional<Values> FindChangesSince(uint64_t sequence) const;
  // Returns what differs between the present record and the copy's keys.
  Task<Result<Values>> CompareKeys();
  void SetCopiedState(uint32_t term, uint64_t sequence);
  // Repeats `transaction` until the partner answers, or the term has ended.
  Task<Result<MetadataResponse>> ExecuteWithRetries(CellProtection protection,
                                                    MetadataTransaction transaction);

  Scheduler& scheduler_;
  HomeClaimer& home_;
  const CallId call_id_;
  const CallRecord& record_;
  // The partner has the record up to `copied_sequence_` under `copied_term_`.
  uint32_t copied_term_ = 0;
  uint64_t copied_sequence_ = 0;
  // The record is the result of `commits_` on its state at `base_sequence_`.
  uint64_t base_sequence_ = 0;
  std::deque<Commit> commits_;
  // Absent while the copy's owner key is unknown.
  std::unique_ptr<CallKeySet> keys_;
  bool is_copying_ = false;
  // While `is_copying_`: since when the partner owes a response.
  Timestamp silence_time_;
  // Of the first failed attempt since the last successful one.
  std::optional<Timestamp> failure_time_;
  std::list<Waiter> waiters_;
  Timer retry_timer_;
  Timer waiter_timer_;
  Timer comparison_timer_;
  TaskSet tasks_;
};

}  // namespace ronde
