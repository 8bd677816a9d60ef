#pragma once

#include <deque>

#include "base/auth/cluster_keys.h"
#include "platform/child_process.h"
#include "platform/etcd_store.h"
#include "platform/files.h"
#include "server/local_cluster/cluster_layout.h"

namespace ronde::tools {

// Five etcd members with mutual TLS and their monitors, as child processes on loopback. Failures abort.
class ControlHosts {
 public:
  static constexpr int kHostCount = 5;

  // Starts the members, each with `etcd_thread_count` threads, and waits for a leader.
  ControlHosts(EventLoop& loop, int etcd_thread_count);

  // Writes `entries` to etcd directly.
  void WriteEntries(std::vector<MetadataWrite> entries);
  void StartMonitors(const std::string& ronde_executable);
  // Kills two hosts, as the loss of the largest zone does.
  void KillZone(bool includes_leader);

  EtcdStore& GetStore() { return *store_; }
  const ClusterKeys& GetKeys() const { return keys_; }
  const std::vector<SocketAddress>& GetMonitorAddresses() const { return layout_.monitor_addresses; }
  std::deque<ChildProcess>& GetMembers() { return members_; }
  std::deque<ChildProcess>& GetMonitors() { return monitors_; }

 private:
  int FindLeader();

  EventLoop& loop_;
  const TemporaryDirectory directory_;
  const ClusterKeys keys_ = GenerateClusterKeys();
  PortReservations reservations_;
  const ClusterLayout layout_;
  const std::vector<HostAddress> member_addresses_;
  std::deque<ChildProcess> members_;
  std::deque<ChildProcess> monitors_;
  std::optional<TlsClient> tls_;
  std::optional<EtcdStore> store_;
};

}  // namespace ronde::tools
