#pragma once

#include "call/state/call_copy.h"
#include "cluster/cells/directory_keys.h"
#include "server/node/node_incarnation.h"
#include "tests/integration/calls/host_controls_test_support.h"
#include "tests/integration/cells/cell_test_support.h"

namespace ronde::tools {

inline constexpr TimeDelta kTakeoverDeadline = 7s;

// The call has its home in the cell 0 or 1, and the other one is its partner.
class CellTakeoverTest : public HostControlsFixture<CellTest> {
 protected:
  explicit CellTakeoverTest(uint64_t seed = 1) : HostControlsFixture(seed) {
    EXPECT_TRUE(WaitForProtection());
  }

  void StartCall(const CallId& call_id = "call") {
    call_id_ = call_id;
    CreateCall(0, call_id);
    home_ = ListHomes(call_id).at(0);
    partner_ = 1 - home_;
    api_node_index_ = kUsNode;
  }
  ProtectionState GetProtection(int cell_index) {
    const std::vector<MetadataEntry> entries =
        cluster_.FindDirectoryService()->ReadRange({std::string(kDirectoryTableKey)});
    const std::vector<CellRecord> cells = DecodeCellTable(entries)->cells;
    return std::ranges::find(cells, GetCellName(cell_index), &CellRecord::name)->protection.state;
  }
  bool WaitForProtection() {
    const bool is_protected = world_.RunUntil(
        [&] {
          return GetProtection(0) == ProtectionState::kProtected &&
                 GetProtection(1) == ProtectionState::kProtected;
        },
        15s);
    world_.RunFor(1500ms);
    return is_protected;
  }
  void WaitForTakeover(int cell_index) {
    ASSERT_TRUE(world_.RunUntil([&] { return GetProtection(cell_index) == ProtectionState::kMoved; },
                                kTakeoverDeadline));
  }
  ScriptedParticipant& JoinCall(const std::string& identity, int node_index) {
    return Join(identity, node_index, call_id_);
  }
  ScriptedParticipant& JoinUntilAdmitted(const std::string& identity, int node_index) {
    ScriptedParticipant& participant =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), call_id_, identity);
    const Timestamp deadline = world_.GetNow() + 2 * kTakeoverDeadline;
    while (!Resume(participant, node_index, 200ms) && world_.GetNow() < deadline) world_.RunFor(10ms);
    EXPECT_TRUE(participant.IsInCall());
    return participant;
  }
  bool Resume(ScriptedParticipant& participant, int node_index, TimeDelta timeout = kTakeoverDeadline) {
    participant.Connect(node_index);
    world_.RunUntil([&] { return participant.IsInCall() || !participant.is_open; }, timeout);
    return participant.IsInCall();
  }
  boost::json::value Post(const std::string& action, const std::string& body = "",
                          int expected_status = 200) {
    return RequestJson("POST", fmt::format("/v1/calls/{}/{}", call_id_, action), body, expected_status);
  }
  boost::json::value GetCall() { return RequestJson("GET", "/v1/calls/" + call_id_); }
  // The cell keeps running, and its clients still reach it.
  void SetCellCutOff(int cell_index, bool is_cut_off) {
    const auto list_hosts = [&](int index) {
      std::vector<simulation::SimulatedHost*> hosts;
      for (const int node_index : cluster_.GetLayout().GetCell(index).node_indexes)
        hosts.push_back(&cluster_.GetNodeHost(node_index));
      for (const int host_index : cluster_.GetLayout().GetCell(index).control_host_indexes)
        hosts.push_back(&cluster_.GetControlHost(host_index));
      return hosts;
    };
    for (simulation::SimulatedHost* host : list_hosts(cell_index)) {
      cluster_.FindDirectoryService()->SetReachable(*host, !is_cut_off);
      for (int other_index = 0; other_index < kCellCount; ++other_index) {
        for (const simulation::SimulatedHost* other : list_hosts(other_index)) {
          if (other_index != cell_index) world_.GetNetwork().SetPartitioned(*host, *other, is_cut_off);
        }
      }
    }
  }
  bool HasLease(int node_index) {
    NodeIncarnation* node = cluster_.FindIncarnation(node_index);
    return node != nullptr && node->GetEdge().GetContext().membership.HasLease();
  }
  bool KeepsLease(int node_index, TimeDelta duration) {
    return !world_.RunUntil([&] { return !HasLease(node_index); }, duration);
  }
  std::vector<std::string> ListEventTypes(std::string_view prefix) const {
    std::vector<std::string> events;
    for (const boost::json::value& event : events_) {
      std::string text(event.at("type").as_string());
      for (const char* field : {"identity", "reason"}) {
        if (const boost::json::value* value = event.as_object().if_contains(field))
          text += " " + std::string(value->as_string());
      }
      if (text.starts_with(prefix)) events.push_back(text);
    }
    return events;
  }

  CallId call_id_;
  int home_ = 0;
  int partner_ = 1;
};

}  // namespace ronde::tools
