#pragma once

#include <map>

#include "base/io/timer.h"
#include "call/controller/controller_context.h"
#include "call/protocol/call_messages.h"

namespace ronde {

// The leases that one controller has granted to the remote edges of its call.
class RemoteLeases {
 public:
  // `on_changed` runs when the result of `ListOutdatedEdges` may have changed with time.
  RemoteLeases(const ControllerContext& context, std::function<void()> on_changed);

  // The response that carries the result must also bring the edge's settings up to the controller's.
  RemoteLeaseGrant HandleReport(const NodeIdentity& edge_node, const EdgeReport& report, bool has_record);
  // Sends `patch` instead of `settings` if it has a value.
  void PublishSettings(const CallId& call_id, const CallSettings& settings,
                       const std::optional<SettingsPatch>& patch);
  // Returns the edges that may serve the call under earlier settings, or whose media of that time is in
  // transit.
  std::vector<NodeId> ListOutdatedEdges(Epoch settings_version) const;
  // Of the last lease, with the transit of its media.
  Timestamp GetEndTime() const { return end_time_; }

 private:
  struct Lease {
    Timestamp report_time = Timestamp::min();  // On the edge's clock.
    Timestamp end_time = Timestamp::min();
    // By settings version: when the earlier settings cease to have an effect.
    std::map<Epoch, Timestamp> outdated_end_times;
  };

  void RemoveEndedLeases();

  const ControllerContext& context_;
  const std::function<void()> on_changed_;
  std::map<NodeIdentity, Lease> leases_;
  Timestamp end_time_ = Timestamp::min();
  Timer timer_;
};

}  // namespace ronde
