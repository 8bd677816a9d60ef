#pragma once

#include <optional>

#include "base/units.h"

namespace ronde {

// Rounds to the nearest integer. `divisor` must be positive.
constexpr int64_t DivideRounded(int64_t dividend, int64_t divisor) {
  return (dividend + (dividend < 0 ? -divisor : divisor) / 2) / divisor;
}

// `clock_rate` is in hertz, and a multiple of 1,000.
constexpr int64_t ConvertToRtpTicks(TimeDelta duration, int64_t clock_rate) {
  return DivideRounded(duration.count() * (clock_rate / 1000), 1000);
}
constexpr TimeDelta ConvertFromRtpTicks(int64_t ticks, int64_t clock_rate) {
  return TimeDelta(DivideRounded(ticks * 1000, clock_rate / 1000));
}

// NTP timestamps are seconds since 1900 in 32.32 fixed point; the compact format is 16.16.
constexpr uint64_t ConvertToNtp(WallTime time) {
  constexpr uint64_t kSecondsFrom1900To1970 = 2'208'988'800;
  const auto microseconds = static_cast<uint64_t>(time.time_since_epoch().count());
  return (microseconds / 1'000'000 + kSecondsFrom1900To1970) << 32 |
         (microseconds % 1'000'000 << 32) / 1'000'000;
}
constexpr TimeDelta SubtractNtp(uint64_t minuend, uint64_t subtrahend) {
  return FromSeconds(static_cast<double>(static_cast<int64_t>(minuend - subtrahend)) / 0x1p32);
}
constexpr uint32_t GetCompactNtp(uint64_t ntp_time) { return static_cast<uint32_t>(ntp_time >> 16); }
constexpr uint32_t ConvertToCompactNtp(TimeDelta duration) { return duration.count() * 65536 / 1'000'000; }
constexpr TimeDelta ConvertFromCompactNtp(uint32_t duration) {
  return TimeDelta(int64_t{duration} * 1'000'000 / 65536);
}

// An absent deadline is infinitely late.
constexpr std::optional<Timestamp> GetEarlierDeadline(std::optional<Timestamp> first,
                                                      std::optional<Timestamp> second) {
  return !first || (second && *second < *first) ? second : first;
}

}  // namespace ronde
