#pragma once

#include "base/io/task.h"
#include "call/controller/settings_store.h"
#include "gateway/api/cluster_survey.h"
#include "recording/service/recording_service.h"

namespace ronde {

// Brings stored settings to their call's controller and edges. The node that stored a change does so at once.
// One node of the cluster repeats it for every change in the store until it is confirmed, so that a change
// takes effect although its request timed out or its node failed.
class SettingsPublisher {
 public:
  // The arguments must outlive this object.
  SettingsPublisher(const ControllerContext& context, SettingsStore& settings_store, ClusterSurvey& survey,
                    RecordingService& recording_service);

  // Retries for longer than the revocation of a failed node takes. The settings hold on every node but the
  // outcome's `unreachable_nodes`.
  Task<SettingsOutcome> PublishSettings(CallSettingsNotice notice);

 private:
  Task<bool> ReconcilePendingChanges();
  // Stops the call's recording if it was started before the last end of `settings`.
  Task<Status> StopRecordingOfEndedCall(CallId call_id, CallSettings settings);

  const ControllerContext context_;
  SettingsStore& settings_store_;
  ClusterSurvey& survey_;
  RecordingService& recording_service_;
  Timestamp revoked_edge_stop_time_ = Timestamp::min();
  Registration membership_observer_;
  TaskSet tasks_;
};

}  // namespace ronde
