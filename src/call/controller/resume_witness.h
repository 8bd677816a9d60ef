#pragma once

#include <map>

#include "call/controller/controller_context.h"

namespace ronde {

// A lost meeting can resume while its controller can commit nothing. The controller's possible successors
// remember that, since its failure would otherwise look like that of a meeting which never resumed.
class ResumeWitness {
 public:
  explicit ResumeWitness(const ControllerContext& context);

  // Returns the last time at which a controller saw an uncommitted resume of the call's meeting.
  std::optional<WallTime> FindResumeTime(const CallId& call_id) const;
  void RemoveExpiredResumes();

 private:
  struct Resume {
    WallTime time;
    Timestamp expiry_time;
  };

  const Scheduler& scheduler_;
  std::map<CallId, Resume> resumes_;
  const Registration handler_;
};

// Tells the witnesses of `call_id` that a participant is connected, although the committed state awaits that.
void AnnounceResume(const ControllerContext& context, const CallId& call_id);

}  // namespace ronde
