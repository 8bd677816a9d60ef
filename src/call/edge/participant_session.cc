#include "call/edge/participant_session.h"

#include <spdlog/spdlog.h>

#include "base/failover_budget.h"
#include "call/edge/handover_speech_monitor.h"
#include "call/protocol/call_history.h"

namespace ronde {
namespace {

constexpr TimeDelta kRosterTimeout = 1s;
// Stopping a recording takes up to 10 s if its writer has failed.
constexpr TimeDelta kRecordingTimeout = 15s;
constexpr size_t kMaxWaitingRequestCount = 200;
// Each costs a commit, and a message to every edge.
constexpr uint8_t kMaxModeratorRequestCount = 64;
// Prime, so that the sample includes every simulcast and temporal layer.
constexpr uint32_t kFramesPerDelaySample = 31;
// A shorter pause of the process delays its isolation by less than a removal waits after a revocation.
constexpr TimeDelta kMinStallDuration = 300ms;
// Twice the interval of a silent microphone's packets.
constexpr TimeDelta kMinInterruptionDuration = 800ms;
// Covers an admission without a fault, also from another region. A mute could begin and end in a longer time.
constexpr TimeDelta kMaxUnadmittedAudioAge = 1s;

// Only the active connection gets a client's `source` messages. False if `state` does not show the answer.
bool IsMicrophoneDisabled(const CallState& state, ParticipantId participant_id) {
  const std::vector<const Participant*> participants = state.ListParticipants();
  const auto entry = std::ranges::find(participants, participant_id, &Participant::id);
  if (entry != participants.end()) return !(*entry)->has_microphone;
  return state.version != 0 && state.audio_nodes.empty();
}

// The settings can overtake the state, in which the previous meeting is then still recorded.
ParticipantAccess GetCurrentAccess(const EdgeCall& call, const Participant& participant, bool was_waiting) {
  ParticipantAccess access = call.GetSettings().GetAccess(participant);
  access.is_waiting |= was_waiting && call.GetState().recording_id &&
                       ToInteger(call.GetState().settings_version) < call.GetSettings().exclusion_sequence;
  return access;
}
// A packet that is missing from a longer input queue may have reached this node: the socket overflows, and
// `StaleMediaFilter` takes large audio packets for video.
constexpr TimeDelta kMaxLosslessQueueDelay = 250ms;
// A shorter queue holds at most two audio packets of a sender.
constexpr TimeDelta kMinAudioBacklog = 40ms;
// A slow node reads a sender's next packet within this time.
constexpr TimeDelta kMaxQueuedPacketInterval = 250ms;
// A node with a longer queue or pause has lost its lease.
constexpr TimeDelta kMaxAudioBacklog = 2s;

}  // namespace

ParticipantSession::ParticipantSession(const EdgeContext& context, EdgeCall& call, Participant participant,
                                       ParticipantObserver& observer, Callbacks callbacks)
    : context_(context),
      call_(call),
      participant_(std::move(participant)),
      observer_(observer),
      callbacks_(std::move(callbacks)) {}

ParticipantSession::~ParticipantSession() {
  if (!is_member_) return;
  FlushAudio();
  DiscardUnadmittedAudio({});
  if (handover_speech_) handover_speech_->MarkMissingSpeech();
  const Timestamp now = context_.scheduler.GetNow();
  if (IsAudioQueued(input_end_time_.value_or(now)))
    call_.GetAudio().MarkUnrecordedInterval(now - *last_audio_time_, {});
  if (leave_age_ && input_end_time_) *leave_age_ += now - *input_end_time_;
  ReportQuality();
  call_.RemoveMember(participant_, has_left_, leave_age_, egress_->GetMeter().GetTotal());
}

void ParticipantSession::MarkInputEnd() {
  if (!input_end_time_) input_end_time_ = context_.scheduler.GetNow();
}

bool ParticipantSession::IsAudioQueued(Timestamp end_time) const {
  return access_ == Access::kAdmitted && !are_sources_hidden_ && last_audio_time_ &&
         audio_queue_delay_ > kMinAudioBacklog && *last_audio_time_ < end_time - kMinAudioBacklog &&
         context_.scheduler.GetNow() < *last_audio_time_ + audio_queue_delay_ + kMaxQueuedPacketInterval;
}

bool ParticipantSession::MayHaveQueuedAudio() const {
  if (access_ != Access::kAdmitted || !last_audio_time_ || !input_end_time_) return false;
  const TimeDelta wait_duration = context_.scheduler.GetNow() - *input_end_time_;
  if (IsAudioQueued(*input_end_time_)) return wait_duration < kMaxAudioBacklog;
  // Directly after a pause of the process, no packet has shown the queue yet.
  const TimeDelta silence_duration = *input_end_time_ - *last_audio_time_;
  return wait_duration < kMinAudioBacklog && silence_duration > kMinAudioBacklog &&
         silence_duration < kMaxAudioBacklog;
}

void ParticipantSession::ReportQuality() {
  egress_->SampleQuality(received_bytes_, /*is_final=*/true);
  const ConnectionQuality& quality = egress_->GetMeter().GetTotal();
  spdlog::info(
      "connection_ended call_id={} participant_id={} identity={:?} duration_ms={} downlink_loss={:.3f} "
      "uplink_loss={:.3f} max_round_trip_ms={} freeze_count={} freeze_ms={}",
      call_.GetCallId(), ToInteger(participant_.id), participant_.identity, quality.duration / 1ms,
      quality.GetDownlinkLoss().value_or(0), quality.GetUplinkLoss().value_or(0),
      quality.max_round_trip / 1ms, quality.freeze_count, quality.freeze_duration / 1ms);
  if (context_.history == nullptr) return;
  context_.history->AddConnection(call_.GetCallId(),
                                  {context_.scheduler.GetWallTime(), participant_.id, participant_.generation,
                                   participant_.identity, participant_.edge_node.id, quality});
}

Status ParticipantSession::EnterCall(MediaConnection& connection, bool is_handover) {
  connection_ = &connection;
  muted_kinds_ = call_.GetSettings().GetMutedKinds(participant_.identity);
  participant_access_ = GetCurrentAccess(call_, participant_, participant_.has_joined_waiting);
  is_handover_pending_ = is_handover;
  if (is_handover) {
    // The previous connection still carries the speech.
    unadmitted_audio_.clear();
    handover_speech_ =
        std::make_unique<HandoverSpeechMonitor>(context_.scheduler, call_.GetAudio(), participant_.id);
  }
  egress_ = std::make_unique<VideoEgress>(context_, call_, participant_.id, connection, observer_);
  egress_->SetBlocked(true);
  if (is_handover) egress_->DisablePrefetch();
  if (!is_handover)
    egress_->GetMeter().SetStartHistogram(participant_.IsResumed() ? kResumeHistogram : kJoinHistogram);
  is_member_ = call_.AddMember(participant_, *this, is_handover);
  if (is_member_) return kOk;
  return Error{ErrorCode::kConflict,
               fmt::format("generation={} of the participant was already used", participant_.generation)};
}

void ParticipantSession::AddMicrophone(int track_index, bool is_enabled) {
  Source& source = sources_by_track_[track_index] = {SourceKind::kMicrophone, is_enabled};
  if (!is_enabled) unadmitted_audio_.clear();
  source.audio_ingress = std::make_unique<AudioIngress>(
      context_.scheduler, context_.counters, [this, &source](const std::shared_ptr<Frame>& packet) {
        LateSpeechReporter& late_speech = call_.GetAudio().GetLateSpeechReporter();
        if (late_speech.IsWatching() && IsSpeechLevel(packet->audio_level))
          late_speech.HandlePacket(source.audio_ingress->GetDelay(*packet));
        packet->sync_delay = lip_sync_.AssignAudioDelay(*packet);
        if (unadmitted_packet_age_)
          return call_.GetAudio().RecordUnadmittedPacket(participant_, packet, *unadmitted_packet_age_);
        call_.GetAudio().PublishPacket(participant_, packet);
      });
  const std::vector<TrackParameters>& tracks = connection_->GetParameters().tracks;
  if (track_index >= std::ssize(tracks) || !tracks[track_index].RepairsAudio()) return;
  source.repair_buffer = std::make_unique<RepairBuffer>(
      context_.scheduler, tracks[track_index].red_payload_type.has_value(),
      [this, &source](const RepairBuffer::Packet& packet) {
        // The participant's rights may have changed while the packet waited.
        if (!IsPublished(source) || are_sources_hidden_ || access_ != Access::kAdmitted) return;
        if (DetectIsolation() || call_.GetControllerLink().IsInterrupted())
          return call_.GetAudio().MarkDroppedPacket(*packet.frame);
        PublishAudio(source, packet);
      });
}

void ParticipantSession::PublishAudio(const Source& source, const RepairBuffer::Packet& packet) {
  if (!source.audio_ingress->AddPacket(packet.frame, packet.has_audio_level, packet.lost_packet_count))
    call_.GetAudio().MarkDroppedPacket(*packet.frame);
}

void ParticipantSession::FlushAudio() {
  for (const auto& [track_index, source] : sources_by_track_) {
    if (source.repair_buffer) source.repair_buffer->Flush();
  }
}

void ParticipantSession::DiscardUnadmittedAudio(TimeDelta min_age) {
  std::erase_if(unadmitted_audio_, [&](const ReceivedFrame& received) {
    const TimeDelta age = std::max(0us, context_.scheduler.GetNow() - received.arrival_time);
    if (age >= min_age) call_.GetAudio().MarkUnrecordedInterval(age, age);
    return age >= min_age;
  });
}

void ParticipantSession::HoldStandbyAudio(const ReceivedFrame& received) {
  const CallSettings& settings = call_.GetSettings();
  if (!settings.CanPublish(participant_, SourceKind::kMicrophone)) return unadmitted_audio_.clear();
  // `switch` may yet enable the microphone, so its recent packets remain.
  if (IsMicrophoneDisabled(call_.GetState(), participant_.id)) {
    std::erase_if(unadmitted_audio_, [now = context_.scheduler.GetNow()](const ReceivedFrame& held) {
      return now - held.arrival_time >= kMaxUnadmittedAudioAge;
    });
  } else {
    DiscardUnadmittedAudio(kMaxUnadmittedAudioAge);
  }
  unadmitted_audio_.push_back(received);
}

// It is too late for the listeners.
void ParticipantSession::RecordUnadmittedAudio() {
  if (!CanPublish(SourceKind::kMicrophone)) unadmitted_audio_.clear();
  DiscardUnadmittedAudio(kMaxUnadmittedAudioAge);
  for (const ReceivedFrame& received : std::exchange(unadmitted_audio_, {})) {
    const auto source = sources_by_track_.find(received.track_index);
    if (source == sources_by_track_.end() || !source->second.audio_ingress) continue;
    received.frame->participant_id = participant_.id;
    received.frame->position.generation = participant_.generation;
    unadmitted_packet_age_ = context_.scheduler.GetNow() - received.arrival_time;
    PublishAudio(source->second, {received.frame, !received.lacks_audio_level, received.sequence_number,
                                  received.lost_packet_count});
  }
  unadmitted_packet_age_.reset();
}

VideoIngress& ParticipantSession::AddVideoSource(int track_index, SourceKind kind, Codec codec,
                                                 std::span<const VideoFormat> formats, bool is_enabled) {
  VideoSource video{{participant_.id, kind}, codec, participant_.edge_node, participant_.generation};
  for (const VideoFormat& format : formats) video.layers.push_back({format});
  Source& source = sources_by_track_[track_index] = {kind, is_enabled};
  source.video_ingress = std::make_unique<VideoIngress>(context_, std::move(video), *connection_, track_index,
                                                        observer_, [this] { AnnounceSources(); });
  source.video_ingress->SetMicrophoneClock([this] { return last_audio_time_; });
  source.video_ingress->SetRequestObserver(callbacks_.on_keyframe_request_sent);
  return *source.video_ingress;
}

void ParticipantSession::ContinueAfterSwitch(const SwitchState& state) {
  egress_->ContinueAfterSwitch(state.downlink_rate);
  for (const auto& [track_index, source] : sources_by_track_) {
    if (!source.video_ingress || is_handover_pending_) continue;
    source.video_ingress->AdoptKeyframeRequests(state);
    source.video_ingress->WithholdUpperLayers();
  }
}

SwitchState ParticipantSession::GetSwitchState() const {
  SwitchState state{egress_->FindMeasuredRate()};
  for (const auto& [track_index, source] : sources_by_track_) {
    if (source.video_ingress) source.video_ingress->FillSwitchState(state);
  }
  return state;
}

void ParticipantSession::Start() {
  AnnounceSources();
  if (!muted_kinds_.empty()) observer_.HandleMutedKinds(muted_kinds_);
  needs_unmute_notice_ = participant_.generation > 1 && muted_kinds_.empty();
  if (is_member_ && call_.IsAdmitted(participant_)) GrantAccess();
  if (is_member_ && call_.GetControllerLink().IsInterrupted()) HandleInterruption();
}

void ParticipantSession::AnnounceSources() {
  participant_.has_microphone = false;
  participant_.sources.clear();
  for (auto& [track_index, source] : sources_by_track_) {
    // A client captures nothing from a disabled source, and may pause its RTP clock.
    if (!source.is_enabled) source.restriction_filter = {};
    source.restriction_filter.SetRestricted(!CanPublish(source.kind), context_.scheduler.GetNow());
    if (source.video_ingress) source.video_ingress->SetPublished(IsPublished(source));
    if (source.audio_ingress && !IsPublished(source)) last_audio_time_.reset();
    if (source.audio_ingress) source.audio_ingress->SetMuted(!IsPublished(source));
    if (are_sources_hidden_ || !IsPublished(source)) continue;
    if (source.video_ingress) {
      participant_.sources.push_back(source.video_ingress->GetSource());
    } else {
      participant_.has_microphone = true;
    }
  }
  if (is_member_) call_.UpdateMember(participant_);
}

Status ParticipantSession::SetSourceEnabled(SourceKind kind, bool is_enabled,
                                            std::optional<TimeDelta> message_age) {
  for (auto& [track_index, source] : sources_by_track_) {
    if (source.kind != kind) continue;
    if (source.repair_buffer) source.repair_buffer->Flush();
    if (source.audio_ingress && source.is_enabled && !is_enabled) {
      const bool is_audible = IsPublished(source) && !are_sources_hidden_ && !is_handover_pending_ &&
                              !source.restriction_filter.MayHaveForbiddenFrames();
      mute_time_ = is_audible ? context_.scheduler.GetNow() - message_age.value_or(0us) : Timestamp::min();
      is_mute_time_exact_ = message_age.has_value();
    }
    source.is_enabled = is_enabled;
    AnnounceSources();
    return kOk;
  }
  return Error{ErrorCode::kNotFound,
               fmt::format("the join message declared no source with kind={}", GetName(kind))};
}

void ParticipantSession::SetUnconfirmed(bool is_unconfirmed) {
  if (std::exchange(participant_.is_unconfirmed, is_unconfirmed) != is_unconfirmed && is_member_)
    call_.UpdateMember(participant_);
}

void ParticipantSession::MarkAsAnswered(const JoinOutcome& outcome) {
  outcome.ApplyTo(participant_);
  HandleSettingsChange();
  if (std::exchange(participant_.is_dialling, false) && is_member_) call_.UpdateMember(participant_);
}

void ParticipantSession::SetSourcesHidden(bool is_hidden) {
  are_sources_hidden_ = is_hidden;
  AnnounceSources();
}

Status ParticipantSession::CheckAccess() const {
  if (access_ != Access::kAdmitted || !call_.IsAdmitted(participant_))
    return Error{ErrorCode::kUnavailable, "this connection is not in the call"};
  if (participant_access_.is_waiting)
    return Error{ErrorCode::kPermissionDenied, "this participant is in the waiting room"};
  return CheckRecentLease(context_.membership, context_.scheduler.GetNow());
}

Status ParticipantSession::CheckPermission(Permission permission) const {
  if (participant_access_.permissions.Contains(permission)) return kOk;
  return Error{ErrorCode::kPermissionDenied,
               fmt::format("this participant has {}=false", kPermissionNames.at(ToInteger(permission)))};
}

// Before the admission, this node may not know of a promotion. The source is then dropped until it does.
Status ParticipantSession::CheckPublishPermission(SourceKind kind) const {
  if (access_ != Access::kAdmitted && participant_.generation > 1) return kOk;
  return CheckPermission(GetPublishPermission(kind));
}

void ParticipantSession::RunWhenAdmitted(std::function<void(const Status&)> request) {
  if (access_ != Access::kPending || is_interrupted_) return request(CheckAccess());
  if (waiting_requests_.size() == kMaxWaitingRequestCount)
    return request(Error{ErrorCode::kUnavailable, "the call's controller has not answered yet"});
  waiting_requests_.push_back(std::move(request));
}

void ParticipantSession::HandleAdmission() {
  if (access_ != Access::kPending) return;
  GrantAccess();
  egress_->UpdateSlots();
}

void ParticipantSession::HandleInterruption() {
  if (access_ == Access::kEvicted || std::exchange(is_interrupted_, true)) return;
  access_ = Access::kPending;
  audio_listener_ = {};
  egress_->SetBlocked(true);
  egress_->UpdateSlots();
  observer_.HandleInterruption(true);
  for (const auto& request : std::exchange(waiting_requests_, {})) request(CheckAccess());
}

void ParticipantSession::GrantAccess() {
  access_ = Access::kAdmitted;
  RecordUnadmittedAudio();
  if (std::exchange(is_interrupted_, false)) observer_.HandleInterruption(false);
  callbacks_.on_admitted();
  ApplyAccess({.is_waiting = true});
  for (const auto& request : std::exchange(waiting_requests_, {})) request(CheckAccess());
}

void ParticipantSession::ApplyAccess(const ParticipantAccess& previous) {
  const ParticipantAccess& access = participant_access_;
  observer_.HandleAccess(access);
  HandleNoticeChange();
  if (access.is_waiting) codec_timer_.Stop();
  if (previous.is_waiting && !access.is_waiting) {
    if (participant_.needs_participant_list && call_.GetParticipantList())
      observer_.HandleParticipantList(*call_.GetParticipantList());
    if (call_.GetOverview()) HandleCallOverview(*call_.GetOverview());
  }
  if (access.Allows(Permission::kModerator) && !previous.Allows(Permission::kModerator)) {
    if (const Broadcast<ModerationView>* view = call_.FindModerationView())
      observer_.HandleModerationView(*view);
  }
  const bool can_subscribe = access.Allows(Permission::kSubscribe);
  egress_->SetBlocked(!can_subscribe);
  if (!can_subscribe) audio_listener_ = {};
  if (!previous.Allows(Permission::kSubscribe)) StartAudioEgress();
}

void ParticipantSession::HandleNoticeChange() {
  if (participant_access_.is_waiting && access_ == Access::kAdmitted)
    observer_.HandleNotices(CreateCallNotices(call_.GetState()));
}

void ParticipantSession::HandleEviction(DepartureReason reason) {
  access_ = Access::kEvicted;
  unadmitted_audio_.clear();
  if (reason == DepartureReason::kMoved) forwarding_ = call_.GetSettings().FindForwarding(participant_);
  for (const auto& request : std::exchange(waiting_requests_, {})) request(CheckAccess());
  codec_timer_.Stop();
  audio_listener_ = {};
  egress_->SetBlocked(true);
  egress_->UpdateSlots();
  callbacks_.on_evicted(reason);
}

void ParticipantSession::StartAudioEgress() {
  if (is_connected_ && access_ == Access::kAdmitted && participant_access_.Allows(Permission::kSubscribe))
    audio_listener_ = call_.GetAudio().AddListener(participant_.id, *connection_);
}

void ParticipantSession::HandleCallOverview(const Broadcast<CallOverview>& overview) {
  const auto is_other = [this](const Participant& publisher) { return publisher.id != participant_.id; };
  if (!std::exchange(has_overview_, true) && participant_.generation == 1 &&
      std::ranges::none_of(call_.GetState().publishers, is_other))
    egress_->GetMeter().SetStartHistogram({});
  SendCallOverview(overview);
  if (std::exchange(needs_unmute_notice_, false)) observer_.HandleMutedKinds(muted_kinds_);
}

void ParticipantSession::SendCallOverview(const Broadcast<CallOverview>& overview) {
  if (std::exchange(needs_h264_camera_, overview.GetValue().needs_h264_cameras) && !needs_h264_camera_) {
    for (const auto& [track_index, source] : sources_by_track_) {
      if (source.kind != SourceKind::kCamera) continue;
      const Timestamp change_time = source.video_ingress->ScheduleCodecChange();
      if (change_time > context_.scheduler.GetNow()) codec_timer_.StartAt(change_time);
    }
  }
  if (!codec_timer_.IsRunning()) return observer_.HandleCallOverview(overview);
  CallOverview h264_overview = overview.GetValue();
  h264_overview.needs_h264_cameras = true;
  observer_.HandleCallOverview(Broadcast(std::move(h264_overview)));
}

void ParticipantSession::FetchRosterPage(uint32_t offset, std::optional<ParticipantId> start_after,
                                         const std::function<void(const Result<RosterPage>&)>& callback) {
  RunWhenAdmitted([this, offset, start_after, callback](const Status& access) {
    if (!access) return callback(access.GetError());
    context_.messenger.Call(call_.GetControllerLink().GetControllerId(),
                            RosterRequest{call_.GetCallId(), offset, start_after}, kRosterTimeout, callback);
  });
}

void ParticipantSession::PublishData(DataMessage message,
                                     const std::function<void(const Status&)>& callback) {
  message.sender_id = participant_.id;
  message.sender_identity = participant_.identity;
  message.sender_name = participant_.name;
  RunWhenAdmitted([this, message = std::move(message), callback](const Status& access) mutable {
    if (!access) return callback(access);
    if (const Status status = CheckPermission(Permission::kPublishData); !status) return callback(status);
    call_.PublishData(std::move(message), callback);
  });
}

void ParticipantSession::SetRecording(bool is_enabled, const std::function<void(const Status&)>& callback) {
  SetRecordingRequest request{call_.GetCallId(), is_enabled, context_.scheduler.GetWallTime(),
                              participant_.id};
  RunWhenAdmitted(
      [this, request, arrival_time = context_.scheduler.GetNow(), callback](const Status& access) mutable {
        if (!access) return callback(access);
        request.age = context_.scheduler.GetNow() - arrival_time;
        context_.messenger.Call(call_.GetControllerLink().GetControllerId(), request, kRecordingTimeout,
                                callback);
      });
}

void ParticipantSession::Moderate(ModeratorRequest request, const ModeratorCallback& callback) {
  request.call_id = call_.GetCallId();
  request.moderator_id = participant_.id;
  RunWhenAdmitted([this, request = std::move(request), callback](const Status& access) {
    if (!access) return callback(access.GetError());
    if (const Status status = CheckPermission(Permission::kModerator); !status)
      return callback(status.GetError());
    if (moderator_request_count_ == kMaxModeratorRequestCount) {
      return callback(Error{ErrorCode::kResourceExhausted,
                            fmt::format("{} moderate requests are unanswered", kMaxModeratorRequestCount)});
    }
    ++moderator_request_count_;
    context_.run_moderator_request(request, [callback, count_answer = guard_.Bind([this] {
                                     --moderator_request_count_;
                                   })](const Result<std::string>& result) mutable {
      count_answer();
      callback(result);
    });
  });
}

void ParticipantSession::HandleSuperseded() {
  has_left_ = true;
  callbacks_.on_superseded();
}

void ParticipantSession::HandleSettingsChange() {
  const CallSettings& settings = call_.GetSettings();
  const std::set<SourceKind> previous_kinds =
      std::exchange(muted_kinds_, settings.GetMutedKinds(participant_.identity));
  const ParticipantAccess previous = std::exchange(
      participant_access_, GetCurrentAccess(call_, participant_, participant_access_.is_waiting));
  if (muted_kinds_ == previous_kinds && participant_access_ == previous) return;
  AnnounceSources();
  if (muted_kinds_ != previous_kinds) observer_.HandleMutedKinds(muted_kinds_);
  if (participant_access_ == previous || access_ != Access::kAdmitted) return;
  // The cache has frames from the time in which the participant was to see none.
  if (!previous.Allows(Permission::kSubscribe) && !is_handover_pending_)
    egress_->SetMinReplayTime(context_.scheduler.GetNow());
  ApplyAccess(previous);
  egress_->UpdateSlots();
}

void ParticipantSession::HandleTurn(WallTime turn_time) {
  participant_.turn_time = turn_time;
  callbacks_.on_turn(turn_time);
}

void ParticipantSession::CommitHandover(const SwitchState& state) {
  if (!std::exchange(is_handover_pending_, false)) return;
  context_.counters.Increment("edge_handovers");
  if (access_ == Access::kAdmitted) {
    unadmitted_audio_ = handover_speech_->TakeFirstPackets();
    RecordUnadmittedAudio();
  }
  // Longer speech is not saved, since the client may have muted the previous connection.
  std::exchange(handover_speech_, nullptr)->MarkMissingSpeech();
  for (const auto& [track_index, source] : sources_by_track_) {
    if (source.video_ingress) source.video_ingress->AdoptKeyframeRequests(state);
  }
  if (connection_->IsConnected()) StartIngress();
  egress_->SetMinReplayTime(context_.scheduler.GetNow());
  call_.CommitHandover(participant_);
}

void ParticipantSession::StartIngress() {
  for (const auto& [track_index, source] : sources_by_track_) {
    if (source.video_ingress) source.video_ingress->HandleConnected();
  }
}

void ParticipantSession::HandleConnected() {
  if (!egress_) return;
  if (!is_handover_pending_) StartIngress();
  is_connected_ = true;
  StartAudioEgress();
  // A client closes its previous connection before it opens this one. `positions` usually says so earlier.
  if (participant_.generation > 1 && !is_handover_pending_) egress_->HandlePreviousConnectionEnd();
  egress_->HandleConnected();
}

void ParticipantSession::HandleFrame(const ReceivedFrame& received) {
  // On a standby connection, the client's speech can overtake its `switch` message.
  if (connection_ == nullptr && IsAudioCodec(received.frame->codec) &&
      IsSpeechLevel(received.frame->audio_level) && !received.fills_gap &&
      frame_limiter_.AdmitFrame(received.frame->payload.size(), context_.scheduler.GetNow()))
    return HoldStandbyAudio(received);
  const auto entry = sources_by_track_.find(received.track_index);
  if (entry == sources_by_track_.end()) return;
  Source& source = entry->second;
  if (!source.is_enabled) return HandlePacketAfterMute(source, received);
  const bool is_allowed = source.restriction_filter.AdmitFrame(received);
  if (!IsPublished(source)) return;
  for (const ReceivedFrame& released : source.restriction_filter.TakeReleasedPackets())
    HandleAllowedFrame(source, released);
  if (is_allowed) HandleAllowedFrame(source, received);
}

// The client's mute can overtake its speech in the node's input queue. That is too late for the listeners.
void ParticipantSession::HandlePacketAfterMute(const Source& source, const ReceivedFrame& received) {
  if (!source.audio_ingress || received.arrival_time >= mute_time_ || received.fills_gap ||
      !CanPublish(source.kind) || access_ == Access::kEvicted)
    return;
  const TimeDelta age = context_.scheduler.GetNow() - received.arrival_time;
  if (!is_mute_time_exact_ || access_ != Access::kAdmitted || DetectIsolation() ||
      call_.GetControllerLink().IsInterrupted()) {
    if (age > kMinAudioBacklog) call_.GetAudio().MarkUnrecordedInterval(age, age);
    return;
  }
  if (age > kMinAudioBacklog) call_.GetAudio().MarkUnadmittedPacket();
  if (received.lost_packet_count > 0 && age > kMaxLosslessQueueDelay)
    call_.GetAudio().MarkUnrecordedInterval(
        age + std::min<TimeDelta>(received.lost_packet_count * kAudioPacketDuration, kMaxAudioBacklog), age);
  received.frame->participant_id = participant_.id;
  received.frame->position.generation = participant_.generation;
  received.frame->repair_delay = age;
  unadmitted_packet_age_ = 0us;
  PublishAudio(source, {received.frame, !received.lacks_audio_level, received.sequence_number,
                        received.lost_packet_count});
  unadmitted_packet_age_.reset();
  // The ingress takes any packet for the end of the mute.
  source.audio_ingress->SetMuted(true);
}

void ParticipantSession::HandleAllowedFrame(const Source& source, const ReceivedFrame& received) {
  received.frame->participant_id = participant_.id;
  received.frame->position.generation = participant_.generation;
  if (source.audio_ingress && access_ == Access::kPending && !is_handover_pending_ && !are_sources_hidden_)
    call_.GetAudio().MarkUnadmittedPacket();
  if (source.audio_ingress && handover_speech_ && access_ == Access::kAdmitted &&
      !received.lacks_audio_level) {
    IsMicrophoneDisabled(call_.GetState(), participant_.id) ? handover_speech_->ClearPackets()
                                                            : handover_speech_->AddPacket(received);
  }
  // An isolated node cannot learn of a removal or a mute, which the cluster confirms without it.
  if (DetectIsolation() || call_.GetControllerLink().IsInterrupted() || is_handover_pending_ ||
      access_ == Access::kEvicted) {
    if (source.video_ingress)
      source.video_ingress->HandleUnpublishedFrame(received.layer_index, *received.frame);
    // An interruption returns the sessions to `kPending`.
    const bool is_suspended = access_ == Access::kPending && !are_sources_hidden_;
    if (source.audio_ingress && !is_handover_pending_ && (access_ == Access::kAdmitted || is_suspended))
      call_.GetAudio().MarkDroppedPacket(*received.frame);
    return;
  }
  if (!frame_limiter_.AdmitFrame(received.frame->payload.size(), context_.scheduler.GetNow())) {
    if (source.audio_ingress) call_.GetAudio().MarkDroppedPacket(*received.frame);
    return context_.counters.Increment("edge_rate_limited_frames");
  }
  if (source.kind != SourceKind::kScreen) DetectInterruption(received.arrival_time);
  if (source.audio_ingress) {
    const TimeDelta queue_delay = last_frame_time_ - received.arrival_time;
    if (received.lost_packet_count > 0 && last_audio_time_ && !are_sources_hidden_ &&
        std::max(queue_delay, audio_queue_delay_) > kMaxLosslessQueueDelay)
      call_.GetAudio().MarkUnrecordedInterval(last_frame_time_ - *last_audio_time_, queue_delay);
    last_audio_time_ = received.arrival_time;
    audio_queue_delay_ = queue_delay;
  }
  // A sender has no ownership record, so its connection generation serves as its streams' epoch.
  received.frame->epoch = Epoch{participant_.generation};
  received_bytes_ += std::ssize(received.frame->payload);
  if (received.sender_time && !(source.audio_ingress && source.audio_ingress->HasOutdatedSenderReport()))
    UpdateLipSync(source.kind, received);
  if (source.video_ingress) {
    if (++received_video_frame_count_ % kFramesPerDelaySample == 0)
      received.frame->ingress_time =
          context_.scheduler.GetWallTime() - (context_.scheduler.GetNow() - received.arrival_time);
    source.video_ingress->HandleFrame(received.layer_index, received.frame, received.arrival_time,
                                      received.initial_delay);
  } else if (!are_sources_hidden_ && access_ == Access::kAdmitted) {
    // Unlike video, audio reaches listeners before the controller has listed its source.
    RepairBuffer::Packet packet{received.frame,           !received.lacks_audio_level,
                                received.sequence_number, received.lost_packet_count,
                                received.fills_gap,       received.repair_time};
    if (!source.repair_buffer) return PublishAudio(source, packet);
    // The listeners have got the concealment, which the recording can still replace.
    if (source.repair_buffer->AddPacket(std::move(packet)) &&
        source.audio_ingress->PrepareLatePacket(*received.frame, !received.lacks_audio_level)) {
      received.frame->repair_delay = received.repair_time;
      call_.GetAudio().RecordUnadmittedPacket(participant_, received.frame, {});
    }
  } else if (!are_sources_hidden_ && !received.fills_gap) {
    DiscardUnadmittedAudio(kMaxUnadmittedAudioAge);
    unadmitted_audio_.push_back(received);
  }
}

// The microphone belongs to the camera, or to the screen of a sender that has no camera.
void ParticipantSession::UpdateLipSync(SourceKind kind, const ReceivedFrame& received) {
  if (kind == SourceKind::kMicrophone)
    return lip_sync_.AddAudioArrival(*received.sender_time, received.arrival_time);
  const auto is_camera = [](const auto& entry) { return entry.second.kind == SourceKind::kCamera; };
  if (kind == SourceKind::kScreen && std::ranges::any_of(sources_by_track_, is_camera)) return;
  lip_sync_.AddVideoArrival(*received.sender_time, received.arrival_time);
  received.frame->sync_delay = lip_sync_.GetVideoDelay();
}

// `IsIsolated` counts unanswered heartbeats, and a process that was paused has sent none.
bool ParticipantSession::DetectIsolation() {
  const Timestamp now = context_.scheduler.GetNow();
  if (now - kMinStallDuration >= std::exchange(last_frame_time_, now)) stall_end_time_ = now;
  const Timestamp expiry_time = context_.membership.GetLeaseExpiryTime();
  if (now < expiry_time) return false;
  const bool has_renewed_since_stall = expiry_time >= stall_end_time_ + kLeaseDuration;
  return context_.membership.IsIsolated() ||
         (!has_renewed_since_stall && expiry_time <= now - (kIsolationTimeout - kLeaseDuration));
}

// A slide that was sent meanwhile is lost, and no later packet of a static screen would show that.
void ParticipantSession::DetectInterruption(Timestamp arrival_time) {
  const std::optional<Timestamp> previous_time = std::exchange(last_arrival_time_, arrival_time);
  if (!previous_time || arrival_time - *previous_time < kMinInterruptionDuration) return;
  for (const auto& [track_index, source] : sources_by_track_) {
    if (source.kind != SourceKind::kScreen || !IsPublished(source)) continue;
    for (int index = 0; index < std::ssize(source.video_ingress->GetSource().layers); ++index)
      source.video_ingress->RequestKeyframe(index);
  }
}

void ParticipantSession::HandleKeyframeNeeded(int track_index, int layer_index) {
  const auto entry = sources_by_track_.find(track_index);
  if (entry != sources_by_track_.end() && entry->second.video_ingress)
    entry->second.video_ingress->HandleKeyframeNeeded(layer_index);
}

}  // namespace ronde
