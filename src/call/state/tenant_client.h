#pragma once

// A controller's side of its calls' tenants. The other side is call/tenants/tenant_service.h.

#include "base/auth/tenant_settings.h"
#include "base/io/task.h"
#include "call/state/usage_heartbeat.h"
#include "cluster/membership/membership.h"
#include "cluster/membership/messenger.h"

namespace ronde {

struct TenantCounts {
  uint32_t participant_count = 0;
  uint32_t slot_count = 0;

  bool operator==(const TenantCounts&) const = default;
  RONDE_SERIALIZE(participant_count, slot_count)
};

// Reserves capacity for one transaction of a call.
struct ReserveCapacityRequest {
  static constexpr MessageType kType{"tenant.reserve", PriorityChannel::kControl};
  // What the call may have, from `committed` up to `requested`.
  using Response = TenantCounts;

  CallId call_id;
  TenantLimits limits;
  TenantCounts committed;
  TenantCounts requested;
  // With zero, the request is only answered, and reserves nothing.
  uint64_t reservation_id = 0;
  // The call's head was current at this revision. A later write of its meter is that transaction, or has
  // made it impossible, and so ends the reservation.
  Revision revision = 0;

  RONDE_SERIALIZE(call_id, limits, committed, requested, reservation_id, revision)
};

// The transaction has not written the meter, and never will.
struct ReleaseCapacityMessage {
  static constexpr MessageType kType{"tenant.release", PriorityChannel::kControl};

  CallId call_id;
  uint64_t reservation_id = 0;

  RONDE_SERIALIZE(call_id, reservation_id)
};

// The tenant has closed meters to add to its totals.
struct ClosedMeterNotice {
  static constexpr MessageType kType{"tenant.closed_meter", PriorityChannel::kControl};

  std::string tenant;

  RONDE_SERIALIZE(tenant)
};

// The key whose rendezvous hash selects the node that counts for `tenant`.
std::string GetTenantRoleKey(std::string_view tenant);

// Everything in it outlives its users.
class TenantClient {
 public:
  enum class Resource : uint8_t { kParticipant, kSlot };

  TenantClient(Scheduler& scheduler, Messenger& messenger, const Membership& membership, MetadataStore& store,
               KeyRing api_key)
      : messenger_(messenger),
        membership_(membership),
        api_key_(std::move(api_key)),
        heartbeat_(scheduler, messenger, membership, store) {}

  TenantLimits GetLimits(const CallId& call_id) const;
  // Whether the call's tenant has its own receiver.
  bool HasWebhook(const CallId& call_id) const;

  // Fails as `control_plane_unavailable` while the tenant's counts are unknown.
  Task<Result<TenantCounts>> ReserveCapacity(ReserveCapacityRequest request) const;
  void ReleaseCapacity(const CallId& call_id, uint64_t reservation_id) const;
  // Fails with an error that names the limit if the call, which has `committed`, cannot have one more now.
  Task<Status> CheckCapacity(CallId call_id, TenantCounts committed, Resource resource) const;
  void AnnounceClosedMeter(const CallId& call_id) const;
  UsageHeartbeat& GetHeartbeat() const { return heartbeat_; }

 private:
  NodeId SelectNode(const CallId& call_id) const;

  Messenger& messenger_;
  const Membership& membership_;
  const KeyRing api_key_;
  mutable UsageHeartbeat heartbeat_;
};

}  // namespace ronde
