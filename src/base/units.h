#pragma once

#include <chrono>
#include <compare>
#include <cstdint>

#include "base/serializable.h"

namespace ronde {

using namespace std::chrono_literals;

using TimeDelta = std::chrono::microseconds;

// Local monotonic time. Not comparable between machines.
using Timestamp = std::chrono::time_point<std::chrono::steady_clock, TimeDelta>;

// Local wall-clock time. It can step in either direction, so safety never depends on it.
using WallTime = std::chrono::sys_time<TimeDelta>;

constexpr double ToSeconds(TimeDelta duration) { return static_cast<double>(duration.count()) / 1e6; }
constexpr double ToMilliseconds(TimeDelta duration) { return static_cast<double>(duration.count()) / 1e3; }
constexpr TimeDelta FromSeconds(double seconds) { return TimeDelta(static_cast<int64_t>(seconds * 1e6)); }

class DataRate {
 public:
  constexpr DataRate() = default;
  static constexpr DataRate FromBitsPerSecond(int64_t bits_per_second) { return DataRate(bits_per_second); }
  static constexpr DataRate FromKbps(int64_t kbps) { return DataRate(kbps * 1000); }
  // `duration` must be positive.
  static constexpr DataRate FromBytes(int64_t byte_count, TimeDelta duration) {
    return DataRate(byte_count * 8'000'000 / duration.count());
  }

  constexpr int64_t GetBitsPerSecond() const { return bits_per_second_; }
  constexpr int64_t GetKbps() const { return bits_per_second_ / 1000; }
  constexpr int64_t GetBytesIn(TimeDelta duration) const {
    return bits_per_second_ * duration.count() / 8'000'000;
  }
  // The rate must be positive.
  constexpr TimeDelta GetTransmissionTime(int64_t byte_count) const {
    return TimeDelta(byte_count * 8'000'000 / bits_per_second_);
  }

  constexpr auto operator<=>(const DataRate&) const = default;
  constexpr DataRate operator+(DataRate other) const {
    return DataRate(bits_per_second_ + other.bits_per_second_);
  }
  constexpr DataRate operator-(DataRate other) const {
    return DataRate(bits_per_second_ - other.bits_per_second_);
  }
  constexpr DataRate operator*(double factor) const {
    return DataRate(static_cast<int64_t>(static_cast<double>(bits_per_second_) * factor));
  }
  constexpr DataRate& operator+=(DataRate other) { return *this = *this + other; }
  constexpr DataRate& operator-=(DataRate other) { return *this = *this - other; }

  RONDE_SERIALIZE(bits_per_second_)

 private:
  explicit constexpr DataRate(int64_t bits_per_second) : bits_per_second_(bits_per_second) {}

  int64_t bits_per_second_ = 0;
};

}  // namespace ronde
