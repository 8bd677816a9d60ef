#include "call/edge/client_connection.h"

#include <spdlog/spdlog.h>

#include "call/edge/refused_join.h"
#include "call/protocol/cell_placement.h"
#include "call/protocol/control_plane_error.h"
#include "call/protocol/inspection_messages.h"
#include "call/protocol/placement_request.h"

namespace ronde {
namespace {

// The refusal must reach the SDK before its own timeout of 1 s.
constexpr TimeDelta kCommitTimeout = 850ms;
// In a deployment, the lookup of the call's home and the commit share this, and one round trip to the home.
constexpr TimeDelta kLookupAndCommitTimeout = 900ms;
constexpr TimeDelta kMinCommitTimeout = 100ms;
constexpr TimeDelta kSessionCheckTimeout = 100ms;
// Outlasts the failover of a controller, because a WHIP client may not try again.
constexpr TimeDelta kHttpCommitTimeout = 3s;
// On a slower link, a handover's two connections compete, and the new one's estimate falls.
constexpr DataRate kMinMovableLinkRate = DataRate::FromKbps(2'000);
// A shorter queue holds less than one audio packet of a sender.
constexpr TimeDelta kMaxQueueDelay = 10ms;
// Added to the last audio packet's queue delay, because the queue may still grow.
constexpr TimeDelta kQueueDrainMargin = 500ms;

// Returns the index of the track that carries the source, and orders its layers as declared.
Result<int> PrepareSourceTrack(const SourceDeclaration& declaration, RtpParameters& parameters) {
  const std::optional<int> track_index = parameters.FindTrack(declaration.mid);
  TrackParameters* track = track_index ? &parameters.tracks[*track_index] : nullptr;
  const bool is_audio = declaration.kind == SourceKind::kMicrophone;
  if (track == nullptr || track->direction != TrackDirection::kReceive ||
      is_audio != (track->kind == MediaKind::kAudio)) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("the {} has mid={:?}, which is not a sending media section with {}",
                             GetName(declaration.kind), declaration.mid,
                             is_audio ? "Opus" : "VP8, VP9, AV1 or H.264")};
  }
  if (declaration.rids.size() > 1 || (!is_audio && !declaration.rids.front().empty())) {
    if (const Status status = track->OrderLayers(declaration.rids); !status) return status.GetError();
  }
  return *track_index;
}

// Only the ratios matter: a browser that sends three layers and shows a grid costs about three phones.
double EstimateClientWeight(const JoinRequest& join) {
  const bool shows_one_video =
      join.view.layout == ViewLayout::kMain || join.view.layout == ViewLayout::kComposite;
  double weight = shows_one_video ? 0.2 : 0.7;
  for (const SourceDeclaration& source : join.sources) {
    if (source.is_enabled) weight += 0.15 * static_cast<double>(source.formats.size());
  }
  return weight;
}

// A client repeats a join only for this cause. Another region would give it the same answer.
Error ToJoinError(const Error& error) {
  const bool names_other_cause =
      error.code == ErrorCode::kUnavailable && error.cause != MakeControlPlaneError("").cause;
  return names_other_cause ? MakeControlPlaneError(error.message) : error;
}

bool HasOnlyOtherCodecs(const std::vector<Participant>& publishers, const std::vector<Codec>& codecs) {
  bool has_video = false;
  for (const Participant& publisher : publishers) {
    for (const VideoSource& source : publisher.sources) {
      if (source.profile != StreamProfile::kDecodeOnly && std::ranges::count(codecs, source.codec) > 0)
        return false;
      has_video = true;
    }
  }
  return has_video;
}

}  // namespace

ClientConnection::ClientConnection(const Host& host, const ObserverFactory& create_observer,
                                   std::function<void()> on_closed)
    : host_(host),
      join_timer_(
          host.context.scheduler,
          [this] {
            if (session_ && !host_.get_call(admission_.call_id).IsAdmitted(admission_.participant))
              return CloseWithError(MakeControlPlaneError("the controller has not accepted the handover"));
            CloseWithError(
                {ErrorCode::kTimeout,
                 fmt::format("no join, or no commit of a handover, within {} s", kJoinTimeout / 1s)});
          }),
      close_timer_(host.context.scheduler,
                   [this, on_closed = std::move(on_closed)] {
                     session_ && session_->MayHaveQueuedAudio() ? close_timer_.StartAfter(kMaxQueueDelay)
                                                                : on_closed();
                   }),
      observer_(create_observer(*this)) {
  join_timer_.StartAfter(kJoinTimeout);
}

