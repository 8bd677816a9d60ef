#pragma once

#include <algorithm>
#include <vector>

#include "tools/workload/run_plan.h"

namespace ronde::tools {

// The requests that set or clear one linearizable flag, such as "alice is removed". It starts cleared.
class FlagHistory {
 public:
  struct Write {
    bool value = false;
    RunTime send_time{};
    // When it had certainly taken effect. After an unknown outcome that is never.
    RunTime confirm_time = RunTime::max();
    bool is_optional = false;  // It takes effect by `confirm_time`, or not at all.
  };

  void AddWrite(const Write& write) { writes_.push_back(write); }
  const std::vector<Write>& GetWrites() const { return writes_; }

  // True if the flag has `value` during all of [start, end], in every order that the requests allow.
  bool IsCertain(bool value, RunTime start, RunTime end) const {
    return std::ranges::any_of(writes_, [&](const Write& write) {
      const auto can_overwrite = [&](const Write& other) {
        return other.value != value && other.send_time <= end && other.confirm_time >= write.send_time;
      };
      return write.value == value && !write.is_optional && write.confirm_time <= start &&
             std::ranges::none_of(writes_, can_overwrite);
    });
  }
  bool IsPossible(bool value, RunTime start, RunTime end) const { return !IsCertain(!value, start, end); }

  // Returns the earliest confirmation of a request that was sent after `time` and set the flag, or the
  // maximum.
  RunTime FindConfirmedSet(RunTime time) const {
    RunTime confirm_time = RunTime::max();
    for (const Write& write : writes_) {
      if (write.value && !write.is_optional && write.send_time > time)
        confirm_time = std::min(confirm_time, write.confirm_time);
    }
    return confirm_time;
  }

 private:
  std::vector<Write> writes_{{false, RunTime::min(), RunTime::min()}};
};

}  // namespace ronde::tools
