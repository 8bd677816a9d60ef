#pragma once

// A node that controls calls with a usage meter stores the time every few seconds, so a successor knows until
// when those calls have run. See journal/decisions/usage_heartbeat.md.
//
//   /ronde/usage-heartbeats/<node ID>/<incarnation>  WallTime

#include <deque>

#include "base/io/task.h"
#include "base/io/timer.h"
#include "call/state/usage_meter.h"
#include "cluster/membership/membership.h"
#include "cluster/membership/messenger.h"

namespace ronde {

class UsageHeartbeat {
 public:
  // The arguments must outlive this object.
  UsageHeartbeat(Scheduler& scheduler, Messenger& messenger, const Membership& membership,
                 MetadataStore& store);

  // The node writes heartbeats while any such handle exists.
  std::shared_ptr<const void> AcquireHandle();

  // Returns the last time at which a call of `controller` is known to have run, if an outage has followed.
  // Returns nothing after an ordinary failover, or if `controller` has stored no heartbeat.
  // `confirmation_time` is that of the call's meter.
  Task<Result<std::optional<WallTime>>> FindOutageStart(NodeIdentity controller, WallTime confirmation_time);

  // Fails while the other nodes have yet to be asked about a time that `SkipLocalOutages` would remove.
  Status CheckLocalOutages(const UsageMeter& meter);
  // Removes the times after the meter's last change in which this node was paused or had no lease, unless at
  // least half of the nodes are known to have had theirs. Returns true if it has changed `meter`.
  bool SkipLocalOutages(UsageMeter& meter);

 private:
  struct Interval {
    WallTime start_time;
    WallTime end_time;

    RONDE_SERIALIZE(start_time, end_time)
  };
  struct LeaseHistoryRequest;

  void CheckLease();
  std::vector<Interval> ListLeaseIntervals();
  void StartOutageQuery();
  Task<bool> QueryOutages();
  // `lease_intervals` are those of a sample of `sample_count` of the `peer_count` other nodes.
  void ConfirmOutages(const std::vector<Interval>& lease_intervals, size_t sample_count, size_t peer_count);
  Task<bool> WriteHeartbeats();
  Task<Status> DeleteOldHeartbeats();
  // Whether at least half of the nodes have registered before `epoch`, and still run.
  Task<bool> HasSurvivingQuorum(Epoch epoch);

  Scheduler& scheduler_;
  Messenger& messenger_;
  const Membership& membership_;
  MetadataStore& store_;
  std::weak_ptr<const void> handle_;
  bool is_writing_ = false;
  bool has_deleted_old_heartbeats_ = false;
  Timestamp lease_time_ = scheduler_.GetNow();
  bool is_in_outage_ = false;
  // `outages_` has all of this node's since then.
  WallTime history_start_time_ = scheduler_.GetWallTime();
  std::deque<Interval> outages_;
  // The parts of `outages_` in which the other nodes are not known to have run.
  std::deque<Interval> unconfirmed_outages_;
  // Of the outages since the start of the last finished query.
  TimeDelta unqueried_duration_{};
  bool is_querying_ = false;
  Timer lease_timer_;
  Registration incarnation_handler_;
  Registration history_handler_;
  TaskSet tasks_;
};

// Returns until when a lost cell counts a call of `controller`, whose meter has `confirmation_time`. That is
// `takeover_time`, unless an outage has preceded the takeover. `renewal_age` is the age of the cell's last
// renewal of its lease then, if that is known.
Task<Result<WallTime>> FindUsageEnd(MetadataStore& store, NodeIdentity controller, WallTime confirmation_time,
                                    WallTime takeover_time, std::optional<TimeDelta> renewal_age);

}  // namespace ronde
