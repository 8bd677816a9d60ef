#pragma once

#include <optional>

namespace ronde::tools {

// Finds the highest load that passes: it doubles or halves the load until both outcomes are known, and then
// bisects.
class CapacitySearch {
 public:
  // The search ends when the lowest failing load is within this factor of the highest passing one.
  static constexpr double kPrecision = 1.05;
  static constexpr int kMaxRunCount = 14;

  explicit CapacitySearch(double initial_load) : next_load_(initial_load) {}

  // Absent once the search has ended.
  std::optional<double> GetNextLoad() const { return next_load_; }
  // Reports the outcome of the run at `GetNextLoad`.
  void AddOutcome(bool has_passed);

  std::optional<double> GetPassingLoad() const { return passing_load_; }
  std::optional<double> GetFailingLoad() const { return failing_load_; }

 private:
  std::optional<double> next_load_;
  std::optional<double> passing_load_;
  std::optional<double> failing_load_;
  int run_count_ = 0;
};

}  // namespace ronde::tools
