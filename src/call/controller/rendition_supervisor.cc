#include "call/controller/rendition_supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "pipeline/encoding/ownership_record.h"
#include "pipeline/encoding/placement_nodes.h"

namespace ronde {
namespace {

constexpr TimeDelta kRefreshInterval = 1s;
// Longer than a metadata transaction.
constexpr TimeDelta kRequestTimeout = 1200ms;
// Longer than a successor waits for its inputs, its predecessor and a metadata transaction.
constexpr TimeDelta kHandoverTimeout = 4s;
// With the age of the load figures, this bounds the time until a freed slot serves a waiting request.
constexpr TimeDelta kRefusalRetryInterval = 400ms;
constexpr TimeDelta kErrorRetryInterval = 50ms;
// A recording asks for a successor once per refresh, and may lose its first choice to another recording.
constexpr TimeDelta kHandoverYieldDuration = 3 * kRefreshInterval;
// Bounds the requests of one placement when many controllers compete for the last slots.
constexpr size_t kMaxCandidates = 8;
// A rendition that would saturate any node must not visit all.
constexpr TimeDelta kMinRelocationInterval = 10s;
// Of the target's packet path.
constexpr double kMaxRelocationLoad = 0.85;

}  // namespace

RenditionSupervisor::RenditionSupervisor(const ControllerContext& context, const CallId& call_id,
                                         RenditionKey key, std::optional<StreamLocation> location,
                                         bool is_failover, std::function<void()> on_status_changed)
    : context_(context),
      call_id_(call_id),
      key_(key),
      on_status_changed_(std::move(on_status_changed)),
      location_(location),
      is_failover_(is_failover),
      timer_(context.scheduler, [this] { Advance(); }) {}

void RenditionSupervisor::SetSpecification(RenditionSpecification specification) {
  // The count changes with each join, and waits for the next refresh.
  if (specification_) specification_->overlay.omitted_count = specification.overlay.omitted_count;
  const bool has_changed = !specification_ || specification_->content != specification.content ||
                           specification_->overlay != specification.overlay ||
                           specification_->recording_id != specification.recording_id ||
                           specification_->audio_locations != specification.audio_locations;
  specification_ = std::move(specification);
  if (has_changed) ScheduleRefresh();
}

void RenditionSupervisor::ScheduleRefresh() {
  if (!specification_) return;
  has_unsent_changes_ = true;
  if (!awaited_node_ && !is_reading_owner_ && !refusal_) timer_.StartNoLaterThan(context_.scheduler.GetNow());
}

void RenditionSupervisor::HandleNodeRevoked(NodeIdentity node) {
  if (!specification_ || !location_ || location_->origin != node) return;
  if (is_reading_owner_ || (awaited_node_ && awaited_node_ != node.id)) return;
  guard_.CancelCallbacks();
  awaited_node_.reset();
  timer_.StartAfter({});
}

void RenditionSupervisor::Relocate(NodeIdentity node) {
  const Membership& membership = context_.membership;
  if (!specification_ || !location_ || location_->origin != node || successor_ ||
      !membership.HasAuthority() || context_.scheduler.GetNow() < next_relocation_time_)
    return;
  std::vector<PlacementNode> nodes = ListPlacementNodes(membership, specification_->content.tiles);
  std::erase_if(nodes, [&](const PlacementNode& other) {
    return other.id == node.id || other.is_saturated ||
           membership.GetLoad(other.id).GetShare() > kMaxRelocationLoad;
  });
  const std::vector<NodeId> candidates = RankCandidates(nodes);
  if (candidates.empty()) return;
  context_.counters.Increment("controller_rendition_relocations");
  successor_ = candidates.front();
  SendHandoverRequest();
}

void RenditionSupervisor::StopRendition(bool keeps_writer) {
  // Requests to one node arrive in order, so this also ends a start that is under way.
  const std::optional<NodeId> node_id = location_ && !awaited_node_ ? location_->origin.id : awaited_node_;
  for (const std::optional<NodeId>& host : {node_id, successor_}) {
    if (host) SendStopRequest(*host, keeps_writer);
  }
  // A resume can have succeeded without a response.
  if (resumed_node_ && resumed_node_ != node_id) SendStopRequest(*resumed_node_, keeps_writer);
}

void RenditionSupervisor::SendStopRequest(NodeId node_id, bool keeps_writer) {
  context_.messenger.Call(
      node_id, StopRenditionRequest{call_id_, key_, context_.membership.GetViewVersion(), keeps_writer},
      kRequestTimeout, [](const Status&) {});
}

std::optional<RenditionStatus> RenditionSupervisor::GetStatus() const {
  if (refusal_) return RenditionStatus{key_, std::nullopt, *refusal_, is_failover_ && has_run_};
  if (location_) return RenditionStatus{key_, location_};
  return std::nullopt;
}

void RenditionSupervisor::RequestResume() {
  const std::optional<NodeIdentity>& writer = specification_->suspended_writer;
  if (!writer || is_resuming_ || context_.membership.IsRevoked(*writer)) return;
  // With authority, an ordinary request updates a rendition whose location is known.
  if (location_ &&
      (location_->origin != writer || context_.membership.HasAuthority() || !has_unsent_changes_))
    return;
  resumed_node_ = writer->id;
  is_resuming_ = true;
  has_unsent_changes_ = false;
  context_.messenger.Call(
      writer->id, ResumeRecordingRequest{CreateRequest()}, kRequestTimeout,
      resume_guard_.Bind(std::bind_front(&RenditionSupervisor::HandleResumeResponse, this)));
}

void RenditionSupervisor::HandleResumeResponse(const Result<StartRenditionResponse>& response) {
  is_resuming_ = false;
  if (!response) {
    if (!context_.membership.HasAuthority() && !awaited_node_ && !is_reading_owner_) {
      has_unsent_changes_ = true;
      // A composite that may be running must keep its location, so that it can be stopped.
      if (!location_ || response.GetError().code == ErrorCode::kNotFound)
        Refuse(DeliveryReason::kControlPlaneUnavailable);
    }
    return;
  }
  if (location_) return;
  guard_.CancelCallbacks();
  is_reading_owner_ = false;
  if (const std::optional<NodeId> candidate = std::exchange(awaited_node_, std::nullopt);
      candidate && candidate != resumed_node_)
    SendStopRequest(*candidate, /*keeps_writer=*/false);
  SetLocation(response->location);
  timer_.StartAfter({});
}

void RenditionSupervisor::Advance() {
  RequestResume();
  // Otherwise another node may control the call by now.
  if (!context_.membership.HasAuthority()) return timer_.StartAfter(kErrorRetryInterval);
  if (!location_ || context_.membership.IsRevoked(location_->origin)) return PlaceRendition();
  // A move costs each viewer a keyframe, and only a recording needs etcd while it runs.
  const NodeId host_id = location_->origin.id;
  if (context_.membership.IsUnschedulable(host_id) &&
      (specification_->recording_id || context_.membership.FindNode(host_id)->IsDraining())) {
    RequestHandover();
  } else {
    handover_time_.reset();
  }
  SendRequest(host_id);
}

void RenditionSupervisor::RequestHandover() {
  const Membership& membership = context_.membership;
  if (!successor_ || membership.FindNode(*successor_) == nullptr) {
    const std::vector<NodeId> candidates =
        RankCandidates(ListPlacementNodes(membership, specification_->content.tiles));
    if (!AdmitHandover(/*has_free_slot=*/!candidates.empty())) return;
    successor_ = candidates.front();
  }
  SendHandoverRequest();
}

void RenditionSupervisor::SendHandoverRequest() {
  StartRenditionRequest request = CreateRequest();
  request.predecessor = location_;
  context_.messenger.Call(
      *successor_, request, kHandoverTimeout,
      handover_guard_.Bind(std::bind_front(&RenditionSupervisor::HandleHandoverResponse, this, *successor_)));
}

bool RenditionSupervisor::AdmitHandover(bool has_free_slot) {
  const Timestamp now = context_.scheduler.GetNow();
  if (specification_->recording_id) {
    if (context_.membership.FindNode(location_->origin.id)->IsDraining()) return has_free_slot;
    // After an outage of etcd the nodes become schedulable one by one, and the host may be the next.
    handover_time_ =
        has_free_slot ? handover_time_.value_or(now + kRefreshInterval) : std::optional<Timestamp>();
    return handover_time_ && now >= *handover_time_;
  }
  // Without a free slot, a refused recording may be waiting for the next one too.
  if (!has_free_slot || (!handover_time_ && HasHandoverShortage(context_.membership)))
    handover_time_ = now + kHandoverYieldDuration;
  return now >= handover_time_.value_or(now);
}

void RenditionSupervisor::HandleHandoverResponse(NodeId node_id,
                                                 const Result<StartRenditionResponse>& response) {
  // The successor has enough earlier requests to answer.
  if (!response && response.GetError().code == ErrorCode::kResourceExhausted) return;
  if (successor_ == node_id) successor_.reset();
  if (!response || response->outcome != StartOutcome::kStarted) return;
  guard_.CancelCallbacks();
  awaited_node_.reset();
  next_relocation_time_ = context_.scheduler.GetNow() + kMinRelocationInterval;
  SetLocation(response->location);
  timer_.StartAfter({});
}

void RenditionSupervisor::PlaceRendition() {
  // It holds a slot and has the inputs already.
  if (const auto successor = std::exchange(successor_, std::nullopt);
      successor && context_.membership.FindNode(*successor) != nullptr)
    return SendRequest(*successor);
  if (!context_.membership.IsControlPlaneReachable()) return Refuse(DeliveryReason::kControlPlaneUnavailable);
  is_failover_ |= location_.has_value();
  has_run_ |= location_.has_value();
  // The delay applies here, so that neither a new controller nor a change of the tiles skips it.
  const Timestamp now = context_.scheduler.GetNow();
  if (is_failover_ && !failover_time_)
    failover_time_ = now + GetFailoverDelay(key_.IsComposite(), specification_->recording_id.has_value(),
                                            specification_->audience_size);
  if (failover_time_ > now) return timer_.StartAt(*failover_time_);
  const std::vector<PlacementNode> all_nodes =
      ListPlacementNodes(context_.membership, specification_->content.tiles);
  // A call whose participants resume may have been waiting for a slot before the failure.
  if (is_failover_ && !has_run_ && !is_known_to_be_stopped_ &&
      !IsAdmitted(AdmissionClass::kTranscode, all_nodes))
    return ReadOwner(&RenditionSupervisor::PlaceRendition);
  std::vector<PlacementNode> nodes = ListAdmittingNodes(GetAdmissionClass(), all_nodes);
  may_preempt_ = nodes.empty() && is_failover_ && specification_->recording_id;
  if (may_preempt_) {
    // Another controller may have restarted the recording.
    if (!is_known_to_be_stopped_) return ReadOwner(&RenditionSupervisor::PlaceRendition);
    nodes = ListPreemptibleNodes(context_.membership, specification_->content.tiles);
  }
  const bool is_admitted = !nodes.empty();
  if (std::ranges::count(nodes, specification_->preferred_node, &PlacementNode::id) == 0) {
    std::ranges::copy_if(all_nodes, std::back_inserter(nodes), [this](const PlacementNode& node) {
      return node.id == specification_->preferred_node;
    });
  }
  free_slot_time_ = is_admitted ? free_slot_time_.value_or(now) : std::optional<Timestamp>();
  if (!is_admitted || IsYieldingFreeSlots()) return RefuseUnlessRunning();
  free_slot_time_.reset();
  candidates_ = RankCandidates(nodes);
  std::ranges::stable_partition(candidates_,
                                [this](NodeId node_id) { return !failed_nodes_.contains(node_id); });
  candidates_.resize(std::min(candidates_.size(), kMaxCandidates));
  std::ranges::reverse(candidates_);
  TryNextCandidate();
}

std::vector<NodeId> RenditionSupervisor::RankCandidates(std::span<const PlacementNode> nodes) const {
  return RankEncoderNodes(nodes, specification_->preferred_node, context_.scheduler.GenerateRandom());
}

// Otherwise a freed slot goes to whichever refused rendition retries first, usually one on the slot's own
// node.
bool RenditionSupervisor::IsYieldingFreeSlots() const {
  return refusal_ == DeliveryReason::kEncoderBudgetExhausted &&
         context_.scheduler.GetNow() <
             *free_slot_time_ + GetFreedSlotDelay(key_.IsComposite(),
                                                  specification_->recording_id.has_value(),
                                                  specification_->audience_size);
}

void RenditionSupervisor::TryNextCandidate() {
  if (candidates_.empty()) return RefuseUnlessRunning();
  const NodeId node_id = candidates_.back();
  candidates_.pop_back();
  SendRequest(node_id);
}

void RenditionSupervisor::SendRequest(NodeId node_id) {
  awaited_node_ = node_id;
  has_unsent_changes_ = false;
  StartRenditionRequest request = CreateRequest();
  request.is_pinned = node_id == specification_->preferred_node;
  request.may_preempt = may_preempt_;
  context_.messenger.Call(node_id, request, kRequestTimeout,
                          guard_.Bind(std::bind_front(&RenditionSupervisor::HandleResponse, this)));
}

AdmissionClass RenditionSupervisor::GetAdmissionClass() const {
  if (key_.GetVariant() == CompositeVariant::kPreviousSpeaker) return AdmissionClass::kTranscode;
  if (is_failover_) return AdmissionClass::kFailover;
  return key_.IsComposite() ? AdmissionClass::kComposite : AdmissionClass::kTranscode;
}

StartRenditionRequest RenditionSupervisor::CreateRequest() const {
  return {.call_id = call_id_,
          .key = key_,
          .admission_class = GetAdmissionClass(),
          .layout = specification_->content.layout,
          .tiles = specification_->content.tiles,
          .overlay = specification_->overlay,
          .recording_id = specification_->recording_id,
          .audio_locations = specification_->audio_locations,
          .version = static_cast<uint64_t>(context_.scheduler.GetNow().time_since_epoch().count()),
          .view_version = context_.membership.GetViewVersion(),
          .stopped_epoch = stopped_epoch_,
          .failed_location =
              location_ && context_.membership.IsRevoked(location_->origin) ? location_ : std::nullopt,
          .keeps_writer = specification_->keeps_writer,
          .generation_offset = specification_->generation_offset,
          .head_id = specification_->head_id};
}

void RenditionSupervisor::HandleResponse(const Result<StartRenditionResponse>& response) {
  const NodeId node_id = *std::exchange(awaited_node_, std::nullopt);
  if (!response) {
    context_.counters.Increment("controller_rendition_request_failures");
    if (!candidates_.empty()) return TryNextCandidate();
    return timer_.StartAfter(kErrorRetryInterval);
  }
  switch (response->outcome) {
    case StartOutcome::kStarted:
      SetLocation(response->location);
      return timer_.StartAfter(has_unsent_changes_ ? TimeDelta() : kRefreshInterval);
    case StartOutcome::kOwnedElsewhere: {
      // The same answer twice means that the nodes' views of the membership differ for a moment.
      const bool is_new_location = location_ != response->location;
      SetLocation(response->location);
      return timer_.StartAfter(is_new_location ? TimeDelta() : kErrorRetryInterval);
    }
    case StartOutcome::kNoSlot:
      if (!location_ || location_->origin.id != node_id) return TryNextCandidate();
      stopped_epoch_ = location_->epoch;
      return PlaceRendition();
    case StartOutcome::kControlPlaneUnavailable:
      if (location_ && location_->origin.id == node_id) stopped_epoch_ = location_->epoch;
      // Each attempt can take a transaction's timeout, so the second failure is reported.
      failed_nodes_.insert(node_id);
      if (failed_nodes_.size() == 1 && !candidates_.empty()) return TryNextCandidate();
      return Refuse(DeliveryReason::kControlPlaneUnavailable);
  }
}

void RenditionSupervisor::SetLocation(const StreamLocation& location) {
  candidates_.clear();
  failed_nodes_.clear();
  is_known_to_be_stopped_ = may_preempt_ = false;
  if (location_ == location) return;
  spdlog::info("rendition placed call_id={} key={} node_id={} epoch={} is_failover={}", call_id_,
               key_.ToString(), ToInteger(location.origin.id), ToInteger(location.epoch), is_failover_);
  location_ = location;
  if (specification_ && specification_->head_id) location_->head_id = specification_->head_id;
  successor_.reset();
  handover_guard_.CancelCallbacks();
  failover_time_.reset();
  handover_time_.reset();
  refusal_.reset();
  on_status_changed_();
}

void RenditionSupervisor::RefuseUnlessRunning() {
  if (is_known_to_be_stopped_) return Refuse(DeliveryReason::kEncoderBudgetExhausted);
  ReadOwner(&RenditionSupervisor::RefuseUnlessRunning);
}

void RenditionSupervisor::ReadOwner(Step next_step) {
  is_reading_owner_ = true;
  timer_.Stop();
  context_.metadata_store->ExecuteTransaction(
      {.reads = {{.key = RenditionId{call_id_, key_}.GetOwnershipKey()}},
       .priority = MetadataPriority::kUrgent},
      guard_.Bind(std::bind_front(&RenditionSupervisor::HandleOwnerRead, this, next_step)));
}

void RenditionSupervisor::HandleOwnerRead(Step next_step, const Result<MetadataResponse>& response) {
  is_reading_owner_ = false;
  if (!response) return Refuse(DeliveryReason::kControlPlaneUnavailable);
  for (const MetadataEntry& entry : response->reads.at(0)) {
    has_run_ = true;
    const Result<Ownership> ownership = DecodeOwnership(entry);
    if (ownership && ownership->epoch != stopped_epoch_ && !context_.membership.IsRevoked(ownership->owner)) {
      SetLocation({key_.GetStreamId(call_id_), ownership->owner, ownership->epoch});
      return timer_.StartAfter({});
    }
    // Its clients may have joined anew, so that nothing else shows that it has lost its node.
    if (ownership && context_.membership.IsRevoked(ownership->owner) && !std::exchange(is_failover_, true))
      next_step = &RenditionSupervisor::PlaceRendition;
  }
  is_known_to_be_stopped_ = true;
  is_failover_ &= has_run_;
  (this->*next_step)();
}

void RenditionSupervisor::Refuse(DeliveryReason reason) {
  candidates_.clear();
  location_.reset();
  // The jitter keeps the waiting requests of a cluster from retrying at once.
  const TimeDelta interval = is_failover_ ? kRefusalRetryInterval / 4 : kRefusalRetryInterval;
  timer_.StartAfter(interval / 2 + TimeDelta(context_.scheduler.GenerateRandom() % interval.count()));
  if (std::exchange(refusal_, reason) == reason) return;
  context_.counters.Increment("controller_renditions_refused");
  spdlog::warn("rendition refused call_id={} key={} reason={}", call_id_, key_.ToString(), GetName(reason));
  on_status_changed_();
}

}  // namespace ronde
