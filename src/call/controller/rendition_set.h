#pragma once

#include <map>
#include <set>

#include "call/controller/rendition_supervisor.h"
#include "call/controller/slot_tracker.h"
#include "call/protocol/call_state.h"

namespace ronde {

// What a call needs from the encoders.
struct RenditionDemand {
  std::set<RenditionKey> keys;
  std::vector<VideoSource> sources;  // The most recent speaker's first.
  CompositeLayout layout = CompositeLayout::kGrid;
  std::map<ParticipantId, std::string> names;  // Of the sources' participants.
  std::optional<std::string> recording_id;
  std::vector<StreamLocation> audio_locations;
  std::optional<NodeId> preferred_node;
  size_t audience_size = 0;
  // The call is recovering from the loss of a node, so a rendition that is unknown here probably ran before.
  bool is_recovering = false;
  // Participants without video, the most recent speaker first. `names` has theirs too.
  std::vector<ParticipantId> voices;
  // For each composite that has a consumer: the only one, or zero for a recording or several.
  std::map<RenditionKey, ParticipantId> sole_viewers;
  bool has_recording_fault = false;
  std::map<ParticipantId, TileOwner> owners;  // Of everyone in `names`.
  // The recorded meeting may resume. See `StartRenditionRequest::keeps_writer`.
  bool keeps_writer = false;
  // The node that may still have the recording's writer from before the meeting was lost.
  std::optional<NodeIdentity> suspended_writer;
  uint32_t generation_offset = 0;
  std::optional<uint64_t> head_id;
  size_t participant_count = 0;  // As participants are told it.
  SlotAllowance slot_allowance;
  bool is_streamed = false;

  void AddConsumer(const RenditionKey& key, ParticipantId viewer) {
    if (ParticipantId& sole_viewer = sole_viewers.try_emplace(key, viewer).first->second;
        sole_viewer != viewer)
      sole_viewer = {};
  }
};

// The renditions of one call. Starts those in demand, up to the call's cap, and stops the others.
class RenditionSet {
 public:
  // `on_change` asks for a call of `ApplyDemand` from a later task.
  RenditionSet(const ControllerContext& context, const CallId& call_id, std::function<void()> on_change);

  // Takes over the renditions that an earlier controller ran.
  void AdoptRenditions(std::span<const RenditionStatus> statuses);
  void ApplyDemand(const RenditionDemand& demand);
  void HandleNodeRevoked(NodeIdentity node);
  void RefreshRendition(const RenditionKey& key);
  void RelocateRendition(const RenditionKey& key, NodeIdentity node);
  // For a controller without a lease: applies `demand` only to the composite of its suspended writer.
  void ResumeRecording(const RenditionDemand& demand);
  void StopRendition(const RenditionKey& key, bool keeps_writer);
  void StopAllRenditions(bool keeps_writer);

  // Sorted by key.
  std::vector<RenditionStatus> ListStatuses() const;
  bool IsRefused(const RenditionKey& key) const;
  SlotDemand GetSlotDemand() const;
  bool HasUnadmittedKeys() const { return !unadmitted_keys_.empty(); }
  // Of all composites so far, also stopped ones.
  const std::set<Rung>& GetCompositeRungs() const { return composite_rungs_; }
  void AddCompositeRungs(const std::set<Rung>& rungs) { composite_rungs_.insert(rungs.begin(), rungs.end()); }
  bool HasCompositeVariants() const { return has_composite_variants_; }
  void MarkCompositeVariant() { has_composite_variants_ = true; }

 private:
  struct Entry {
    std::unique_ptr<RenditionSupervisor> supervisor;
    // Set while nobody demands the rendition.
    std::optional<Timestamp> stop_time;
    // It stays while the composite has no consumer, because the last one may still be switching or resuming.
    ParticipantId sole_viewer{};
  };

  void AddRendition(const RenditionKey& key, std::optional<StreamLocation> location, bool is_failover);
  static void UpdateSpecification(const RenditionKey& key, const RenditionDemand& demand, Entry& entry);
  void StopUnneededRenditions(const RenditionDemand& demand);

  const ControllerContext& context_;
  const CallId& call_id_;
  std::function<void()> on_change_;
  std::map<RenditionKey, Entry> entries_;
  std::vector<RenditionKey> keys_over_cap_;
  // Those that the tenant's limit has not admitted, each with its refusal, if it has one.
  std::map<RenditionKey, std::optional<DeliveryReason>> unadmitted_keys_;
  std::set<Rung> composite_rungs_;
  bool has_composite_variants_ = false;
  Timer linger_timer_;
};

}  // namespace ronde
