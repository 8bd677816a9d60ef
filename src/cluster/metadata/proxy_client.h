#pragma once

#include <set>

#include "cluster/metadata/proxy_selector.h"

namespace ronde {

// A node's MetadataStore. It uses one metadata proxy, and etcd itself only while the proxies are unreachable.
// A write is never sent twice. See docs/develop/metadata-proxy.md.
class ProxyClient final : public MetadataStore {
 public:
  // The references must outlive this object, and it must outlive its watches. Its destruction ends the
  // callbacks of transactions.
  ProxyClient(Scheduler& scheduler, Messenger& messenger, const std::vector<SocketAddress>& proxy_addresses,
              MetadataStore& direct_store, Counters& counters);

  void ExecuteTransaction(MetadataTransaction transaction, Callback callback) override;
  Registration WatchPrefix(std::string prefix, std::function<void(const MetadataChanges&)> callback) override;

 private:
  class Watch;
  struct PendingTransaction {
    SocketAddress proxy;
    std::optional<MetadataTransaction> repeatable_read;
    Callback callback;
  };

  void SendTransaction(MetadataTransaction transaction, Callback callback, bool is_repeat);
  void FinishTransaction(uint64_t transaction_id, Result<MetadataResponse> response);
  void HandleProxyChange();

  Scheduler& scheduler_;
  Messenger& messenger_;
  MetadataStore& direct_store_;
  Counters& counters_;
  std::map<uint64_t, PendingTransaction> pending_transactions_;
  uint64_t next_transaction_id_ = 0;
  std::vector<Watch*> watches_;
  ProxySelector selector_;
  CallbackGuard guard_;
};

}  // namespace ronde
