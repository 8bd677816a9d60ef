#pragma once

#include <map>
#include <vector>

#include "call/controller/audio_feed_registry.h"
#include "call/controller/call_controller.h"
#include "call/controller/call_placer.h"
#include "call/controller/call_waker.h"
#include "call/controller/resume_witness.h"
#include "call/controller/unconfirmed_edge_tracker.h"
#include "call/protocol/audio_feed_messages.h"
#include "call/protocol/pause_detector.h"
#include "call/protocol/preview_messages.h"

namespace ronde {

// Runs the controllers of the calls that the rendezvous hash assigns to this incarnation.
class ControllerService {
 public:
  // The arguments must outlive this object.
  ControllerService(const ControllerContext& context, RecordingService& recording_service,
                    MetadataStore& metadata_store, bool has_webhooks = false,
                    HomeClaimer* home_claimer = nullptr, const TenantClient* tenants = nullptr);

  std::vector<CallId> ListCalls() const;
  // Returns the calls that have participants, in order of ID.
  std::vector<CallSummary> ListActiveCalls(const CallId& start_after, size_t max_count) const;
  // Whether a listing may lack a call or a participant, because an edge has yet to report to a new
  // controller.
  bool AreCallsMoving() const;
  std::vector<RecordingId> ListUnsavedRecordings() const;
  const ControllerContext& GetContext() const { return context_; }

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
  // Whether an edge of `call_id` may have yet to report to this node.
  bool IsCallMoving(const CallId& call_id);
  Result<AudioFeedStatus> HandleAudioFeedRequest(const AudioFeedRequest& request);
  Result<uint32_t> PublishServerData(const ServerDataRequest& request);
  // Also ends the feeds that have not been renewed.
  void EndAudioFeedsIf(const std::function<bool(const CallId&)>& predicate);
  void DescribeBreakout(const BreakoutPresenceRequest& request, Timestamp deadline,
                        const Messenger::ResponseCallback<BreakoutPresenceRequest>& responder);
  void CheckEntry(const EntryCheckRequest& request,
                  const Messenger::ResponseCallback<EntryCheckRequest>& responder);
  bool MayHaveLeasesOfLostHome(const CallId& call_id);
  void RegisterCommandHandlers();
  void ObserveRecordings();
  // Creates it if this node controls the call.
  Result<CallCoordinator*> GetCoordinator(const CallId& call_id);
  // Likewise, for a message that describes the present state of `edge_node`.
  Result<CallCoordinator*> GetCoordinator(const CallId& call_id, const NodeIdentity& edge_node);
  // A stop or an end waits until `deadline` for the edges of a call that has moved here, which alone know of
  // edges that the predecessor could not commit. `requester` is the participant who has sent it.
  void RunCommand(const CommandRequest& request, std::optional<ParticipantId> requester, Timestamp deadline,
                  const CallCoordinator::Callback<CommandResponse>& callback);
  void SetRecording(const SetRecordingRequest& request,
                    const Messenger::ResponseCallback<SetRecordingRequest>& responder);
  void ReleaseMovedCalls();
  void RunMaintenance();

  ControllerContext context_;
  RecordingService& recording_service_;
  ResumeWitness resume_witness_{context_};
  const CallStoreContext store_context_;
  AudioFeedRegistry audio_feeds_{context_.scheduler};
  std::map<CallId, CallCoordinator> coordinators_;
  // Each has a coordinator.
  std::map<CallId, CallController> controllers_;
  // When this node gave each call up. If it gets one back before a successor has claimed it, nobody wakes it.
  std::map<CallId, Timestamp> release_times_;
  CallWaker waker_{context_, store_context_.home_claimer};
  CallPlacer placer_{context_};
  UnconfirmedEdgeTracker unconfirmed_edge_tracker_{context_};
  LostSpeechHandler lost_speech_handler_{context_, recording_service_.GetCatalog()};
  PauseDetector pause_detector_;
  Timer maintenance_timer_;
  std::vector<Registration> registrations_;
  TaskSet tasks_{context_.scheduler};
  CallbackGuard guard_;
};

}  // namespace ronde
