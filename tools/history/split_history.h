#pragma once

// A run on several load generators gives one history for each, which are merged for the check.

#include "base/result.h"
#include "tools/history/run_history.h"

namespace ronde::tools {

// Returns the share of generator `index` of `count`. The shares have nearly equal numbers of clients with
// media, and of clients without.
GeneratorShare CreateGeneratorShare(const RunHistory& history, uint32_t index, uint32_t count);

// Takes the parts one at a time, because each has a copy of the whole plan.
class HistoryMerger {
 public:
  // Fails if `part` repeats a generator or belongs to another run than the earlier parts.
  Status AddPart(RunHistory part);
  // Fails if a generator's part is missing. Needs at least one part.
  Result<RunHistory> Finish() &&;

 private:
  std::optional<RunHistory> history_;
  Bytes serialized_run_;
  std::vector<bool> has_part_;
};

}  // namespace ronde::tools
