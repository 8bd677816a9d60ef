#include "platform/etcd_store.h"

#include <fmt/format.h>

#include <algorithm>

#include "platform/etcd_grpc_messages.h"
#include "platform/etcd_watch.h"

namespace ronde {
namespace {

constexpr TimeDelta kTransactionTimeout = 1s;
// After this time without a response, later requests go to the next member, and a read is sent there too.
constexpr TimeDelta kSlowResponseTime = 250ms;
// Between two rounds over all members.
constexpr TimeDelta kRetryDelay = 50ms;
// Each parallel attempt can cost a TLS handshake, so without a limit they would keep a slow etcd slow.
constexpr size_t kMaxHedgeCount = 2;
// Closing the connection at the timeout would add a handshake to each request just when etcd is short of
// time.
constexpr TimeDelta kGracePeriod = 6s;
constexpr TimeDelta kLimiterPollInterval = 10ms;
constexpr std::string_view kUnusedKey = "/ronde/unused";

bool IsUrgentRead(const MetadataTransaction& transaction) {
  return transaction.writes.empty() && transaction.priority == MetadataPriority::kUrgent;
}

}  // namespace

struct EtcdStore::PendingRequest {
  HttpRequest message;
  bool is_read_only = false;
  Timestamp deadline;
  ResponseCallback callback;  // Null once it was called.
  size_t attempt_count = 0;
  size_t running_attempt_count = 0;
};

EtcdStore::EtcdStore(EventLoop& loop, std::vector<HostAddress> member_addresses, std::optional<TlsClient> tls,
                     bool is_distant)
    : loop_(loop),
      member_addresses_(std::move(member_addresses)),
      is_distant_(is_distant),
      member_index_(loop.GenerateRandom() % member_addresses_.size()),
      limiter_(member_addresses_.size()),
      // Makes a member without a leader refuse requests and end watches, instead of leaving them pending.
      http_client_(loop, {{"hasleader", "true"}}, std::move(tls), HttpClient::Protocol::kGrpc) {}

void EtcdStore::ExecuteTransaction(MetadataTransaction transaction, Callback callback) {
  // A member answers a transaction without operations from its own state, which may be outdated.
  const bool needs_read = transaction.writes.empty() && transaction.reads.empty();
  if (needs_read) transaction.reads.push_back({std::string(kUnusedKey)});
  ResponseCallback parse_response = [needs_read,
                                     callback = std::move(callback)](const Result<HttpResponse>& response) {
    Result<MetadataResponse> result = response ? ParseTransactionResponse(*response) : response.GetError();
    if (result && needs_read) result->reads.clear();
    callback(std::move(result));
  };
  if (is_distant_ && IsUrgentRead(transaction))
    return SendToAllMembers(MakeTransactionRequest(transaction), std::move(parse_response));
  SendRequest(MakeTransactionRequest(transaction), transaction.writes.empty(), std::move(parse_response));
}

void EtcdStore::ExecuteBatch(std::vector<MetadataTransaction> transactions, BatchCallback callback) {
  const auto is_read_only = [](const MetadataTransaction& transaction) { return transaction.writes.empty(); };
  ResponseCallback parse_response = [callback = std::move(callback)](const Result<HttpResponse>& response) {
    callback(response ? ParseBatchResponse(*response) : response.GetError());
  };
  const bool has_only_reads = std::ranges::all_of(transactions, is_read_only);
  if (is_distant_ && has_only_reads && std::ranges::any_of(transactions, IsUrgentRead))
    return SendToAllMembers(MakeBatchRequest(transactions), std::move(parse_response));
  SendRequest(MakeBatchRequest(transactions), has_only_reads, std::move(parse_response));
}

Registration EtcdStore::WatchPrefix(std::string prefix,
                                    std::function<void(const MetadataChanges&)> callback) {
  const auto watch = std::make_shared<EtcdWatch>(*this, std::move(prefix), std::move(callback));
  std::erase_if(watches_, [](const std::weak_ptr<EtcdWatch>& entry) { return entry.expired(); });
  watches_.push_back(watch);
  return Registration([watch] {});
}

void EtcdStore::SetIdle(bool is_idle) {
  if (std::exchange(is_idle_, is_idle) == is_idle) return;
  for (const std::weak_ptr<EtcdWatch>& entry : watches_) {
    if (const std::shared_ptr<EtcdWatch> watch = entry.lock()) watch->HandleIdleChange();
  }
}

void EtcdStore::SendRequest(HttpRequest request, bool is_read_only, ResponseCallback callback) {
  StartAttempt(std::make_shared<PendingRequest>(PendingRequest{
      std::move(request), is_read_only, loop_.GetNow() + kTransactionTimeout, std::move(callback)}));
}

void EtcdStore::SendToAllMembers(HttpRequest request, ResponseCallback callback) {
  const auto pending = std::make_shared<PendingRequest>(PendingRequest{
      std::move(request), /*is_read_only=*/true, loop_.GetNow() + kTransactionTimeout, std::move(callback)});
  const size_t current_index = member_index_;
  StartAttempt(pending);
  for (size_t index = 0; index < member_addresses_.size(); ++index) {
    if (index == current_index || !limiter_.CanStartAttempt(/*is_read_only=*/true, GetLimiterGroup(index)))
      continue;
    // `StartAttempt` reports the errors, and repeats the read.
    SendToMember(index, pending->message, /*is_read_only=*/true, kTransactionTimeout,
                 [this, pending, index](const Result<HttpResponse>& response, bool) {
                   if (!pending->callback || !response || response->status != 200) return;
                   member_index_ = index;
                   std::exchange(pending->callback, nullptr)(response);
                 });
  }
}

void EtcdStore::StartAttempt(const std::shared_ptr<PendingRequest>& request) {
  if (!request->callback) return;
  const bool is_hedge = request->running_attempt_count > 0;
  if (is_hedge && hedge_count_ >= kMaxHedgeCount) return;
  if (!limiter_.CanStartAttempt(request->is_read_only, GetLimiterGroup(member_index_))) {
    if (is_hedge) return;
    loop_.ScheduleTask(loop_.GetNow() + kLimiterPollInterval, guard_.Bind([this, request] {
      if (!request->callback) return;
      if (loop_.GetNow() + limiter_.GetSlowResponseTime() < request->deadline) return StartAttempt(request);
      std::exchange(request->callback, nullptr)(
          Error{ErrorCode::kUnavailable,
                fmt::format("etcd is overloaded: earlier requests are pending, and take response_time_ms={}",
                            ToMilliseconds(limiter_.GetSlowResponseTime()))});
    }));
    return;
  }
  if (is_hedge) ++hedge_count_;
  const size_t member_index = member_index_;
  ++request->attempt_count;
  ++request->running_attempt_count;
  const TimeDelta hedge_delay = kSlowResponseTime + (is_distant_ ? 1 : 4) * limiter_.GetSlowResponseTime();
  const TaskId slow_response_task =
      loop_.ScheduleTask(loop_.GetNow() + hedge_delay, guard_.Bind([this, request, member_index] {
        AvoidMember(member_index);
        if (request->is_read_only && loop_.GetNow() < request->deadline) StartAttempt(request);
      }));
  SendToMember(member_index, request->message, request->is_read_only,
               std::max(request->deadline - loop_.GetNow(), kRetryDelay),
               [this, request, member_index, slow_response_task, is_hedge](
                   const Result<HttpResponse>& response, bool was_sent) {
                 loop_.CancelTask(slow_response_task);
                 --request->running_attempt_count;
                 if (is_hedge) --hedge_count_;
                 if (!request->callback) return;
                 if (!response || (response->status != 200 && !IsQuotaResponse(*response))) {
                   AvoidMember(member_index);
                   if (request->running_attempt_count > 0) return;
                   const bool is_retry_safe =
                       request->is_read_only || !was_sent || (response && IsNoLeaderResponse(*response));
                   const bool is_round_complete = request->attempt_count % member_addresses_.size() == 0;
                   const Timestamp retry_time = loop_.GetNow() + (is_round_complete ? kRetryDelay : 0us);
                   if (is_retry_safe && retry_time < request->deadline) {
                     loop_.ScheduleTask(retry_time, guard_.Bind([this, request] { StartAttempt(request); }));
                     return;
                   }
                 }
                 std::exchange(request->callback, nullptr)(response);
               });
}

void EtcdStore::SendToMember(size_t member_index, HttpRequest request, bool is_read_only, TimeDelta timeout,
                             HttpClient::Callback callback) {
  const size_t group_index = GetLimiterGroup(member_index);
  limiter_.StartAttempt(is_read_only, group_index);
  http_client_.SendRequestWithGracePeriod(
      member_addresses_[member_index], std::move(request), timeout, kGracePeriod, std::move(callback),
      [this, is_read_only, group_index, start_time = loop_.GetNow()](bool was_answered) {
        limiter_.EndAttempt(is_read_only, group_index);
        if (was_answered) limiter_.AddResponseTime(loop_.GetNow() - start_time);
      });
}

void EtcdStore::AvoidMember(size_t member_index) {
  if (member_index_ == member_index) member_index_ = (member_index + 1) % member_addresses_.size();
}

}  // namespace ronde
