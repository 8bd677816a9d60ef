#include "call/controller/slot_shortage.h"

#include "pipeline/encoding/placement_nodes.h"

namespace ronde {
namespace {

// From the first revocation. A longer time covers slower resumes, and delays the other renditions by as much.
constexpr TimeDelta kReservationDuration = 900ms;

}  // namespace

SlotShortage::SlotShortage(Scheduler& scheduler, Membership& membership)
    : scheduler_(scheduler),
      membership_(membership),
      comparison_timer_(scheduler, [this] { CompareSlots(); }),
      membership_observer_(
          membership.AddObserver({.on_node_revoked = [this](const NodeIdentity&) { HandleRevocation(); }})) {}

void SlotShortage::HandleRevocation() {
  const Timestamp now = scheduler_.GetNow();
  if (first_revocation_time_ + kReservationDuration <= now) {
    first_revocation_time_ = now;
    revoked_node_count_ = 0;
  }
  ++revoked_node_count_;
  comparison_timer_.StartNoLaterThan(now);
}

// A revoked node's load is no longer known, so the mean of the others stands for it.
void SlotShortage::CompareSlots() {
  const std::vector<NodeRecord>& nodes = membership_.GetSchedulableNodes();
  int64_t used_count = 0;
  int64_t total_count = 0;
  for (const NodeRecord& node : nodes) {
    used_count += membership_.GetLoad(node.identity.id).slots_used;
    total_count += node.encoder_slots;
  }
  if (revoked_node_count_ * used_count > (total_count - used_count) * std::ssize(nodes))
    reservation_end_time_ = first_revocation_time_ + kReservationDuration;
}

bool HasHandoverShortage(const Membership& membership) {
  int64_t missing_count = 0;
  for (const NodeRecord& node : membership.GetLiveNodes()) {
    if (membership.IsUnschedulable(node.identity.id))
      missing_count += membership.GetLoad(node.identity.id).slots_used;
  }
  for (const PlacementNode& node : ListPlacementNodes(membership, {}))
    missing_count -= std::max(node.slots_total - node.slots_used, 0);
  return missing_count > 0;
}

}  // namespace ronde
