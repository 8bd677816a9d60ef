#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/lifetime.h"

namespace ronde {

// Keeps the connections of a call on one thread, and spreads those of a large call. It uses only as many
// threads as the node's load needs, because each costs system calls in every iteration.
class ThreadSelector {
 public:
  struct Assignment {
    int thread_index = 0;
    // Counts the connection. It must not outlive the selector.
    Registration registration;
  };

  explicit ThreadSelector(int thread_count) : connection_counts_(thread_count) {}

  Assignment AssignConnection(const std::string& affinity_key);
  // The cores that all threads use.
  void SetLoad(double load) { load_ = load; }
  // The most connections that have one affinity key.
  int GetMaxCallSize() const;

 private:
  int CountUsedThreads() const;

  std::vector<int> connection_counts_;
  // By affinity key and thread index, without zeros.
  std::map<std::pair<std::string, int>, int> group_sizes_;
  double load_ = 0;
};

}  // namespace ronde
