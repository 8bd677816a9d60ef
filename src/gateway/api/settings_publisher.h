#pragma once

#include "base/io/task.h"
#include "call/controller/controller_context.h"
#include "gateway/api/scatter_gather_query.h"

namespace ronde {

// Waits until committed settings hold on every node with a participant or a composite of their call. The
// call's controller passes them on by itself, so they take effect even if this fails.
class SettingsPublisher {
 public:
  // The arguments must outlive this object.
  SettingsPublisher(const ControllerContext& context, ScatterGatherQuery& snapshot);

  // Retries for longer than the revocation of a failed node takes. Returns the nodes that have not confirmed.
  Task<std::vector<NodeId>> PublishSettings(CallSettingsNotice notice);
  // Likewise for the settings that are stored now. Concurrent requests of a call share one publication.
  Task<std::vector<NodeId>> PublishStoredSettings(CallId call_id);

 private:
  void StartPublication(const CallId& call_id);
  Task<std::vector<NodeId>> ReadAndPublishSettings(CallId call_id);

  const ControllerContext& context_;
  ScatterGatherQuery& scatter_gather_query_;
  Timestamp revoked_edge_stop_time_ = Timestamp::min();
  Registration membership_observer_;
  // Has each call with a running publication, and the callbacks that wait for its next one.
  std::map<CallId, std::vector<std::function<void(std::vector<NodeId>)>>> waiters_;
  TaskSet tasks_{context_.scheduler};
};

}  // namespace ronde
