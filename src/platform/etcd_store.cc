#include "platform/etcd_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/io/timer.h"
#include "platform/etcd_messages.h"

namespace ronde {
namespace {

constexpr TimeDelta kTransactionTimeout = 1s;
// After this time without a response, later requests go to the next member, and a read is sent there too.
constexpr TimeDelta kSlowResponseTime = 250ms;
// Between two rounds over all members.
constexpr TimeDelta kRetryDelay = 50ms;
// An idle watch looks the same as a paused member, so the member is probed. Lowering these two shortens
// the time for which a paused member can withhold changes, and costs each member more requests.
constexpr TimeDelta kProbeInterval = 500ms;
constexpr TimeDelta kProbeTimeout = 400ms;

}  // namespace

struct EtcdStore::PendingTransaction {
  HttpRequest request;
  bool is_read_only = false;
  Timestamp deadline;
  Callback callback;  // Null once it was called.
  size_t attempt_count = 0;
  size_t running_attempt_count = 0;
};

// Reads a snapshot and then watches from its revision. After any failure it starts again with a snapshot,
// which is also correct after a compaction and after etcd was restored from a backup.
class EtcdStore::Watch {
 public:
  Watch(EtcdStore& store, std::string prefix, std::function<void(const MetadataChanges&)> callback)
      : store_(store),
        prefix_(std::move(prefix)),
        callback_(std::move(callback)),
        snapshot_timer_(store.loop_, [this] { ReadSnapshot(); }),
        probe_timer_(store.loop_, [this] { ProbeMember(); }) {
    ReadSnapshot();
  }

 private:
  void ReadSnapshot() {
    store_.ExecuteTransaction({.reads = {{.key = prefix_, .is_prefix = true}}},
                              guard_.Bind([this](Result<MetadataResponse> response) {
                                if (!response) return snapshot_timer_.StartAfter(kRetryDelay);
                                OpenStream(response->revision + 1);
                                DeliverChanges({.is_snapshot = true,
                                                .revision = response->revision,
                                                .updated = std::move(response->reads.at(0))});
                              }));
  }

  void OpenStream(Revision start_revision) {
    member_index_ = store_.member_index_;
    stream_ = store_.http_client_.StreamResponse(
        store_.member_addresses_[member_index_], MakeWatchRequest(prefix_, start_revision),
        [this](std::string_view data) { HandleData(data); }, [this] { Restart("the connection closed"); });
    probe_timer_.StartPeriodic(kProbeInterval);
  }

  void HandleData(std::string_view data) {
    incomplete_line_ += data;
    if (data.find('\n') == std::string_view::npos) return;
    const std::string lines = std::exchange(incomplete_line_, {});
    const auto deliver_changes =
        guard_.Bind([this](const MetadataChanges& changes) { DeliverChanges(changes); });
    incomplete_line_ = lines.substr(lines.rfind('\n') + 1);
    std::vector<MetadataChanges> all_changes;
    for (size_t start = 0, end = 0; (end = lines.find('\n', start)) != std::string::npos; start = end + 1) {
      Result<std::vector<MetadataChanges>> changes =
          ParseWatchResponse(std::string_view(lines).substr(start, end - start));
      if (!changes) return Restart(changes.GetError().message);
      std::ranges::move(*changes, std::back_inserter(all_changes));
    }
    std::ranges::for_each(all_changes, deliver_changes);
  }

  // The callback may destroy this watch.
  void DeliverChanges(const MetadataChanges& changes) {
    const auto callback = callback_;
    callback(changes);
  }

  void ProbeMember() {
    store_.http_client_.SendRequest(store_.member_addresses_[member_index_], {"GET", "/version"},
                                    kProbeTimeout,
                                    guard_.Bind([this](const Result<HttpResponse>& response, bool) {
                                      if (!response) Restart(response.GetError().message);
                                    }));
  }

  void Restart(std::string_view reason) {
    spdlog::info("etcd watch restarts prefix={} member={} reason={:?}", prefix_,
                 store_.member_addresses_[member_index_].ToString(), reason);
    guard_.CancelCallbacks();
    stream_ = {};
    incomplete_line_.clear();
    probe_timer_.Stop();
    store_.AvoidMember(member_index_);
    snapshot_timer_.StartAfter(kRetryDelay);
  }

  EtcdStore& store_;
  const std::string prefix_;
  const std::function<void(const MetadataChanges&)> callback_;
  size_t member_index_ = 0;
  std::string incomplete_line_;
  Registration stream_;
  Timer snapshot_timer_;
  Timer probe_timer_;
  CallbackGuard guard_;
};

EtcdStore::EtcdStore(EventLoop& loop, std::vector<SocketAddress> member_addresses,
                     std::optional<TlsClient> tls)
    : loop_(loop),
      member_addresses_(std::move(member_addresses)),
      member_index_(loop.GenerateRandom() % member_addresses_.size()),
      // Makes a member without a leader refuse requests and end watches, instead of leaving them pending.
      http_client_(loop, {{"Grpc-Metadata-Hasleader", "true"}}, std::move(tls)) {}

void EtcdStore::ExecuteTransaction(MetadataTransaction transaction, Callback callback) {
  StartAttempt(std::make_shared<PendingTransaction>(
      PendingTransaction{.request = MakeTransactionRequest(transaction),
                         .is_read_only = transaction.writes.empty(),
                         .deadline = loop_.GetNow() + kTransactionTimeout,
                         .callback = std::move(callback)}));
}

Registration EtcdStore::WatchPrefix(std::string prefix,
                                    std::function<void(const MetadataChanges&)> callback) {
  return Registration([watch = std::make_shared<Watch>(*this, std::move(prefix), std::move(callback))] {});
}

void EtcdStore::StartAttempt(const std::shared_ptr<PendingTransaction>& transaction) {
  if (!transaction->callback) return;
  const size_t member_index = member_index_;
  ++transaction->attempt_count;
  ++transaction->running_attempt_count;
  const TaskId slow_response_task =
      loop_.ScheduleTask(loop_.GetNow() + kSlowResponseTime, guard_.Bind([this, transaction, member_index] {
        AvoidMember(member_index);
        if (transaction->is_read_only && loop_.GetNow() < transaction->deadline) StartAttempt(transaction);
      }));
  http_client_.SendRequest(
      member_addresses_[member_index], transaction->request,
      std::max(transaction->deadline - loop_.GetNow(), kRetryDelay),
      [this, transaction, member_index, slow_response_task](const Result<HttpResponse>& response,
                                                            bool was_sent) {
        loop_.CancelTask(slow_response_task);
        --transaction->running_attempt_count;
        if (!transaction->callback) return;
        Result<MetadataResponse> result =
            response ? ParseTransactionResponse(*response) : response.GetError();
        if (!result) {
          AvoidMember(member_index);
          if (transaction->running_attempt_count > 0) return;
          const bool is_retry_safe =
              transaction->is_read_only || !was_sent || (response && IsNoLeaderResponse(*response));
          const bool is_round_complete = transaction->attempt_count % member_addresses_.size() == 0;
          const Timestamp retry_time = loop_.GetNow() + (is_round_complete ? kRetryDelay : 0us);
          if (is_retry_safe && retry_time < transaction->deadline) {
            loop_.ScheduleTask(retry_time, guard_.Bind([this, transaction] { StartAttempt(transaction); }));
            return;
          }
        }
        std::exchange(transaction->callback, nullptr)(std::move(result));
      });
}

void EtcdStore::AvoidMember(size_t member_index) {
  if (member_index_ == member_index) member_index_ = (member_index + 1) % member_addresses_.size();
}

}  // namespace ronde
