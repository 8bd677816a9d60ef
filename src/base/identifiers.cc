#include "base/identifiers.h"

#include <fmt/format.h>

#include "base/tenant.h"

namespace ronde {

Status ValidateCallId(std::string_view call_id) {
  constexpr size_t kMaxLength = 128;
  constexpr std::string_view kAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789_.-";
  if (call_id.empty() || call_id.size() > kMaxLength) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("call_id has {} characters, expected 1 to {}", call_id.size(), kMaxLength)};
  }
  const std::string_view name = RemoveTenant(call_id);
  if ((name != call_id && !ValidateTenant(GetTenant(call_id))) || name.empty() || name.front() == '.' ||
      name.find_first_not_of(kAlphabet) != std::string_view::npos) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("call_id={:?} must consist of letters, digits, '_', '-' and '.', and must not "
                             "start with '.'; a tenant and '~' may precede that",
                             call_id)};
  }
  return kOk;
}

}  // namespace ronde
