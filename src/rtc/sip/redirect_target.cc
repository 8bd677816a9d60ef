#include "rtc/sip/redirect_target.h"

#include <fmt/format.h>
#include <sofia-sip/url.h>

#include <boost/algorithm/string.hpp>

#include "rtc/sdp/sdp_document.h"

namespace ronde {
namespace {

// `DialTarget::Parse` reads or refuses these.
constexpr std::array<std::string_view, 2> kAddressParameters = {"transport", "maddr"};
// Proxies route by the first three. A Request-URI must not have the others.
constexpr std::array<std::string_view, 6> kOmittedParameters = {"alias",  "received", "rn",
                                                                "method", "ttl",      "lr"};
// Besides the X- headers.
constexpr std::array<std::string_view, 7> kCopiedHeaders = {
    "Diversion", "History-Info", "Identity", "Priority", "Reason", "Subject", "User-to-User"};

bool ContainsName(std::span<const std::string_view> names, std::string_view name) {
  return std::ranges::any_of(names,
                             [name](std::string_view entry) { return EqualsIgnoringCase(entry, name); });
}

bool HasOnlyCharacters(std::string_view text, std::string_view punctuation) {
  return boost::all(text, boost::is_alnum(std::locale::classic()) || boost::is_any_of(punctuation));
}

bool IsCopiedHeader(std::string_view name) {
  const auto has_prefix = [name](std::string_view prefix) {
    return EqualsIgnoringCase(name.substr(0, prefix.size()), prefix);
  };
  return ContainsName(kCopiedHeaders, name) ||
         (has_prefix("X-") && !has_prefix("X-Ronde-") && HasOnlyCharacters(name, "-_"));
}

// A telephone number can have parameters before the "@" (RFC 3261, section 19.1.6).
std::string RemoveUserParameters(std::string_view uri) {
  std::string text(uri);
  const size_t start = text.find(';');
  const size_t end = text.find('@');
  if (end != std::string::npos && start < end) text.erase(start, end - start);
  return text;
}

}  // namespace

Result<RedirectTarget> RedirectTarget::Parse(std::string_view uri) {
  const auto [address_text, header_text] = SplitSdpPair(uri, "?");
  const std::string address = RemoveUserParameters(address_text);
  const auto [base, parameter_text] = SplitSdpPair(address, ";");
  std::string checked_text(base);
  std::string other_parameters;
  for (const std::string_view parameter : SplitSdpFields(parameter_text, ";")) {
    const auto [name, value] = SplitSdpPair(parameter, "=");
    if (ContainsName(kAddressParameters, name)) {
      checked_text += fmt::format(";{}", parameter);
    } else if (!ContainsName(kOmittedParameters, name) && HasOnlyCharacters(name, "-_.+") &&
               HasOnlyCharacters(value, "-_.!~*'()%[]/:&+$")) {
      other_parameters += fmt::format(";{}", parameter);
    }
  }
  Result<DialTarget> target = DialTarget::Parse(checked_text);
  if (!target) return target.GetError();
  RedirectTarget redirect{*std::move(target)};
  if (!redirect.target.host.empty()) redirect.target.text += other_parameters;
  for (const std::string_view header : SplitSdpFields(header_text, "&")) {
    const auto [name, escaped_value] = SplitSdpPair(header, "=");
    if (!IsCopiedHeader(name)) continue;
    std::string value(escaped_value);
    value.resize(url_unescape_to(value.data(), value.data(), value.size()));
    redirect.headers.emplace_back(name, std::move(value));
  }
  return redirect;
}

}  // namespace ronde
