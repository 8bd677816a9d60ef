#pragma once

#include <source_location>

namespace ronde {

[[noreturn]] void AbortOnFailedCheck(const char* condition,
                                     std::source_location location = std::source_location::current());

}  // namespace ronde

// Aborts on a violated internal invariant, in release builds too. Never use it on external input.
#define RONDE_CHECK(condition) ((condition) ? static_cast<void>(0) : ::ronde::AbortOnFailedCheck(#condition))
