#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/histogram.h"

namespace ronde {

// Named event counters of one process or simulated node. Used on one thread.
class Counters {
 public:
  // Returns a reference that stays valid, so packet paths look a counter up once. `name` is a snake_case
  // constant with the module as its prefix, for example "rtp_malformed_packets".
  uint64_t& GetCounter(std::string_view name) {
    const auto iterator = values_.find(name);
    return iterator != values_.end() ? iterator->second : values_[std::string(name)];
  }
  void Increment(std::string_view name) { ++GetCounter(name); }
  const std::map<std::string, uint64_t, std::less<>>& GetValues() const { return values_; }

  // Likewise for histograms.
  Histogram& GetHistogram(std::string_view name) { return histograms_[std::string(name)]; }

 private:
  std::map<std::string, Histogram> histograms_;
  std::map<std::string, uint64_t, std::less<>> values_;
};

}  // namespace ronde
