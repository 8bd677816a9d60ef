#pragma once

#include <map>
#include <string>

#include "io/http.h"

namespace ronde {

// Returns the meeting page of web/, which is compiled into the executable, by URL path.
std::map<std::string, HttpResponse> GetWebFiles();

}  // namespace ronde
