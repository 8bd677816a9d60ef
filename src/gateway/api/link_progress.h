#pragma once

#include <string_view>
#include <unordered_set>
#include <utility>

#include "base/hash.h"

namespace ronde {

// Remembers the media files that the players of playback links have most recently learned of.
class LinkProgress {
 public:
  // Of one generation. The two generations take about 2.5 MB.
  static constexpr size_t kMaxKeyCount = 32'768;

  void AddRequestedFile(std::string_view token, std::string_view file_name) {
    AddFile(token, kAnyFile);
    AddFile(token, file_name);
  }
  // It counts only once the link has requested a file, since a player first loads the playlist twice.
  void AddListedFile(std::string_view token, std::string_view file_name) {
    if (HasFile(token, kAnyFile)) AddFile(token, file_name);
  }

  bool HasFile(std::string_view token, std::string_view file_name) const {
    const uint64_t key = ComputeKey(token, file_name);
    return current_keys_.contains(key) || previous_keys_.contains(key);
  }

 private:
  static constexpr std::string_view kAnyFile = "*";

  static uint64_t ComputeKey(std::string_view token, std::string_view file_name) {
    return ComputeHash(AsBytes(file_name), ComputeHash(AsBytes(token)));
  }
  void AddFile(std::string_view token, std::string_view file_name) {
    if (current_keys_.size() == kMaxKeyCount) previous_keys_ = std::exchange(current_keys_, {});
    current_keys_.insert(ComputeKey(token, file_name));
  }

  std::unordered_set<uint64_t> current_keys_;
  std::unordered_set<uint64_t> previous_keys_;
};

}  // namespace ronde
