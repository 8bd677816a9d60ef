#pragma once

#include <map>

#include "call/edge/call_audio.h"
#include "call/edge/data_sequence.h"
#include "call/edge/edge_context.h"
#include "call/edge/participant_observer.h"
#include "call/edge/shown_tiles.h"
#include "call/edge/stream_prefetcher.h"
#include "call/edge/switched_senders.h"
#include "call/protocol/call_timeline.h"
#include "call/protocol/controller_link.h"
#include "call/protocol/data_message.h"
#include "call/protocol/inspection_messages.h"
#include "call/protocol/pause_detector.h"
#include "call/protocol/session_link.h"
#include "media/policy/delivery_policy.h"

namespace ronde {

// One call on one edge node: its local participants, and the state that the controller sends.
class EdgeCall {
 public:
  // A connected local participant. Its methods must not add or remove members.
  class Member {
   public:
    virtual ~Member() = default;
    // The result of `IsAdmitted` has become true.
    virtual void HandleAdmission() = 0;
    // The edge has no lease from the call's home, so `IsAdmitted` is false until the next `HandleAdmission`.
    virtual void HandleInterruption() = 0;
    virtual void HandleMediaChange() = 0;
    virtual void HandleCallOverview(const Broadcast<CallOverview>& overview) = 0;
    virtual void HandleNoticeChange() = 0;
    virtual const ParticipantAccess& GetAccess() const = 0;
    // Whether it has a microphone, enabled or not.
    virtual bool HasMicrophone() const = 0;
    // A newer connection of the participant or of its identity exists.
    virtual void HandleSuperseded() = 0;
    // The participant was removed, or the call was ended. The member is no longer in the call.
    virtual void HandleEviction(DepartureReason reason) = 0;
    // The result of `GetSettings` may have changed.
    virtual void HandleSettingsChange() = 0;
    // The call's state has this `Participant::turn_time` for the member.
    virtual void HandleTurn(WallTime turn_time) = 0;
    // Returns the stream of `camera` that the member would start to receive if its owner became the speaker.
    virtual std::optional<StreamLocation> PredictSpeakerStream(const VideoSource& camera) const = 0;
    virtual ParticipantObserver& GetObserver() = 0;
    virtual SubscriberDescription DescribeDelivery() const = 0;
    // Returns the quality since the connection's start.
    virtual const ConnectionQuality& SampleQuality() = 0;
  };

  EdgeCall(const EdgeContext& context, const CallId& call_id);

  // See `SessionLink::CommitJoin`. The participant needs its session number before `AddMember`, or if it
  // `is_dialling`, before it is answered.
  Registration CommitJoin(NewSession session, TimeDelta timeout, SessionLink::JoinCallback callback);
  // Returns false if this node already serves the same or a later generation of the participant.
  // With `is_handover`, the member receives media while the roster lists the participant's previous
  // connection, which it replaces by `CommitHandover`.
  bool AddMember(const Participant& participant, Member& member, bool is_handover = false);
  void CommitHandover(const Participant& participant);
  // Has the controller accept an idle connection in advance, and keeps this node's state and settings current
  // for it. `AddMember` with the same generation then admits it without the controller. `on_refused` may run
  // once, and must not destroy the result.
  Registration AddStandby(const Participant& participant, std::function<void()> on_refused);
  void RefuseStandby(ParticipantId participant_id, uint32_t generation);
  void HandleSwitchNotice(const Participant& participant);
  // Both do nothing if the participant's generation was superseded.
  void UpdateMember(const Participant& participant);
  // A participant who has not left stays in the call for `kResumeGracePeriod`.
  // `leave_age` is the time since its leave reached this host, if the transport can tell.
  void RemoveMember(const Participant& participant, bool has_left, std::optional<TimeDelta> leave_age = {},
                    const std::optional<ConnectionQuality>& quality = {});

  // Whether the member may send and receive. A member is admitted once the controller has accepted it. An
  // edge whose settings are current admits some earlier, so that a call outlasts a failure of its controller.
  bool IsAdmitted(const Participant& participant) const;
  // Whether the member may get a resume token that outlasts the token with which it came.
  bool CanRenewToken(const Participant& participant) const;

  // Both answer from the settings that this node has so far. A member is told of later ones.
  std::optional<DepartureReason> FindEviction(const Participant& participant) const;
  const CallSettings& GetSettings() const { return controller_link_.GetSettings(); }
  // Ends the session of a room that has joined the destination of its move.
  void CommitLeave(const Participant& participant) {
    session_link_.CommitDeparture(participant, Departure::Type::kLeave);
  }

