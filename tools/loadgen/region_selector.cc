#include "tools/loadgen/region_selector.h"

#include <algorithm>

#include "base/failover_budget.h"

namespace ronde::tools {
namespace {

constexpr size_t kProbesPerRegion = 2;
// Includes those that replace a refused one.
constexpr size_t kMaxProbesPerRegion = 4;
constexpr TimeDelta kProbeTimeout = 2s;
constexpr size_t kMaxRefusalCount = 2;
// Up to twice as long, at random.
constexpr TimeDelta kMinReturnProbeInterval = 1s;
// From a region's first answer to the next probe. A move freezes a phone's video, which must not extend the
// recovery of a region that has just returned.
constexpr TimeDelta kReturnDelay = kFailoverDeadline;

}  // namespace

RegionSelector::RegionSelector(Scheduler& scheduler, ClientNetwork& network, const AccessLink& link,
                               std::vector<Nodes> regions)
    : scheduler_(scheduler),
      network_(network),
      link_(link),
      regions_(std::move(regions)),
      timer_(scheduler, [this] { FinishSelection(); }) {}

void RegionSelector::SelectRegion(std::function<void()> callback) {
  CancelSelection();
  callback_ = std::move(callback);
  timer_.StartAfter(kProbeTimeout);
  if (refusing_region_indexes_.size() >= kMaxRefusalCount * regions_.size()) refusing_region_indexes_.clear();
  for (size_t region_index = 0; region_index < regions_.size(); ++region_index) {
    if (refusing_region_indexes_.count(region_index) >= kMaxRefusalCount) continue;
    const size_t node_count = regions_[region_index].size();
    const size_t first_index = scheduler_.GenerateRandom() % node_count;
    for (size_t index = 0; index < kProbesPerRegion; ++index)
      StartProbe(region_index, (first_index + index * node_count / kProbesPerRegion) % node_count);
  }
}

void RegionSelector::CancelSelection() {
  timer_.Stop();
  probes_.clear();
  has_winner_ = false;
  failed_probe_indexes_.clear();
}

void RegionSelector::StartProbe(size_t region_index, size_t node_index) {
  const SocketAddress& node = regions_[region_index][node_index];
  const auto handle_open = [this, region_index, node] {
    if (std::exchange(has_winner_, true)) return;
    region_index_ = region_index;
    winning_node_ = node;
    timer_.StartAfter({});
  };
  const auto handle_close = [this, region_index] {
    failed_probe_indexes_.insert(region_index);
    if (failed_probe_indexes_.count(region_index) >= kProbesPerRegion)
      unavailable_indexes_.insert(region_index);
    if (!has_winner_ && probes_.size() < kMaxProbesPerRegion * regions_.size())
      StartProbe(region_index, scheduler_.GenerateRandom() % regions_[region_index].size());
  };
  probes_.emplace_back(scheduler_, network_, link_, node, "/v1/signal",
                       EmulatedWebSocket::ConnectCallbacks{handle_open, handle_close});
}

void RegionSelector::FinishSelection() {
  if (!has_winner_) refusing_region_indexes_.clear();
  CancelSelection();
  std::exchange(callback_, nullptr)();
}

void RegionSelector::HandleConnection(const SocketAddress& node) {
  if (std::ranges::count(GetNodes(), node) > 0) return;
  const auto region =
      std::ranges::find_if(regions_, [&](Nodes nodes) { return std::ranges::count(nodes, node) > 0; });
  if (region != regions_.end()) region_index_ = region - regions_.begin();
}

void RegionSelector::HandleSession(const SocketAddress& node,
                                   std::function<void(const SocketAddress&)> on_nearer_node) {
  HandleConnection(node);
  if (session_index_) unavailable_indexes_.insert(*session_index_);
  session_index_ = region_index_;
  unavailable_indexes_.erase(region_index_);
  on_nearer_node_ = std::move(on_nearer_node);
  if (!return_timer_.IsRunning()) ScheduleReturnProbe();
}

void RegionSelector::ScheduleReturnProbe() {
  if (unavailable_indexes_.empty()) {
    answering_indexes_.clear();
    return return_probes_.clear();
  }
  return_timer_.StartAfter(kMinReturnProbeInterval +
                           TimeDelta(scheduler_.GenerateRandom() % kMinReturnProbeInterval.count()));
}

void RegionSelector::ProbeUnavailableRegions() {
  return_probes_.clear();
  const std::set<size_t> previous_indexes = std::exchange(answering_indexes_, {});
  for (const size_t index : unavailable_indexes_) {
    const auto handle_open = [this, index, had_answer = previous_indexes.contains(index)] {
      answering_indexes_.insert(index);
      had_answer ? CompareRegions(index) : return_timer_.StartAfter(kReturnDelay);
    };
    return_probes_.emplace_back(scheduler_, network_, link_,
                                regions_[index][scheduler_.GenerateRandom() % regions_[index].size()],
                                "/v1/signal", EmulatedWebSocket::ConnectCallbacks{handle_open, [] {}});
  }
  ScheduleReturnProbe();
}

void RegionSelector::CompareRegions(size_t returned_index) {
  if (timer_.IsRunning()) return;
  SelectRegion([this, returned_index] {
    if (std::exchange(region_index_, *session_index_) != *session_index_)
      return on_nearer_node_(winning_node_);
    unavailable_indexes_.erase(returned_index);
  });
}

void RegionSelector::HandleRefusal() { refusing_region_indexes_.insert(region_index_); }

}  // namespace ronde::tools
