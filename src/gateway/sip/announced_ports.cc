#include "gateway/sip/announced_ports.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace ronde {
namespace {

// Collects the changes of several calls. It is shorter than the time for which a new port is observed.
constexpr TimeDelta kCommitDelay = 250ms;
constexpr TimeDelta kRetryDelay = 100ms;

}  // namespace

std::string GetStoredPortsKey(NodeId node_id) {
  return fmt::format("/ronde/sip-ports/v1/{}", ToInteger(node_id));
}

AnnouncedPorts::AnnouncedPorts(Scheduler& scheduler, MetadataStore& metadata_store, NodeIdentity self,
                               PortQuarantine& ports, std::function<void()> on_loaded)
    : scheduler_(scheduler),
      metadata_store_(metadata_store),
      self_(self),
      on_loaded_(std::move(on_loaded)),
      ports_(ports),
      timer_(scheduler, [this] { ExecuteTransaction(); }) {
  timer_.StartAfter({});
}

bool AnnouncedPorts::Contains(uint16_t rtp_port) const {
  const auto entry = ports_.find(rtp_port);
  return entry != ports_.end() && (!entry->second || *entry->second > scheduler_.GetWallTime());
}

uint64_t AnnouncedPorts::AddPort(uint16_t rtp_port) {
  ports_[rtp_port].reset();
  ScheduleCommit();
  return change_count_;
}

void AnnouncedPorts::QuarantinePort(uint16_t rtp_port) {
  const auto entry = ports_.find(rtp_port);
  if (entry == ports_.end()) return;
  entry->second = scheduler_.GetWallTime() + kQuarantineDuration;
  ScheduleCommit();
}

void AnnouncedPorts::InheritPort(uint16_t rtp_port, WallTime end_time) {
  if (IsQuarantined(rtp_port)) return;
  ports_[rtp_port] = end_time;
  if (is_loaded_) ScheduleCommit();
}

bool AnnouncedPorts::IsQuarantined(uint16_t rtp_port) const {
  return Contains(rtp_port) && ports_.at(rtp_port).has_value();
}

void AnnouncedPorts::RemovePort(uint16_t rtp_port) {
  if (ports_.erase(rtp_port) > 0) ScheduleCommit();
}

void AnnouncedPorts::ScheduleCommit() {
  ++change_count_;
  if (!is_in_flight_) timer_.StartNoLaterThan(scheduler_.GetNow() + kCommitDelay);
}

void AnnouncedPorts::ExpediteCommit() {
  if (std::exchange(expedited_change_count_, change_count_) != change_count_ && !is_in_flight_)
    timer_.StartAfter({});
}

void AnnouncedPorts::ExecuteTransaction() {
  if (is_loaded_ && IsCommitted(change_count_)) return;
  const std::string key = GetStoredPortsKey(self_.id);
  MetadataTransaction transaction{.reads = {{key}}};
  if (is_loaded_) {
    std::erase_if(ports_, [this](const auto& entry) { return !Contains(entry.first); });
    StoredPorts stored;
    for (const auto& [rtp_port, end_time] : ports_) {
      stored.rtp_ports.push_back(rtp_port);
      if (end_time) stored.quarantine_end_times[rtp_port] = *end_time;
    }
    transaction.conditions = {MakeRegisteredCondition(self_), {key, revision_}};
    transaction.writes = {{key, StoredPortsFormat::Encode(stored)}};
    if (!IsCommitted(expedited_change_count_)) transaction.priority = MetadataPriority::kUrgent;
  }
  is_in_flight_ = true;
  metadata_store_.ExecuteTransaction(
      std::move(transaction),
      guard_.Bind([this, change_count = change_count_](const Result<MetadataResponse>& response) {
        is_in_flight_ = false;
        if (!response) return timer_.StartAfter(kRetryDelay);
        const std::vector<MetadataEntry>& entries = response->reads.front();
        revision_ = entries.empty() ? 0 : entries.front().revision;
        if (!is_loaded_) return LoadPorts(entries);
        if (!response->conditions_held) return timer_.StartAfter(kRetryDelay);
        committed_change_count_ = change_count;
        timer_.StartAfter(IsCommitted(expedited_change_count_) ? kCommitDelay : 0ms);
      }));
}

void AnnouncedPorts::LoadPorts(const std::vector<MetadataEntry>& entries) {
  const WallTime latest_end_time = scheduler_.GetWallTime() + kQuarantineDuration;
  for (auto& [rtp_port, end_time] : ports_) end_time = end_time.value_or(latest_end_time);
  for (const MetadataEntry& entry : entries) {
    const Result<StoredPorts> stored = StoredPortsFormat::Decode(entry.value, entry.key);
    if (!stored) {
      spdlog::warn("replacing the list of announced RTP ports: {}", stored.GetError().message);
      continue;
    }
    for (const uint16_t rtp_port : stored->rtp_ports) {
      const auto end_time = stored->quarantine_end_times.find(rtp_port);
      ports_[rtp_port] =
          std::max(ports_[rtp_port].value_or(WallTime()),
                   end_time != stored->quarantine_end_times.end() ? end_time->second : latest_end_time);
    }
  }
  is_loaded_ = true;
  on_loaded_();
}

}  // namespace ronde