  // `participant_id` is the subscriber, or zero.
  void AddTimelineEvent(TimelineEventType type, ParticipantId participant_id, std::optional<SourceId> source,
                        std::string detail = {});
  // Adds the changes to the timeline, once for all local viewers.
  void RecordLateTiles(const std::vector<SourceId>& late_tiles);
  DescribeSubscribersRequest::Response DescribeSubscribers(
      std::span<const ParticipantId> participant_ids) const;
  std::vector<SlotDescription> ListLocalSlots() const;

  // Call a few times per second.
  void SampleQuality();

  void AddRenditionDemand(const RenditionKey& key);
  void RemoveRenditionDemand(const RenditionKey& key);
  // Counts the subscriptions that need the call's cameras in H.264.
  void ChangeH264Demand(int count_change);
  // The controller leaves a composite's only viewer out of it. Each addition needs a removal.
  void AddCompositeViewer(const RenditionKey& key, ParticipantId viewer);
  void RemoveCompositeViewer(const RenditionKey& key, ParticipantId viewer);

  // `callback` gets the controller's answer, or runs at once if this node refuses the message.
  void PublishData(DataMessage message, const std::function<void(Status)>& callback);
  void HandleDelivery(NodeIdentity sender, const DataMessage& message);
  void HandleLogDelivery(NodeIdentity sender, std::vector<DataBatch> batches);
  void HandleLeaseRenewal();
  void HandleMembershipChange();

  const CallId& GetCallId() const { return call_id_; }
  const CallState& GetState() const { return controller_link_.GetState(); }
  CallMedia GetMedia() const { return {sources_, GetState().renditions, GetState().previous_speaker_rungs}; }
  // Empty until the controller has answered.
  const std::optional<Broadcast<CallOverview>>& GetOverview() const { return overview_; }
  // Also empty while no participant of the call needs the list.
  const std::optional<Broadcast<ParticipantListUpdate>>& GetParticipantList() const {
    return participant_list_;
  }
  // Null until the controller has answered. It is created only if a moderator asks.
  const Broadcast<ModerationView>* FindModerationView();
  // See `StreamSwitcher::SetTarget`. Only the growth of the call adds to it, so a high turnover cannot make
  // late frames frequent.
  size_t& GetReplayAllowance() { return replay_allowance_; }
  CallAudio& GetAudio() { return audio_; }
  ControllerLink& GetControllerLink() { return controller_link_; }
  // Parses each frame's stamp once for all local viewers.
  const std::shared_ptr<const CompositeFrameTiles>& GetTiles(const FramePointer& composite_frame);

  size_t CountMembers() const;
  bool HasOnlyStandbys() const { return participants_.empty() && !standbys_.empty(); }
  bool HasPendingJoins() const { return session_link_.HasJoins(); }
  // See `QueryOrphanedCallRequest`.
  bool IsOrphaned() const;
  size_t CountSenders() const;
  // True once nothing is left to serve or to report.
  bool HasUncommittedChanges() const { return !session_link_.IsIdle() || controller_link_.IsSpeechEdge(); }
  // Call repeatedly before the node exits with its remaining clients. If all their microphones are muted, the
  // edge confirms its speech, so that the exit leaves no speech gap. An unmute lists it again.
  void SetExitNear(bool is_near);
  bool IsIdle() const {
    return participants_.empty() && standbys_.empty() && controller_link_.IsSynchronized() &&
           !HasUncommittedChanges();
  }
  // A session can outlive its participant's removal, so it holds a reference until it is destroyed.
  std::shared_ptr<const void> AcquireReference() const { return reference_; }
  bool IsReferenced() const { return reference_.use_count() > 1; }

 private:
  struct LocalParticipant {
    Participant participant;
    Member* member = nullptr;  // Null while disconnected.
    Timestamp entry_time;
    Timestamp expiry_time;
    std::optional<Timestamp> loss_time;  // Set if the connection has ended without a leave.
    bool is_superseded = false;
    bool is_handover_pending = false;
    std::optional<Timestamp> handover_ready_time;  // Of a handover from another region.
    bool has_acceptance = false;                   // `is_accepted` follows at `handover_ready_time`.
    bool is_accepted = false;                      // By the controller.
    bool is_admitted = false;
    bool was_standby = false;
    bool may_publish_microphone = false;  // As of the last report with a member.
    // While connected, a sample that is not reported yet. Afterwards, the final one.
    std::optional<ConnectionQuality> quality;
    // The end of `data_log_` at the start of the connection, and the first entry that was not offered to it.
    uint64_t first_data_index = 0;
    uint64_t next_data_index = 0;

