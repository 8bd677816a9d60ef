#pragma once

#include <list>
#include <memory>
#include <span>

#include "tools/history/run_history.h"
#include "tools/loadgen/synthetic_client.h"

namespace ronde::tools {

// Assigns the clients of one region to one of `group_count` groups.
struct ClientPartition {
  size_t group_index = 0;
  size_t group_count = 1;
  int region_index = 0;

  std::vector<ClientIndex> ListClients(const RunPlan& plan) const;
};

// The clients of one thread or simulated host. Each exists from its join until shortly after its leave.
class ClientGroup {
 public:
  // All clients are destroyed this long after the end of the run.
  static constexpr TimeDelta kLeaveDuration = 200ms;

  // Runs the clients of `history.share` that `partition` contains, and writes only their elements of
  // `history.clients`. The references must outlive this object.
  ClientGroup(Scheduler& scheduler, ClientNetwork& network, Counters& counters, Timestamp start_time,
              const ClusterEndpoints& endpoints, RunHistory& history, const ClientPartition& partition);

  // Runs the client from its planned join, or from now if that has passed.
  void AddClient(ClientIndex client_index, std::optional<ClientHandover> handover = std::nullopt);
  // Makes a thinned room hang up, and dial the same node again with media and a new history.
  void RedialWithMedia(ClientIndex client_index);

 private:
  struct Member {
    ClientIndex client_index = 0;
    std::optional<ClientHandover> handover;
    std::unique_ptr<SyntheticClient> client;
    bool has_left = false;
    bool is_redialling = false;
    std::optional<Timer> timer;
  };

  // Joins, leaves or destroys the client, whichever is next.
  void AdvanceMember(Member& member);

  RunHistory& history_;
  const RunClock clock_;
  const DtlsContext dtls_context_;
  const ClientEnvironment environment_;
  std::list<Member> members_;
};

}  // namespace ronde::tools
