#pragma once

#include "call/edge/edge_service.h"

namespace ronde {

// Offers each WebSocket client of a draining node a handover, at a limited rate. The clients of one call get
// the same target, which the call's controller selects.
class ClientMigrator {
 public:
  explicit ClientMigrator(EdgeService& edge) : edge_(edge) {}

  // Call every 100 ms. Returns the number of clients that are still connected.
  size_t MoveClients();

 private:
  struct Target {
    std::optional<NodeId> node_id;  // Empty until the controller has answered.
    Timestamp expiry_time;
  };

  // Returns null while the target is unknown.
  const NodeRecord* FindTarget(const CallId& call_id);

  EdgeService& edge_;
  std::map<CallId, Target> targets_;
  std::map<uint64_t, Timestamp> next_offer_times_;  // By connection ID.
  size_t max_offer_count_ = 0;
  CallbackGuard guard_;
};

}  // namespace ronde
