#pragma once

#include "cluster/cells/directory_keys.h"
#include "server/node/node_incarnation.h"
#include "tests/integration/cells/cell_test_support.h"

namespace ronde::tools {

// The cells 0 and 1 protect each other.
class ProtectedCellsTest : public CellTest {
 protected:
  ProtectedCellsTest() { EXPECT_TRUE(WaitForProtection()); }

  ProtectionState GetProtection(int cell_index) {
    const std::vector<CellRecord> cells =
        DecodeCellTable(cluster_.FindDirectoryService()->ReadRange({std::string(kDirectoryTableKey)}))->cells;
    const auto cell = std::ranges::find(cells, GetCellName(cell_index), &CellRecord::name);
    return cell != cells.end() ? cell->protection.state : ProtectionState::kNone;
  }
  bool WaitForProtection() {
    const auto is_protected = [&] {
      return GetProtection(0) == ProtectionState::kProtected &&
             GetProtection(1) == ProtectionState::kProtected;
    };
    if (!world_.RunUntil(is_protected, 15s)) return false;
    // Until then, the fence allows for the long lease of an old node.
    world_.RunFor(3s);
    return true;
  }
  bool WaitForTakeover(int cell_index, TimeDelta timeout = 7s) {
    return world_.RunUntil([&] { return GetProtection(cell_index) == ProtectionState::kMoved; }, timeout);
  }
  // Returns the ID of a new call whose home is the cell 0.
  CallId CreateCallInFirstCell() {
    while (true) {
      CallId call_id = fmt::format("call-{}", call_count_++);
      if (CreateCall(0, call_id).at("cell").as_string() == GetCellName(0)) return call_id;
    }
  }
  std::vector<simulation::SimulatedHost*> ListHosts(int cell_index) {
    std::vector<simulation::SimulatedHost*> hosts;
    for (const int node_index : cluster_.GetLayout().GetCell(cell_index).node_indexes)
      hosts.push_back(&cluster_.GetNodeHost(node_index));
    for (const int host_index : cluster_.GetLayout().GetCell(cell_index).control_host_indexes)
      hosts.push_back(&cluster_.GetControlHost(host_index));
    return hosts;
  }
  // Applies to one direction.
  void SetLinkConditions(int source_cell_index, int destination_cell_index,
                         const simulation::LinkConditions& conditions) {
    for (const simulation::SimulatedHost* source : ListHosts(source_cell_index)) {
      for (const simulation::SimulatedHost* destination : ListHosts(destination_cell_index))
        world_.GetNetwork().SetConditions(*source, *destination, conditions);
    }
  }
  void SetDirectoryReachable(int cell_index, bool is_reachable) {
    for (const simulation::SimulatedHost* host : ListHosts(cell_index))
      cluster_.FindDirectoryService()->SetReachable(*host, is_reachable);
  }
  const EdgeContext& GetContext(int node_index) {
    return cluster_.FindIncarnation(node_index)->GetEdge().GetContext();
  }
  bool HasLease(int node_index) {
    return cluster_.FindIncarnation(node_index) != nullptr && GetContext(node_index).membership.HasLease();
  }
  int GetStatus(int node_index, const std::string& method, const std::string& target) {
    api_node_index_ = node_index;
    return SendRequest({method, target, "Bearer " + cluster_.GetEndpoints().keys.api_key}).status;
  }

 private:
  int call_count_ = 0;
};

}  // namespace ronde::tools
