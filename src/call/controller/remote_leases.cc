#include "call/controller/remote_leases.h"

namespace ronde {
namespace {

// Bounds the timer's work in a call with many edges.
constexpr TimeDelta kMinCheckInterval = 20ms;

}  // namespace

RemoteLeases::RemoteLeases(const ControllerContext& context, std::function<void()> on_changed)
    : context_(context), on_changed_(std::move(on_changed)), timer_(context.scheduler, [this] {
        RemoveEndedLeases();
        on_changed_();
      }) {}

RemoteLeaseGrant RemoteLeases::HandleReport(const NodeIdentity& edge_node, const EdgeReport& report,
                                            bool has_record) {
  const Timestamp now = context_.scheduler.GetNow();
  Lease& lease = leases_[edge_node];
  if (report.send_time < lease.report_time) return RemoteLeaseGrant::kNone;
  lease.report_time = report.send_time;
  // With such a report, an edge gives its lease up.
  const bool is_empty = !report.NeedsState();
  const Timestamp transit_end_time = now + kRemoteTransitAllowance;
  if (is_empty) lease.end_time = std::min(lease.end_time, transit_end_time);
  for (auto& [version, end_time] : lease.outdated_end_times) {
    if (is_empty || version <= report.settings_version) end_time = std::min(end_time, transit_end_time);
  }
  timer_.StartNoLaterThan(transit_end_time + (lease.outdated_end_times.empty() ? kRemoteLeaseDuration : 0us));
  if (is_empty || !context_.membership.HasAuthority()) return RemoteLeaseGrant::kNone;
  end_time_ = lease.end_time = transit_end_time + kRemoteLeaseDuration;
  return has_record ? RemoteLeaseGrant::kFull : RemoteLeaseGrant::kExtension;
}

void RemoteLeases::PublishSettings(const CallId& call_id, const CallSettings& settings,
                                   const std::optional<SettingsPatch>& patch) {
  if (leases_.empty()) return;
  std::vector<NodeId> node_ids;
  for (auto& [node, lease] : leases_) {
    lease.outdated_end_times[settings.version] = lease.end_time;
    node_ids.push_back(node.id);
  }
  context_.messenger.SendToMany(node_ids,
                                RemoteSettingsUpdate{call_id, patch ? CallSettings() : settings, patch});
  RemoveEndedLeases();
}

std::vector<NodeId> RemoteLeases::ListOutdatedEdges(Epoch settings_version) const {
  std::vector<NodeId> node_ids;
  for (const auto& [node, lease] : leases_) {
    const auto end = lease.outdated_end_times.upper_bound(settings_version);
    const bool is_outdated = std::any_of(lease.outdated_end_times.begin(), end, [this](const auto& entry) {
      return entry.second > context_.scheduler.GetNow();
    });
    if (is_outdated) node_ids.push_back(node.id);
  }
  return node_ids;
}

void RemoteLeases::RemoveEndedLeases() {
  const Timestamp now = context_.scheduler.GetNow();
  std::erase_if(leases_, [&](const auto& entry) { return entry.second.end_time <= now; });
  Timestamp next_time = Timestamp::max();
  for (auto& [node, lease] : leases_) {
    std::erase_if(lease.outdated_end_times, [&](const auto& entry) { return entry.second <= now; });
    next_time = std::min(next_time, lease.end_time);
    for (const auto& [version, end_time] : lease.outdated_end_times)
      next_time = std::min(next_time, end_time);
  }
  if (!leases_.empty()) timer_.StartNoLaterThan(std::max(next_time, now + kMinCheckInterval));
}

}  // namespace ronde
