#pragma once

#include <functional>
#include <string>

#include "base/result.h"

namespace ronde {

// Sends HTTP requests to the operator's webhook URL.
class WebhookTransport {
 public:
  static constexpr int kMaxConcurrentRequests = 8;

  virtual ~WebhookTransport() = default;

  // `signature` is the value of the header Ronde-Signature. Calls back once, within 10 s, and with an error
  // unless the status was 2xx.
  virtual void PostJson(std::string body, std::string signature, std::function<void(Status)> callback) = 0;
};

}  // namespace ronde
