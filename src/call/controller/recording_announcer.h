#pragma once

#include <map>
#include <set>

#include "base/io/backoff.h"
#include "call/controller/controller_context.h"
#include "recording/model/meeting_status.h"
#include "recording/service/recording_service.h"

namespace ronde {

// Makes sure that the controller of each call knows the call's active recording, whatever became of the node
// that started or stopped it, and although an empty call has no edge that would find a new controller. Two
// nodes of the cluster do this: each watches the catalog, and repeats its notices until they are
// acknowledged.
class RecordingAnnouncer {
 public:
  // Of an acknowledged notice. A repeat costs the metadata store nothing.
  static constexpr TimeDelta kRefreshInterval = 30s;

  RecordingAnnouncer(const ControllerContext& context, RecordingService& recording_service);

 private:
  struct Announcement {
    RecordingChange change;
    Timestamp due_time;
    int failure_count = 0;
  };

  void HandleMembershipChange();
  void HandleChange(const RecordingChange& change);
  void SetDueTime(Announcement& announcement, Timestamp due_time);
  void SendDueNotices();
  void HandleResponse(const RecordingChange& change, const Result<MeetingStatus>& status);

  const ControllerContext& context_;
  RecordingService& recording_service_;
  std::map<CallId, Announcement> announcements_;
  std::set<std::pair<Timestamp, CallId>> due_times_;
  Timestamp next_batch_time_;
  std::optional<Registration> watch_;
  Timer membership_timer_;
  Timer send_timer_;
  Registration membership_observer_;
  CallbackGuard guard_;
};

}  // namespace ronde
