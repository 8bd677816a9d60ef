#pragma once

#include <boost/json/array.hpp>
#include <boost/json/value.hpp>
#include <chrono>
#include <optional>

#include "base/identifiers.h"
#include "base/units.h"

namespace ronde {

template <typename Clock>
int64_t ToMicroseconds(std::chrono::time_point<Clock, TimeDelta> time) {
  return time.time_since_epoch().count();
}

// Returns null for an absent value, an integer for an identifier, and microseconds for a time.
template <typename T>
boost::json::value ToNullable(const std::optional<T>& value) {
  if (!value) return nullptr;
  if constexpr (std::is_enum_v<T>) {
    return ToInteger(*value);
  } else if constexpr (std::is_same_v<T, WallTime>) {
    return ToMicroseconds(*value);
  } else {
    return boost::json::value(*value);
  }
}

template <typename Range, typename Function>
boost::json::array ToJsonArray(const Range& range, Function convert) {
  boost::json::array array;
  for (const auto& element : range) array.emplace_back(convert(element));
  return array;
}

template <typename Range>
boost::json::array ToIdArray(const Range& ids) {
  return ToJsonArray(ids, [](auto id) { return ToInteger(id); });
}

}  // namespace ronde
