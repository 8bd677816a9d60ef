#pragma once

#include "base/io/task.h"
#include "call/controller/settings_store.h"
#include "gateway/api/cluster_survey.h"

namespace ronde {

// Brings stored settings to their call's controller and edges. The node that stored a change does so at once.
// One node of the cluster repeats it for every change in the store until it is confirmed, so that a change
// takes effect although its request timed out or its node failed.
class SettingsPublisher {
 public:
  // The arguments must outlive this object.
  SettingsPublisher(const ControllerContext& context, SettingsStore& settings_store, ClusterSurvey& survey);

  // Retries for longer than the revocation of a failed node takes. The settings hold on every node but the
  // outcome's `unreachable_nodes`.
  Task<SettingsOutcome> PublishSettings(CallSettingsNotice notice);

 private:
  Task<bool> ReconcilePendingChanges();

  const ControllerContext context_;
  SettingsStore& settings_store_;
  ClusterSurvey& survey_;
  Timestamp revoked_edge_stop_time_ = Timestamp::min();
  Registration membership_observer_;
  TaskSet tasks_;
};

}  // namespace ronde
