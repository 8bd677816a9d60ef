#pragma once

#include <map>
#include <memory>
#include <vector>

#include "cluster/messenger.h"
#include "encoding/ownership_registry.h"
#include "encoding/ownership_sweeper.h"
#include "encoding/rendition_environment.h"
#include "encoding/rendition_messages.h"
#include "encoding/slot_pool.h"
#include "io/timer.h"

namespace ronde {

struct RenditionStatus {
  CallId call_id;
  RenditionKey key;
  Epoch epoch{};
  std::optional<std::string> recording_id;
};

// The encoder role of one node incarnation: serves rendition_messages.h with the slots of the node's
// record. See docs/encoding.md.
class RenditionHost {
 public:
  // A rendition stops after this long with no refresh, no subscriber and no live tile to record.
  static constexpr TimeDelta kIdleTimeout = 10s;

  RenditionHost(RenditionEnvironment environment, Messenger& messenger, MetadataStore& metadata_store);
  ~RenditionHost();

  // The running renditions, sorted by call and key.
  std::vector<RenditionStatus> ListRenditions() const;
  // Includes the slots of renditions that are still starting.
  int GetUsedSlotCount() const { return slot_pool_.GetUsedCount(); }

 private:
  struct Rendition;
  using Responder = Messenger::ResponseCallback<StartRenditionRequest>;

  void HandleStartRequest(const NodeIdentity& sender, StartRenditionRequest request, Responder responder);
  void AdmitRendition(const NodeIdentity& sender, StartRenditionRequest request, Responder responder);
  void CompleteStart(const RenditionId& id, const OwnershipRegistry::Outcome& outcome);
  void StopRendition(const RenditionId& id, std::string_view reason);
  void StopIdleRenditions();

  const RenditionEnvironment environment_;
  SlotPool slot_pool_;
  OwnershipRegistry ownership_registry_;
  OwnershipSweeper ownership_sweeper_;
  std::map<RenditionId, std::unique_ptr<Rendition>> renditions_;
  Timer idle_timer_;
  Registration start_handler_;
  Registration stop_handler_;
};

}  // namespace ronde
