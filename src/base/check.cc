#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace ronde {

void AbortOnFailedCheck(const char* condition, std::source_location location) {
  std::fprintf(stderr, "%s:%u: check failed: %s\n", location.file_name(), location.line(), condition);
  std::abort();
}

}  // namespace ronde
