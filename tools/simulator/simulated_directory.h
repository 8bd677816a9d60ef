#pragma once

#include <map>
#include <memory>

#include "base/io/timer.h"
#include "testing/simulated_io/simulated_world.h"
#include "tools/loadgen/region_conditions.h"

namespace ronde::tools {

// An etcd cluster whose members are in several regions. A transaction travels to the leader's region, and
// waits there for the nearest other member.
class SimulatedDirectory {
 public:
  // The references must outlive this object, and `timer_host` must be on the serial shard.
  SimulatedDirectory(simulation::SimulatedHost& timer_host, const DeploymentLayout& layout,
                     const RegionConditions& regions);

  simulation::SimulatedMetadataService& GetService() { return service_; }
  // Call it for each host before the world runs.
  void AddClient(simulation::SimulatedHost& host, int region_index);
  BatchMetadataStore& GetClient(const simulation::SimulatedHost& host) {
    return *clients_.at(host.GetIndex()).store;
  }

  // Kills all members, or restarts them with their disks. Faults may overlap.
  void SetKilled(bool is_killed);
  // Cuts one host off, whatever the links between the regions.
  void SetClientCutOff(const simulation::SimulatedHost& host, bool is_cut_off);
  // Call it after a change of the links between the regions.
  void UpdateAvailability();

 private:
  struct Client {
    simulation::SimulatedHost* host = nullptr;
    int region_index = 0;
    std::unique_ptr<BatchMetadataStore> store;
    bool is_cut_off = false;
  };

  // Returns the round trip in which a leader in the region hears a majority, if it can.
  std::optional<TimeDelta> FindQuorumDelay(int region_index) const;
  std::optional<int> FindCandidateRegion() const;
  void UpdateReachability(const Client& client);
  void ElectLeader();

  simulation::SimulatedHost& timer_host_;
  const DeploymentLayout& layout_;
  const RegionConditions& regions_;
  simulation::SimulatedMetadataService& service_;
  std::map<uint32_t, Client> clients_;  // By host index.
  int leader_region_ = 0;
  bool has_leader_ = false;
  int kill_count_ = 0;
  Timer election_timer_;
};

}  // namespace ronde::tools
