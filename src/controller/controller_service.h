#pragma once

#include <map>
#include <vector>

#include "controller/call_controller.h"
#include "controller/call_placer.h"

namespace ronde {

// Runs the controllers of the calls that the rendezvous hash assigns to this incarnation.
class ControllerService {
 public:
  // `recording_service` must outlive this object.
  ControllerService(const ControllerContext& context, RecordingService& recording_service);

  // Tells the call's controller, on whichever node, that the call's recording was started or stopped.
  void AnnounceRecordingChange(const CallId& call_id) { SendRecordingNotice(call_id, 0); }

  std::vector<CallId> ListCalls() const;

 private:
  Status CheckOwnership(const CallId& call_id) const;
  CallController* FindController(const CallId& call_id);
  Result<EdgeReportResponse> HandleReport(NodeIdentity edge_node, EdgeReport report);
  void SendRecordingNotice(const CallId& call_id, int attempt_index);
  void SetRecording(const SetRecordingRequest& request, const std::function<void(Status)>& responder);
  void RunMaintenance();

  const ControllerContext context_;
  RecordingService& recording_service_;
  std::map<CallId, CallController> controllers_;
  CallPlacer placer_{context_};
  Timer maintenance_timer_;
  std::vector<Registration> registrations_;
  CallbackGuard guard_;
};

}  // namespace ronde
