#include "rtc/ice/ice_client_agent.h"

#include <algorithm>

namespace ronde {
namespace {

constexpr TimeDelta kInitialRetransmissionInterval = 100ms;
constexpr TimeDelta kMaxRetransmissionInterval = 1s;
// Also bounds the time until the server learns of a changed NAT mapping.
constexpr TimeDelta kConsentInterval = 2500ms;

}  // namespace

IceClientAgent::IceClientAgent(Scheduler& scheduler, DatagramSocket& socket,
                               const IceCredentials& local_credentials,
                               const IceCredentials& remote_credentials,
                               std::vector<SocketAddress> remote_candidates)
    : scheduler_(scheduler),
      socket_(socket),
      username_(remote_credentials.ufrag + ":" + local_credentials.ufrag),
      local_password_(local_credentials.password),
      remote_password_(remote_credentials.password),
      remote_candidates_(std::move(remote_candidates)),
      tie_breaker_(scheduler.GenerateRandom()) {
  StartTransaction(scheduler.GetNow());
}

bool IceClientAgent::HandleMessage(const StunMessage& message, const SocketAddress& source, Timestamp now) {
  if (message.type == StunType::kBindingRequest && message.VerifyIntegrity(local_password_)) {
    socket_.SendDatagram(source, WriteBindingResponse(message.transaction_id, source, local_password_));
    return GetSelectedAddress().has_value();
  }
  if (message.type != StunType::kBindingResponse || message.transaction_id != transaction_id_ ||
      std::ranges::find(remote_candidates_, source) == remote_candidates_.end() ||
      !message.VerifyIntegrity(remote_password_)) {
    return false;
  }
  StartTransaction(GetSelectedAddress() ? now + kConsentInterval : now);
  remote_candidates_ = {source};
  SelectAddress(source);
  return true;
}

void IceClientAgent::HandleTimeout(Timestamp now) {
  if (now < next_check_time_) return;
  const Bytes request = WriteBindingRequest({.transaction_id = transaction_id_,
                                             .username = username_,
                                             .tie_breaker = tie_breaker_,
                                             .has_use_candidate = GetSelectedAddress().has_value()},
                                            remote_password_);
  for (const SocketAddress& candidate : remote_candidates_) socket_.SendDatagram(candidate, request);
  next_check_time_ = now + retransmission_interval_;
  retransmission_interval_ = std::min(2 * retransmission_interval_, kMaxRetransmissionInterval);
}

// Responses are authenticated by the password, so the ID needs to be unique but not secret.
void IceClientAgent::StartTransaction(Timestamp send_time) {
  StoreBigEndian(transaction_id_.data(), scheduler_.GenerateRandom());
  StoreBigEndian<uint32_t>(transaction_id_.data() + sizeof(uint64_t), scheduler_.GenerateRandom());
  retransmission_interval_ = kInitialRetransmissionInterval;
  next_check_time_ = send_time;
}

}  // namespace ronde
