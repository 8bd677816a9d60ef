#include "tools/signalling_client/json_fields.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <exception>

namespace ronde::tools {

Status ReadJson(std::string_view text, const std::function<void(const boost::json::value&)>& reader) {
  try {
    reader(boost::json::parse(text));
    return kOk;
  } catch (const std::exception& exception) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("unexpected JSON {:?}: {}", text.substr(0, 300), exception.what())};
  }
}

}  // namespace ronde::tools
