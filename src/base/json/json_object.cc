#include "base/json/json_object.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <cmath>

namespace ronde {
namespace {

namespace json = boost::json;

// The parser limits the depth.
bool HasOnlyFiniteNumbers(const json::value& value) {
  if (const json::array* array = value.if_array()) return std::ranges::all_of(*array, HasOnlyFiniteNumbers);
  if (const json::object* object = value.if_object())
    return std::ranges::all_of(*object,
                               [](const auto& field) { return HasOnlyFiniteNumbers(field.value()); });
  return !value.is_double() || std::isfinite(value.get_double());
}

}  // namespace

Result<json::object> ParseJsonObject(std::string_view text, std::string_view name) {
  json::error_code error;
  json::value value = json::parse(text, error);
  if (!value.is_object()) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{} must be a JSON object{}", name, error ? ": " + error.message() : "")};
  }
  if (!HasOnlyFiniteNumbers(value))
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{} has a number whose exponent is out of range", name)};
  return std::move(value.get_object());
}

}  // namespace ronde
