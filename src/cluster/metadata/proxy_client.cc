#include "cluster/metadata/proxy_client.h"

#include <fmt/format.h>

#include "base/io/backoff.h"
#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

// etcd's timeout and the proxy's queue.
constexpr TimeDelta kTransactionTimeout = 1s + kProxyQueueTimeout;
constexpr TimeDelta kPollTimeout = kWatchPollDuration + 500ms;
constexpr BackoffPolicy kPollBackoff{.initial_delay = 50ms, .max_delay = 200ms, .immediate_retry_count = 1};
// Far above the 400 of a node in a zone loss.
constexpr size_t kMaxPendingCount = 8192;

// A registration needs a revision of its own, which is its incarnation.
bool IsRegistration(const MetadataTransaction& transaction) {
  return std::ranges::any_of(
      transaction.writes, [](const MetadataWrite& write) { return write.value && ParseNodeKey(write.key); });
}

}  // namespace

class ProxyClient::Watch {
 public:
  Watch(ProxyClient& client, std::string prefix, std::function<void(const MetadataChanges&)> callback)
      : client_(client),
        request_{std::move(prefix)},
        callback_(std::move(callback)),
        poll_timer_(client.scheduler_, [this] { SendPoll(); }) {
    client_.watches_.push_back(this);
    Restart();
  }
  ~Watch() { std::erase(client_.watches_, this); }

  void Restart() {
    guard_.CancelCallbacks();
    direct_watch_ = {};
    poll_timer_.Stop();
    client_.selector_.FindProxy() ? SendPoll() : WatchDirectly();
  }

 private:
  void WatchDirectly() {
    // The next poll then gets a snapshot, which is not older than what the direct watch has delivered.
    request_.position = {};
    direct_watch_ = client_.direct_store_.WatchPrefix(request_.prefix, callback_);
  }

  void SendPoll() {
    client_.messenger_.Call(*client_.selector_.FindProxy(), request_, kPollTimeout,
                            guard_.Bind(std::bind_front(&Watch::HandleResponse, this)));
  }

  void HandleResponse(const Result<ProxyWatchResponse>& response) {
    // The changes exceed a message, and etcd pages them.
    if (!response && response.GetError().code == ErrorCode::kResourceExhausted) return WatchDirectly();
    if (!response) return poll_timer_.StartAfter(backoff_.TakeDelay(client_.scheduler_));
    backoff_.Reset();
    request_.position = {response->cluster_generation, response->changes.revision};
    SendPoll();
    // The callback may destroy this watch.
    if (const auto callback = callback_; !response->changes.IsEmpty()) callback(response->changes);
  }

  ProxyClient& client_;
  ProxyWatchRequest request_;
  const std::function<void(const MetadataChanges&)> callback_;
  Backoff backoff_{kPollBackoff};
  Registration direct_watch_;
  Timer poll_timer_;
  CallbackGuard guard_;
};

ProxyClient::ProxyClient(Scheduler& scheduler, Messenger& messenger,
                         const std::vector<SocketAddress>& proxy_addresses, MetadataStore& direct_store,
                         Counters& counters)
    : scheduler_(scheduler),
      messenger_(messenger),
      direct_store_(direct_store),
      counters_(counters),
      selector_(scheduler, messenger, proxy_addresses, [this] { HandleProxyChange(); }) {}

void ProxyClient::ExecuteTransaction(MetadataTransaction transaction, Callback callback) {
  if (pending_transactions_.size() < kMaxPendingCount)
    return SendTransaction(std::move(transaction), std::move(callback), /*is_repeat=*/false);
  scheduler_.ScheduleTask(scheduler_.GetNow(), guard_.Bind([callback = std::move(callback)] {
    callback(Error{ErrorCode::kUnavailable,
                   fmt::format("the node already waits for transaction_count={}", kMaxPendingCount)});
  }));
}

Registration ProxyClient::WatchPrefix(std::string prefix,
                                      std::function<void(const MetadataChanges&)> callback) {
  return Registration([watch = std::make_shared<Watch>(*this, std::move(prefix), std::move(callback))] {});
}

void ProxyClient::SendTransaction(MetadataTransaction transaction, Callback callback, bool is_repeat) {
  const std::optional<SocketAddress> proxy = selector_.FindProxy();
  if (!proxy || IsRegistration(transaction)) {
    counters_.Increment("metadata_direct_transactions");
    return direct_store_.ExecuteTransaction(std::move(transaction), guard_.Bind(std::move(callback)));
  }
  counters_.Increment("metadata_proxied_transactions");
  const uint64_t transaction_id = next_transaction_id_++;
  PendingTransaction& pending = pending_transactions_[transaction_id] = {*proxy, {}, std::move(callback)};
  if (transaction.writes.empty() && !is_repeat) pending.repeatable_read = transaction;
  messenger_.Call(*proxy, ProxyTransactionRequest{std::move(transaction), selector_.GetProcessId()},
                  kTransactionTimeout,
                  guard_.Bind(std::bind_front(&ProxyClient::FinishTransaction, this, transaction_id)));
}

void ProxyClient::FinishTransaction(uint64_t transaction_id, Result<MetadataResponse> response) {
  if (const auto pending = pending_transactions_.extract(transaction_id))
    pending.mapped().callback(std::move(response));
}

void ProxyClient::HandleProxyChange() {
  counters_.Increment("metadata_proxy_changes");
  for (Watch* watch : watches_) watch->Restart();
  std::vector<PendingTransaction> reads;
  for (auto entry = pending_transactions_.begin(); entry != pending_transactions_.end();) {
    auto& [transaction_id, pending] = *entry;
    if (pending.repeatable_read) {
      reads.push_back(std::move(pending));
      entry = pending_transactions_.erase(entry);
      continue;
    }
    if (!selector_.IsAnswering(pending.proxy)) {
      const Error error{
          ErrorCode::kUnavailable,
          fmt::format("the metadata proxy at address={} stopped answering", pending.proxy.ToString())};
      scheduler_.ScheduleTask(
          scheduler_.GetNow(),
          guard_.Bind(std::bind_front(&ProxyClient::FinishTransaction, this, transaction_id, error)));
    }
    ++entry;
  }
  for (PendingTransaction& read : reads)
    SendTransaction(*std::move(read.repeatable_read), std::move(read.callback), /*is_repeat=*/true);
}

}  // namespace ronde
