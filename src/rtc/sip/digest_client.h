#pragma once

#include "rtc/sip/dial_policy.h"

namespace ronde {

// Answers the challenges to one request and its repetitions: that of a proxy, and that of a server behind it.
class DigestClient {
 public:
  // `policy` must outlive this object.
  explicit DigestClient(const DialPolicy& policy) : policy_(policy) {}

  // For a 401 or 407 from `peer`. Fails if `DialPolicy::SelectChallenge` does, or if the password is refused.
  Status AddChallenge(const SipMessage& response, const SocketAddress& peer);
  // Call before each new transaction, since a nonce count is valid once (RFC 7616, section 3.4). Replaces the
  // credentials in `request`.
  void AuthorizeRequest(SipMessage& request);
  // For a request to another destination.
  void ClearChallenges() { challenges_.clear(); }

 private:
  struct Challenge {
    DigestParameters parameters;
    uint32_t nonce_count = 0;
  };

  const DialPolicy& policy_;
  std::map<std::string_view, Challenge> challenges_;  // By the name of the header that answers it.
};

void RemoveCredentials(SipMessage& request);

}  // namespace ronde
