#pragma once

#include "cluster/membership/messenger.h"
#include "cluster/metadata/metadata_proxy.h"

namespace ronde {

// Connects a MetadataProxy to the monitor's messenger. The proxy may run on another thread, so that loading
// its cache and parsing etcd's responses never delay a heartbeat.
class ProxyServer {
 public:
  using Executor = std::function<void(std::function<void()>)>;
  // Each runs a task on that object's thread. The default is for a proxy on the messenger's thread.
  struct Executors {
    Executor proxy = [](const std::function<void()>& task) { task(); };
    Executor messenger = proxy;
  };

  // The references must outlive this object, and this object must outlive the proxy's last task.
  ProxyServer(Messenger& messenger, MetadataProxy& proxy, Executors executors);

 private:
  template <typename Request>
  Registration ForwardRequests(
      std::function<void(Request, Messenger::ResponseCallback<Request>)> handle_on_proxy_thread);
  void HandleProbe(const SocketAddress& sender);

  Messenger& messenger_;
  MetadataProxy& proxy_;
  const Executors executors_;
  const uint64_t process_id_;
  Registration probe_handler_;
  Registration transaction_handler_;
  Registration watch_handler_;
};

}  // namespace ronde
