#pragma once

// A node that controls calls with a usage meter stores the time every few seconds, so a successor knows until
// when those calls have run. See journal/decisions/usage_heartbeat.md.
//
//   /ronde/usage-heartbeats/<node ID>/<incarnation>  WallTime

#include "base/io/task.h"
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

 private:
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
  Registration incarnation_handler_;
  TaskSet tasks_;
};

}  // namespace ronde
