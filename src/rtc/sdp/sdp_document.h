#pragma once

#include <charconv>
#include <concepts>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace ronde {

inline constexpr size_t kMaxSdpSize = 256 << 10;
inline constexpr size_t kMaxSdpMediaSections = 64;

// The "a=" lines of the session or of one media section, in order. Names compare without case. The "c=" and
// "b=" lines are included under these two names.
class SdpAttributes {
 public:
  void AddAttribute(std::string_view name, std::string_view value) { entries_.push_back({name, value}); }

  // Returns the first value, which is empty for a flag such as "rtcp-mux".
  std::optional<std::string_view> FindValue(std::string_view name) const;
  std::vector<std::string_view> FindValues(std::string_view name) const;

 private:
  struct Entry {
    std::string_view name;
    std::string_view value;
  };

  std::vector<Entry> entries_;
};

// "m=<media> <port> <protocol> <formats>" and its attributes.
struct SdpMediaSection {
  std::string_view media;
  uint16_t port = 0;
  std::string_view protocol;
  std::vector<std::string_view> formats;  // Not empty.
  SdpAttributes attributes;
};

// The syntax of a session description (RFC 8866), as views into its text.
struct SdpDocument {
  // Accepts CRLF or LF, a byte order mark, blank lines and surrounding whitespace, and skips line types
  // other than "v", "m", "a", "b" and "c". `text` must outlive the document.
  static Result<SdpDocument> Parse(std::string_view text);

  SdpAttributes attributes;
  std::vector<SdpMediaSection> sections;
};

// Splits at any of `delimiters`, trims whitespace and omits empty fields.
std::vector<std::string_view> SplitSdpFields(std::string_view text, std::string_view delimiters = " \t");

// Splits at the first of `delimiters` and trims whitespace. Without a delimiter the second part is empty.
std::pair<std::string_view, std::string_view> SplitSdpPair(std::string_view text,
                                                           std::string_view delimiters = " \t");

bool EqualsIgnoringCase(std::string_view left, std::string_view right);

template <std::unsigned_integral T>
std::optional<T> ParseSdpInteger(std::string_view text, int base = 10) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  if (error != std::errc{} || end != text.end()) return std::nullopt;
  return value;
}

// Quotes a peer's `text` for an error message: truncated, with control characters escaped.
std::string QuoteSdpText(std::string_view text);

Error MakeSdpError(std::string_view cause);

}  // namespace ronde
