#include "cli/server_option.h"

#include <fmt/format.h>
#include <netdb.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/url/parse.hpp>

#include "platform/native_address.h"

namespace ronde {
namespace {

constexpr size_t kMaxHostNameSize = 253;

Result<std::vector<SocketAddress>> ResolveHost(const std::string& host, const std::string& service) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), service.c_str(), &hints, &entries); error != 0)
    return Error{ErrorCode::kUnavailable,
                 fmt::format("--server: cannot resolve {:?}: {}", host, gai_strerror(error))};
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    NativeAddress address{};
    std::memcpy(&address, entry->ai_addr, entry->ai_addrlen);
    addresses.push_back(FromNativeAddress(address));
  }
  freeaddrinfo(entries);
  return addresses;
}

}  // namespace

Result<ServerList> ResolveServerOption(const std::string& text, const std::string& authority_file) {
  std::string url_text = boost::to_lower_copy(text);
  if (text.find("://") == std::string::npos) {
    const Result<SocketAddress> address = SocketAddress::Parse(text);
    url_text.insert(0, address && address->IsLoopback() ? "http://" : "https://");
  }
  const auto url = boost::urls::parse_uri(url_text);
  if (!url || (url->scheme() != "http" && url->scheme() != "https") || url->encoded_host().empty() ||
      url->encoded_host().size() > kMaxHostNameSize || url->has_userinfo() ||
      url->encoded_path().size() > 1 || url->has_query() || url->has_fragment() ||
      (url->has_port() && url->port_number() == 0)) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("--server: {:?} must have the form https://HOST[:PORT]", text)};
  }
  const bool has_tls = url->scheme() == "https";
  const std::string default_port = has_tls ? "443" : "80";
  const auto addresses =
      ResolveHost(url->host_address(), url->has_port() ? std::string(url->port()) : default_port);
  if (!addresses) return addresses.GetError();
  ServerList servers{.addresses = *addresses, .origin = std::string(url->encoded_origin())};
  if (!has_tls) return servers;
  const Result<TlsClient> tls = TlsClient::Load(authority_file);
  if (!tls) return tls.GetError();
  servers.tls = *tls;
  if (url->host_type() == boost::urls::host_type::name) servers.tls->host_name = url->host_address();
  return servers;
}

}  // namespace ronde
