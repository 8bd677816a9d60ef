#pragma once

#include <map>

#include "call/protocol/call_messages.h"
#include "recording/model/ledger.h"

namespace ronde {

// Someone who joins this soon after the last leave continues the meeting, as after reloading a page. It does
// not follow a lost connection, which keeps its participant in the call for several seconds anyway.
inline constexpr TimeDelta kRejoinTimeout = 10s;
// The SDK tries to resume for 120 s.
inline constexpr TimeDelta kResumeTimeout = 125s;
// A recording whose call nobody joins is stopped this long after the start request.
inline constexpr TimeDelta kArmedTimeout = 24h;

// Decides whether a call's participants are the meeting that its recording was started for. Call IDs are
// reused, so a call that fills again may be that meeting resuming, or the next one.
class MeetingTracker {
 public:
  // `earliest_join_time` is absent if the call is empty.
  void SetRoster(std::optional<WallTime> earliest_join_time, bool has_resumed_participant, WallTime now);
  void HandleReport(const EdgeReport& report, WallTime now);
  // An earlier controller was recording the participants of `state`.
  void AdoptState(const CallState& state, WallTime now);
  // For another recording.
  void Reset();
  // `record` is null while it is unknown. Call it after each change of an input.
  void Update(const RecordingRecord* record);

  // True if the record has no pending stop, and only the time of its last segment can tell who belongs to it.
  bool NeedsLastActivityTime() const { return !is_in_progress_ && !is_armed_ && !pending_stop_; }
  void SetLastActivityTime(WallTime time, WallTime now);

  bool IsOccupied() const { return earliest_join_time_.has_value(); }
  bool HasJoinedBy(WallTime time) const { return earliest_join_time_ && *earliest_join_time_ <= time; }
  WallTime GetLastOccupiedTime() const { return last_occupied_time_; }
  // Includes the participants of whom only a departure was reported.
  WallTime GetLastPresenceTime() const { return std::max(last_occupied_time_, departed_join_time_); }
  // The participants, if there are any, belong to the recorded meeting.
  bool MayRecord() const {
    return is_in_progress_ || (pending_stop_ && !IsOccupied() && !has_had_newcomers_);
  }
  bool IsInProgress() const { return is_in_progress_; }
  // Nobody has been in the call since the start request.
  bool IsArmed() const { return is_armed_; }
  const std::optional<PendingStop>& GetPendingStop() const { return pending_stop_; }
  // When a meeting that no controller has seen had video.
  std::optional<WallTime> GetMissedVideoTime() const { return missed_video_time_; }

 private:
  PendingStop CreatePendingStop() const;
  WallTime GetMaxJoinTime() const;

  std::optional<WallTime> earliest_join_time_;
  bool has_resumed_participant_ = false;
  WallTime last_occupied_time_ = WallTime::min();
  // By identity, of those who have not said that they left.
  std::map<std::string, WallTime> last_seen_times_;
  WallTime next_pruning_time_;
  // Of the last leave, or of the last segment before a failure of all nodes of the call.
  WallTime rejoin_start_time_ = WallTime::min();
  WallTime departure_report_time_ = WallTime::min();
  // The latest join times of the participants who have left, and of those of them who sent video.
  WallTime departed_join_time_ = WallTime::min();
  WallTime departed_sender_join_time_ = WallTime::min();
  std::optional<WallTime> missed_video_time_;

  bool is_in_progress_ = false;
  bool is_armed_ = false;
  bool has_had_newcomers_ = false;  // Since the meeting was last in progress.
  std::optional<WallTime> accepted_armed_time_;
  std::optional<PendingStop> pending_stop_;
};

}  // namespace ronde
