#pragma once

#include "call/controller/command_client.h"
#include "gateway/api/settings_publisher.h"

namespace ronde {

class RemoteCells;

// Makes a change hold in a main call and its breakouts, whose homes may be in other cells.
class BreakoutUpdater {
 public:
  // The arguments must outlive this object. `remote_cells` is null in a single cell.
  BreakoutUpdater(const ControllerContext& context, SettingsPublisher& publisher, RemoteCells* remote_cells);

  // Call before a kMove of `call_id` is committed. Fails with kConflict if a destination would refuse a
  // moderator's move. Otherwise returns `ChangeSettings::return_numbers`.
  Task<Result<std::map<std::string, uint64_t>>> InspectDestinations(CallId call_id, ChangeSettings change);
  // Call with the `response` to the commit of `change`. Succeeds once the change holds in the related calls.
  Task<Status> PropagateChange(CallId call_id, ChangeSettings change, CommandResponse response,
                               uint64_t request_id);

 private:
  using Updates = std::vector<BreakoutUpdate>;

  // Sends `request` to the home of its call. Without `may_create`, a call without a home has the default
  // response.
  template <typename Request>
  Task<Result<typename Request::Response>> SendToHome(Request request, bool may_create);
  // In the call's home: commits `change`, and waits for the call's edges and, in a main call, its breakouts.
  Task<Result<Updates>> RunChange(CallId call_id, ChangeSettings change, uint64_t request_id);
  // Returns the error of each identity whose update stays pending.
  Task<std::map<std::string, Error>> DeliverUpdates(CallId call_id, Updates updates);

  const ControllerContext& context_;
  SettingsPublisher& publisher_;
  RemoteCells* const remote_cells_;
  std::set<CallId> retried_call_ids_;
  std::vector<Registration> handlers_;
  TaskSet tasks_;
};

}  // namespace ronde
