#include "platform/host_address.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/url/authority_view.hpp>
#include <regex>

namespace ronde {

Result<HostAddress> HostAddress::Parse(std::string_view text) {
  if (const Result<SocketAddress> address = SocketAddress::Parse(text)) return HostAddress(*address);
  const auto authority = boost::urls::parse_authority(text);
  if (!authority || authority->has_userinfo() || authority->port_number() == 0) {
    return Error{ErrorCode::kInvalidArgument, fmt::format("{:?} must have the form HOST:PORT", text)};
  }
  return FromHost(authority->host(), authority->port_number());
}

Result<HostAddress> HostAddress::FromHost(std::string_view host_text, uint16_t port) {
  if (const Result<SocketAddress> address = SocketAddress::FromIp(host_text, port))
    return HostAddress(*address);
  // The last label has a letter (RFC 1123, section 2.1), which excludes malformed IPv4 addresses.
  static const std::regex kDnsName(R"(([\w-]{1,63}\.)*\d*[a-z][\w-]*\.?)");
  constexpr size_t kMaxNameSize = 253;
  std::string name = boost::to_lower_copy(std::string(host_text));
  if (name.size() <= kMaxNameSize && std::regex_match(name, kDnsName))
    return HostAddress(std::move(name), port);
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("{:?} is neither an IP address nor a DNS name", host_text)};
}

bool HostAddress::IsLoopback() const {
  const Result<SocketAddress> address = ToSocketAddress();
  return address ? address->IsLoopback() : host == "localhost";
}

std::string HostAddress::ToString() const {
  const Result<SocketAddress> address = ToSocketAddress();
  return address ? address->ToString() : fmt::format("{}:{}", host, port);
}

}  // namespace ronde
