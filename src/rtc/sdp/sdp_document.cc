#include "rtc/sdp/sdp_document.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

namespace ronde {
namespace {

std::string_view TrimWhitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r";
  const size_t start = text.find_first_not_of(kWhitespace);
  if (start == std::string_view::npos) return {};
  return text.substr(start, text.find_last_not_of(kWhitespace) + 1 - start);
}

bool IsPrintable(std::string_view text) {
  return std::ranges::all_of(text, [](char character) { return character >= ' ' && character <= '~'; });
}

// An answer repeats these fields, so they must be printable.
std::optional<SdpMediaSection> ParseMediaLine(std::string_view value) {
  const std::vector<std::string_view> fields = SplitSdpFields(value);
  if (fields.size() < 4 || !std::ranges::all_of(fields, IsPrintable)) return std::nullopt;
  const auto port = ParseSdpInteger<uint16_t>(SplitSdpPair(fields[1], "/").first);
  if (!port) return std::nullopt;
  return SdpMediaSection{.media = fields[0],
                         .port = *port,
                         .protocol = fields[2],
                         .formats = {fields.begin() + 3, fields.end()}};
}

}  // namespace

std::optional<std::string_view> SdpAttributes::FindValue(std::string_view name) const {
  for (const Entry& entry : entries_) {
    if (EqualsIgnoringCase(entry.name, name)) return entry.value;
  }
  return std::nullopt;
}

std::vector<std::string_view> SdpAttributes::FindValues(std::string_view name) const {
  std::vector<std::string_view> values;
  for (const Entry& entry : entries_) {
    if (EqualsIgnoringCase(entry.name, name)) values.push_back(entry.value);
  }
  return values;
}

Result<SdpDocument> SdpDocument::Parse(std::string_view text) {
  if (text.size() > kMaxSdpSize) {
    return MakeSdpError(fmt::format("size={} bytes exceeds the limit of {}", text.size(), kMaxSdpSize));
  }
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());

  const std::vector<std::string_view> lines = SplitSdpFields(text, "\n");
  if (lines.empty() || !EqualsIgnoringCase(lines.front(), "v=0")) {
    return MakeSdpError("the first line must be \"v=0\"");
  }
  SdpDocument document;
  for (const std::string_view line : lines) {
    if (line.size() < 2 || line[1] != '=') {
      return MakeSdpError(fmt::format("line {} is not <type>=<value>", QuoteSdpText(line)));
    }
    SdpAttributes& attributes =
        document.sections.empty() ? document.attributes : document.sections.back().attributes;
    const std::string_view type = line.substr(0, 2);
    if (EqualsIgnoringCase(type, "b=") || EqualsIgnoringCase(type, "c=")) {
      attributes.AddAttribute(type, line.substr(2));
    } else if (line[0] == 'a' || line[0] == 'A') {
      const auto [name, value] = SplitSdpPair(line.substr(2), ":");
      attributes.AddAttribute(name, value);
    } else if (line[0] == 'm' || line[0] == 'M') {
      if (document.sections.size() == kMaxSdpMediaSections) {
        return MakeSdpError(fmt::format("more than {} media sections", kMaxSdpMediaSections));
      }
      std::optional<SdpMediaSection> section = ParseMediaLine(line.substr(2));
      if (!section) {
        return MakeSdpError(
            fmt::format("line {} is not m=<media> <port> <protocol> <formats>", QuoteSdpText(line)));
      }
      document.sections.push_back(std::move(*section));
    }
  }
  return document;
}

std::vector<std::string_view> SplitSdpFields(std::string_view text, std::string_view delimiters) {
  std::vector<std::string_view> fields;
  while (!text.empty()) {
    const size_t end = std::min(text.find_first_of(delimiters), text.size());
    const std::string_view field = TrimWhitespace(text.substr(0, end));
    if (!field.empty()) fields.push_back(field);
    text.remove_prefix(std::min(end + 1, text.size()));
  }
  return fields;
}

std::pair<std::string_view, std::string_view> SplitSdpPair(std::string_view text,
                                                           std::string_view delimiters) {
  const size_t end = text.find_first_of(delimiters);
  if (end == std::string_view::npos) return {TrimWhitespace(text), {}};
  return {TrimWhitespace(text.substr(0, end)), TrimWhitespace(text.substr(end + 1))};
}

bool EqualsIgnoringCase(std::string_view left, std::string_view right) {
  return left.size() == right.size() &&
         (left == right || boost::iequals(left, right, std::locale::classic()));
}

std::string QuoteSdpText(std::string_view text) {
  constexpr size_t kMaxQuotedSize = 80;
  return fmt::format("{:?}", text.substr(0, kMaxQuotedSize));
}

Error MakeSdpError(std::string_view cause) {
  return {ErrorCode::kInvalidArgument, fmt::format("invalid SDP: {}", cause)};
}

}  // namespace ronde