void ClientConnection::AdviseReconnect(std::string_view reason) {
  if (session_) observer_->HandleReconnectAdvice(reason);
}

bool ClientConnection::CanMoveWithoutPause(TimeDelta min_age) const {
  return session_ && !session_->IsHandoverPending() &&
         host_.context.scheduler.GetNow() - join_time_ >= min_age &&
         session_->GetEgress().GetAvailableRate() >= kMinMovableLinkRate;
}

void ClientConnection::OfferHandover(const NodeRecord& target, std::string_view reason) {
  is_moving_ = true;
  const VideoEgress& egress = session_->GetEgress();
  if (!uses_standby_ && egress.IsLinkSlow() && egress.HasVideo()) return AdviseReconnect(reason);
  observer_->HandleHandoverOffer(GetSignallingUrl(target), reason);
  if (!uses_standby_) return;
  offer_time_ = host_.context.scheduler.GetNow();
  is_ready_ = false;
  host_.on_offer_changed();
}

bool ClientConnection::RenewTokenExpiry() {
  const WallTime expiry_time = host_.context.scheduler.GetWallTime() + kResumeTokenLifetime;
  if (expiry_time - admission_.token_expiry_time <= kResumeTokenLifetime / 4 || !session_->CanRenewToken())
    return false;
  admission_.token_expiry_time = expiry_time;
  return true;
}

void ClientConnection::RefreshResumeInfo(bool has_membership_changed) {
  if (!session_ || IsClosing()) return;
  const bool is_token_old = RenewTokenExpiry() || token_key_version_ != host_.token_key.GetVersion();
  if (!has_membership_changed && !is_token_old) return;
  const ResumeInfo resume = CreateResumeInfo();
  if (is_token_old || resume.standbys != standbys_) SendResumeInfo(resume);
}

ResumeInfo ClientConnection::CreateResumeInfo() const {
  const EdgeContext& context = host_.context;
  ResumeInfo resume{IssueResumeToken(admission_, host_.token_key, context)};
  if (standby_group_.empty() || context.placement != PlacementStrategy::kTogether) {
    resume.standbys = SelectStandbys(context, admission_.participant.id, admission_.call_id);
  } else {
    for (const NodeId node_id : host_.standby_groups.ListStandbys(standby_group_))
      resume.standbys.push_back(GetSignallingUrl(*context.membership.FindNode(node_id)));
  }
  if (context.remote_cells == nullptr) return resume;
  const std::string_view key = standby_group_.empty() ? admission_.call_id : standby_group_;
  for (const std::string& url : context.remote_cells->GetFallbackNodes().SelectUrls(key))
    resume.standbys.push_back(GetSignallingUrl({.public_url = url}));
  return resume;
}

// The loads may have changed the ranking of the standbys, which is not worth a new standby connection.
void ClientConnection::RefreshResumeToken() {
  SendResumeInfo({IssueResumeToken(admission_, host_.token_key, host_.context), standbys_});
}

void ClientConnection::SendResumeInfo(const ResumeInfo& resume) {
  if (!standbys_.empty() && !resume.standbys.empty() && standbys_.front() != resume.standbys.front())
    RecordStandbyLoss();
  standbys_ = resume.standbys;
  token_key_version_ = host_.token_key.GetVersion();
  observer_->HandleResumeInfo(resume);
}

