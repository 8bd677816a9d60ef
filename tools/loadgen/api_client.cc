#include "tools/loadgen/api_client.h"

#include <fmt/format.h>

#include "tools/loadgen/cell_clocks.h"

namespace ronde::tools {
namespace {

constexpr TimeDelta kRetryDelay = 100ms;

}  // namespace

size_t ApiClient::SelectNode(std::optional<int> region_index) {
  const auto& statuses = sampler_.GetStatuses();
  const auto is_healthy = [&](size_t index) { return statuses[index] && statuses[index]->sample.has_lease; };
  if (region_index && sampler_.GetLayout().CountRegions() > 1) {
    const DeploymentLayout::IndexRange nodes = sampler_.GetLayout().GetRegionNodes(*region_index);
    const size_t offset = scheduler_.GenerateRandom() % nodes.size();
    for (size_t count = 0; count < nodes.size(); ++count) {
      const int index = nodes[static_cast<int>((offset + count) % nodes.size())];
      if (is_healthy(index)) return index;
    }
  }
  size_t node_index = scheduler_.GenerateRandom() % statuses.size();
  for (size_t count = 0; count < statuses.size(); ++count) {
    if (is_healthy(node_index)) return node_index;
    node_index = (node_index + 1) % statuses.size();
  }
  return last_answering_index_.value_or(node_index);
}

void ApiClient::SendAttempt(HttpRequest request, TimeDelta timeout,
                            std::function<void(size_t node_index, Result<HttpResponse> response)> callback,
                            std::optional<int> region_index) {
  const size_t node_index = SelectNode(region_index);
  request.authorization = "Bearer " + endpoints_.keys.api_key;
  network_.SendHttpRequest(
      endpoints_.http_addresses[node_index], std::move(request), timeout,
      guard_.Bind([this, node_index, callback = std::move(callback)](Result<HttpResponse> response) {
        if (response && response->status < 500) {
          last_answering_index_ = node_index;
        } else if (last_answering_index_ == node_index) {
          last_answering_index_.reset();
        }
        callback(node_index, std::move(response));
      }));
}

void ApiClient::SendRequest(const Request& request, const Callback& callback) {
  SendAttempt(
      {request.method, request.target, "", request.body}, request.attempt_timeout,
      [this, request, callback, send_time = scheduler_.GetNow()](size_t node_index,
                                                                 Result<HttpResponse> response) {
        const bool has_succeeded = response && response->status == 200;
        if (request.on_attempt) request.on_attempt(node_index, send_time, has_succeeded);
        if (has_succeeded) return callback(RemoveClockOffset(endpoints_, std::move(response->body)));
        const Timestamp retry_time = scheduler_.GetNow() + kRetryDelay;
        if (retry_time < request.deadline) {
          scheduler_.ScheduleTask(retry_time, guard_.Bind([=, this] { SendRequest(request, callback); }));
          return;
        }
        const std::string cause = response
                                      ? fmt::format("status={} body={:?}", response->status, response->body)
                                      : response.GetError().message;
        callback(Error{response && response->status == 404 ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                       fmt::format("{} {}: {}", request.method, request.target, cause)});
      },
      request.region_index);
}

}  // namespace ronde::tools
