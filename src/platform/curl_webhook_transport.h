#pragma once

#include <atomic>

#include "base/io/webhook_transport.h"
#include "platform/event_loop.h"
#include "platform/thread_pool.h"

namespace ronde {

// Posts with libcurl, on threads that each keep their connection. It verifies the server's certificate
// against the system's authorities, follows no redirect, and uses no proxy.
class CurlWebhookTransport : public WebhookTransport {
 public:
  CurlWebhookTransport(EventLoop& loop, std::string url);
  // Aborts the requests in flight, which takes up to a second.
  ~CurlWebhookTransport() override { is_stopping_ = true; }

  void PostJson(std::string body, std::string signature, std::function<void(Status)> callback) override;

 private:
  Status PerformRequest(const std::string& body, const std::string& signature);

  EventLoop& loop_;
  const std::string url_;
  std::atomic<bool> is_stopping_ = false;
  CallbackGuard guard_;
  ThreadPool threads_;
};

}  // namespace ronde