Status ClientConnection::Join(const JoinRequest& join) {
  if (session_ || standby_ || is_joining_)
    return Error{ErrorCode::kConflict, "this connection has already joined a call"};
  const EdgeContext& context = host_.context;
  if (!context.membership.HasLease()) {
    const Error error{ErrorCode::kUnavailable, "this node is cut off from the cluster: try another node"};
    // The control hosts may be down. A resume has standbys to try at once.
    return join.resume ? error : MakeControlPlaneError(error.message);
  }
  Result<Admission> admission = AdmitClient(join, host_.token_key, context);
  if (!admission) return admission.GetError();
  admission_ = *std::move(admission);
  has_signalling_connection_ = join.has_signalling_connection;
  uses_standby_ = join.uses_standby;
  if (context.remote_cells != nullptr && !join.resume && !lookup_start_time_) {
    StartCellPlacement(join);
    return kOk;
  }
  if (!join.allows_redirect || join.resume || context.placement != PlacementStrategy::kTogether) {
    const NodeId self = context.membership.GetSelf().identity.id;
    if (!context.membership.IsUnschedulable(self)) return AdmitLoad(join);
    const Error error{ErrorCode::kUnavailable,
                      "this node is draining or cannot reach etcd: try another node"};
    const NodeRecord* node = context.membership.FindNode(self);
    return join.resume || (node != nullptr && node->IsDraining()) ? error
                                                                  : MakeControlPlaneError(error.message);
  }
  // A redirect to a node that refuses too would double the cost and the time of the refusal.
  if (!host_.overload.HasClusterRoomFor(ClientPriority::kNewCall) && !host_.has_members(admission_.call_id)) {
    if (!is_call_running_) return FindCallAndJoin(join);
    if (!*is_call_running_) return AdmitLoad(join);
  }
  is_joining_ = true;
  RequestPlacement(context.messenger, context.membership,
                   {admission_.call_id, context.placement, context.membership.GetSelf().identity.id}, guard_,
                   [this, join](const NodeRecord& node) { HandlePlacement(join, node); });
  return kOk;
}

void ClientConnection::StartCellPlacement(const JoinRequest& join) {
  RemoteCells& cells = *host_.context.remote_cells;
  if (join.selects_region) {
    const RegionUrls regions = ListRegionUrls(cells.GetTable(), host_.context.scheduler.GenerateRandom());
    if (regions.size() > 1) {
      observer_->HandleRegions(regions);
      return Close();
    }
  }
  is_joining_ = is_looking_up_home_ = true;
  Scheduler& scheduler = host_.context.scheduler;
  lookup_start_time_ = scheduler.GetNow();
  // The lookup continues, and its result serves the client's next attempt.
  scheduler.ScheduleTask(
      scheduler.GetNow() + (join.has_signalling_connection ? kLookupAndCommitTimeout : kHttpCommitTimeout),
      guard_.Bind([this] {
        if (is_looking_up_home_)
          CloseWithError(MakeControlPlaneError(
              fmt::format("the home of call_id={} is not known yet", admission_.call_id)));
      }));
  RequestCellPlacement(cells, admission_.call_id,
                       join.allows_redirect && host_.context.placement == PlacementStrategy::kTogether,
                       guard_, [this, join, &cells](const Result<std::optional<CellPlacement>>& placement) {
                         is_looking_up_home_ = false;
                         if (IsClosing()) return;
                         if (!placement) return CloseWithError(ToJoinError(placement.GetError()));
                         if (*placement) return HandlePlacement(join, (*placement)->node);
                         is_joining_ = false;
                         // Only the home knows, and a call's first participant is usually in its home.
                         if (cells.FindHome(admission_.call_id) != cells.GetTable().GetSelf().id)
                           is_call_running_ = true;
                         if (const Status status = Join(join); !status) CloseWithError(status.GetError());
                       });
}

void ClientConnection::HandlePlacement(JoinRequest join, const NodeRecord& node) {
  if (IsClosing()) return;
  is_joining_ = false;
  if (node.identity != host_.context.membership.GetSelf().identity) {
    host_.context.counters.Increment("edge_redirects");
    if (RemoteCells* cells = host_.context.remote_cells)
      cells->AnnounceHome(admission_.call_id, node.identity.id);
    observer_->HandleRedirect(GetSignallingUrl(node));
    return Close();
  }
  // The lease and the admission may have changed meanwhile.
  join.allows_redirect = false;
  if (const Status status = Join(join); !status) CloseWithError(status.GetError());
}

