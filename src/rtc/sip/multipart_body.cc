#include "rtc/sip/multipart_body.h"

#include <algorithm>

#include "rtc/sdp/sdp_document.h"

namespace ronde {
namespace {

// Removes the first line from `text`, and returns it with its line end.
std::string_view TakeLine(std::string_view& text) {
  const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1);
  text.remove_prefix(line.size());
  return line;
}

bool IsBlank(std::string_view line) { return line.find_first_not_of(" \t\r\n") == std::string_view::npos; }

bool IsDelimiter(std::string_view line, std::string_view boundary) {
  if (!line.starts_with("--") || !line.substr(2).starts_with(boundary)) return false;
  line.remove_prefix(2 + boundary.size());
  return line.starts_with("--") || IsBlank(line);
}

// Removes the headers and the blank line after them from `part`, and returns the type without parameters.
std::string_view TakeContentType(std::string_view& part) {
  std::string_view content_type;
  for (std::string_view line = TakeLine(part); !IsBlank(line); line = TakeLine(part)) {
    // A line that starts with white space continues a header.
    while (part.starts_with(' ') || part.starts_with('\t'))
      line = {line.data(), line.size() + TakeLine(part).size()};
    const auto [name, value] = SplitSdpPair(line, ":");
    const std::vector<std::string_view> fields = SplitSdpFields(value, ";\r\n");
    if ((EqualsIgnoringCase(name, "Content-Type") || EqualsIgnoringCase(name, "c")) && !fields.empty())
      content_type = fields.front();
  }
  return content_type;
}

}  // namespace

std::optional<std::string_view> FindMultipartContent(std::string_view body, std::string_view boundary,
                                                     std::string_view content_type) {
  const char* part_begin = nullptr;
  while (!body.empty()) {
    const std::string_view line = TakeLine(body);
    if (!IsDelimiter(line, boundary)) continue;
    if (part_begin != nullptr) {
      // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): the pointers delimit a range.
      std::string_view part(part_begin, line.data());
      // The line end before a delimiter belongs to the delimiter.
      if (part.ends_with('\n')) part.remove_suffix(part.ends_with("\r\n") ? 2 : 1);
      if (EqualsIgnoringCase(TakeContentType(part), content_type)) return part;
    }
    if (line.substr(2 + boundary.size()).starts_with("--")) break;
    part_begin = body.data();
  }
  return std::nullopt;
}

}  // namespace ronde
