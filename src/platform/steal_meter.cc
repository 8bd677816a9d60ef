#include "platform/steal_meter.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <sstream>
#include <utility>

#include "platform/files.h"

namespace ronde {
namespace {

// The weight of each sample, so that one slow second refuses no calls.
constexpr double kGain = 0.3;
constexpr double kMinAvailableShare = 0.25;

}  // namespace

double StealMeter::MeasureAvailableShare(Timestamp now) {
  if (now < next_sample_time_) return available_share_;
  next_sample_time_ = now + kSampleInterval;
  const Result<std::string> stat_text = ReadWholeFile("/proc/stat");
  cpu_set_t cores;
  if (!stat_text || sched_getaffinity(0, sizeof(cores), &cores) != 0) return available_share_;
  return AddSample(*stat_text, cores);
}

double StealMeter::AddSample(std::string_view stat_text, const cpu_set_t& cores) {
  Ticks ticks;
  std::istringstream lines{std::string(stat_text)};
  // After the line of all cores, each is "cpuN user nice system idle iowait irq softirq steal"
  // (proc_stat(5)).
  std::string line;
  std::getline(lines, line);
  while (std::getline(lines, line) && line.starts_with("cpu")) {
    std::istringstream fields(line.substr(3));
    size_t core_index = 0;
    std::array<double, 8> times{};
    fields >> core_index;
    for (double& time : times) fields >> time;
    if (!CPU_ISSET(core_index, &cores)) continue;
    ticks.total += std::reduce(times.begin(), times.end());
    ticks.stolen += times.back();
  }
  const std::optional<Ticks> previous = std::exchange(previous_ticks_, ticks);
  if (!previous || ticks.total <= previous->total) return available_share_;
  const double share = 1 - (ticks.stolen - previous->stolen) / (ticks.total - previous->total);
  available_share_ += kGain * (std::clamp(share, kMinAvailableShare, 1.0) - available_share_);
  return available_share_;
}

}  // namespace ronde
