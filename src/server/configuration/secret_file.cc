#include "server/configuration/secret_file.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "platform/files.h"

namespace ronde {

Result<std::string> ReadSecretFile(const std::filesystem::path& path) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  Result<std::string> text = ReadWholeFile(path);
  if (!text) return text;
  if (text->starts_with("\xFF\xFE") || text->starts_with("\xFE\xFF")) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{} has the byte order mark of UTF-16: save it as UTF-8", path.native())};
  }
  if (text->starts_with(kByteOrderMark)) text->erase(0, kByteOrderMark.size());
  return boost::trim_copy(boost::replace_all_copy(*text, "\r\n", "\n"));
}

}  // namespace ronde
