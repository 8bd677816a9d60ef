#pragma once

#include <string>
#include <vector>

#include "base/io/datagram_socket.h"
#include "base/io/scheduler.h"
#include "rtc/ice/ice_agent.h"
#include "rtc/ice/ice_credentials.h"

namespace ronde {

// A controlling agent with one local candidate, for an ICE-lite peer. It checks all remote candidates at
// once, nominates the first that answers, and repeats the nomination to keep consent.
class IceClientAgent : public IceAgent {
 public:
  IceClientAgent(Scheduler& scheduler, DatagramSocket& socket, const IceCredentials& local_credentials,
                 const IceCredentials& remote_credentials, std::vector<SocketAddress> remote_candidates);

  bool HandleMessage(const StunMessage& message, const SocketAddress& source, Timestamp now) override;
  Timestamp GetNextDeadline() const override { return next_check_time_; }
  void HandleTimeout(Timestamp now) override;

 private:
  void StartTransaction(Timestamp send_time);

  Scheduler& scheduler_;
  DatagramSocket& socket_;
  std::string username_;
  std::string local_password_;
  std::string remote_password_;
  std::vector<SocketAddress> remote_candidates_;
  uint64_t tie_breaker_;
  StunTransactionId transaction_id_{};
  TimeDelta retransmission_interval_{};
  Timestamp next_check_time_;
};

}  // namespace ronde
