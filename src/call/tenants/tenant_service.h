#pragma once

#include "call/home/home_context.h"
#include "call/tenants/capacity_table.h"
#include "call/tenants/usage_auditor.h"

namespace ronde {

// Everything in it outlives the service.
struct TenantContext {
  Scheduler& scheduler;
  Messenger& messenger;
  Membership& membership;
  Counters& counters;
  MetadataStore& metadata_store;
  const HomeContext* home = nullptr;  // Null unless the cell is part of a deployment.
};

// Serves the tenants that the rendezvous hash assigns to this node: reserves capacity within their limits,
// and adds their closed meters to their totals. Its state mirrors the meters in etcd, and exists only while a
// tenant is in use. See journal/decisions/tenant_limits.md.
class TenantService {
 public:
  explicit TenantService(const TenantContext& context);

 private:
  struct RemoteCell {
    // Until then, reservations wait for its first answer.
    Timestamp wait_end_time;
    Timestamp next_poll_time;  // The maximum during a poll.
    TenantCounts counts;
  };
  struct Tenant {
    CapacityTable table;
    bool has_snapshot = false;
    // Each runs when more counts are known, and with each maintenance.
    std::vector<std::function<void()>> waiting_requests;
    std::map<CellId, RemoteCell> remote_cells;
    Timestamp use_time;
    std::optional<Timestamp>
        reservation_time;                // Of the last request. Other cells are polled while it is set.
    std::optional<Timestamp> fold_time;  // The maximum during a transaction.
    // By key: the blocks of its totals whose copy in the directory is outdated.
    std::map<std::string, MetadataEntry> uncopied_blocks;
    Timestamp copy_time;  // The maximum during a copy.
    Registration watch;
    CallbackGuard guard;
  };

  // Fails unless this node serves the tenant.
  Result<Tenant*> GetTenantState(const std::string& name);
  void HandleChanges(Tenant& tenant, const MetadataChanges& changes);
  void HandleReservation(const ReserveCapacityRequest& request, Timestamp deadline,
                         const Messenger::ResponseCallback<ReserveCapacityRequest>& responder);
  static void RunWaitingRequests(Tenant& tenant);
  void PollOtherCells(const std::string& name, Tenant& tenant);
  void FoldClosedMeters(const std::string& name, Tenant& tenant);
  void CopyTotals(Tenant& tenant);
  void RunMaintenance();

  const TenantContext context_;
  std::map<std::string, Tenant> tenants_;
  std::optional<UsageAuditor> auditor_;
  Timer maintenance_timer_;
  std::vector<Registration> registrations_;
  TaskSet tasks_;
};

}  // namespace ronde
