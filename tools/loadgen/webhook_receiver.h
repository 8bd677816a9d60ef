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

  // True if each event that opens something has its closing event, and no refused event is missing.
  bool IsSettled() const { return open_count_ <= 0 && refused_ids_.empty(); }

 private:
  const RunClock& clock_;
  RunHistory& history_;
  std::set<std::string> processed_ids_;
  std::set<std::string> refused_ids_;
  int64_t open_count_ = 0;
  std::vector<HttpResponder> hung_responders_;
};

}  // namespace ronde::tools
