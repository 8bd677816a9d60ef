#include "cluster/metadata/proxy_selector.h"

namespace ronde {
namespace {

// A proxy is silent after two unanswered probes, which is before the monitors revoke a node that failed with
// it.
constexpr int64_t kMaxReplyAge = 2;
// Without a current proxy for this many rounds, a node searches less often, and may use etcd directly.
constexpr int64_t kOutageRoundCount = 7;
constexpr int64_t kOutageSearchPeriod = 3;
// Between the probes of more preferred proxies, which spread the nodes again after a control host's return.
constexpr int64_t kRebalancePeriod = 30;

}  // namespace

ProxySelector::ProxySelector(Scheduler& scheduler, Messenger& messenger,
                             const std::vector<SocketAddress>& addresses, std::function<void()> on_changed)
    : messenger_(messenger),
      on_changed_(std::move(on_changed)),
      status_handler_(
          messenger.RegisterHandler<ProxyStatus>(std::bind_front(&ProxySelector::HandleStatus, this))),
      probe_timer_(scheduler, [this] {
        ++round_;
        UpdateSelection();
        SendProbes();
      }) {
  // std::shuffle differs between standard libraries, and a seed must determine a simulation.
  for (const SocketAddress& address : addresses) {
    const auto index = static_cast<ptrdiff_t>(scheduler.GenerateRandom() % (proxies_.size() + 1));
    proxies_.insert(proxies_.begin() + index, {address});
  }
  SendProbes();
  probe_timer_.StartPeriodic(kProbeInterval);
}

std::optional<SocketAddress> ProxySelector::FindProxy() const {
  return is_direct_ ? std::nullopt : std::optional(proxies_.at(selected_index_).address);
}

bool ProxySelector::IsAnswering(const SocketAddress& address) const {
  return GetHealth(*std::ranges::find(proxies_, address, &Proxy::address)) != Health::kSilent;
}

ProxySelector::Health ProxySelector::GetHealth(const Proxy& proxy) const {
  if (!proxy.reply_round || round_ - *proxy.reply_round > kMaxReplyAge) return Health::kSilent;
  return proxy.is_current ? Health::kCurrent : Health::kStale;
}

void ProxySelector::SendProbes() {
  const Proxy& selected = proxies_.at(selected_index_);
  const bool is_suspect = !selected.is_current || selected.reply_round < round_ - 1;
  const bool is_searching =
      is_suspect && (round_ - last_current_round_ < kOutageRoundCount || round_ % kOutageSearchPeriod == 0);
  for (size_t index = 0; index < proxies_.size(); ++index) {
    if (is_searching || index == selected_index_ ||
        (index < selected_index_ && round_ % kRebalancePeriod == 0))
      messenger_.Send(proxies_[index].address, ProxyProbe{});
  }
}

void ProxySelector::HandleStatus(const MessageSender& sender, const ProxyStatus& status) {
  const auto proxy = std::ranges::find(proxies_, sender.address, &Proxy::address);
  if (proxy == proxies_.end()) return;
  proxy->reply_round = round_;
  proxy->is_current = status.is_current;
  proxy->process_id = status.process_id;
  UpdateSelection();
}

void ProxySelector::UpdateSelection() {
  const std::optional<SocketAddress> previous = FindProxy();
  const auto get_health = std::bind_front(&ProxySelector::GetHealth, this);
  const auto best = std::ranges::max_element(proxies_, {}, get_health);
  if (get_health(*best) == Health::kCurrent || get_health(*best) > get_health(proxies_[selected_index_]))
    selected_index_ = best - proxies_.begin();
  if (get_health(*best) == Health::kCurrent) last_current_round_ = round_;
  // If most proxies answer, etcd itself is unavailable, and direct connections would only delay its recovery.
  const size_t answering_count = std::ranges::count_if(
      proxies_, [this](const Proxy& proxy) { return proxy.reply_round > round_ - kOutageRoundCount; });
  is_direct_ = round_ - last_current_round_ >= kOutageRoundCount && 2 * answering_count <= proxies_.size();
  if (FindProxy() != previous) on_changed_();
}

}  // namespace ronde
