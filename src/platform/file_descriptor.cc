#include "platform/file_descriptor.h"

#include <fmt/format.h>

#include <cerrno>
#include <system_error>

namespace ronde {

Error MakeSystemError(std::string_view operation, std::string_view subject) {
  const int number = errno;
  ErrorCode code = ErrorCode::kUnavailable;
  if (number == ENOENT) code = ErrorCode::kNotFound;
  if (number == ENOSPC || number == EDQUOT) code = ErrorCode::kResourceExhausted;
  return Error{code,
               fmt::format("cannot {} {}: {}", operation, subject, std::generic_category().message(number))};
}

}  // namespace ronde
