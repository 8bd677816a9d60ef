#pragma once

#include "cluster/metadata/metadata_limiter.h"
#include "cluster/metadata/proxy_client.h"

namespace ronde {

// A node's path to the metadata: through a proxy, or else to etcd within the node's share of it.
class NodeMetadataStore final : public MetadataStore {
 public:
  NodeMetadataStore(Scheduler& scheduler, Messenger& messenger,
                    const std::vector<SocketAddress>& proxy_addresses, MetadataStore& etcd,
                    Counters& counters, std::function<size_t()> get_node_count)
      : limiter_(scheduler, etcd, counters, std::move(get_node_count)),
        client_(scheduler, messenger, proxy_addresses, limiter_, counters) {}

  void ExecuteTransaction(MetadataTransaction transaction, Callback callback) override {
    client_.ExecuteTransaction(std::move(transaction), std::move(callback));
  }
  Registration WatchPrefix(std::string prefix,
                           std::function<void(const MetadataChanges&)> callback) override {
    return client_.WatchPrefix(std::move(prefix), std::move(callback));
  }

 private:
  MetadataLimiter limiter_;
  ProxyClient client_;
};

}  // namespace ronde