Status ClientConnection::FindCallAndJoin(const JoinRequest& join) {
  is_joining_ = true;
  RequestCallEdges(host_.context.messenger, host_.context.membership, admission_.call_id, guard_,
                   [this, join](const CallEdges& edges) {
                     if (IsClosing()) return;
                     is_joining_ = false;
                     is_call_running_ = !edges.empty();
                     if (const Status status = Join(join); !status) CloseWithError(status.GetError());
                   });
  return kOk;
}

// It precedes the parsing of the offer, so that a refusal is cheap.
Status ClientConnection::AdmitLoad(const JoinRequest& join) {
  OverloadControl& overload = host_.overload;
  if (join.resume && join.resume->is_standby) {
    if (overload.HasRoomFor(ClientPriority::kResume) && overload.GetSheddingDepth() == 0 &&
        overload.AcceptsStandbys(admission_.call_id))
      return PrepareSession(join);
    return Error{ErrorCode::kUnavailable, "this node is overloaded, and accepts no standby connection"};
  }
  ClientPriority priority = ClientPriority::kNewCall;
  if (join.resume) {
    priority = ClientPriority::kResume;
  } else if (is_call_running_.value_or(false) || host_.has_members(admission_.call_id)) {
    priority = ClientPriority::kJoin;
  } else if (!is_call_running_ && !overload.HasRoomFor(priority) &&
             overload.HasRoomFor(ClientPriority::kJoin)) {
    return FindCallAndJoin(join);
  }
  if (Status status = overload.AdmitClient(priority, admission_.call_id); !status) {
    if (!join.resume)
      ReportRefusedJoin(host_.context, admission_.call_id, admission_.participant.identity,
                        status.GetError());
    return status;
  }
  RegisterLoad(priority, join);
  return join.exclusive_codecs.empty() ? PrepareSession(join) : CheckCodecsAndPrepare(join);
}

// It precedes the commit, which replaces the identity's earlier session.
Status ClientConnection::CheckCodecsAndPrepare(const JoinRequest& join) {
  const NodeId controller_id = FindCallController(host_.context.membership, admission_.call_id).id;
  is_joining_ = true;
  host_.context.messenger.Call(
      controller_id, DescribeCallRequest{admission_.call_id},
      kCommitTimeout + 2 * host_.context.membership.GetRoundTrip(controller_id),
      guard_.Bind([this, join](const Result<std::optional<CallDescription>>& call) {
        is_joining_ = false;
        if (IsClosing()) return;
        if (!call) return CloseWithError(MakeControlPlaneError(call.GetError().message));
        if (*call && HasOnlyOtherCodecs((*call)->publishers, join.exclusive_codecs)) {
          return CloseWithError(
              {ErrorCode::kInvalidArgument,
               "the offer has no codec of the call's video, and neither H.264 nor VP8 for a transcode"});
        }
        if (const Status status = PrepareSession(join); !status) CloseWithError(status.GetError());
      }));
  return kOk;
}

void ClientConnection::RegisterLoad(ClientPriority priority, const JoinRequest& join) {
  weight_ = EstimateClientWeight(join);
  load_registration_ = host_.overload.AddClient(priority, admission_.call_id, weight_);
  join_time_ = host_.context.scheduler.GetNow();
}

