#include "pipeline/encoding/rendition_host.h"

#include <spdlog/spdlog.h>

#include "pipeline/encoding/compositor.h"
#include "pipeline/encoding/placement_nodes.h"
#include "pipeline/encoding/preemption_message.h"
#include "pipeline/encoding/request_validation.h"
#include "pipeline/encoding/transcoder.h"

namespace ronde {
namespace {

constexpr TimeDelta kIdleCheckInterval = 1s;
// A controller with authority refreshes a rendition each second.
constexpr TimeDelta kPresenceRequestDelay = 3s;
// A controller has one request in flight, and a call has more than one controller only for a moment.
constexpr size_t kMaxWaitingRequests = 16;
// Covers the keyframes of rate-limited senders. A source that has none by then is frozen anyway.
constexpr TimeDelta kInputTimeout = 2s;
constexpr TimeDelta kInputPollInterval = 50ms;
// Includes the wait for `GetEarliestHandoverTime`.
constexpr TimeDelta kReleaseTimeout = 800ms;
// The SDK tries to resume for 120 s. A longer time holds a slot for longer.
constexpr TimeDelta kMaxSuspensionDuration = 125s;
// For this long, a slot that a failover took without a recording is provisional. A recording whose senders
// were on the failed node asks for its slot only once they have resumed.
constexpr TimeDelta kProvisionalSlotDuration = 10s;

bool IsOutsideReserve(const Membership& membership, const StartRenditionRequest& request) {
  if (request.admission_class == AdmissionClass::kFailover || request.predecessor) return true;
  return std::ranges::any_of(ListAdmittingNodes(request.admission_class, ListPlacementNodes(membership, {})),
                             [&](const PlacementNode& node) {
                               return request.is_pinned || node.id == membership.GetSelf().identity.id;
                             });
}

}  // namespace

struct RenditionHost::Rendition {
  void ApplyRequest() {
    if (producer) producer->SetContent(request);
    if (!IsRunning()) return;
    output->SetRecording(request.recording_id, request.keeps_writer);
    output->MarkRecordingActivity(last_use_time);
  }
  bool IsRunning() const { return output && output->IsWriting(); }
  bool IsProvisional(Timestamp now) const {
    return now < provisional_end_time && !request.recording_id &&
           !(output && output->GetSuspendedRecording());
  }
  StartRenditionResponse GetResponse() const { return {StartOutcome::kStarted, output->GetLocation()}; }

  // The newest request.
  StartRenditionRequest request;
  NodeIdentity requester;
  Timestamp last_use_time;
  Timestamp provisional_end_time = Timestamp::min();
  // Set while the rendition exists only for its suspended writer.
  std::optional<std::string> stop_reason;

  // Until the ownership is acquired.
  Registration acquisition;
  std::vector<Responder> responders;

  CallbackGuard handover_guard;
  std::optional<NodeId> predecessor_node;
  bool continues_predecessor = false;

