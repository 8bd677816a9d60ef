#include "platform/response_budget.h"

#include <algorithm>

namespace ronde {

std::optional<ResponseBudget::ResponseId> ResponseBudget::AddResponse(const std::string& client_key,
                                                                      size_t size, Timestamp now,
                                                                      std::function<void()> cancel) {
  const ResponseId id = next_id_++;
  responses_[id] = {client_key, size, now, std::move(cancel)};
  Client& client = clients_[client_key];
  client.total_size += size;
  client.ids.insert(id);
  client.ids_by_size.emplace(size, id);
  sizes_.insert(size);
  total_size_ += size;
  while (total_size_ - *sizes_.rbegin() > kMaxTotalSize) {
    const ResponseId cancelled_id = SelectResponseToCancel(now);
    if (cancelled_id != id) responses_.at(cancelled_id).cancel();
    RemoveResponse(cancelled_id);
    if (cancelled_id == id) return std::nullopt;
  }
  return id;
}

// Among equals, a stalled response goes first, and else the newest: its transfer has cost the least.
ResponseBudget::ResponseId ResponseBudget::SelectResponseToCancel(Timestamp now) const {
  std::tuple<size_t, bool, ResponseId> highest_rank;
  for (const auto& [key, client] : clients_) {
    const ResponseId oldest_id = *client.ids.begin();
    const bool is_stalled = now - responses_.at(oldest_id).start_time >= kStallTimeout;
    highest_rank = std::max(highest_rank, {client.total_size, is_stalled,
                                           is_stalled ? oldest_id : client.ids_by_size.rbegin()->second});
  }
  return std::get<2>(highest_rank);
}

void ResponseBudget::RemoveResponse(ResponseId id) {
  const auto node = responses_.extract(id);
  if (!node) return;
  const Response& response = node.mapped();
  Client& client = clients_.at(response.client_key);
  client.total_size -= response.size;
  client.ids.erase(id);
  client.ids_by_size.erase({response.size, id});
  if (client.ids.empty()) clients_.erase(response.client_key);
  sizes_.erase(sizes_.find(response.size));
  total_size_ -= response.size;
}

}  // namespace ronde
