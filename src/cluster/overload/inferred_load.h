#pragma once

#include <cstdint>

namespace ronde {

// The load of a resource whose capacity is unknown, inferred from whether it keeps up. An excess raises the
// load above the admission limits at once, and then to that of shedding. Afterwards it falls slowly.
class InferredLoad {
 public:
  // `increase` is per sample with an excess. Shedding begins when the increases sum to 0.16.
  // Video returns quickly after excesses that span fewer than `max_burst_sample_count`.
  explicit InferredLoad(double increase, int max_burst_sample_count = 0)
      : increase_(increase), max_burst_sample_count_(max_burst_sample_count) {}

  void AddSample(bool has_excess, bool is_shedding);
  // The load for LoadShedder, which restores video only as far as every load allows.
  double GetSheddingLoad() const;
  // Zero without a recent excess.
  double GetLoad() const { return load_; }

 private:
  const double increase_;
  const int max_burst_sample_count_;
  double load_ = 0;
  // In samples, from the first of the recent excesses to the present and to the latest.
  int64_t series_age_ = 0;
  int64_t series_span_ = 0;
  bool is_cause_of_shedding_ = false;
};

}  // namespace ronde
