#pragma once

#include <memory>
#include <vector>

#include "base/io/metadata_store.h"
#include "platform/etcd_load_limiter.h"
#include "platform/http_client.h"

namespace ronde {

class EtcdWatch;

// The MetadataStore of an etcd cluster, through its v3 gRPC API. It uses one member until that fails
// or is slow. A transaction with writes is retried only if it cannot have been applied: a second attempt
// could otherwise report failed conditions for a transaction that succeeded.
class EtcdStore final : public BatchMetadataStore {
 public:
  // `member_addresses` holds the client addresses of the members and is not empty. With `is_distant`, a high
  // response time is no sign of overload, so requests are hedged earlier and limited per member. An
  // urgent read then goes to all members, so that a silent one delays neither it nor the write that follows.
  EtcdStore(EventLoop& loop, std::vector<HostAddress> member_addresses, std::optional<TlsClient> tls,
            bool is_distant = false);

  void ExecuteTransaction(MetadataTransaction transaction, Callback callback) override;
  void ExecuteBatch(std::vector<MetadataTransaction> transactions, BatchCallback callback) override;
  Registration WatchPrefix(std::string prefix, std::function<void(const MetadataChanges&)> callback) override;

  // While idle, the watches probe their members less often. At its end they probe at once.
  void SetIdle(bool is_idle);

 private:
  friend class EtcdWatch;
  struct PendingRequest;
  using ResponseCallback = std::function<void(const Result<HttpResponse>&)>;

  void SendRequest(HttpRequest request, bool is_read_only, ResponseCallback callback);
  // Sends a read to all members at once. The first that answers gets the later requests.
  void SendToAllMembers(HttpRequest request, ResponseCallback callback);
  void StartAttempt(const std::shared_ptr<PendingRequest>& request);
  void SendToMember(size_t member_index, HttpRequest request, bool is_read_only, TimeDelta timeout,
                    HttpClient::Callback callback);
  void AvoidMember(size_t member_index);
  // The attempts that a silent member of a distant etcd holds must not block those at the others.
  size_t GetLimiterGroup(size_t member_index) const { return is_distant_ ? member_index : 0; }

  EventLoop& loop_;
  const std::vector<HostAddress> member_addresses_;
  const bool is_distant_;
  size_t member_index_;
  size_t hedge_count_ = 0;  // The running attempts that began while another of their request was running.
  bool is_idle_ = false;
  std::vector<std::weak_ptr<EtcdWatch>> watches_;
  EtcdLoadLimiter limiter_;
  HttpClient http_client_;
  CallbackGuard guard_;
};

}  // namespace ronde
