#include "tools/loadgen/region_selector.h"

#include <algorithm>

namespace ronde::tools {
namespace {

constexpr size_t kProbesPerRegion = 2;
// Includes those that replace a refused one.
constexpr size_t kMaxProbesPerRegion = 4;
constexpr TimeDelta kProbeTimeout = 2s;
constexpr size_t kMaxRefusalCount = 2;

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
    for (size_t count = 0; count < kProbesPerRegion; ++count) StartProbe(region_index);
  }
}

void RegionSelector::CancelSelection() {
  timer_.Stop();
  probes_.clear();
  has_winner_ = false;
}

void RegionSelector::StartProbe(size_t region_index) {
  const Nodes nodes = regions_[region_index];
  const auto handle_open = [this, region_index] {
    if (std::exchange(has_winner_, true)) return;
    region_index_ = region_index;
    timer_.StartAfter({});
  };
  const auto handle_close = [this, region_index] {
    if (!has_winner_ && probes_.size() < kMaxProbesPerRegion * regions_.size()) StartProbe(region_index);
  };
  probes_.emplace_back(scheduler_, network_, link_, nodes[scheduler_.GenerateRandom() % nodes.size()],
                       "/v1/signal", EmulatedWebSocket::ConnectCallbacks{handle_open, handle_close});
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

void RegionSelector::HandleRefusal() { refusing_region_indexes_.insert(region_index_); }

}  // namespace ronde::tools
