#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>

namespace ronde {

// Limits the open connections of each client. Used by one thread; a permit may be destroyed on any.
class ConnectionCounter {
 public:
  explicit ConnectionCounter(size_t max_count) : max_count_(max_count) {}

  // Returns the permit that a new connection keeps, or null if the client has too many.
  std::shared_ptr<const void> AcquirePermit(const std::string& client_key) {
    if (permits_.size() >= sweep_size_) {
      std::erase_if(permits_, [](const auto& entry) { return entry.second.use_count() == 1; });
      sweep_size_ = 2 * permits_.size() + kMinSweepSize;
    }
    std::shared_ptr<const void>& permit = permits_[client_key];
    if (!permit) permit = std::make_shared<char>();
    return std::cmp_greater(permit.use_count(), max_count_) ? nullptr : permit;
  }

 private:
  static constexpr size_t kMinSweepSize = 1024;

  const size_t max_count_;
  std::map<std::string, std::shared_ptr<const void>> permits_;
  size_t sweep_size_ = kMinSweepSize;
};

}  // namespace ronde
