#include "call/edge/client_migrator.h"

#include "call/protocol/placement_request.h"

namespace ronde {
namespace {

// A handover takes up to 4 s, so the client is still here after this long only if it has failed.
constexpr TimeDelta kOfferInterval = 5s;
// Per call of `MoveClients`. More offers shorten the drain, and concentrate the targets' DTLS handshakes.
constexpr size_t kMinOfferCount = 8;
// A large node makes more offers at a time, so that it has made all in this many calls.
constexpr size_t kMaxBatchCount = 80;

}  // namespace

size_t ClientMigrator::MoveClients() {
  const Timestamp now = edge_.GetContext().scheduler.GetNow();
  std::map<CallId, std::vector<uint64_t>> due_connection_ids;
  size_t client_count = 0;
  for (const auto& [connection_id, connection] : edge_.GetConnections()) {
    const Admission* admission = connection.FindAdmission();
    if (admission == nullptr) continue;
    ++client_count;
    // A client ignores an offer until it has committed its handover to this node.
    if (!connection.IsHandoverPending() && next_offer_times_[connection_id] <= now)
      due_connection_ids[admission->call_id].push_back(connection_id);
  }
  max_offer_count_ = std::max({max_offer_count_, kMinOfferCount, client_count / kMaxBatchCount});

  size_t offer_count = 0;
  for (const auto& [call_id, connection_ids] : due_connection_ids) {
    // The target is requested one batch ahead, when the loads include the earlier batches.
    if (offer_count >= 2 * max_offer_count_) break;
    const NodeRecord* target = FindTarget(call_id);
    for (const uint64_t connection_id : connection_ids) {
      if (++offer_count > max_offer_count_ || target == nullptr) continue;
      edge_.GetConnections().at(connection_id).OfferHandover(*target);
      next_offer_times_[connection_id] = now + kOfferInterval;
      targets_.at(call_id).expiry_time = now + kOfferInterval / 2;
    }
  }
  return client_count;
}

const NodeRecord* ClientMigrator::FindTarget(const CallId& call_id) {
  const EdgeContext& context = edge_.GetContext();
  const Timestamp now = context.scheduler.GetNow();
  Target& target = targets_[call_id];
  if (now < target.expiry_time) {
    if (!target.node_id) return nullptr;
    const NodeRecord* node = context.membership.FindNode(*target.node_id);
    if (node != nullptr && !node->IsDraining()) return node;
  }
  target = {std::nullopt, now + kOfferInterval / 2};
  RequestPlacement(
      context.messenger, context.membership, {call_id, PlacementStrategy::kTogether}, guard_,
      [this, call_id](const NodeRecord& node) { targets_.at(call_id).node_id = node.identity.id; });
  return nullptr;
}

}  // namespace ronde