Status ClientConnection::PrepareSession(const JoinRequest& join) {
  Result<AnsweredOffer> answered =
      host_.transport.AnswerOffer(join.sdp, join.has_video_orientation, !join.has_signalling_connection);
  if (!answered) return answered.GetError();
  answered->affinity_key = admission_.call_id;
  PreparedOffer offer{*std::move(answered)};
  for (const SourceDeclaration& declaration : join.sources) {
    const Result<int> track_index = PrepareSourceTrack(declaration, offer.offer.session.rtp_parameters);
    if (!track_index) return track_index.GetError();
    offer.track_indexes.push_back(*track_index);
  }
  if (join.resume && join.resume->is_standby) return StartStandby(join, std::move(offer));
  if (join.resume && !join.resume->is_handover) return StartSession(join, std::move(offer));
  is_joining_ = true;
  if (join.resume) {
    // A handover can wait for a refusal, which a failover gets only after its answer.
    const NodeId controller_id = FindCallController(host_.context.membership, admission_.call_id).id;
    host_.context.messenger.Call(
        controller_id, CheckSessionRequest{admission_.call_id, admission_.participant},
        kSessionCheckTimeout + 2 * host_.context.membership.GetRoundTrip(controller_id),
        guard_.Bind([this, join, offer = std::move(offer)](const Result<SessionStatus>& status) {
          is_joining_ = false;
          if (IsClosing()) return;
          if (status && status->eviction) return Evict(*status->eviction);
          if (status && status->has_ended)
            return CloseWithError(
                {ErrorCode::kConflict, "the resume token's participant has left the call, or was replaced"});
          if (const Status started = StartSession(join, offer); !started) CloseWithError(started.GetError());
        }));
    return kOk;
  }
  Permissions required_permissions;
  for (const SourceDeclaration& source : join.sources) {
    if (source.is_enabled)
      required_permissions = required_permissions | Permissions{GetPublishPermission(source.kind)};
  }
  pending_join_ =
      host_.get_call(admission_.call_id)
          .CommitJoin(
              {admission_.participant,
               !required_permissions.IsEmpty(),
               {admission_.join_token_expiry_time},
               std::nullopt,
               required_permissions,
               std::ranges::count(join.sources, SourceKind::kMicrophone, &SourceDeclaration::kind) > 0,
               admission_.cutoff_time},
              GetCommitTimeout(join),
              std::bind_front(&ClientConnection::HandleJoinOutcome, this, join, std::move(offer)));
  return kOk;
}

void ClientConnection::HandleJoinOutcome(const JoinRequest& join, const PreparedOffer& offer,
                                         const Result<JoinOutcome>& outcome) {
  if (outcome && outcome->forwarding && !move_follower_) {
    return FollowMove(*outcome->forwarding, std::ranges::any_of(join.sources, &SourceDeclaration::is_enabled),
                      std::bind_front(&ClientConnection::HandleJoinOutcome, this, join, offer));
  }
  is_joining_ = false;
  if (!outcome)
    return CloseWithError(lookup_start_time_ ? ToJoinError(outcome.GetError()) : outcome.GetError());
  if (outcome->eviction) return Evict(*outcome->eviction);
  outcome->ApplyTo(admission_.participant);
  if (const Status status = StartSession(join, offer, &outcome->access); !status)
    CloseWithError(status.GetError());
}

TimeDelta ClientConnection::GetCommitTimeout(const JoinRequest& join) const {
  if (!join.has_signalling_connection) return kHttpCommitTimeout;
  if (!lookup_start_time_) return kCommitTimeout;
  return std::clamp(*lookup_start_time_ + kLookupAndCommitTimeout - host_.context.scheduler.GetNow(),
                    kMinCommitTimeout, kCommitTimeout);
}

Status ClientConnection::StartSession(const JoinRequest& join, PreparedOffer offer,
                                      const ParticipantAccess* access) {
  const EdgeContext& context = host_.context;
  EdgeCall& call = host_.get_call(admission_.call_id);
  // A session that is moved enters the call without access, and follows the move from there.
  if (const std::optional<DepartureReason> reason = call.FindEviction(admission_.participant);
      reason && reason != DepartureReason::kMoved) {
    Evict(*reason);
    return kOk;
  }
  std::string answer_sdp = std::move(offer.offer.answer_sdp);
  if (Status status = EnterCall(CreateSession(join, std::move(offer.offer), call), join, offer.track_indexes);
      !status) {
    media_connection_.reset();
    return status;
  }
  RenewTokenExpiry();
  SendJoined(std::move(answer_sdp), access != nullptr ? *access : session_->GetAccess());
  if (!session_->IsHandoverPending()) join_timer_.Stop();
  if (join.resume) {
    RecordStandbyLoss();
    AdvancePositions(join.resume->positions);
    // Until `positions` or `commit` shows that the client has left its previous connection.
    session_->GetEgress().SetMinReplayTime(Timestamp::max());
  }
  session_->Start();
  session_->GetEgress().SetView(join.view);
  context.counters.Increment(join.resume ? "edge_resumes" : "edge_joins");
  spdlog::debug("participant joined call_id={} participant_id={} generation={}", admission_.call_id,
                ToInteger(admission_.participant.id), admission_.participant.generation);
  return kOk;
}

