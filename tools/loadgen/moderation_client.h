#pragma once

#include <list>

#include "base/io/timer.h"
#include "tools/loadgen/api_client.h"

namespace ronde::tools {

// Sends the plan's moderation requests at their times, repeats each until it succeeds or the run ends, and
// writes `RunHistory::moderations`.
class ModerationClient {
 public:
  // The references must outlive this object, and `api_client` must not call back after its destruction.
  ModerationClient(Scheduler& scheduler, const RunClock& clock, ApiClient& api_client, RunHistory& history);

  bool IsFinished() const { return finished_count_ == history_.moderations.size(); }

 private:
  void SendRequest(ModerationRecord& record);

  const RunClock& clock_;
  ApiClient& api_client_;
  RunHistory& history_;
  size_t finished_count_ = 0;
  std::list<Timer> timers_;
};

}  // namespace ronde::tools
