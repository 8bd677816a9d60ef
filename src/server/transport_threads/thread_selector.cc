#include "server/transport_threads/thread_selector.h"

#include <algorithm>

namespace ronde {
namespace {

// A call takes a further thread once each of its threads has this many connections more than another. A
// higher value keeps larger calls on one thread, and balances the threads less.
constexpr int kMaxImbalance = 12;

}  // namespace

ThreadSelector::Assignment ThreadSelector::AssignConnection(const std::string& affinity_key) {
  auto thread_index =
      static_cast<int>(std::ranges::min_element(connection_counts_) - connection_counts_.begin());
  int count_limit = connection_counts_[thread_index] + kMaxImbalance;
  for (auto group = group_sizes_.lower_bound({affinity_key, 0});
       group != group_sizes_.end() && group->first.first == affinity_key; ++group) {
    if (connection_counts_[group->first.second] >= count_limit) continue;
    thread_index = group->first.second;
    count_limit = connection_counts_[thread_index];
  }
  ++connection_counts_[thread_index];
  const auto group = group_sizes_.try_emplace({affinity_key, thread_index}).first;
  ++group->second;
  return {thread_index, Registration([this, group] {
            --connection_counts_[group->first.second];
            if (--group->second == 0) group_sizes_.erase(group);
          })};
}

}  // namespace ronde
