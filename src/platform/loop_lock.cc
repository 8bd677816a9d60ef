#include "platform/loop_lock.h"

#include "platform/event_loop.h"

namespace ronde {
namespace {

// Nobody uses the loop while its thread wakes up, so the thread first spins for about a borrower's turn.
constexpr TimeDelta kMaxRecallSpinTime = 100us;

}  // namespace

void LoopLock::Acquire() {
  State state = kIsFree;
  while (!state_.compare_exchange_weak(state, state == kIsFree ? kIsOwned : kIsRecalled)) continue;
  if (state == kIsFree) return;
  const Timestamp deadline = ReadMonotonicClock() + kMaxRecallSpinTime;
  while (state_ == kIsRecalled) {
    if (ReadMonotonicClock() >= deadline) state_.wait(kIsRecalled);
  }
}

bool LoopLock::TryBorrow(TimeDelta timeout) {
  const Timestamp deadline = ReadMonotonicClock() + timeout;
  do {
    // The load keeps the waiting threads from taking the cache line from each other.
    State state = state_.load(std::memory_order_relaxed);
    if (state == kIsFree && state_.compare_exchange_strong(state, kIsBorrowed)) return true;
  } while (ReadMonotonicClock() < deadline);
  return false;
}

void LoopLock::Return() {
  State state = kIsBorrowed;
  if (state_.compare_exchange_strong(state, kIsFree)) return;
  state_ = kIsOwned;
  state_.notify_one();
}

}  // namespace ronde
