#include "gateway/sip/room_floor.h"

#include <fmt/format.h>

#include <algorithm>

namespace ronde {
namespace {

using Setup = SipFloorControl::Setup;

// An empty share fills everyone's main view. The time covers a re-INVITE that adds the slides.
constexpr TimeDelta kFirstFrameTimeout = 10s;
// The label that Poly's devices use.
constexpr std::string_view kDefaultSlidesLabel = "3";

// RFC 8856 assumes version 2 over UDP, but a device that states none follows one of its drafts.
uint8_t SelectVersion(const SipFloorControl& remote) {
  if (remote.versions.empty()) return 1;
  return remote.is_tcp ? remote.versions.back() : remote.versions.front();
}

}  // namespace

RoomFloor::RoomFloor(const RoomContext& context, FloorState& state, std::function<bool()> is_serving,
                     std::function<void()> on_change)
    : context_(context),
      state_(state),
      is_serving_(std::move(is_serving)),
      on_change_(std::move(on_change)) {}

void RoomFloor::RemoveUnsupported(SipDescription& remote) const {
  const std::optional<SipFloorControl>& control = remote.floor_control;
  if (!control) return;
  const BfcpTransport::Listeners& listeners = context_.network.bfcp_listeners;
  std::string_view cause;
  if (control->is_server_only) {
    cause = "a=floorctrl must allow c-only";
  } else if (control->is_tcp ? listeners.tcp == nullptr : listeners.udp == nullptr) {
    cause = "this node has no BFCP port";
  } else if (control->address.port != 0 &&
             control->address.IsIpv4() != context_.network.listeners.address.IsIpv4()) {
    cause = "c= has another address family than this node";
  } else {
    return;
  }
  remote.warnings.push_back(fmt::format("floor control and slides are rejected: {}", cause));
  remote.floor_control.reset();
  remote.streams[SipStreamKind::kSlides].reset();
}

SipFloorControl RoomFloor::CreateLocalSection(const SipDescription& remote,
                                              const std::optional<SipFloorControl>& previous) {
  SipFloorControl local = *remote.floor_control;
  const std::optional<SipStream>& slides = remote.streams[SipStreamKind::kSlides];
  if (slides && !slides->label.empty()) local.slides_label = slides->label;
  if (!local.versions.empty()) local.versions = {SelectVersion(local)};
  // The room connects if it can, because that passes its NAT.
  if (local.is_tcp || local.setup != Setup::kUnstated)
    local.setup = local.setup == Setup::kPassive ? Setup::kActive : Setup::kPassive;
  // The answer of a client need not repeat these.
  if (previous) {
    local.floor_id = previous->floor_id;
    local.slides_label = previous->slides_label;
    if (remote.floor_control->setup == Setup::kUnstated && previous->is_tcp == local.is_tcp)
      local.setup = previous->setup;
  }
  CompleteLocalSection(local, SdpRole::kAnswer);
  return local;
}

void RoomFloor::CompleteLocalSection(SipFloorControl& local, SdpRole role) {
  if (state_.conference_id == 0) state_ = FloorState::Generate();
  local.address = {context_.network.listeners.address.ip, context_.network.bfcp_listeners.port};
  local.conference_id = state_.conference_id;
  local.user_id = state_.user_id;
  if (local.slides_label.empty()) local.slides_label = kDefaultSlidesLabel;
  // An answer may ask for a new connection, but must not keep one that the offer replaces (RFC 4145).
  local.has_existing_connection =
      (role == SdpRole::kOffer || local.has_existing_connection) && session_ && session_->HasConnection();
}

void RoomFloor::ApplyDescriptions(const SipDescription& local, const SipDescription& remote) {
  const std::optional<SipFloorControl>& control = remote.floor_control;
  if (!control) {
    session_.reset();
    first_frame_timer_.Stop();
    state_ = {};
    return;
  }
  if (!session_) {
    session_.emplace(context_.scheduler, context_.bfcp_transport, state_,
                     FloorSession::Callbacks{is_serving_, [this] { return is_permitted_ && presenters_; },
                                             std::bind_front(&RoomFloor::HandleChange, this)});
    // `LeaveCall` has preceded the first description of a takeover.
    if (is_receiving_slides_ && !is_permitted_) RevokeFloor();
    if (is_receiving_slides_) session_->SetOtherPresenter(*is_receiving_slides_);
  }
  session_->SetClient({{control->is_tcp, control->address},
                       local.floor_control->setup == Setup::kActive,
                       SelectVersion(*control),
                       local.floor_control->floor_id});
  if (is_started_) session_->Start();
}

void RoomFloor::Start() {
  if (std::exchange(is_started_, true) || !session_) return;
  session_->Start();
  if (IsGranted()) first_frame_timer_.StartAfter(kFirstFrameTimeout);
}

void RoomFloor::LeaveCall() {
  SetPermitted(false);
  SetReceivingSlides(false);
  presenters_.reset();
}

void RoomFloor::SetPermitted(bool is_permitted) {
  is_permitted_ = is_permitted;
  if (!is_permitted) RevokeFloor();
}

// The controller orders the call's states. So of two rooms that request the floor at once, only the one that
// it lists first can lose it.
void RoomFloor::HandleCallOverview(const CallOverview& overview, ParticipantId self) {
  std::set<ParticipantId> presenters;
  for (const CallOverview::Source& source : overview.sources) {
    if (source.id.kind == SourceKind::kScreen) presenters.insert(source.id.participant_id);
  }
  const bool is_listed = presenters.erase(self) > 0;
  const bool is_preempted = is_announced_ && !std::ranges::includes(*presenters_, presenters);
  is_announced_ = IsGranted() && (is_announced_ || is_listed);
  presenters_ = std::move(presenters);
  if (is_preempted) RevokeFloor();
}

void RoomFloor::SetReceivingSlides(bool is_receiving) {
  is_receiving_slides_ = is_receiving;
  if (session_) session_->SetOtherPresenter(is_receiving);
}

void RoomFloor::HandleSlidesPacket() {
  first_frame_timer_.Stop();
  if (is_taken_over_ && session_) session_->RevokeLostGrant();
}

void RoomFloor::RevokeFloor() {
  if (!session_ || !IsGranted()) return;
  context_.counters.Increment("sip_floor_revocations");
  session_->RevokeFloor();
}

void RoomFloor::HandleChange() {
  is_announced_ = false;
  first_frame_timer_.Stop();
  if (IsGranted()) {
    context_.counters.Increment("sip_floor_grants");
    first_frame_timer_.StartAfter(kFirstFrameTimeout);
  }
  on_change_();
}

}  // namespace ronde
