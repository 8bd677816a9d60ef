#pragma once

#include <map>
#include <set>

#include "call/controller/call_coordinator.h"
#include "call/controller/previous_speaker_offer.h"
#include "call/controller/remote_leases.h"
#include "call/controller/rendition_set.h"
#include "call/controller/roster.h"
#include "call/controller/settings_confirmations.h"
#include "call/controller/settings_history.h"
#include "call/controller/unconfirmed_edge_tracker.h"
#include "call/protocol/call_messages.h"
#include "call/protocol/call_timeline.h"
#include "call/protocol/data_message.h"
#include "call/protocol/inspection_messages.h"
#include "call/protocol/recent_message_ids.h"

namespace ronde {

// Controls one call: merges the reports of its edge nodes into the call's state, sends that state back, and
// keeps the renditions running that subscribers and the recording need. Its state is soft: the
// CallCoordinator has what is committed, and the edges report the rest again. Destruction leaves the
// renditions to the next controller.
class CallController {
 public:
  // `coordinator` must outlive this object.
  CallController(const ControllerContext& context, CallCoordinator& coordinator, CallId call_id);

  // Answers once the call's record is read, unless the edge reports again before that.
  void HandleReport(NodeIdentity edge_node, EdgeReport report,
                    const Messenger::ResponseCallback<EdgeReport>& responder);
  // Ignores settings that are not newer.
  void ApplySettings(const CallSettings& settings);
  void HandleSettingsNotice(const CallSettingsNotice& notice,
                            const Messenger::ResponseCallback<CallSettingsNotice>& responder);
  bool HasAdoptedState() const { return has_adopted_state_; }
  // Whether a live edge of the previous controller has yet to report.
  bool HasAwaitedEdges() const;
  bool IsActive() const { return roster_.GetParticipantCount() > 0; }
  CallSummary GetSummary() const;
  const CallState& GetState() const { return state_; }
  CallDescription DescribeCall(const DescribeCallRequest& request) const;
  void HandleSpeakerClaim(ParticipantId participant_id);
  void RelocateRendition(const RenditionKey& key, NodeIdentity node) {
    renditions_.RelocateRendition(key, node);
  }
  // Sends the message to every edge of the call.
  Status PublishData(const DataMessage& message);
  void HandleNodeRevoked(NodeIdentity node);
  void HandleRenditionPreempted(const RenditionKey& key) { renditions_.RefreshRendition(key); }
  void HandleLeaseChange() { ScheduleUpdate(); }
  void HandleAudioFeedChange() { ScheduleUpdate(); }
  // Returns the call's audio feed, after bringing its edges up to date.
  std::optional<AudioFeedState> UpdateAudioFeed();
  Result<RosterPage> GetRosterPage(const RosterRequest& request) const;
  std::map<NodeId, int> CountParticipantsByEdge() const;

  Timestamp GetRemoteLeaseEndTime() const { return remote_leases_.GetEndTime(); }

  // Call a few times per second. Removes expired edges. Returns false once the call has ended.
  bool RunMaintenance(UnconfirmedEdgeTracker& unconfirmed_edge_tracker);

 private:
  struct Edge {
    // Of the newest report, on the edge's clock. Absent while the edge is known from an adopted state only.
    std::optional<Timestamp> report_time;
    Timestamp expiry_time;
    std::set<RenditionKey> demanded_renditions;
    bool has_adopted_audio = false;
    int participant_count = 0;
    Epoch settings_version{};
    std::set<std::pair<RenditionKey, ParticipantId>> composite_viewers;
    bool has_pending_handover = false;

    bool HasConnections() const { return participant_count > 0 || has_pending_handover; }
  };

  bool IsInRecoveryPeriod() const;
  // Fails until each edge of the previous controller has reported, has expired or is revoked.
  Status CheckEdgesKnown() const;
  Result<EdgeReportResponse> ApplyReport(NodeIdentity edge_node, EdgeReport report);
  void ExchangeDataLogs(NodeIdentity edge_node, std::vector<DataBatch> batches);
  // Updates the roster. Moves the connections that it does not accept from `report` to `response`.
  void ApplyConnections(NodeIdentity edge_node, EdgeReport& report, EdgeReportResponse& response);
  std::vector<ParticipantId> ListEndedSessions(const CallState& state) const;
  bool IsEvicted(const Participant& participant) const;
  void HandleCoordinatorChange(bool is_commit);
  void PublishMeetingEnd(const CallRecord& record);
  void AnswerWaitingReports();
  std::vector<NodeId> ListOutdatedEdges(Epoch settings_version) const;
  void AddTimelineEvent(TimelineEvent event) const;
  void AddTimelineEvent(TimelineEventType type, NodeId node_id, std::string detail);
  void AdoptState(const CallState& state, TimeDelta age);
  void ScheduleUpdate();
  void UpdateState();
  RenditionDemand ComputeDemand(const CallState& state) const;
  void PublishState(CallState state);
  std::vector<NodeId> ListReportingEdges() const;

  const ControllerContext& context_;
  CallCoordinator& coordinator_;
  const CallId call_id_;
  const Timestamp creation_time_;
  Roster roster_;
  std::map<NodeIdentity, Edge> edges_;
  RenditionSet renditions_;
  PreviousSpeakerOffer previous_speaker_offer_{context_};
  LiveStreamInputSender stream_inputs_{context_, call_id_};
  bool is_composite_recorded_ = false;  // By the last demand that this or an earlier controller has applied.
  CallState state_;
  bool has_resumed_participant_ = false;
  bool has_adopted_state_ = false;
  uint32_t adopted_participant_count_ = 0;
  // `state_` predates the first adoption, so it would remove most participants from an edge's earlier state.
  bool is_adoption_pending_ = false;
  DataLimiter data_limiter_;
  // Apart, so that participants cannot crowd out captions.
  DataLimiter server_data_limiter_;
  uint64_t data_sequence_number_ = 0;
  RecentMessageIds server_message_ids_;
  DataLog data_log_;
  // Of the participants that the edges have reported or handed over.
  uint64_t max_session_number_ = 0;

  Timestamp h264_end_time_ = Timestamp::min();
  Timestamp speaker_change_time_;
  Timestamp publish_time_;
  Timer update_timer_;

  CallSettings settings_;
  SettingsHistory settings_history_;
  SettingsConfirmations confirmations_;
  RemoteLeases remote_leases_{context_, [this] { confirmations_.CheckEdges(); }};
  // The renditions as the timeline last described them.
  CallState described_state_;
  // Set once the record is read, or is late and an edge has handed its settings over.
  bool is_ready_ = false;
  bool has_checked_roster_ = false;
  std::map<NodeId, std::function<void()>> waiting_reports_;
  Timer ready_timer_;
  Registration coordinator_attachment_;
};

}  // namespace ronde
