#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/io/timer.h"
#include "cluster/membership/messenger.h"
#include "pipeline/encoding/ownership_registry.h"
#include "pipeline/encoding/ownership_sweeper.h"
#include "pipeline/encoding/rendition_environment.h"
#include "pipeline/encoding/rendition_messages.h"

namespace ronde {

struct HostedRendition {
  CallId call_id;
  RenditionKey key;
  Epoch epoch{};
  std::optional<std::string> recording_id;
  size_t tile_count = 0;
};

// The encoder role of one node incarnation: serves rendition_messages.h with the slots of the node's
// record. See docs/develop/encoding.md.
class RenditionHost {
 public:
  // A rendition stops after this long with no refresh, no subscriber and no participant to record.
  static constexpr TimeDelta kIdleTimeout = 10s;

  RenditionHost(RenditionEnvironment environment, Messenger& messenger, MetadataStore& metadata_store);
  ~RenditionHost();

  // The running renditions, sorted by call and key.
  std::vector<HostedRendition> ListRenditions() const;
  // Includes the slots of renditions that are still starting.
  int GetUsedSlotCount() const { return static_cast<int>(renditions_.size()); }
  // `kind` is absent for a tile that shows only a name.
  using TileFilter = std::function<bool(ParticipantId, const TileOwner&, std::optional<SourceKind> kind)>;
  // Removes those tiles from the call's composites, which repeat a tile's last image, until the next request.
  void RemoveTiles(const CallId& call_id, const TileFilter& is_forbidden);

 private:
  struct Rendition;
  using Responder = Messenger::ResponseCallback<StartRenditionRequest>;

  void HandleStartRequest(const NodeIdentity& sender, StartRenditionRequest request, Responder responder);
  void HandleResumeRequest(const NodeIdentity& sender, ResumeRecordingRequest resume, Responder responder);
  Status HandleStopRequest(const NodeIdentity& sender, const StopRenditionRequest& request);
  void HideFrozenTile(const HideFrozenTileMessage& message);
  Status CheckSender(const NodeIdentity& sender) const;
  Status CheckController(const NodeIdentity& sender, const RenditionId& id, ViewVersion view_version) const;
  // Calls `HandleReleaseRequest` at the rendition's earliest handover time.
  void ScheduleRelease(const NodeIdentity& sender, const ReleaseRenditionRequest& request,
                       const Messenger::ResponseCallback<ReleaseRenditionRequest>& responder);
  void HandleReleaseRequest(const NodeIdentity& sender, const ReleaseRenditionRequest& request,
                            const Messenger::ResponseCallback<ReleaseRenditionRequest>& responder);
  // Reserves a slot, or returns the refusal.
  std::optional<StartOutcome> AdmitRendition(const RenditionId& id, const StartRenditionRequest& request);
  // Frees a provisional slot: a transcode's, or else the latest composite's. Returns false if there is none.
  bool PreemptRendition();
  void PublishSlotCounts();
  void CreateProducer(const RenditionId& id);
  // Once the inputs are decodable, asks the predecessor to stop, and then acquires the ownership.
  void ContinueHandover(const RenditionId& id, const StreamLocation& predecessor, Timestamp deadline);
  void RequestRelease(const RenditionId& id, const StreamLocation& predecessor);
  void AcquireOwnership(const RenditionId& id, Epoch stopped_epoch);
  void CompleteStart(const RenditionId& id, const Result<Ownership>& ownership);
  // Frees the slot, and answers the requests that wait for the start with `response`.
  void RemoveRendition(const RenditionId& id, const Result<StartRenditionResponse>& response);
  void StopRendition(const RenditionId& id, std::string_view reason);
  // Stops a rendition without a writer. Any other only loses its inputs until `FinishSuspendedWriter`,
  // because its restart would need the metadata store.
  void SuspendRendition(const RenditionId& id, std::string_view reason);
  // Calls `FinishSuspendedWriter` if the metadata store answers, or nobody can resume any more.
  void CheckSuspendedWriter(const RenditionId& id);
  void FinishSuspendedWriter(const RenditionId& id);
  void RequestPresence(const RenditionId& id, const Rendition& rendition);
  void StopIdleRenditions();

  const RenditionEnvironment environment_;
  Messenger& messenger_;
  OwnershipRegistry ownership_registry_;
  OwnershipSweeper ownership_sweeper_;
  // Each entry holds one slot.
  std::map<RenditionId, std::unique_ptr<Rendition>> renditions_;
  Timer idle_timer_;
  Registration start_handler_;
  Registration resume_handler_;
  Registration stop_handler_;
  Registration release_handler_;
  Registration hide_tile_handler_;
  CallbackGuard guard_;
};

}  // namespace ronde
