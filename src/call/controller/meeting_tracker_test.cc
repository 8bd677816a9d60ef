#include "call/controller/meeting_tracker.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

constexpr WallTime kLeaveTime = WallTime() + 1h;

// The tracker processes a report that lists Alice 4 s after her leave.
class DelayedReportTest : public testing::Test {
 protected:
  Participant ReportParticipant(const std::string& identity, WallTime join_time, WallTime now) {
    EdgeReport report;
    Participant& participant = report.participants.emplace_back();
    participant.identity = identity;
    participant.join_time = join_time;
    tracker_.HandleReport(report, /*detects_losses=*/true, now);
    return participant;
  }
  void ReportLeave() {
    tracker_.HandleDeparture({alice_, DepartureReason::kLeft, kLeaveTime}, kLeaveTime + 4s);
  }

  MeetingTracker tracker_;
  const Participant alice_ = ReportParticipant("alice", kLeaveTime - 60s, kLeaveTime + 4s);
};

TEST_F(DelayedReportTest, RejoinTimeoutStartsAtLeave) {
  ReportLeave();
  tracker_.SetOccupied(false, kLeaveTime + 4s);
  EXPECT_EQ(tracker_.GetInterval().max_join_time, kLeaveTime + kRejoinTimeout);
  ReportParticipant("newcomer", kLeaveTime + 12s, kLeaveTime + 12s);
  EXPECT_EQ(tracker_.GetMeetingNumber(), 2);
}

TEST_F(DelayedReportTest, LeaveKeepsPresenceOfOtherParticipant) {
  ReportParticipant("bob", kLeaveTime - 30s, kLeaveTime + 4s);
  ReportLeave();
  EXPECT_EQ(tracker_.GetLastPresenceTime(), kLeaveTime + 4s);
}

}  // namespace
}  // namespace ronde