    // Whether it may be told of the call's participants.
    bool IsInside() const { return member != nullptr && is_admitted && !member->GetAccess().is_waiting; }
    bool IsReadyForData() const {
      return member != nullptr && is_admitted && !is_superseded && !is_handover_pending;
    }
    bool MayReceive(const DataLog::Entry& entry, uint64_t index) const;
  };
  struct Standby {
    Participant participant;
    std::function<void()> on_refused;
    bool is_accepted = false;  // By the controller.
  };

  LocalParticipant* FindGeneration(ParticipantId participant_id, uint32_t generation);
  const LocalParticipant* FindGeneration(ParticipantId participant_id, uint32_t generation) const;
  void ApplyAcceptance(LocalParticipant& local);
  void AdmitPreparedHandovers();
  // Returns false while the receivers of a handover from another region are not ready.
  bool PrepareHandover(LocalParticipant& local);
  void AdmitIfListed(LocalParticipant& local);
  void HandleAcceptance(const ConnectionGenerations& generations);
  void AddDataEntry(const DataLog::Entry& entry);
  // Sends each local participant the entries that it has yet to get, unless this node has no lease.
  void DeliverData();
  void ScheduleDataDelivery();
  void FillReport(EdgeReport& report);
  SpeechStatus GetSpeechStatus();
  void HandleStateChange(const CallState& previous_state);
  void UpdateAudio();
  // Returns true if the sources have changed.
  bool UpdateSources();
  void NotifyMediaChange();
  void ApplySwitch();
  void RemoveSuperseded(ParticipantId participant_id, uint32_t generation);
  void ApplySettings();
  void HandleAcknowledgement();
  void HandleInterruption();
  void PrefetchSpeaker(ParticipantId participant_id);
  void AnnounceTurn(ParticipantId participant_id, WallTime turn_time);
  void BroadcastOverview();
  void BroadcastParticipantList();
  void BroadcastModerationView();

  const EdgeContext& context_;
  const CallId call_id_;
  std::map<ParticipantId, LocalParticipant> participants_;
  std::map<ParticipantId, Standby> standbys_;
  SwitchedSenders switched_senders_;
  std::map<RenditionKey, int> rendition_demand_counts_;
  int h264_demand_count_ = 0;
  // How often each was added.
  std::map<RenditionKey, std::map<ParticipantId, int>> composite_viewers_;
  ControllerLink controller_link_;
  SessionLink session_link_{call_id_, context_.scheduler, context_.messenger, context_.membership};
  bool is_exit_near_ = false;
  bool is_silent_before_exit_ = false;
  DataSequence data_sequence_{context_, call_id_, controller_link_.GetController(),
                              std::bind_front(&EdgeCall::AddDataEntry, this)};
  // Three intervals of `SampleQuality`.
  PauseDetector pause_detector_{1500ms};
  Timestamp acknowledgement_time_ = Timestamp::min();
  CallAudio audio_;
  std::vector<VideoSource> sources_;
  std::optional<StreamPrefetcher> speaker_prefetcher_;
  size_t replay_allowance_ = 0;
  size_t max_participant_count_ = 0;
  std::optional<Broadcast<CallOverview>> overview_;
  std::optional<Broadcast<ParticipantListUpdate>> participant_list_;
  std::optional<Broadcast<ModerationView>> moderation_view_;
  Timer overview_timer_;
  Timer settings_timer_;
  Timer handover_timer_{context_.scheduler, [this] { AdmitPreparedHandovers(); }};
  Timer switch_timer_{context_.scheduler, [this] { ApplySwitch(); }};
  DataLog data_log_;
  Timer data_timer_{context_.scheduler, [this] { DeliverData(); }};
  std::vector<SourceId> late_tiles_;
  Timestamp next_sample_time_;
  DataLimiter data_limiter_;
  FramePointer last_composite_frame_;
  std::shared_ptr<const CompositeFrameTiles> last_tiles_;
  const std::shared_ptr<const void> reference_ = std::make_shared<char>();
};

}  // namespace ronde
