#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/units.h"

namespace ronde {

// Bounds the memory of the HTTP responses that clients have not read yet. The client that holds the most
// bytes loses a response first, so one that does not read cannot block the others.
class ResponseBudget {
 public:
  using ResponseId = uint64_t;

  // Of all responses but the largest, so that a response of any size can be sent.
  static constexpr size_t kMaxTotalSize = 256 << 20;
  // A client's response of this age is cancelled before a larger one.
  static constexpr TimeDelta kStallTimeout = 5s;

  // Cancels responses until the total fits. Returns nothing if that includes the new one, whose `cancel` is
  // then not called.
  std::optional<ResponseId> AddResponse(const std::string& client_key, size_t size, Timestamp now,
                                        std::function<void()> cancel);
  // Ignores a response that was cancelled.
  void RemoveResponse(ResponseId id);

 private:
  struct Response {
    std::string client_key;
    size_t size = 0;
    Timestamp start_time;
    std::function<void()> cancel;
  };
  struct Client {
    size_t total_size = 0;
    std::set<ResponseId> ids;
    std::set<std::pair<size_t, ResponseId>> ids_by_size;
  };

  ResponseId SelectResponseToCancel(Timestamp now) const;

  std::map<ResponseId, Response> responses_;
  std::map<std::string, Client> clients_;
  std::multiset<size_t> sizes_;
  size_t total_size_ = 0;
  ResponseId next_id_ = 0;
};

}  // namespace ronde