void ClientConnection::SendJoined(std::string answer_sdp, ParticipantAccess access) {
  const EdgeContext& context = host_.context;
  const ResumeInfo resume = CreateResumeInfo();
  standbys_ = resume.standbys;
  token_key_version_ = host_.token_key.GetVersion();
  observer_->HandleJoined({admission_, std::move(answer_sdp), resume,
                           CreateIceServers(host_.turn, std::to_string(ToInteger(admission_.participant.id)),
                                            context.scheduler.GetWallTime()),
                           std::move(access)});
}

ParticipantSession::Callbacks ClientConnection::CreateSessionCallbacks() {
  const auto handle_superseded = [this] {
    if (deferred_eviction_) return;
    CloseWithError(
        {ErrorCode::kConflict,
         "the participant has left the call, or another connection of it or of its identity has joined"});
  };
  const auto handle_eviction = [this](DepartureReason reason) {
    reason == DepartureReason::kMoved ? MoveSession() : Evict(reason);
  };
  return {handle_superseded, handle_eviction, std::bind_front(&ClientConnection::HandleTurn, this),
          [this] { RefreshResumeInfo(false); }, [this] { SendSwitchState(); }};
}

std::unique_ptr<ParticipantSession> ClientConnection::CreateSession(const JoinRequest& join,
                                                                    AnsweredOffer offer, EdgeCall& call) {
  offer.session.exchanges_close_alerts = !join.has_signalling_connection;
  auto owned_session = std::make_unique<ParticipantSession>(host_.context, call, admission_.participant,
                                                            *observer_, CreateSessionCallbacks());
  // The callbacks hold the session's address, so that a frame causes no cache miss on this object.
  ParticipantSession* session = owned_session.get();
  media_connection_ = host_.transport.CreateConnection(
      std::move(offer),
      {.on_connected = [session] { session->HandleConnected(); },
       .on_closed =
           [this](const Error& cause) {
             cause.code == ErrorCode::kUnavailable ? Leave() : CloseWithError(cause);
           },
       .on_frame = [session](const ReceivedFrame& received) { session->HandleFrame(received); },
       .on_keyframe_needed = std::bind_front(&ParticipantSession::HandleKeyframeNeeded, session),
       .on_keyframe_requested = [session](int track_index,
                                          int) { session->HandleKeyframeRequest(track_index); },
       .on_estimate_changed = [session](DataRate) { session->HandleEstimateChange(); }});
  return owned_session;
}

Status ClientConnection::EnterCall(std::unique_ptr<ParticipantSession> session, const JoinRequest& join,
                                   std::span<const int> track_indexes) {
  StandbyGroups::Member member =
      host_.standby_groups.AddMember(admission_.call_id, host_.get_call(admission_.call_id).CountMembers());
  standby_group_ = std::move(member.group_key);
  standby_group_registration_ = std::move(member.registration);
  if (Status status = session->EnterCall(*media_connection_, join.resume && join.resume->is_handover);
      !status)
    return status;
  session_ = std::move(session);
  session_->GetEgress().ObserveCompositeTime(std::bind_front(&ClientConnection::HandleCompositeTime, this));
  for (size_t index = 0; index < track_indexes.size(); ++index) {
    const SourceDeclaration& source = join.sources[index];
    const int track_index = track_indexes[index];
    if (source.kind == SourceKind::kMicrophone) {
      session_->AddMicrophone(track_index, source.is_enabled);
      continue;
    }
    const Codec codec = media_connection_->GetParameters().tracks[track_index].formats.front().codec;
    VideoIngress& ingress =
        session_->AddVideoSource(track_index, source.kind, codec, source.formats, source.is_enabled);
    if (source.is_measured) ingress.MeasureFormats();
  }
  return kOk;
}

