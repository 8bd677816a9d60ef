#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "base/io/timer.h"
#include "call/controller/controller_context.h"
#include "media/policy/delivery_decision.h"
#include "media/policy/placement.h"
#include "pipeline/encoding/rendition_messages.h"

namespace ronde {

// What a rendition should show, and what its placement takes into account.
struct RenditionSpecification {
  CompositeTiles content;
  CompositeOverlay overlay;
  std::optional<std::string> recording_id;
  std::vector<StreamLocation> audio_locations;  // Empty without a recording.
  std::optional<NodeId> preferred_node;
  size_t audience_size = 0;
  // See `RenditionDemand`.
  bool keeps_writer = false;
  std::optional<NodeIdentity> suspended_writer;  // Absent without a recording.
  uint32_t generation_offset = 0;
  std::optional<uint64_t> head_id;
};

// Keeps one rendition running somewhere in the cluster: admits and places it, refreshes it, moves it when
// its node is revoked, and retries while it is refused. Destruction leaves the rendition running.
class RenditionSupervisor {
 public:
  // `location` is where an earlier controller saw the rendition run. `on_status_changed` must not destroy
  // this object.
  RenditionSupervisor(const ControllerContext& context, const CallId& call_id, RenditionKey key,
                      std::optional<StreamLocation> location, bool is_failover,
                      std::function<void()> on_status_changed);

  // Nothing is started before the first call.
  void SetSpecification(RenditionSpecification specification);
  // The previous controller had seen the rendition run.
  void MarkAsStarted() { has_run_ = true; }
  void HandleNodeRevoked(NodeIdentity node);
  // Sends the next request at once, or after the response that is awaited.
  void ScheduleRefresh();
  // Hands the rendition over if it runs on `node`, which is saturated, and another node has room.
  void Relocate(NodeIdentity node);
  // Frees the rendition's slot. Destroy this object afterwards.
  void StopRendition(bool keeps_writer);

  // Returns nothing while the rendition is starting for the first time.
  std::optional<RenditionStatus> GetStatus() const;
  bool IsRefused() const { return refusal_.has_value(); }

 private:
  void Advance();
  void SendStopRequest(NodeId node_id, bool keeps_writer);
  // Sends the specification to the node of its suspended writer. A placement runs beside it, and cannot
  // acquire the rendition while that node owns it.
  void RequestResume();
  void HandleResumeResponse(const Result<StartRenditionResponse>& response);
  void PlaceRendition();
  // The best first.
  std::vector<NodeId> RankCandidates(std::span<const PlacementNode> nodes) const;
  bool IsYieldingFreeSlots() const;
  void TryNextCandidate();
  void SendRequest(NodeId node_id);
  AdmissionClass GetAdmissionClass() const;
  StartRenditionRequest CreateRequest() const;
  // Starts or updates a successor while the rendition's node is draining or detached.
  void RequestHandover();
  // Returns whether a successor may take a slot now. In a shortage, recordings get a head start. A recording
  // waits one refresh for a host that has only lost etcd.
  bool AdmitHandover(bool has_free_slot);
  void SendHandoverRequest();
  void HandleHandoverResponse(NodeId node_id, const Result<StartRenditionResponse>& response);
  void HandleResponse(const Result<StartRenditionResponse>& response);
  void SetLocation(const StreamLocation& location);
  // A rendition that outlived its controller and its viewers' nodes needs no slot.
  void RefuseUnlessRunning();
  using Step = void (RenditionSupervisor::*)();
  // Adopts a live owner, or else continues with `next_step`.
  void ReadOwner(Step next_step);
  void HandleOwnerRead(Step next_step, const Result<MetadataResponse>& response);
  void Refuse(DeliveryReason reason);

  const ControllerContext& context_;
  const CallId& call_id_;
  const RenditionKey key_;
  std::function<void()> on_status_changed_;
  std::optional<RenditionSpecification> specification_;
  // Kept while a successor starts, so that subscribers keep their subscriptions.
  std::optional<StreamLocation> location_;
  std::optional<DeliveryReason> refusal_;
  bool is_failover_;
  bool has_run_ = false;  // A location or an ownership key has shown that.
  // The nodes left to try in the current placement, best last.
  std::vector<NodeId> candidates_;
  // Nodes whose start failed for lack of the metadata store. They are tried last.
  std::set<NodeId> failed_nodes_;
  Epoch stopped_epoch_{};
  std::optional<NodeId> awaited_node_;
  std::optional<NodeId> successor_;
  bool has_unsent_changes_ = false;
  bool is_reading_owner_ = false;
  std::optional<NodeId> resumed_node_;  // Of the last `RequestResume`.
  bool is_resuming_ = false;
  bool is_known_to_be_stopped_ = false;
  bool may_preempt_ = false;  // Of the current placement.
  // When a failover may place the rendition, after those of a higher priority.
  std::optional<Timestamp> failover_time_;
  std::optional<Timestamp> handover_time_;  // The same for a handover.
  Timestamp next_relocation_time_ = Timestamp::min();
  std::optional<Timestamp> free_slot_time_;  // Since when each retry has seen a free slot.
  Timer timer_;
  CallbackGuard guard_;
  CallbackGuard handover_guard_;
  CallbackGuard resume_guard_;
};

}  // namespace ronde
