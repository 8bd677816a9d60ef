#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace ronde {

// The last values of `DataMessage::server_message_id` in one call.
class RecentMessageIds {
 public:
  bool Contains(uint64_t message_id) const { return std::ranges::count(ids_, message_id) > 0; }
  void AddId(uint64_t message_id) {
    if (ids_.size() == kMaxCount) ids_.erase(ids_.begin());
    ids_.push_back(message_id);
  }

 private:
  static constexpr size_t kMaxCount = 1000;

  std::vector<uint64_t> ids_;  // The newest last.
};

}  // namespace ronde
