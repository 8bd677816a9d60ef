#pragma once

#include <boost/json/object.hpp>
#include <string_view>

#include "base/result.h"

namespace ronde {

// Fails with kInvalidArgument unless `text` is a JSON object whose numbers are finite. Boost.JSON reads 1e999
// as infinity, and serializes that as text which is not JSON. `name` is the subject of the error's message.
Result<boost::json::object> ParseJsonObject(std::string_view text, std::string_view name);

}  // namespace ronde
