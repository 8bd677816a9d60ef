#pragma once

#include <atomic>
#include <cstdint>

#include "base/units.h"

namespace ronde {

// The right to use an event loop and all that belongs to it. The loop's own thread holds it at first, and
// precedes all other threads. Those never sleep for it.
class LoopLock {
 public:
  // For the loop's thread.
  void Release() { state_.store(kIsFree, std::memory_order_release); }
  void Acquire();

  // For other threads. `TryBorrow` spins for up to `timeout`.
  bool TryBorrow(TimeDelta timeout);
  void Return();

  // For the holder.
  bool IsBorrowed() const { return state_.load(std::memory_order_relaxed) != kIsOwned; }

 private:
  enum State : uint32_t { kIsOwned, kIsFree, kIsBorrowed, kIsRecalled };

  alignas(64) std::atomic<State> state_ = kIsOwned;
};

}  // namespace ronde
