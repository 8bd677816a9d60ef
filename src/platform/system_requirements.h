#pragma once

#include "base/result.h"

namespace ronde {

// Fails if the processor or the kernel lacks a feature that Ronde needs, and names it.
Status CheckSystemRequirements();

}  // namespace ronde
