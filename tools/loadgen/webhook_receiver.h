#pragma once

#include <set>

#include "base/io/http.h"
#include "tools/history/run_history.h"
#include "tools/loadgen/run_clock.h"

namespace ronde::tools {

// An application's webhook endpoint, with the outages of the workload. It appends to `history.webhooks`.
class WebhookReceiver final : public HttpService {
 public:
  // The references must outlive this object. The workload has a receiver.
  WebhookReceiver(const RunClock& clock, RunHistory& history) : clock_(clock), history_(history) {}

  void HandleRequest(HttpRequest request, HttpResponder responder) override;
  void AcceptWebSocket(std::string_view, std::unique_ptr<WebSocket>) override {}

  // True if each event that opens something has its closing event, and none waits behind a failed request.
  bool IsSettled() const {
    return open_count_ <= 0 && unacknowledged_ids_.empty() && clock_.GetNow() > last_request_time_ + 200ms;
  }

 private:
  const RunClock& clock_;
  RunHistory& history_;
  std::set<std::string> processed_ids_;
  std::set<std::string> unacknowledged_ids_;
  RunTime last_request_time_{};
  int64_t open_count_ = 0;
  std::vector<HttpResponder> hung_responders_;
};

}  // namespace ronde::tools
