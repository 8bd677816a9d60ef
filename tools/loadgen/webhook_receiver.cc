#include "tools/loadgen/webhook_receiver.h"

#include "tools/signalling_client/json_fields.h"

namespace ronde::tools {

void WebhookReceiver::HandleRequest(HttpRequest request, HttpResponder responder) {
  const RunTime now = clock_.GetNow();
  last_request_time_ = now;
  std::optional<WebhookFailure> failure;
  for (const WebhookOutage& outage : history_.plan.workload.webhook_receiver->outages) {
    if (outage.time <= now && now < outage.time + outage.duration) failure = outage.failure;
  }
  const bool is_processed = !failure || failure == WebhookFailure::kReset;
  // The checker reports a malformed request.
  std::ignore = ReadJson(request.body, [&](const boost::json::value& body) {
    for (const boost::json::value& event : GetArray(body, "events")) {
      const std::string id = GetString(event, "id");
      if (failure) {
        unacknowledged_ids_.insert(id);
      } else {
        unacknowledged_ids_.erase(id);
      }
      if (!is_processed || !processed_ids_.insert(id).second) continue;
      const std::string type = GetString(event, "type");
      if (type.ends_with(".started") || type.ends_with(".joined")) ++open_count_;
      if (type.ends_with(".ended") || type.ends_with(".stopped") || type.ends_with(".left")) --open_count_;
    }
  });
  if (is_processed) history_.webhooks.push_back({now, std::move(request.body)});
  if (!failure) responder({.status = 200});
  if (failure == WebhookFailure::kError) responder({.status = 500});
  if (failure == WebhookFailure::kHang) hung_responders_.push_back(std::move(responder));
}

}  // namespace ronde::tools
