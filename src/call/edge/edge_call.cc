#include "call/edge/edge_call.h"

#include <spdlog/spdlog.h>

#include "call/edge/remote_handover.h"
#include "call/protocol/call_history.h"

namespace ronde {
namespace {

// A change of the participant count alone waits this long per participant of the call, up to the limit, so
// that the joins of a large call cost a bounded number of messages.
constexpr TimeDelta kCountDelayPerParticipant = 10ms;
constexpr TimeDelta kMaxCountDelay = 2s;
// Spans a few RTCP reports.
constexpr TimeDelta kQualitySampleInterval = 2s;
// Of a base temporal layer. A faster one has too many frames to replay by the time that the speaker changes.
constexpr double kMaxPrefetchedFrameRate = 15;
// Under 1% of the frames that a participant receives in a minute. A join uses about three on average.
constexpr size_t kReplayAllowancePerParticipant = 40;
constexpr size_t kMaxReplayAllowance = 10 * kReplayAllowancePerParticipant;
constexpr TimeDelta kDataTimeout = 2s;
// Outlasts the interval between two reports and the failover of a controller.
constexpr TimeDelta kOrphanTimeout = 3s;

}  // namespace

EdgeCall::EdgeCall(const EdgeContext& context, const CallId& call_id)
    : context_(context),
      call_id_(call_id),
      controller_link_(
          call_id, context.scheduler, context.messenger, context.membership,
          {std::bind_front(&EdgeCall::FillReport, this), std::bind_front(&EdgeCall::HandleStateChange, this),
           std::bind_front(&EdgeCall::RemoveSuperseded, this),
           std::bind_front(&EdgeCall::ApplySettings, this),
           std::bind_front(&EdgeCall::HandleAcknowledgement, this),
           std::bind_front(&EdgeCall::HandleAcceptance, this),
           [this] { return pause_detector_.FindPauseStart(context_.scheduler.GetNow()).has_value(); },
           std::bind_front(&EdgeCall::HandleInterruption, this)}),
      audio_(
          context, call_id,
          {[this](ParticipantId participant_id) {
             context_.messenger.Send(controller_link_.GetControllerId(),
                                     SpeakerClaim{call_id_, participant_id});
           },
           std::bind_front(&EdgeCall::PrefetchSpeaker, this), [this] { controller_link_.ScheduleReport(); }}),
      overview_timer_(context.scheduler, [this] { BroadcastOverview(); }),
      settings_timer_(context.scheduler, [this] { ApplySettings(); }) {}

Registration EdgeCall::CommitJoin(NewSession session, TimeDelta timeout, SessionLink::JoinCallback callback) {
  if (context_.membership.IsRemote(controller_link_.GetControllerId()) && !controller_link_.IsTracked())
    controller_link_.ScheduleReport();
  return session_link_.CommitJoin(std::move(session), timeout, std::move(callback));
}

bool EdgeCall::AddMember(const Participant& participant, Member& member, bool is_handover) {
  LocalParticipant& local = participants_[participant.id];
  if (local.participant.generation >= participant.generation) return false;
  // A handover to the participant's own node ends the previous connection, so it replaces that in the
  // reports.
  if (local.member != nullptr && !local.is_handover_pending && !local.is_superseded) is_handover = false;
  if (local.member != nullptr) local.member->HandleSuperseded();
  local = {.participant = participant,
           .member = &member,
           .entry_time = context_.scheduler.GetNow(),
           .is_handover_pending = is_handover,
           .first_data_index = data_log_.GetEndIndex()};
  ScheduleDataDelivery();
  if (participants_.size() == 1) UpdateAudio();
  if (participants_.size() > max_participant_count_) {
    replay_allowance_ = std::min(replay_allowance_ + kReplayAllowancePerParticipant, kMaxReplayAllowance);
    ++max_participant_count_;
  }
  if (FindEviction(participant)) settings_timer_.StartAfter({});
  if (!is_handover) AdmitIfListed(local);
  if (const auto standby = standbys_.find(participant.id);
      standby != standbys_.end() && standby->second.participant.generation == participant.generation) {
    local.was_standby = !is_handover;
    local.is_accepted =
        standby->second.is_accepted && controller_link_.IsTracked() &&
        !(is_handover && FindEdgeInOtherRegion(context_.membership, GetState(), participant.id));
    local.is_admitted |= local.is_accepted;
    standbys_.erase(standby);
  }
  if (participant.IsResumed()) AddTimelineEvent(TimelineEventType::kParticipantResumed, participant.id, {});
  controller_link_.ScheduleReport();
  return true;
}

void EdgeCall::CommitHandover(const Participant& participant) {
  if (LocalParticipant* local = FindGeneration(participant.id, participant.generation)) {
    local->is_handover_pending = false;
    if (!local->is_admitted) AdmitIfListed(*local);
    if (local->is_admitted && local->member != nullptr) local->member->HandleAdmission();
    ScheduleDataDelivery();
  }
  controller_link_.ScheduleReport();
}

Registration EdgeCall::AddStandby(const Participant& participant, std::function<void()> on_refused) {
  if (const auto other = standbys_.find(participant.id); other != standbys_.end()) {
    if (other->second.participant.generation >= participant.generation) {
      on_refused();
      return {};
    }
    RefuseStandby(participant.id, other->second.participant.generation);
  }
  standbys_[participant.id] = {participant, std::move(on_refused)};
  if (FindEviction(participant)) settings_timer_.StartAfter({});
  controller_link_.ScheduleReport();
  return Registration([this, participant_id = participant.id, generation = participant.generation] {
    const auto standby = standbys_.find(participant_id);
    if (standby == standbys_.end() || standby->second.participant.generation != generation) return;
    standbys_.erase(standby);
    if (standbys_.empty()) controller_link_.ScheduleReport();
  });
}

void EdgeCall::RefuseStandby(ParticipantId participant_id, uint32_t generation) {
  const auto standby = standbys_.find(participant_id);
  if (standby == standbys_.end() || standby->second.participant.generation != generation) return;
  controller_link_.ScheduleReport();
  standbys_.extract(standby).mapped().on_refused();
}

void EdgeCall::HandleSwitchNotice(const Participant& participant) {
  if (switched_senders_.AddSender(participant, GetState(), context_.scheduler.GetNow()))
    switch_timer_.StartAfter({});
}

void EdgeCall::ApplySwitch() {
  UpdateAudio();
  if (UpdateSources()) NotifyMediaChange();
}

// Standby connections receive no audio.
void EdgeCall::UpdateAudio() {
  if (HasOnlyStandbys()) return audio_.ApplyState({.version = GetState().version}, {});
  audio_.ApplyState(GetState(), switched_senders_.ListAudioLocations(GetState(), call_id_));
}

bool EdgeCall::UpdateSources() {
  const std::vector<VideoSource> previous =
      std::exchange(sources_, switched_senders_.ListSources(GetState()));
  return previous != sources_;
}

void EdgeCall::NotifyMediaChange() {
  for (const auto& [participant_id, local] : participants_) {
    if (local.member != nullptr) local.member->HandleMediaChange();
  }
}

// Any other resume waits for the controller, which alone knows whether its session is open. The client's ICE
// and DTLS run meanwhile. A remote edge's state is older than what another region has already been told.
void EdgeCall::AdmitIfListed(LocalParticipant& local) {
  if (!controller_link_.IsTracked() || FindEviction(local.participant)) return;
  const bool may_have_ended = context_.membership.IsRemote(controller_link_.GetControllerId()) ||
                              std::ranges::count(GetState().ended_ids, local.participant.id) > 0;
  const auto is_listed = [&](const std::vector<Participant>& participants) {
    return !may_have_ended && std::ranges::count(participants, local.participant.id, &Participant::id) > 0;
  };
  const CallState& state = GetState();
  local.is_admitted = local.participant.generation == 1 || is_listed(state.publishers) ||
                      (state.attendees && is_listed(*state.attendees));
}

void EdgeCall::HandleAcceptance(const ConnectionGenerations& generations) {
  for (const auto& [participant_id, generation] : generations) {
    if (const auto standby = standbys_.find(participant_id); standby != standbys_.end())
      standby->second.is_accepted |= standby->second.participant.generation == generation;
    LocalParticipant* local = FindGeneration(participant_id, generation);
    if (local == nullptr) continue;
    local->has_acceptance = true;
    ApplyAcceptance(*local);
  }
}

void EdgeCall::ApplyAcceptance(LocalParticipant& local) {
  if (local.is_accepted || local.is_superseded || FindEviction(local.participant) || !PrepareHandover(local))
    return;
  local.is_accepted = true;
  ScheduleDataDelivery();
  if (!std::exchange(local.is_admitted, true) && local.member != nullptr) local.member->HandleAdmission();
}

void EdgeCall::AdmitPreparedHandovers() {
  // An admission can add and remove participants.
  ConnectionGenerations generations;
  for (const auto& [participant_id, local] : participants_) {
    if (!local.handover_ready_time || local.is_accepted) continue;
    if (local.has_acceptance && !controller_link_.IsInterrupted())
      generations.emplace_back(participant_id, local.participant.generation);
  }
  HandleAcceptance(generations);
}

// The client commits a handover only once it is admitted.
bool EdgeCall::PrepareHandover(LocalParticipant& local) {
  if (!local.is_handover_pending) return true;
  const auto previous_edge = FindEdgeInOtherRegion(context_.membership, GetState(), local.participant.id);
  if (!previous_edge) return true;
  if (!local.handover_ready_time) {
    local.handover_ready_time =
        PrepareRemoteHandover(context_, call_id_, GetState(), local.participant, *previous_edge);
  }
  if (context_.scheduler.GetNow() >= *local.handover_ready_time) return true;
  handover_timer_.StartNoLaterThan(*local.handover_ready_time);
  return false;
}

bool EdgeCall::IsAdmitted(const Participant& participant) const {
  const LocalParticipant* local = FindGeneration(participant.id, participant.generation);
  return local != nullptr && local->is_admitted && !local->is_superseded && !controller_link_.IsInterrupted();
}

bool EdgeCall::CanRenewToken(const Participant& participant) const {
  return IsAdmitted(participant) && context_.membership.HasLease() &&
         (participant.generation == 1 || participants_.at(participant.id).is_accepted);
}

const EdgeCall::LocalParticipant* EdgeCall::FindGeneration(ParticipantId participant_id,
                                                           uint32_t generation) const {
  const auto entry = participants_.find(participant_id);
  return entry != participants_.end() && entry->second.participant.generation == generation ? &entry->second
                                                                                            : nullptr;
}

EdgeCall::LocalParticipant* EdgeCall::FindGeneration(ParticipantId participant_id, uint32_t generation) {
  return const_cast<LocalParticipant*>(std::as_const(*this).FindGeneration(participant_id, generation));
}

void EdgeCall::UpdateMember(const Participant& participant) {
  LocalParticipant* local = FindGeneration(participant.id, participant.generation);
  if (local == nullptr) return;
  local->participant = participant;
  controller_link_.ScheduleReport();
  // The preparation overlaps with the round trip to the controller.
  if (!local->is_accepted && !FindEviction(participant)) PrepareHandover(*local);
  if (!local->was_standby || !IsAdmitted(participant) ||
      !switched_senders_.AddSender(participant, GetState(), context_.scheduler.GetNow()))
    return;
  switch_timer_.StartAfter({});
  std::vector<NodeId> other_edges;
  for (const NodeIdentity& node : GetState().edge_nodes) {
    if (node != participant.edge_node) other_edges.push_back(node.id);
  }
  context_.messenger.SendToMany(other_edges, SwitchNotice{call_id_, participant});
}

void EdgeCall::RemoveMember(const Participant& participant, bool has_left, std::optional<TimeDelta> leave_age,
                            const std::optional<ConnectionQuality>& quality) {
  LocalParticipant* local = FindGeneration(participant.id, participant.generation);
  if (local == nullptr) return;
  local->member = nullptr;
  if (quality) local->quality = quality;
  const Timestamp now = context_.scheduler.GetNow();
  // A connection that ended during a pause is known to have lasted only until its start.
  const TimeDelta age =
      std::clamp(leave_age.value_or(now - pause_detector_.FindPauseStart(now).value_or(now)), TimeDelta(),
                 now - local->entry_time);
  // A pending handover never was the participant's connection, so it gets no grace period.
  const bool is_lost = !has_left && !local->is_handover_pending;
  local->expiry_time = is_lost ? now - age + kResumeGracePeriod : now;
  local->loss_time = is_lost ? std::optional(now - age) : std::nullopt;
  if (!is_lost) controller_link_.ScheduleReport();
  if (has_left && !local->is_superseded && local->participant.session_number != 0)
    session_link_.CommitDeparture(local->participant, Departure::Type::kLeave, leave_age ? age : 0s,
                                  leave_age ? 0s : age, local->quality);
}

std::optional<DepartureReason> EdgeCall::FindEviction(const Participant& participant) const {
  return controller_link_.GetSettings().FindEviction(participant);
}

void EdgeCall::ApplySettings() {
  audio_.ApplySettings(controller_link_.GetSettings(), GetState());
  for (auto entry = standbys_.begin(); entry != standbys_.end();) {
    const Participant& participant = (entry++)->second.participant;
    if (FindEviction(participant)) RefuseStandby(participant.id, participant.generation);
  }
  for (auto entry = participants_.begin(); entry != participants_.end();) {
    Member* member = entry->second.member;
    if (const std::optional<DepartureReason> reason = FindEviction(entry->second.participant)) {
      entry = participants_.erase(entry);
      context_.counters.Increment("edge_evictions");
      controller_link_.ScheduleReport();
      if (member != nullptr) member->HandleEviction(*reason);
    } else {
      ++entry;
      if (member != nullptr) member->HandleSettingsChange();
    }
  }
}

// A keyframe that arrives before the speaker has changed waits in the cache.
void EdgeCall::PrefetchSpeaker(ParticipantId participant_id) {
  // The speaker does not replace a pinned participant.
  if (!GetState().pinned_ids.empty()) return;
  const auto camera =
      std::ranges::find(sources_, SourceId{participant_id, SourceKind::kCamera}, &VideoSource::id);
  if (camera == sources_.end() || camera->layers.front().format.GetFrameRate(0) > kMaxPrefetchedFrameRate)
    return;
  speaker_prefetcher_.emplace(context_.scheduler, context_.router);
  for (const auto& [viewer_id, local] : participants_) {
    if (local.member == nullptr || viewer_id == participant_id) continue;
    if (const std::optional<StreamLocation> location = local.member->PredictSpeakerStream(*camera))
      speaker_prefetcher_->AddStream(*location, {});
  }
}

void EdgeCall::AddTimelineEvent(TimelineEventType type, ParticipantId participant_id,
                                std::optional<SourceId> source, std::string detail) {
  const auto local = participants_.find(participant_id);
  TimelineEvent event{context_.scheduler.GetWallTime(),
                      type,
                      context_.membership.GetSelf().identity.id,
                      local != participants_.end() ? local->second.participant.identity : "",
                      source,
                      std::move(detail)};
  for (const Participant& publisher : GetState().publishers) {
    if (source && publisher.id == source->participant_id) event.source_identity = publisher.identity;
  }
  spdlog::info("{} call_id={} identity={:?} source={} {}", GetName(type), call_id_, event.identity,
               source ? source->ToString() : "-", event.detail);
  if (context_.history != nullptr) context_.history->AddEvent(call_id_, std::move(event));
}

void EdgeCall::HandleAcknowledgement() {
  acknowledgement_time_ = context_.scheduler.GetNow();
  pause_detector_.RecordActivity(acknowledgement_time_);
}

void EdgeCall::HandleInterruption() {
  context_.counters.Increment("edge_interrupted_calls");
  spdlog::warn("call_id={} is interrupted: its home has granted no lease for {} ms", call_id_,
               ToMilliseconds(kRemoteLeaseDuration));
  for (auto& [participant_id, local] : participants_) {
    local.is_accepted = local.is_admitted = false;
    if (local.member != nullptr) local.member->HandleInterruption();
  }
}

void EdgeCall::SampleQuality() {
  pause_detector_.RecordActivity(context_.scheduler.GetNow());
  if (context_.scheduler.GetNow() < next_sample_time_) return;
  next_sample_time_ = context_.scheduler.GetNow() + kQualitySampleInterval;
  for (auto& [participant_id, local] : participants_) {
    if (local.member != nullptr) local.quality = local.member->SampleQuality();
  }
}

DescribeSubscribersRequest::Response EdgeCall::DescribeSubscribers(
    std::span<const ParticipantId> participant_ids) const {
  DescribeSubscribersRequest::Response descriptions;
  for (const ParticipantId participant_id : participant_ids) {
    const auto local = participants_.find(participant_id);
    if (local != participants_.end() && local->second.member != nullptr)
      descriptions[participant_id] = local->second.member->DescribeDelivery();
  }
  return descriptions;
}

std::vector<SlotDescription> EdgeCall::ListLocalSlots() const {
  std::vector<SlotDescription> slots;
  for (const auto& [participant_id, local] : participants_) {
    if (local.member != nullptr)
      std::ranges::move(local.member->DescribeDelivery().slots, std::back_inserter(slots));
  }
  return slots;
}

void EdgeCall::RemoveSuperseded(ParticipantId participant_id, uint32_t generation) {
  RefuseStandby(participant_id, generation);
  LocalParticipant* local = FindGeneration(participant_id, generation);
  if (local == nullptr) return;
  local->is_superseded = true;
  if (local->member != nullptr) return local->member->HandleSuperseded();
  RemoveMember(local->participant, true);
}

void EdgeCall::AddRenditionDemand(const RenditionKey& key) {
  if (++rendition_demand_counts_[key] == 1) controller_link_.ScheduleReport();
}

void EdgeCall::RemoveRenditionDemand(const RenditionKey& key) {
  if (--rendition_demand_counts_[key] > 0) return;
  rendition_demand_counts_.erase(key);
  controller_link_.ScheduleReport();
}

void EdgeCall::ChangeH264Demand(int count_change) {
  h264_demand_count_ += count_change;
  if (count_change != 0) controller_link_.ScheduleReport();
}

void EdgeCall::AddCompositeViewer(const RenditionKey& key, ParticipantId viewer) {
  std::map<ParticipantId, int>& viewers = composite_viewers_[key];
  if (++viewers[viewer] == 1 && viewers.size() <= 2) controller_link_.ScheduleReport();
}

void EdgeCall::RemoveCompositeViewer(const RenditionKey& key, ParticipantId viewer) {
  std::map<ParticipantId, int>& viewers = composite_viewers_[key];
  if (--viewers[viewer] > 0) return;
  viewers.erase(viewer);
  if (viewers.size() < 2) controller_link_.ScheduleReport();
}

void EdgeCall::PublishData(DataMessage message, const std::function<void(Status)>& callback) {
  const Status status = data_limiter_.AdmitMessage(message, controller_link_.GetState().participant_count,
                                                   context_.scheduler.GetNow());
  if (!status) return callback(status);
  context_.messenger.Call(controller_link_.GetControllerId(),
                          PublishDataRequest{call_id_, std::move(message)}, kDataTimeout, callback);
}

void EdgeCall::HandleMembershipChange() {
  controller_link_.HandleMembershipChange();
  session_link_.HandleMembershipChange();
}

void EdgeCall::HandleLeaseRenewal() { DeliverData(); }

// An edge that is not tracked may have missed earlier messages. Its next report fetches all of them in order.
void EdgeCall::HandleDelivery(NodeIdentity sender, const DataMessage& message) {
  if (!controller_link_.IsTracked()) return;
  data_sequence_.AddMessage(sender,
                            data_log_.CreateLiveEntry(message, GetSettings(), context_.scheduler.GetNow()),
                            controller_link_.GetController());
}

void EdgeCall::HandleLogDelivery(NodeIdentity sender, std::vector<DataBatch> batches) {
  for (const DataLog::Entry& entry : DataLog::ReadBatches(std::move(batches), context_.scheduler.GetNow()))
    data_sequence_.AddMessage(sender, entry, controller_link_.GetController());
}

void EdgeCall::AddDataEntry(const DataLog::Entry& entry) {
  const uint64_t end_index = data_log_.GetEndIndex();
  data_log_.AddEntry(entry);
  if (data_log_.GetEndIndex() != end_index) DeliverData();
}

void EdgeCall::ScheduleDataDelivery() {
  if (data_log_.GetBeginIndex() != data_log_.GetEndIndex()) data_timer_.StartAfter({});
}

// A node whose lease returns was not revoked, so no removal was confirmed without it.
void EdgeCall::DeliverData() {
  const uint64_t end_index = data_log_.GetEndIndex();
  if (data_log_.GetBeginIndex() == end_index || controller_link_.IsInterrupted() ||
      !CheckRecentLease(context_.membership, context_.scheduler.GetNow()))
    return;
  std::map<uint64_t, Broadcast<DataMessage>> broadcasts;
  for (auto& [participant_id, local] : participants_) {
    if (!local.IsReadyForData()) continue;
    const uint64_t next_index = std::exchange(local.next_data_index, end_index);
    for (uint64_t index = std::max(next_index, data_log_.GetBeginIndex()); index < end_index; ++index) {
      const DataLog::Entry& entry = data_log_.GetEntry(index);
      if (local.MayReceive(entry, index))
        local.member->GetObserver().HandleData(broadcasts.try_emplace(index, entry.message).first->second);
    }
  }
}

// The participant needs the right both now and at the time of the message.
bool EdgeCall::LocalParticipant::MayReceive(const DataLog::Entry& entry, uint64_t index) const {
  const bool had_joined = (entry.is_live && index >= first_data_index) ||
                          participant.GetSessionOrder() <= entry.message.max_session_number;
  return had_joined && IsDataRecipient(entry.message, participant, member->GetAccess()) &&
         IsDataRecipient(entry.message, participant, entry.settings->GetAccess(participant));
}

void EdgeCall::FillReport(EdgeReport& report) {
  pause_detector_.RecordActivity(report.send_time);
  const size_t expired_count = std::erase_if(participants_, [&](const auto& entry) {
    const LocalParticipant& local = entry.second;
    if (local.member != nullptr || local.expiry_time > report.send_time) return false;
    // A successor of the controller could otherwise only guess the time.
    if (local.loss_time && !local.is_superseded && !local.participant.is_unconfirmed)
      session_link_.CommitDeparture(local.participant, Departure::Type::kLoss,
                                    report.send_time - *local.loss_time, {}, local.quality);
    return true;
  });
  if (expired_count > 0 && HasOnlyStandbys()) UpdateAudio();
  for (const auto& [participant_id, standby] : standbys_)
    report.pending_handovers.emplace_back(participant_id, standby.participant.generation);
  for (auto& [participant_id, local] : participants_) {
    if (local.is_handover_pending) {
      report.pending_handovers.emplace_back(participant_id, local.participant.generation);
    } else {
      report.participants.push_back(local.participant);
      if (!local.is_admitted) report.unadmitted_ids.insert(participant_id);
      if (local.loss_time) report.loss_ages[participant_id] = report.send_time - *local.loss_time;
      if (local.quality)
        report.quality_samples.push_back(
            {participant_id, {local.participant.generation, *local.quality, local.member == nullptr}});
      if (local.member != nullptr) local.quality.reset();
    }
  }
  for (const auto& [key, count] : rendition_demand_counts_) report.demanded_renditions.insert(key);
  report.has_pending_join =
      HasPendingJoins() && context_.membership.IsRemote(controller_link_.GetControllerId());
  data_log_.RemoveExpiredEntries(report.send_time);
  if (report.NeedsState() && !(controller_link_.IsAttached() && controller_link_.IsTracked()))
    report.data_log = data_log_.CreateBatches(report.send_time);
  report.speech = GetSpeechStatus();
  if (context_.membership.IsRemote(controller_link_.GetControllerId()))
    report.edge_time = context_.scheduler.GetWallTime();
  report.acknowledgement_age = report.send_time - std::max(acknowledgement_time_, Timestamp());
  report.needs_h264_cameras = h264_demand_count_ > 0;
  for (const auto& [key, viewers] : composite_viewers_) {
    if (!viewers.empty())
      report.composite_viewers.insert({{key, viewers.begin()->first}, {key, viewers.rbegin()->first}});
  }
}

// A participant in its grace period can resume here without the controller.
SpeechStatus EdgeCall::GetSpeechStatus() {
  SpeechStatus status{session_link_.HasJoinWithMicrophone(), GetState().recording_id,
                      audio_.FindUncommittedAge()};
  for (auto& [participant_id, local] : participants_) {
    if (local.member != nullptr) {
      local.may_publish_microphone =
          local.member->HasMicrophone() && local.member->GetAccess().CanPublish(SourceKind::kMicrophone);
    }
    status.has_microphone |=
        local.may_publish_microphone && (!is_exit_near_ || local.participant.has_microphone);
  }
  return status;
}

void EdgeCall::SetExitNear(bool is_near) {
  if (std::exchange(is_exit_near_, is_near) != is_near) controller_link_.ScheduleReport();
  const bool is_silent = is_near && !GetSpeechStatus().has_microphone;
  if (!std::exchange(is_silent_before_exit_, is_silent) && is_silent) audio_.FinishLedger();
}

void EdgeCall::HandleStateChange(const CallState& previous_state) {
  const CallState& state = controller_link_.GetState();
  switched_senders_.RemoveOutdatedSenders(state, context_.scheduler.GetNow());
  UpdateAudio();
  if (state.active_speaker) AnnounceTurn(*state.active_speaker, state.turn_time);
  for (const Participant& publisher : state.publishers) AnnounceTurn(publisher.id, publisher.turn_time);
  // The participant of a pending handover may have entered or left the roster.
  if (state.participant_count != previous_state.participant_count &&
      std::ranges::any_of(participants_, [](const auto& entry) { return entry.second.is_handover_pending; }))
    controller_link_.ScheduleReport();

  const bool has_media_changed = state.publishers != previous_state.publishers ||
                                 state.renditions != previous_state.renditions ||
                                 state.pinned_ids != previous_state.pinned_ids ||
                                 state.previous_speaker_rungs != previous_state.previous_speaker_rungs;
  const bool has_new_settings = state.settings_version != previous_state.settings_version;
  // An admission may have waited for this state.
  if (ToInteger(previous_state.settings_version) < GetSettings().exclusion_sequence)
    settings_timer_.StartAfter({});
  if (has_new_settings || state.publishers != previous_state.publishers ||
      state.attendees != previous_state.attendees)
    BroadcastParticipantList();
  if (has_new_settings || previous_state.version == 0 ||
      state.waiting_count != previous_state.waiting_count ||
      state.unlisted_participants != previous_state.unlisted_participants)
    BroadcastModerationView();
  if (has_media_changed || previous_state.version == 0 ||
      state.active_speaker != previous_state.active_speaker ||
      state.needs_h264_cameras != previous_state.needs_h264_cameras ||
      state.audio_feed.has_value() != previous_state.audio_feed.has_value() ||
      state.recording_id != previous_state.recording_id ||
      state.stream_writers.has_value() != previous_state.stream_writers.has_value() ||
      state.recording_fault != previous_state.recording_fault) {
    BroadcastOverview();
  } else {
    overview_timer_.StartNoLaterThan(
        context_.scheduler.GetNow() +
        std::min(kCountDelayPerParticipant * state.participant_count, kMaxCountDelay));
  }
  if (CreateCallNotices(state) != CreateCallNotices(previous_state)) {
    for (const auto& [participant_id, local] : participants_) {
      if (local.member != nullptr && local.is_admitted) local.member->HandleNoticeChange();
    }
  }
  if (UpdateSources() || has_media_changed) NotifyMediaChange();
}

void EdgeCall::AnnounceTurn(ParticipantId participant_id, WallTime turn_time) {
  const auto local = participants_.find(participant_id);
  if (local == participants_.end() || turn_time <= local->second.participant.turn_time) return;
  local->second.participant.turn_time = turn_time;
  if (local->second.member != nullptr) local->second.member->HandleTurn(turn_time);
}

void EdgeCall::BroadcastOverview() {
  overview_timer_.Stop();
  CallOverview overview = CreateCallOverview(controller_link_.GetState());
  if (overview_ && overview_->GetValue() == overview) return;
  const Broadcast<CallOverview>& broadcast = overview_.emplace(std::move(overview));
  for (const auto& [participant_id, local] : participants_) {
    if (local.IsInside()) local.member->HandleCallOverview(broadcast);
  }
}

void EdgeCall::BroadcastParticipantList() {
  const CallState& state = controller_link_.GetState();
  if (!state.attendees) return participant_list_.reset();
  ParticipantList list = CreateParticipantList(state, GetSettings());
  const auto previous_list = participant_list_ ? participant_list_->GetValue().list : nullptr;
  if (previous_list && *previous_list == list) return;
  const Broadcast<ParticipantListUpdate>& broadcast =
      participant_list_.emplace(CreateListUpdate(previous_list, std::move(list)));
  for (const auto& [participant_id, local] : participants_) {
    if (local.IsInside() && local.participant.needs_participant_list)
      local.member->GetObserver().HandleParticipantList(broadcast);
  }
}

const Broadcast<ModerationView>* EdgeCall::FindModerationView() {
  if (GetState().version == 0) return nullptr;
  if (!moderation_view_) moderation_view_.emplace(CreateModerationView(GetState(), GetSettings()));
  return &*moderation_view_;
}

void EdgeCall::BroadcastModerationView() {
  const std::optional<Broadcast<ModerationView>> previous = std::exchange(moderation_view_, std::nullopt);
  for (const auto& [participant_id, local] : participants_) {
    if (!local.IsInside() || !local.member->GetAccess().Allows(Permission::kModerator)) continue;
    if (previous && previous->GetValue() == FindModerationView()->GetValue()) return;
    local.member->GetObserver().HandleModerationView(*FindModerationView());
  }
}

const std::shared_ptr<const CompositeFrameTiles>& EdgeCall::GetTiles(const FramePointer& composite_frame) {
  if (composite_frame != last_composite_frame_) {
    last_composite_frame_ = composite_frame;
    last_tiles_ = ReadCompositeFrameTiles(*composite_frame);
  }
  return last_tiles_;
}

void EdgeCall::RecordLateTiles(const std::vector<SourceId>& late_tiles) {
  for (const SourceId& source : late_tiles) {
    if (std::ranges::count(late_tiles_, source) == 0)
      AddTimelineEvent(TimelineEventType::kTileLate, {}, source);
  }
  for (const SourceId& source : late_tiles_) {
    if (std::ranges::count(late_tiles, source) == 0)
      AddTimelineEvent(TimelineEventType::kTileRecovered, {}, source);
  }
  late_tiles_ = late_tiles;
}

size_t EdgeCall::CountMembers() const {
  return std::ranges::count_if(participants_,
                               [](const auto& entry) { return entry.second.member != nullptr; });
}

bool EdgeCall::IsOrphaned() const {
  return controller_link_.IsTracked() && CountMembers() > 0 &&
         acknowledgement_time_ < context_.scheduler.GetNow() - kOrphanTimeout;
}

size_t EdgeCall::CountSenders() const {
  return std::ranges::count_if(participants_, [](const auto& entry) {
    return entry.second.member != nullptr && !entry.second.participant.sources.empty();
  });
}

}  // namespace ronde
