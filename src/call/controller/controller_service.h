#pragma once

#include <map>
#include <vector>

#include "call/controller/call_controller.h"
#include "call/controller/call_placer.h"
#include "call/controller/edge_coverage.h"
#include "call/controller/meeting_note_holder.h"
#include "call/controller/recording_request_queue.h"
#include "call/controller/recording_supervisors.h"
#include "call/controller/settings_restore.h"
#include "call/controller/speaker_orders.h"
#include "call/protocol/pause_detector.h"
#include "call/protocol/preview_messages.h"

namespace ronde {

// Runs the controllers of the calls that the rendezvous hash assigns to this incarnation.
class ControllerService {
 public:
  // The arguments must outlive this object. `observer` may be null.
  ControllerService(const ControllerContext& context, RecordingService& recording_service,
                    MetadataStore& metadata_store, CallObserver* observer = nullptr);

  std::vector<CallId> ListCalls() const;
  // Returns the calls that have participants, in order of ID.
  std::vector<CallSummary> ListActiveCalls(const CallId& start_after, size_t max_count) const;
  // Whether a listing may lack a call or a participant, because an edge has yet to report to a new
  // controller.
  bool AreCallsMoving() const;
  SettingsStore& GetSettingsStore() { return settings_store_; }
  const SettingsCache& GetSettingsCache() const { return settings_cache_; }
  EndedSessions& GetEndedSessions() { return ended_sessions_; }
  std::vector<RecordingId> ListUnsavedRecordings() const { return recordings_.ListUnsavedRecordings(); }

 private:
  Status CheckOwnership(const CallId& call_id) const;
  // For an answer or an effect that must not contradict a change that was confirmed without this node.
  Status CheckAuthority(const CallId& call_id) const;
  // A revoked node may still send the requests of a participant whose removal was confirmed without it.
  Status CheckEdge(const NodeIdentity& edge_node) const;
  CallController* FindController(const CallId& call_id);
  void HandleReport(NodeIdentity edge_node, EdgeReport report,
                    const Messenger::ResponseCallback<EdgeReport>& responder);
  void HandleSettingsNotice(const CallSettingsNotice& notice,
                            const Messenger::ResponseCallback<CallSettingsNotice>& responder);
  // Waits until `deadline` for the edges of a call that has moved here.
  void DescribeCall(const DescribeCallRequest& request, Timestamp deadline,
                    const Messenger::ResponseCallback<DescribeCallRequest>& responder);
  void ReadStoredCall(const CallId& call_id, const Messenger::ResponseCallback<StoredCallRequest>& responder);
  void RunMaintenance();

  ControllerContext context_;
  RecordingService& recording_service_;
  CallObserver* const observer_;
  SettingsStore settings_store_;
  SettingsCache settings_cache_{context_};
  EndedSessions ended_sessions_{context_};
  SpeakerOrders speaker_orders_{context_};
  Task<Status> settings_restore_ = RestoreSettings(context_, settings_store_);
  MeetingNoteHolder meeting_note_holder_{context_, recording_service_, settings_store_};
  RecordingSupervisors recordings_{context_, recording_service_, settings_store_, observer_};
  RecordingRequestQueue recording_requests_{recording_service_};
  std::map<CallId, CallController> controllers_;
  CallPlacer placer_{context_};
  EdgeCoverage edge_coverage_{context_};
  PauseDetector pause_detector_;
  Timer maintenance_timer_;
  std::vector<Registration> registrations_;
  CallbackGuard guard_;
};

}  // namespace ronde
