#pragma once

#include <string_view>

namespace ronde {

// A breakout's ID is that of its main call, this text and a name.
inline constexpr std::string_view kBreakoutSeparator = ".breakout-";

// Returns `call_id` itself unless it names a breakout.
constexpr std::string_view GetMainCallId(std::string_view call_id) {
  return call_id.substr(0, call_id.find(kBreakoutSeparator));
}

constexpr bool IsBreakoutOf(std::string_view call_id, std::string_view main_call_id) {
  return call_id != main_call_id && GetMainCallId(call_id) == main_call_id;
}

}  // namespace ronde
