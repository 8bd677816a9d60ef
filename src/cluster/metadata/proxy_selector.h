#pragma once

#include "base/io/timer.h"
#include "cluster/membership/messenger.h"
#include "cluster/metadata/proxy_protocol.h"

namespace ronde {

// Probes the metadata proxies, and selects the one that a node uses. It counts time in probe rounds, so that
// a node that was slow or paused does not blame its proxy.
class ProxySelector {
 public:
  static constexpr TimeDelta kProbeInterval = 150ms;

  // `on_changed` runs when the result of `FindProxy` has changed, and must not destroy the selector.
  ProxySelector(Scheduler& scheduler, Messenger& messenger, const std::vector<SocketAddress>& addresses,
                std::function<void()> on_changed);

  // Returns nothing while the node should use etcd directly.
  std::optional<SocketAddress> FindProxy() const;
  // Of the selected proxy, from its last status.
  uint64_t GetProcessId() const { return proxies_.at(selected_index_).process_id; }
  bool IsAnswering(const SocketAddress& address) const;

 private:
  enum class Health { kSilent, kStale, kCurrent };
  struct Proxy {
    SocketAddress address;
    std::optional<int64_t> reply_round;
    bool is_current = false;
    uint64_t process_id = 0;
  };

  Health GetHealth(const Proxy& proxy) const;
  void SendProbes();
  void HandleStatus(const MessageSender& sender, const ProxyStatus& status);
  void UpdateSelection();

  Messenger& messenger_;
  const std::function<void()> on_changed_;
  std::vector<Proxy> proxies_;  // In this node's order of preference.
  size_t selected_index_ = 0;
  bool is_direct_ = false;
  int64_t round_ = 0;
  int64_t last_current_round_ = 0;  // In which the selected proxy was current.
  Registration status_handler_;
  Timer probe_timer_;
};

}  // namespace ronde
