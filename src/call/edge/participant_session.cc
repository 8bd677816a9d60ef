#include "call/edge/participant_session.h"

#include <fmt/format.h>

namespace ronde {
namespace {

constexpr TimeDelta kRosterTimeout = 1s;
// Stopping a recording takes up to 10 s if its writer has failed.
constexpr TimeDelta kRecordingTimeout = 15s;
constexpr size_t kMaxWaitingRequestCount = 200;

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

}  // namespace

ParticipantSession::ParticipantSession(const EdgeContext& context, EdgeCall& call, Participant participant,
                                       ClientSender send_to_client, std::function<void(const Error&)> close,
                                       std::function<void(DepartureReason)> evict)
    : context_(context),
      call_(call),
      participant_(std::move(participant)),
      send_to_client_(std::move(send_to_client)),
      close_(std::move(close)),
      evict_(std::move(evict)),
      muted_kinds_(call.GetMutedKinds(participant_)) {}

ParticipantSession::~ParticipantSession() {
  if (egress_) call_.RemoveMember(participant_, has_left_);
}

Result<std::string> ParticipantSession::AcceptOffer(const JoinMessage& join, WebRtcTransport& transport) {
  Result<AnsweredOffer> offer = transport.AnswerOffer(join.sdp, join.has_video_orientation);
  if (!offer) return offer.GetError();
  std::vector<int> track_indexes;
  for (const SourceDeclaration& declaration : join.sources) {
    const Result<int> track_index = PrepareSourceTrack(declaration, offer->session.rtp_parameters);
    if (!track_index) return track_index.GetError();
    track_indexes.push_back(*track_index);
  }
  std::string answer_sdp = std::move(offer->answer_sdp);
  connection_ = transport.CreateConnection(
      *std::move(offer),
      {.on_connected = [this] { HandleConnected(); },
       .on_closed = close_,
       .on_frame = [this](const ReceivedFrame& received) { HandleFrame(received); },
       .on_keyframe_needed = std::bind_front(&ParticipantSession::HandleKeyframeNeeded, this),
       .on_keyframe_requested = [this](int track_index, int) { egress_->HandleKeyframeRequest(track_index); },
       .on_estimate_changed = [this](DataRate) { egress_->HandleEstimateChange(); }});
  is_handover_pending_ = join.resume && join.resume->is_handover;
  if (!call_.AddMember(participant_, *this, is_handover_pending_)) {
    return Error{ErrorCode::kConflict,
                 fmt::format("generation={} of the participant was already used", participant_.generation)};
  }
  for (size_t index = 0; index < track_indexes.size(); ++index)
    AddSource(join.sources[index], track_indexes[index]);
  egress_ = std::make_unique<VideoEgress>(context_, call_, participant_.id, *connection_, send_to_client_);
  if (is_handover_pending_) egress_->DisablePrefetch();
  AnnounceSources();
  return answer_sdp;
}

void ParticipantSession::StartReceiving(const JoinMessage& join) {
  if (!muted_kinds_.empty()) send_to_client_(FormatMuted(muted_kinds_));
  needs_muted_message_ = join.resume && muted_kinds_.empty();
  ConfirmAdmission();
  if (join.needs_participant_list && !call_.GetParticipantsMessage().empty())
    send_to_client_(call_.GetParticipantsMessage());
  if (!call_.GetCallMessage().empty()) send_to_client_(call_.GetCallMessage());
  egress_->SetView(join.view);
}

void ParticipantSession::AddSource(const SourceDeclaration& declaration, int track_index) {
  Source& source = sources_by_track_[track_index] = {declaration.kind, declaration.is_enabled};
  if (declaration.kind == SourceKind::kMicrophone) {
    source.audio_ingress = std::make_unique<AudioIngress>(
        connection_->GetParameters().tracks[track_index].extension_ids.audio_level != 0, context_.scheduler,
        context_.counters, std::bind_front(&CallAudio::PublishPacket, &call_.GetAudio()));
    return;
  }
  VideoSource video{{participant_.id, declaration.kind},
                    connection_->GetParameters().tracks[track_index].formats.front().codec,
                    participant_.edge_node,
                    participant_.generation};
  for (const VideoFormat& format : declaration.formats) video.layers.push_back({format});
  source.ingress = std::make_unique<VideoIngress>(context_, std::move(video), *connection_, track_index,
                                                  send_to_client_, [this] { AnnounceSources(); });
  if (declaration.is_measured) source.ingress->MeasureFormats();
}

void ParticipantSession::AnnounceSources() {
  participant_.has_microphone = false;
  participant_.sources.clear();
  for (const auto& [track_index, source] : sources_by_track_) {
    if (!IsPublished(source)) continue;
    if (source.ingress) {
      participant_.sources.push_back(source.ingress->GetSource());
    } else {
      participant_.has_microphone = true;
    }
  }
  call_.UpdateMember(participant_);
}

Status ParticipantSession::SetSourceEnabled(SourceKind kind, bool is_enabled) {
  for (auto& [track_index, source] : sources_by_track_) {
    if (source.kind != kind) continue;
    source.is_enabled = is_enabled;
    AnnounceSources();
    return kOk;
  }
  return Error{ErrorCode::kNotFound,
               fmt::format("the join message declared no source with kind={}", GetName(kind))};
}

void ParticipantSession::RunWhenAdmitted(uint32_t request_id, std::function<void()> request) {
  if (!call_.GetCallMessage().empty()) return request();
  if (waiting_requests_.size() < kMaxWaitingRequestCount)
    return waiting_requests_.push_back(std::move(request));
  send_to_client_(FormatResponse(
      request_id, Error{ErrorCode::kUnavailable, "the call's controller has not answered yet"}));
}

void ParticipantSession::SendMessage(std::string message) {
  send_to_client_(std::move(message));
  ConfirmAdmission();
}

void ParticipantSession::ConfirmAdmission() {
  if (call_.GetCallMessage().empty()) return;
  if (std::exchange(needs_muted_message_, false)) send_to_client_(FormatMuted(muted_kinds_));
  for (const auto& request : std::exchange(waiting_requests_, {})) request();
}

void ParticipantSession::SendRosterPage(const RosterMessage& request) {
  RunWhenAdmitted(request.request_id, [this, request] {
    context_.messenger.Call(call_.GetControllerLink().GetControllerId(),
                            RosterRequest{call_.GetCallId(), request.offset}, kRosterTimeout,
                            guard_.Bind([this, request](const Result<RosterPage>& page) {
                              send_to_client_(page ? FormatRoster(request.request_id, request.offset, *page)
                                                   : FormatResponse(request.request_id, page.GetError()));
                            }));
  });
}

void ParticipantSession::PublishData(const PublishDataMessage& request) {
  RunWhenAdmitted(request.request_id, [this, request = request]() mutable {
    request.data.sender_id = participant_.id;
    request.data.sender_identity = participant_.identity;
    request.data.sender_name = participant_.name;
    call_.PublishData(std::move(request.data), CreateResponder(request.request_id));
  });
}

void ParticipantSession::SetRecording(const RecordingMessage& request) {
  RunWhenAdmitted(request.request_id, [this, request] {
    context_.messenger.Call(call_.GetControllerLink().GetControllerId(),
                            SetRecordingRequest{call_.GetCallId(), request.is_enabled}, kRecordingTimeout,
                            CreateResponder(request.request_id));
  });
}

std::function<void(Status)> ParticipantSession::CreateResponder(uint32_t request_id) {
  return guard_.Bind(
      [this, request_id](const Status& status) { send_to_client_(FormatResponse(request_id, status)); });
}

void ParticipantSession::HandleSuperseded() {
  has_left_ = true;
  close_({ErrorCode::kConflict, "a newer connection of this participant or identity has joined the call"});
}

void ParticipantSession::HandleSettingsChange() {
  const std::set<SourceKind> muted_kinds = call_.GetMutedKinds(participant_);
  if (std::exchange(muted_kinds_, muted_kinds) == muted_kinds) return;
  AnnounceSources();
  send_to_client_(FormatMuted(muted_kinds_));
}

void ParticipantSession::CommitHandover() {
  if (!std::exchange(is_handover_pending_, false)) return;
  context_.counters.Increment("edge_handovers");
  if (connection_->IsConnected()) StartIngress();
  egress_->SetMinReplayTime(context_.scheduler.GetNow());
  call_.CommitHandover(participant_);
}

void ParticipantSession::StartIngress() {
  for (const auto& [track_index, source] : sources_by_track_) {
    if (source.ingress) source.ingress->HandleConnected();
  }
}

void ParticipantSession::HandleConnected() {
  if (!is_handover_pending_) StartIngress();
  audio_listener_ = call_.GetAudio().AddListener(participant_.id, *connection_);
  egress_->HandleConnected();
}

void ParticipantSession::HandleFrame(const ReceivedFrame& received) {
  const auto entry = sources_by_track_.find(received.track_index);
  if (entry == sources_by_track_.end() || !IsPublished(entry->second)) return;
  if (is_handover_pending_) {
    if (entry->second.ingress)
      entry->second.ingress->HandleUnpublishedFrame(received.layer_index, *received.frame);
    return;
  }
  if (!frame_limiter_.AdmitFrame(received.frame->payload.size(), context_.scheduler.GetNow()))
    return context_.counters.Increment("edge_rate_limited_frames");
  received.frame->participant_id = participant_.id;
  received.frame->position.generation = participant_.generation;
  received.frame->epoch = Epoch{participant_.generation};
  if (entry->second.ingress) {
    entry->second.ingress->HandleFrame(received.layer_index, received.frame, received.arrival_time,
                                       received.initial_delay);
  } else {
    entry->second.audio_ingress->AddPacket(received.frame);
  }
}

void ParticipantSession::HandleKeyframeNeeded(int track_index, int layer_index) {
  const auto entry = sources_by_track_.find(track_index);
  if (entry != sources_by_track_.end() && entry->second.ingress)
    entry->second.ingress->RequestKeyframe(layer_index);
}

}  // namespace ronde
