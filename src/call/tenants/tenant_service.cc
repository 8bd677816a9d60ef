#include "call/tenants/tenant_service.h"

#include <fmt/format.h>

#include "base/tenant.h"
#include "call/tenants/retired_usage.h"

namespace ronde {
namespace {

// Asks what a tenant holds in the receiver's cell.
struct TenantCountsRequest {
  static constexpr MessageType kType{"tenant.counts", PriorityChannel::kControl};
  using Response = TenantCounts;

  std::string tenant;

  RONDE_SERIALIZE(tenant)
};

constexpr TimeDelta kMaintenanceInterval = 250ms;
// A tenant's watch ends this long after its last use.
constexpr TimeDelta kIdleTimeout = 60s;
// Below the client's timeout, so that no reservation is made for a request that has failed.
constexpr TimeDelta kRequestWaitTimeout = 200ms;
// A lower value tightens the limits across cells, for more messages between them.
constexpr TimeDelta kPollInterval = 500ms;
constexpr TimeDelta kPollServiceTime = 300ms;
// A tenant's first join waits this long for a cell that does not answer, which is within the join's timeout.
constexpr TimeDelta kFirstPollTimeout = 500ms;
// Collects closed meters, so that the totals are rewritten rarely.
constexpr TimeDelta kFoldDelay = 10s;

}  // namespace

TenantService::TenantService(const TenantContext& context)
    : context_(context),
      maintenance_timer_(context.scheduler, [this] { RunMaintenance(); }),
      tasks_(context.scheduler) {
  if (context_.home != nullptr) auditor_.emplace(*context_.home);
  Messenger& messenger = context_.messenger;
  registrations_.push_back(messenger.RegisterRequestHandler<ReserveCapacityRequest>(
      [this](const MessageSender&, const ReserveCapacityRequest& request, const auto& responder) {
        HandleReservation(request, context_.scheduler.GetNow() + kRequestWaitTimeout, responder);
      }));
  registrations_.push_back(messenger.RegisterHandler<ReleaseCapacityMessage>(
      [this](const MessageSender&, const ReleaseCapacityMessage& message) {
        if (const auto entry = tenants_.find(std::string(GetTenant(message.call_id)));
            entry != tenants_.end())
          entry->second.table.ReleaseCapacity(message.call_id, message.reservation_id);
      }));
  registrations_.push_back(messenger.RegisterHandler<ClosedMeterNotice>(
      [this](const MessageSender&, const ClosedMeterNotice& notice) {
        std::ignore = GetTenantState(notice.tenant);
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<TenantCountsRequest>(
      [this](const MessageSender&, const TenantCountsRequest& request, const auto& responder) {
        const Result<Tenant*> found = GetTenantState(request.tenant);
        if (!found) return responder(found.GetError());
        Tenant& tenant = **found;
        if (tenant.has_snapshot) return responder(tenant.table.GetTotal());
        tenant.waiting_requests.push_back([&tenant, responder] {
          tenant.has_snapshot ? responder(tenant.table.GetTotal())
                              : responder(Error{ErrorCode::kUnavailable, "etcd has not sent the meters"});
        });
      }));
}

Result<TenantService::Tenant*> TenantService::GetTenantState(const std::string& name) {
  if (!context_.membership.IsResponsibleFor(GetTenantRoleKey(name))) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("node_id={} does not serve tenant={}",
                             ToInteger(context_.membership.GetSelf().identity.id), name)};
  }
  const auto [entry, is_new] = tenants_.try_emplace(name);
  Tenant& tenant = entry->second;
  tenant.use_time = context_.scheduler.GetNow();
  if (is_new) {
    tenant.watch = context_.metadata_store.WatchPrefix(
        GetMeterPrefix(name),
        [this, &tenant](const MetadataChanges& changes) { HandleChanges(tenant, changes); });
    maintenance_timer_.StartNoLaterThan(tenant.use_time + kMaintenanceInterval);
  }
  return &tenant;
}

void TenantService::HandleChanges(Tenant& tenant, const MetadataChanges& changes) {
  tenant.table.ApplyChanges(changes);
  if (!std::exchange(tenant.has_snapshot, true)) RunWaitingRequests(tenant);
}

void TenantService::RunWaitingRequests(Tenant& tenant) {
  for (const std::function<void()>& run_request : std::exchange(tenant.waiting_requests, {})) run_request();
}

void TenantService::HandleReservation(const ReserveCapacityRequest& request, Timestamp deadline,
                                      const Messenger::ResponseCallback<ReserveCapacityRequest>& responder) {
  const Timestamp now = context_.scheduler.GetNow();
  if (now >= deadline) return responder(Error{ErrorCode::kUnavailable, "its counts are still being read"});
  const std::string name(GetTenant(request.call_id));
  const Result<Tenant*> found = GetTenantState(name);
  if (!found) return responder(found.GetError());
  Tenant& tenant = **found;
  if (!std::exchange(tenant.reservation_time, now)) PollOtherCells(name, tenant);
  bool are_counts_known = tenant.has_snapshot;
  TenantCounts remote;
  for (const auto& [cell_id, cell] : tenant.remote_cells) {
    are_counts_known &= cell.wait_end_time <= now;
    remote.participant_count += cell.counts.participant_count;
    remote.slot_count += cell.counts.slot_count;
  }
  if (!are_counts_known) {
    return tenant.waiting_requests.push_back(
        [this, request, deadline, responder] { HandleReservation(request, deadline, responder); });
  }
  const TenantCounts granted = tenant.table.ReserveCapacity(request, remote, now);
  if (granted.participant_count < request.requested.participant_count)
    context_.counters.Increment("tenant_participant_refusals");
  responder(granted);
}

// A cell that does not answer keeps its last counts. A lost one has none, since its calls have moved.
void TenantService::PollOtherCells(const std::string& name, Tenant& tenant) {
  if (context_.home == nullptr) return;
  const Timestamp now = context_.scheduler.GetNow();
  const CellTable& table = context_.home->GetTable();
  for (const CellRecord& record : table.GetCells()) {
    if (record.id == table.GetSelf().id) continue;
    if (record.state == CellState::kRetired || record.protection.IsLost()) {
      tenant.remote_cells.erase(record.id);
      continue;
    }
    RemoteCell& cell =
        tenant.remote_cells.try_emplace(record.id, RemoteCell{now + kFirstPollTimeout, now}).first->second;
    if (cell.next_poll_time > now) continue;
    cell.next_poll_time = Timestamp::max();
    tasks_.AddTask(context_.home->CallCell(record.id, GetTenantRoleKey(name), TenantCountsRequest{name},
                                           kPollServiceTime),
                   tenant.guard.Bind([&tenant, cell_id = record.id, now](const Result<TenantCounts>& counts) {
                     const auto entry = tenant.remote_cells.find(cell_id);
                     if (entry == tenant.remote_cells.end()) return;
                     entry->second.next_poll_time = counts ? now + kPollInterval : now;
                     if (!counts) return;
                     entry->second.counts = *counts;
                     entry->second.wait_end_time = now;
                     RunWaitingRequests(tenant);
                   }));
  }
}

void TenantService::FoldClosedMeters(const std::string& name, Tenant& tenant) {
  std::vector<MetadataEntry> meters;
  for (const auto& [key, entry] : tenant.table.GetClosedMeters()) {
    if (meters.size() == kMaxAddedMeterCount) break;
    meters.push_back(entry);
  }
  tenant.fold_time = meters.empty() ? std::nullopt : std::optional(Timestamp::max());
  if (meters.empty()) return;
  tasks_.AddTask(
      AddMetersToTotals(context_.metadata_store, name, meters),
      tenant.guard.Bind([this, name, &tenant, meters](const Result<std::vector<MetadataEntry>>& blocks) {
        tenant.fold_time.reset();
        if (!blocks) return context_.counters.Increment("usage_fold_failures");
        for (const MetadataEntry& block : *blocks) {
          if (context_.home != nullptr) tenant.uncopied_blocks[block.key] = block;
        }
        for (const MetadataEntry& meter : meters) tenant.table.RemoveMeter(meter.key);
        if (meters.size() == kMaxAddedMeterCount) FoldClosedMeters(name, tenant);
      }));
}

void TenantService::CopyTotals(Tenant& tenant) {
  std::vector<MetadataEntry> blocks;
  for (auto& [key, block] : std::exchange(tenant.uncopied_blocks, {})) blocks.push_back(std::move(block));
  tenant.copy_time = Timestamp::max();
  tasks_.AddTask(CopyTotalsToDirectory(*context_.home, blocks),
                 tenant.guard.Bind([this, &tenant, blocks](const Status& status) {
                   tenant.use_time = context_.scheduler.GetNow();
                   tenant.copy_time = tenant.use_time + kFoldDelay;
                   if (status) return;
                   for (const MetadataEntry& block : blocks) tenant.uncopied_blocks.emplace(block.key, block);
                 }));
}

void TenantService::RunMaintenance() {
  const Timestamp now = context_.scheduler.GetNow();
  std::erase_if(tenants_, [&](const auto& entry) {
    const Tenant& tenant = entry.second;
    return !context_.membership.IsResponsibleFor(GetTenantRoleKey(entry.first)) ||
           (now - tenant.use_time >= kIdleTimeout && tenant.table.GetClosedMeters().empty() &&
            tenant.uncopied_blocks.empty() && tenant.copy_time <= now);
  });
  for (auto& [name, tenant] : tenants_) {
    tenant.table.ExpireReservations(now);
    RunWaitingRequests(tenant);
    if (tenant.reservation_time && now - *tenant.reservation_time >= kIdleTimeout) {
      tenant.reservation_time.reset();
      tenant.remote_cells.clear();
    }
    if (tenant.reservation_time) PollOtherCells(name, tenant);
    if (!tenant.fold_time && !tenant.table.GetClosedMeters().empty()) tenant.fold_time = now + kFoldDelay;
    if (tenant.fold_time && *tenant.fold_time <= now) FoldClosedMeters(name, tenant);
    if (!tenant.uncopied_blocks.empty() && tenant.copy_time <= now) CopyTotals(tenant);
  }
  if (!tenants_.empty()) maintenance_timer_.StartAfter(kMaintenanceInterval);
}

}  // namespace ronde
