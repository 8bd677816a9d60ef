#pragma once

#include <boost/json/value.hpp>
#include <functional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace ronde::tools {

// These throw if `object` has no such field or its type differs; use them inside `ReadJson`.
template <typename Integer = int64_t>
Integer GetInteger(const boost::json::value& object, std::string_view key) {
  return object.at(key).to_number<Integer>();
}
inline std::string GetString(const boost::json::value& object, std::string_view key) {
  return std::string(object.at(key).as_string());
}
inline const boost::json::array& GetArray(const boost::json::value& object, std::string_view key) {
  return object.at(key).as_array();
}

// Parses `text` and passes it to `reader`. Invalid JSON, or a field that `reader` misses, gives an error that
// quotes the start of `text`.
Status ReadJson(std::string_view text, const std::function<void(const boost::json::value&)>& reader);

}  // namespace ronde::tools
