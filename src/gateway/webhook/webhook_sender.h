#pragma once

#include <deque>
#include <span>

#include "base/counters.h"
#include "base/io/scheduler.h"
#include "base/io/webhook_transport.h"
#include "base/lifetime.h"

namespace ronde {

// Returns the header "Ronde-Signature": "t=<Unix seconds>,v1=<hexadecimal HMAC-SHA256 of "<t>.<body>">".
std::string CreateWebhookSignature(std::string_view secret, WallTime now, std::string_view body);

// Signs and posts batches of events, a limited number at a time.
class WebhookSender {
 public:
  static constexpr size_t kMaxBatchSize = 100;

  WebhookSender(Scheduler& scheduler, Counters& counters, WebhookTransport& transport, std::string secret)
      : scheduler_(scheduler), counters_(counters), transport_(transport), secret_(std::move(secret)) {}

  // Runs `callback` once it may call `SendEvents`, in the order of these calls. That can be at once.
  void WaitForCapacity(std::function<void()> callback);
  // `events` are JSON objects.
  void SendEvents(std::span<const std::string> events, std::function<void(const Status&)> callback);

 private:
  void RunWaitingCallbacks();

  Scheduler& scheduler_;
  Counters& counters_;
  WebhookTransport& transport_;
  const std::string secret_;
  std::deque<std::function<void()>> waiting_callbacks_;
  int request_count_ = 0;
  Timestamp next_warning_time_;
  CallbackGuard guard_;
};

}  // namespace ronde
