#pragma once

#include <fmt/format.h>

#include <charconv>

#include "base/result.h"

namespace ronde {

template <typename Integer>
Result<Integer> ParseInteger(std::string_view name, std::string_view text) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error == std::errc() && end == text.data() + text.size()) return value;
  return Error{ErrorCode::kInvalidArgument, fmt::format("{}={:?} is not a valid integer", name, text)};
}

}  // namespace ronde