void ClientConnection::ReportPositions(const SourcePositions& positions) {
  session_->GetEgress().HandlePreviousConnectionEnd();
  AdvancePositions(positions);
  session_->GetEgress().SetMinReplayTime(host_.context.scheduler.GetNow());
}

void ClientConnection::CommitHandover(const SwitchState& state) {
  join_timer_.Stop();
  session_->CommitHandover(state);
  RecordStandbyLoss();
  session_->GetEgress().SetMinReplayTime(host_.context.scheduler.GetNow());
}

void ClientConnection::FetchPreview(const std::string& token,
                                    std::function<void(const Result<CallPreview>&)> callback) {
  FetchCallPreview(host_.context, token, host_.token_key, guard_.Bind(std::move(callback)));
}

Status ClientConnection::SetSourceEnabled(SourceKind kind, bool is_enabled, TimeDelta message_age) {
  if (Status status = is_enabled ? session_->CheckPublishPermission(kind) : kOk; !status) return status;
  return session_->SetSourceEnabled(kind, is_enabled, message_age);
}

void ClientConnection::SetRecording(bool is_enabled, const std::function<void(const Status&)>& callback) {
  if (admission_.can_record) return session_->SetRecording(is_enabled, callback);
  callback(Error{ErrorCode::kPermissionDenied, R"(the join token lacks the claim "can_record": true)"});
}

void ClientConnection::Moderate(const ModeratorRequest& request, const ModeratorCallback& callback) {
  ++moderator_request_count_;
  session_->Moderate(request, guard_.Bind([this, callback](const Result<std::string>& result) {
    callback(result);
    if (--moderator_request_count_ == 0 && deferred_eviction_ && !IsClosing()) Evict(*deferred_eviction_);
  }));
}

void ClientConnection::AdvancePositions(const SourcePositions& positions) {
  session_->GetEgress().AdvancePositions(
      LimitPositions(positions, admission_, host_.context.scheduler.GetWallTime()));
}

void ClientConnection::HandleCompositeTime(CaptureTime capture_time) {
  if (!RaiseCompositeTimeLimit(admission_, capture_time, host_.context.scheduler.GetWallTime())) return;
  RefreshResumeToken();
}

void ClientConnection::HandleTurn(WallTime turn_time) {
  if (turn_time <= admission_.participant.turn_time) return;
  admission_.participant.turn_time = turn_time;
  RefreshResumeToken();
}

void ClientConnection::Leave(std::optional<TimeDelta> leave_age) {
  if (session_) session_->MarkAsLeft(leave_age);
  Close();
}

void ClientConnection::CloseWithError(const Error& error) {
  if (IsClosing()) return;
  observer_->HandleFailure(error);
  Close();
}

void ClientConnection::Evict(DepartureReason reason) {
  // The client still has its previous connection, or resumes. Either follows the move.
  if (reason == DepartureReason::kMoved)
    return CloseWithError({ErrorCode::kUnavailable, "the participant is being moved to another call"});
  // The evicted session passes nothing meanwhile.
  if (moderator_request_count_ > 0) return static_cast<void>(deferred_eviction_ = reason);
  observer_->HandleEviction(reason);
  Close();
}

void ClientConnection::Close() {
  pending_join_ = {};
  move_follower_.reset();
  if (session_) session_->MarkInputEnd();
  // On a slow node, the end of the signalling connection overtakes the speech in the media socket's queue.
  const TimeDelta queue_delay = is_moving_ && session_ ? session_->GetAudioQueueDelay() : 0us;
  const bool has_queued_speech = queue_delay > kMaxQueueDelay;
  const bool was_closing = IsClosing();
  close_timer_.StartNoLaterThan(host_.context.scheduler.GetNow() +
                                (has_queued_speech ? queue_delay + kQueueDrainMargin : 0us));
  if (!has_queued_speech || was_closing) return;
  // Its subscriptions would follow the senders that have moved, and ask each for another keyframe.
  session_->GetEgress().SetView({.layout = ViewLayout::kManual});
  load_registration_ = {};
  weight_ = 0;
}

}  // namespace ronde
