#pragma once

#include <thread>

#include "cluster/metadata/proxy_server.h"
#include "platform/etcd_store.h"
#include "server/configuration/process_config.h"

namespace ronde {

// Runs a monitor's metadata proxy on a thread of its own, with its own connections to etcd.
class ProxyThread {
 public:
  // `messenger` belongs to `monitor_loop`. That loop must not run after the destruction of this object.
  ProxyThread(EventLoop& monitor_loop, Messenger& messenger, const ClusterAccess& cluster);
  ~ProxyThread();

  // See `Monitor::Config::on_idle_changed`. Thread-safe.
  void SetIdle(bool is_idle);

 private:
  void LogCounters();

  EventLoop loop_;
  Counters counters_;
  EtcdStore store_;
  MetadataProxy proxy_;
  ProxyServer server_;
  Timer log_timer_;
  std::thread thread_;
};

}  // namespace ronde