  // From then on, or from the start of a handover.
  std::unique_ptr<RenditionOutput> output;
  std::unique_ptr<PictureProducer> producer;
};

RenditionHost::RenditionHost(RenditionEnvironment environment, Messenger& messenger,
                             MetadataStore& metadata_store)
    : environment_(std::move(environment)),
      messenger_(messenger),
      ownership_registry_(environment_.scheduler, metadata_store, environment_.membership,
                          [this](const RenditionId& id) { return renditions_.contains(id); }),
      ownership_sweeper_(environment_.scheduler, metadata_store, environment_.membership,
                         environment_.counters),
      idle_timer_(environment_.scheduler, [this] { StopIdleRenditions(); }),
      start_handler_(messenger.RegisterRequestHandler<StartRenditionRequest>(
          std::bind_front(&RenditionHost::HandleStartRequest, this))),
      resume_handler_(messenger.RegisterRequestHandler<ResumeRecordingRequest>(
          std::bind_front(&RenditionHost::HandleResumeRequest, this))),
      stop_handler_(messenger.RegisterRequestHandler<StopRenditionRequest>(
          [this](const NodeIdentity& sender, const StopRenditionRequest& request, const auto& responder) {
            responder(HandleStopRequest(sender, request));
          })),
      release_handler_(messenger.RegisterRequestHandler<ReleaseRenditionRequest>(
          std::bind_front(&RenditionHost::ScheduleRelease, this))),
      hide_tile_handler_(messenger.RegisterHandler<HideFrozenTileMessage>(
          [this](const NodeIdentity&, const HideFrozenTileMessage& message) { HideFrozenTile(message); })) {
  idle_timer_.StartPeriodic(kIdleCheckInterval);
}

RenditionHost::~RenditionHost() = default;

std::vector<HostedRendition> RenditionHost::ListRenditions() const {
  std::vector<HostedRendition> renditions;
  for (const auto& [id, rendition] : renditions_) {
    if (rendition->IsRunning()) {
      const RenditionOutput* output = rendition->output.get();
      renditions.push_back({id.call_id, id.key, output->GetLocation().epoch, output->GetRecordingId(),
                            rendition->request.tiles.size()});
    }
  }
  return renditions;
}

void RenditionHost::HandleStartRequest(const NodeIdentity& sender, StartRenditionRequest request,
                                       Responder responder) {
  if (const Status status = ValidateStartRequest(request); !status) return responder(status.GetError());
  const RenditionId id{request.call_id, request.key};
  if (const Status status = CheckController(sender, id, request.view_version); !status)
    return responder(status.GetError());
  if (const auto entry = renditions_.find(id);
      entry != renditions_.end() && entry->second->stop_reason &&
      !entry->second->output->KeepsSuspendedWriter(request.recording_id, request.keeps_writer))
    FinishSuspendedWriter(id);
  const bool is_new = !renditions_.contains(id);
  if (is_new) {
    if (const std::optional<StartOutcome> refusal = AdmitRendition(id, request)) {
      return responder(StartRenditionResponse{.outcome = *refusal});
    }
  }
  Rendition& rendition = *renditions_.at(id);
  rendition.last_use_time = environment_.scheduler.GetNow();
  rendition.stop_reason.reset();
  if (sender != rendition.requester || request.version >= rendition.request.version) {
    rendition.requester = sender;
    rendition.request = std::move(request);
  }
  if (is_new && rendition.request.predecessor) {
    rendition.predecessor_node = rendition.request.predecessor->origin.id;
    CreateProducer(id);
    rendition.ApplyRequest();
    ContinueHandover(id, *rendition.request.predecessor, rendition.last_use_time + kInputTimeout);
  } else if (is_new && rendition.request.failed_location) {
    rendition.acquisition = ownership_registry_.ReplaceFailedOwner(
        id, rendition.request.generation_offset, *rendition.request.failed_location,
        std::bind_front(&RenditionHost::CompleteStart, this, id));
  } else if (is_new) {
    AcquireOwnership(id, rendition.request.stopped_epoch);
  } else {
    rendition.ApplyRequest();
  }
  if (rendition.IsRunning()) {
    responder(rendition.GetResponse());
  } else if (rendition.responders.size() < kMaxWaitingRequests) {
    rendition.responders.push_back(std::move(responder));
  } else {
    responder(Error{ErrorCode::kResourceExhausted,
                    fmt::format("call_id={} key={} is starting and has request_count={} waiting", id.call_id,
                                id.key.ToString(), kMaxWaitingRequests)});
  }
}

void RenditionHost::HandleResumeRequest(const NodeIdentity& sender, ResumeRecordingRequest resume,
                                        Responder responder) {
  const StartRenditionRequest& request = resume.request;
  if (const Status status = ValidateStartRequest(request); !status) return responder(status.GetError());
  const auto entry = renditions_.find({request.call_id, request.key});
  if (request.recording_id && entry != renditions_.end() && entry->second->IsRunning()) {
    const RenditionOutput& output = *entry->second->output;
    if (output.GetRecordingId() == request.recording_id ||
        output.KeepsSuspendedWriter(request.recording_id, request.keeps_writer))
      return HandleStartRequest(sender, std::move(resume.request), std::move(responder));
  }
  responder(
      Error{ErrorCode::kNotFound, fmt::format("call_id={} has no writer on this node", request.call_id)});
}

Status RenditionHost::HandleStopRequest(const NodeIdentity& sender, const StopRenditionRequest& request) {
  if (Status status = ValidateRenditionId(request.call_id, request.key); !status) return status;
  const RenditionId id{request.call_id, request.key};
  if (Status status = CheckController(sender, id, request.view_version); !status) return status;
  if (renditions_.contains(id))
    request.keeps_writer ? SuspendRendition(id, "requested") : StopRendition(id, "requested");
  return kOk;
}

void RenditionHost::ScheduleRelease(const NodeIdentity& sender, const ReleaseRenditionRequest& request,
                                    const Messenger::ResponseCallback<ReleaseRenditionRequest>& responder) {
  const auto entry = renditions_.find({request.call_id, request.key});
  if (entry == renditions_.end() || !entry->second->IsRunning() ||
      entry->second->output->GetEarliestHandoverTime() <= environment_.scheduler.GetNow())
    return HandleReleaseRequest(sender, request, responder);
  environment_.scheduler.ScheduleTask(
      entry->second->output->GetEarliestHandoverTime(),
      guard_.Bind([=, this] { HandleReleaseRequest(sender, request, responder); }));
}

void RenditionHost::HandleReleaseRequest(
    const NodeIdentity& sender, const ReleaseRenditionRequest& request,
    const Messenger::ResponseCallback<ReleaseRenditionRequest>& responder) {
  if (const Status status = CheckSender(sender); !status) return responder(status.GetError());
  const RenditionId id{request.call_id, request.key};
  const auto entry = renditions_.find(id);
  // The write that is unanswered may be the one that created `request.epoch`.
  if (entry != renditions_.end() && !entry->second->IsRunning())
    return responder(Error{ErrorCode::kConflict,
                           fmt::format("call_id={} key={} is starting", id.call_id, id.key.ToString())});
  if (entry == renditions_.end() || entry->second->output->GetLocation().epoch != request.epoch)
    return responder(std::optional<ProducerProgress>());
  std::optional<ProducerProgress> progress;
  if (const std::optional<FramePosition> position = entry->second->output->GetLastPosition())
    progress = {*position, entry->second->producer->GetTilePositions(),
                entry->second->output->GetRecordingOffset()};
  RemoveRendition(id, StartRenditionResponse{.outcome = StartOutcome::kNoSlot});
  environment_.counters.Increment("encoding_handovers");
  responder(progress);
  ownership_registry_.ReleaseOwnership(id);
}

void RenditionHost::HideFrozenTile(const HideFrozenTileMessage& message) {
  const auto entry = renditions_.find({message.call_id, message.key});
  if (entry == renditions_.end()) return;
  if (auto* compositor = dynamic_cast<Compositor*>(entry->second->producer.get()))
    compositor->HideFrozenTile(message.source, message.capture_time);
}

void RenditionHost::RemoveTiles(const CallId& call_id, const TileFilter& is_forbidden) {
  for (const auto& [id, rendition] : renditions_) {
    if (id.call_id != call_id || !id.key.IsComposite()) continue;
    StartRenditionRequest& request = rendition->request;
    const auto is_removed = [&](ParticipantId participant_id, std::optional<SourceKind> kind = {}) {
      const auto owner = request.overlay.owners.find(participant_id);
      return owner != request.overlay.owners.end() && is_forbidden(participant_id, owner->second, kind);
    };
    size_t removed_count = std::erase_if(request.overlay.name_tiles, is_removed);
    removed_count += std::erase_if(request.tiles, [&](const VideoSource& tile) {
      return is_removed(tile.id.participant_id, tile.id.kind);
    });
    if (removed_count > 0 && rendition->producer) rendition->producer->SetContent(request);
  }
}

// A controller that resumes after a pause must not undo the work of its successor.
Status RenditionHost::CheckSender(const NodeIdentity& sender) const {
  if (!environment_.membership.IsRevoked(sender)) return kOk;
  return Error{ErrorCode::kStaleEpoch, fmt::format("requester node_id={} incarnation={} is revoked",
                                                   ToInteger(sender.id), ToInteger(sender.incarnation))};
}

// This node's own view may be older than that of the last requester.
Status RenditionHost::CheckController(const NodeIdentity& sender, const RenditionId& id,
                                      ViewVersion view_version) const {
  if (Status status = CheckSender(sender); !status) return status;
  const auto entry = renditions_.find(id);
  const bool has_newer_requester = entry != renditions_.end() && entry->second->requester != sender &&
                                   entry->second->request.view_version > view_version;
  if (!has_newer_requester && !environment_.membership.IsSuperseded(sender, id.call_id, view_version))
    return kOk;
  environment_.counters.Increment("encoding_superseded_requests");
  return Error{ErrorCode::kStaleEpoch, fmt::format("node_id={} is no longer the controller of call_id={}",
                                                   ToInteger(sender.id), id.call_id)};
}

std::optional<StartOutcome> RenditionHost::AdmitRendition(const RenditionId& id,
                                                          const StartRenditionRequest& request) {
  Membership& membership = environment_.membership;
  if (!membership.HasLease() || !membership.IsControlPlaneReachable()) {
    return StartOutcome::kControlPlaneUnavailable;
  }
  const bool is_full = GetUsedSlotCount() >= membership.GetSelf().encoder_slots ||
                       !environment_.has_room_for_rendition(GetUsedSlotCount());
  if (!IsOutsideReserve(membership, request) ||
      membership.IsUnschedulable(membership.GetSelf().identity.id) ||
      (is_full && !(request.may_preempt && PreemptRendition()))) {
    environment_.counters.Increment("encoding_starts_without_slot");
    // A write that timed out may have made this node the owner, which would keep other nodes from starting.
    ownership_registry_.ReleaseUncertainOwnership(id);
    return StartOutcome::kNoSlot;
  }
  environment_.on_rendition_admitted(renditions_.size());
  Rendition& rendition = *renditions_.emplace(id, std::make_unique<Rendition>()).first->second;
  if (request.admission_class == AdmissionClass::kFailover && !request.predecessor && !request.recording_id)
    rendition.provisional_end_time = environment_.scheduler.GetNow() + kProvisionalSlotDuration;
  PublishSlotCounts();
  return std::nullopt;
}

bool RenditionHost::PreemptRendition() {
  const Timestamp now = environment_.scheduler.GetNow();
  const auto victim = std::ranges::max_element(renditions_, {}, [&](const auto& entry) {
    return std::tuple(entry.second->IsProvisional(now), !entry.first.key.IsComposite(),
                      entry.second->provisional_end_time);
  });
  if (victim == renditions_.end() || !victim->second->IsProvisional(now)) return false;
  environment_.counters.Increment("encoding_preemptions");
  const RenditionId id = victim->first;
  const NodeId controller_id = victim->second->requester.id;
  StopRendition(id, "preempted");
  messenger_.Send(controller_id, RenditionPreemptedMessage{id.call_id, id.key});
  return true;
}

void RenditionHost::PublishSlotCounts() {
  const auto provisional_count = std::ranges::count_if(renditions_, [this](const auto& entry) {
    return entry.second->IsProvisional(environment_.scheduler.GetNow());
  });
  environment_.membership.SetLocalSlotsUsed(GetUsedSlotCount(), static_cast<int>(provisional_count));
}

void RenditionHost::CreateProducer(const RenditionId& id) {
  Rendition& rendition = *renditions_.at(id);
  rendition.output = std::make_unique<RenditionOutput>(environment_, id.call_id, id.key);
  if (id.key.IsComposite()) {
    rendition.producer = std::make_unique<Compositor>(environment_, messenger_, *rendition.output);
  } else {
    rendition.producer = std::make_unique<Transcoder>(environment_, *rendition.output);
  }
}

void RenditionHost::ContinueHandover(const RenditionId& id, const StreamLocation& predecessor,
                                     Timestamp deadline) {
  Rendition& rendition = *renditions_.at(id);
  if (environment_.membership.IsRevoked(predecessor.origin)) return AcquireOwnership(id, Epoch{});
  const Timestamp now = environment_.scheduler.GetNow();
  if (now < deadline && !rendition.producer->HasAllInputs()) {
    environment_.scheduler.ScheduleTask(now + kInputPollInterval, rendition.handover_guard.Bind([=, this] {
      ContinueHandover(id, predecessor, deadline);
    }));
    return;
  }
  // A running rendition must not stop for a successor that cannot acquire it.
  ownership_registry_.ProbeStore(
      id, rendition.handover_guard.Bind([this, id, predecessor](const Status& status) {
        status ? RequestRelease(id, predecessor) : CompleteStart(id, status.GetError());
      }));
}

void RenditionHost::RequestRelease(const RenditionId& id, const StreamLocation& predecessor) {
  Rendition& rendition = *renditions_.at(id);
  // After an error, the compare-and-swap shows whether the predecessor has released the key.
  messenger_.Call(
      predecessor.origin.id, ReleaseRenditionRequest{id.call_id, id.key, predecessor.epoch}, kReleaseTimeout,
      rendition.handover_guard.Bind(
          [this, id, epoch = predecessor.epoch](const Result<std::optional<ProducerProgress>>& progress) {
            if (progress && *progress) {
              renditions_.at(id)->producer->ContinueAfter(**progress);
              renditions_.at(id)->continues_predecessor = true;
            }
            AcquireOwnership(id, progress ? epoch : Epoch{});
          }));
}

void RenditionHost::AcquireOwnership(const RenditionId& id, Epoch stopped_epoch) {
  renditions_.at(id)->acquisition =
      ownership_registry_.AcquireOwnership(id, renditions_.at(id)->request.generation_offset, stopped_epoch,
                                           std::bind_front(&RenditionHost::CompleteStart, this, id));
}

void RenditionHost::CompleteStart(const RenditionId& id, const Result<Ownership>& ownership) {
  if (!ownership) {
    spdlog::warn("rendition not started call_id={} key={}: {}", id.call_id, id.key.ToString(),
                 ownership.GetError().message);
    RemoveRendition(id, StartRenditionResponse{.outcome = StartOutcome::kControlPlaneUnavailable});
    return ownership_registry_.ReleaseOwnership(id);
  }
  if (ownership->owner != environment_.membership.GetSelf().identity) {
    const StreamLocation location{id.key.GetStreamId(id.call_id), ownership->owner, ownership->epoch};
    return RemoveRendition(id, StartRenditionResponse{StartOutcome::kOwnedElsewhere, location});
  }
  Rendition& rendition = *renditions_.at(id);
  // Without the predecessor's progress, frames that a handover has collected may be older than those it
  // showed.
  if (id.key.IsComposite() && !rendition.continues_predecessor) rendition.producer.reset();
  if (!rendition.producer) CreateProducer(id);
  rendition.output->StartWriting(ownership->epoch, rendition.request.head_id);
  rendition.ApplyRequest();
  // The requester may no longer be the call's controller, and its successor asks only once a second.
  if (rendition.predecessor_node)
    environment_.router.RedirectSubscribers(*rendition.predecessor_node, rendition.output->GetLocation());
  environment_.counters.Increment(rendition.request.admission_class == AdmissionClass::kFailover
                                      ? "encoding_failover_starts"
                                      : "encoding_new_starts");
  for (const Responder& responder : std::exchange(rendition.responders, {}))
    responder(rendition.GetResponse());
}

void RenditionHost::RemoveRendition(const RenditionId& id, const Result<StartRenditionResponse>& response) {
  const auto entry = renditions_.extract(id);
  if (entry.mapped()->output) entry.mapped()->output->SetRecording(std::nullopt);
  PublishSlotCounts();
  for (const Responder& responder : entry.mapped()->responders) responder(response);
}

void RenditionHost::StopRendition(const RenditionId& id, std::string_view reason) {
  const std::string description =
      fmt::format("rendition stopped call_id={} key={} reason={}", id.call_id, id.key.ToString(), reason);
  spdlog::info("{}", description);
  RemoveRendition(id, Error{ErrorCode::kConflict, description});
  ownership_registry_.ReleaseOwnership(id);
}

void RenditionHost::SuspendRendition(const RenditionId& id, std::string_view reason) {
  Rendition& rendition = *renditions_.at(id);
  if (!rendition.IsRunning() ||
      (!rendition.output->GetRecordingId() && !rendition.output->GetSuspendedRecording()))
    return StopRendition(id, reason);
  rendition.stop_reason = reason;
  rendition.request = {.call_id = id.call_id,
                       .key = id.key,
                       .version = rendition.request.version,
                       .view_version = rendition.request.view_version,
                       .keeps_writer = true};
  rendition.ApplyRequest();
  rendition.output->ClearCache();
  CheckSuspendedWriter(id);
}

void RenditionHost::CheckSuspendedWriter(const RenditionId& id) {
  const auto handle_probe = [this, id](const Status& status) {
    const auto entry = renditions_.find(id);
    if (entry == renditions_.end() || !entry->second->IsRunning()) return;
    const std::optional<SuspendedRecording>& recording = entry->second->output->GetSuspendedRecording();
    if (recording &&
        (status || environment_.scheduler.GetNow() - recording->suspension_time >= kMaxSuspensionDuration))
      FinishSuspendedWriter(id);
  };
  ownership_registry_.ProbeStore(id, guard_.Bind(handle_probe));
}

void RenditionHost::FinishSuspendedWriter(const RenditionId& id) {
  const Rendition& rendition = *renditions_.at(id);
  rendition.stop_reason ? StopRendition(id, *rendition.stop_reason)
                        : rendition.output->SetRecording(std::nullopt);
}

void RenditionHost::RequestPresence(const RenditionId& id, const Rendition& rendition) {
  const auto handle_response = [this, id](const Result<bool>& has_participants) {
    const auto entry = renditions_.find(id);
    if (has_participants && *has_participants && entry != renditions_.end())
      entry->second->last_use_time = environment_.scheduler.GetNow();
  };
  for (const StreamLocation& location : rendition.request.audio_locations) {
    messenger_.Call(location.origin.id,
                    RecordedPresenceRequest{id.call_id, *rendition.output->GetRecordingId()},
                    kIdleCheckInterval, guard_.Bind(handle_response));
  }
}

void RenditionHost::StopIdleRenditions() {
  const Timestamp now = environment_.scheduler.GetNow();
  std::vector<RenditionId> idle_ids;
  for (const auto& [id, rendition] : renditions_) {
    if (!rendition->IsRunning()) continue;
    if (rendition->output->GetSuspendedRecording()) CheckSuspendedWriter(id);
    if (rendition->stop_reason) continue;
    Timestamp& last_use_time = rendition->last_use_time;
    if (rendition->output->HasSubscribers()) last_use_time = now;
    if (rendition->output->GetRecordingId()) {
      last_use_time = std::max(last_use_time, rendition->producer->GetLastInputTime());
      if (now - last_use_time >= kPresenceRequestDelay) RequestPresence(id, *rendition);
    }
    if (now - last_use_time >= kIdleTimeout) idle_ids.push_back(id);
  }
  for (const RenditionId& id : idle_ids) StopRendition(id, "idle");
  PublishSlotCounts();
}

}  // namespace ronde
