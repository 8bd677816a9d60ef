#include "gateway/webhook/webhook_sender.h"

#include <spdlog/spdlog.h>

#include "base/crypto/hmac.h"
#include "cluster/membership/cluster_clock.h"

namespace ronde {
namespace {

constexpr TimeDelta kWarningInterval = 10s;

}  // namespace

std::string CreateWebhookSignature(std::string_view secret, WallTime now, std::string_view body) {
  const int64_t seconds = now.time_since_epoch() / 1s;
  const auto digest = ComputeHmacSha256(AsBytes(secret), AsBytes(fmt::format("{}.{}", seconds, body)));
  return fmt::format("t={},v1={:02x}", seconds, fmt::join(digest, ""));
}

void WebhookSender::WaitForCapacity(std::function<void()> callback) {
  waiting_callbacks_.push_back(std::move(callback));
  RunWaitingCallbacks();
}

void WebhookSender::RunWaitingCallbacks() {
  while (request_count_ < WebhookTransport::kMaxConcurrentRequests && !waiting_callbacks_.empty()) {
    const std::function<void()> callback = std::move(waiting_callbacks_.front());
    waiting_callbacks_.pop_front();
    callback();
  }
}

void WebhookSender::SendEvents(std::span<const std::string> events,
                               std::function<void(const Status&)> callback) {
  std::string body = fmt::format(R"({{"events":[{}]}})", fmt::join(events, ","));
  std::string signature = CreateWebhookSignature(secret_, GetExternalTime(scheduler_), body);
  ++request_count_;
  transport_.PostJson(
      std::move(body), std::move(signature),
      guard_.Bind([this, event_count = events.size(), callback = std::move(callback)](const Status& status) {
        --request_count_;
        if (status) {
          counters_.GetCounter("webhook_events_delivered") += event_count;
        } else {
          counters_.Increment("webhook_failed_requests");
        }
        if (!status && scheduler_.GetNow() >= next_warning_time_) {
          next_warning_time_ = scheduler_.GetNow() + kWarningInterval;
          spdlog::warn("a webhook request failed and is retried: {}", status.GetError().message);
        }
        callback(status);
        RunWaitingCallbacks();
      }));
}

}  // namespace ronde
