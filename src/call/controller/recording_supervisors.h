#pragma once

#include "call/controller/recording_announcer.h"
#include "call/controller/recording_supervisor.h"
#include "call/controller/settings_store.h"

namespace ronde {

// Runs the RecordingSupervisor of each call that this node controls, and connects the local RecordingService
// to the supervisors on all nodes.
class RecordingSupervisors {
 public:
  // The arguments must outlive this object. `observer` may be null.
  RecordingSupervisors(const ControllerContext& context, RecordingService& recording_service,
                       SettingsStore& settings_store, CallObserver* observer);

  // The result is valid while a controller is attached to it.
  RecordingSupervisor& GetSupervisor(const CallId& call_id);
  // Returns the recordings of this node's calls that are not being saved.
  std::vector<RecordingId> ListUnsavedRecordings() const;

 private:
  bool IsController(const CallId& call_id) const;
  void RunMaintenance();

  const ControllerContext& context_;
  RecordingService& recording_service_;
  CallObserver* const observer_;
  std::map<CallId, RecordingSupervisor> supervisors_;
  RecordingAnnouncer announcer_;
  Timer maintenance_timer_;
  std::vector<Registration> registrations_;
};

}  // namespace ronde
