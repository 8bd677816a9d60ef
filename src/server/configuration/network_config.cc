#include "server/configuration/network_config.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/url/parse.hpp>
#include <regex>

#include "platform/tls_client.h"
#include "server/configuration/secret_file.h"

namespace ronde {
namespace {

using Path = std::filesystem::path;

constexpr int64_t kMinCredentialLifetimeS = 60;
constexpr int64_t kMaxCredentialLifetimeS = 7 * 86'400;

SocketAddress ParseAddress(TomlReader& reader, std::string_view key, const std::string& text,
                           bool allows_wildcard = false) {
  const Result<SocketAddress> address = SocketAddress::Parse(text);
  if (!address) {
    if (reader.HasKey(key)) reader.ReportError(key, address.GetError().message);
    return {};
  }
  if (address->port == 0 || (IsWildcard(*address) && !allows_wildcard)) {
    reader.ReportError(
        key, fmt::format("others cannot connect to {:?}: give a specific IP address and port", text));
  }
  return *address;
}

template <typename Address>
std::vector<Address> ReadAddressList(TomlReader& reader, std::string_view key,
                                     const std::function<Address(const std::string&)>& parse_address) {
  std::vector<Address> addresses;
  for (const std::string& text : reader.ReadStrings(key)) {
    const Address address = parse_address(text);
    // A repeated monitor would count twice towards a majority.
    if (std::ranges::count(addresses, address) > 0)
      reader.ReportError(key, fmt::format("{:?} is repeated", text));
    addresses.push_back(address);
  }
  if (!reader.HasKey(key)) {
    reader.ReadString(key);  // Records the key as missing.
  } else if (addresses.empty()) {
    reader.ReportError(key, "expected at least one address");
  }
  return addresses;
}

SocketAddress ReadListenAddress(TomlReader& reader, std::string_view key) {
  return ParseAddress(reader, key, reader.ReadString(key), /*allows_wildcard=*/true);
}

MediaAddresses ReadMediaAddresses(TomlReader& reader) {
  MediaAddresses media{.local_addresses = reader.IsArray("media_address")
                                              ? ReadAddresses(reader, "media_address")
                                              : std::vector{ReadAddress(reader, "media_address")},
                       .enable_tcp = reader.ReadBoolean("ice_tcp", true)};
  const auto count_addresses = [&](bool is_ipv4) {
    return std::ranges::count(media.local_addresses, is_ipv4, &SocketAddress::IsIpv4);
  };
  if (count_addresses(true) > 1 || count_addresses(false) > 1)
    reader.ReportError("media_address", "expected at most one IPv4 and one IPv6 address");
  if (!reader.HasKey("external_ip")) return media;
  const Result<SocketAddress> external_ip = SocketAddress::FromIp(reader.ReadString("external_ip"), 0);
  if (!external_ip) {
    reader.ReportError("external_ip", external_ip.GetError().message);
  } else if (IsWildcard(*external_ip) || count_addresses(external_ip->IsIpv4()) == 0) {
    reader.ReportError("external_ip", "expected a specific address with the IP version of a media_address");
  } else {
    media.external_ip = *external_ip;
  }
  return media;
}

std::string ReadPublicUrl(TomlReader& reader, const NetworkConfig& config) {
  if (reader.HasKey("public_url")) {
    const std::string text = boost::to_lower_copy(reader.ReadString("public_url"));
    const auto url = boost::urls::parse_uri(text);
    if (url && (url->scheme() == "http" || url->scheme() == "https") && !url->encoded_host().empty() &&
        !url->has_userinfo() && url->encoded_path().size() <= 1 && !url->has_query() &&
        !url->has_fragment()) {
      return std::string(url->encoded_origin());
    }
    reader.ReportError("public_url", fmt::format("{:?} must have the form https://HOST[:PORT]", text));
    return {};
  }
  SocketAddress address = config.https ? config.https->address : config.http_address;
  if (config.media.external_ip && !address.IsLoopback()) address.ip = config.media.external_ip->ip;
  if (IsWildcard(address) && address.port != 0) {
    reader.ReportError(config.https ? "https_address" : "http_address",
                       "a wildcard address needs public_url or external_ip");
  }
  return fmt::format("{}://{}", config.https ? "https" : "http", address.ToString());
}

TurnConfig ReadTurnConfig(TomlReader& reader, const Path& directory) {
  TurnConfig turn{.urls = reader.ReadStrings("turn_urls")};
  for (const std::string& text : turn.urls) {
    // RFC 7065, section 3.1. Browsers refuse the whole configuration if one URL is invalid.
    static const std::regex kTurnUrl(
        R"(turns?:([\w.-]{1,253}|\[[0-9a-fA-F:.]{2,45}\])(:\d{1,5})?(\?transport=(udp|tcp))?)");
    if (!std::regex_match(text, kTurnUrl)) {
      reader.ReportError(
          "turn_urls", fmt::format("{:?} must have the form turn[s]:HOST[:PORT][?transport=udp|tcp]", text));
    }
  }
  if (turn.urls.empty() && !reader.HasKey("turn_secret_file")) return turn;
  if (turn.urls.empty()) reader.ReportError("turn_secret_file", "needs turn_urls");
  turn.credential_lifetime = 1s * reader.ReadInteger("turn_credential_lifetime_s", kMinCredentialLifetimeS,
                                                     kMaxCredentialLifetimeS, turn.credential_lifetime / 1s);
  const Result<std::string> secret = ReadSecretFile(directory / reader.ReadString("turn_secret_file"));
  if (secret) turn.secret = *secret;
  if (turn.secret.empty() && reader.HasKey("turn_secret_file"))
    reader.ReportError("turn_secret_file", secret ? "the file is empty" : secret.GetError().message);
  return turn;
}

}  // namespace

bool IsWildcard(const SocketAddress& address) {
  return address.ip == SocketAddress().ip || address.ip == SocketAddress::FromIpv4(0, 0).ip;
}

SocketAddress ReadAddress(TomlReader& reader, std::string_view key) {
  return ParseAddress(reader, key, reader.ReadString(key));
}

std::filesystem::path ReadAuthorityPath(TomlReader& reader, std::string_view key,
                                        const std::filesystem::path& directory) {
  if (!reader.HasKey(key)) return {};
  std::filesystem::path path = directory / reader.ReadString(key);
  if (const Result<TlsClient> client = TlsClient::Load(path); !client)
    reader.ReportError(key, client.GetError().message);
  return path;
}

std::vector<SocketAddress> ReadAddresses(TomlReader& reader, std::string_view key) {
  return ReadAddressList<SocketAddress>(
      reader, key, [&](const std::string& text) { return ParseAddress(reader, key, text); });
}

std::vector<HostAddress> ReadHostAddresses(TomlReader& reader, std::string_view key) {
  return ReadAddressList<HostAddress>(reader, key, [&](const std::string& text) -> HostAddress {
    if (SocketAddress::Parse(text)) return ParseAddress(reader, key, text);
    const Result<HostAddress> address = HostAddress::Parse(text);
    if (!address) reader.ReportError(key, address.GetError().message);
    return address ? *address : SocketAddress();
  });
}

NetworkConfig ReadNetworkConfig(TomlReader& reader, const Path& directory) {
  NetworkConfig config{.http_address = ReadListenAddress(reader, "http_address"),
                       .media = ReadMediaAddresses(reader),
                       .turn = ReadTurnConfig(reader, directory)};
  if (reader.HasKey("https_address") || reader.HasKey("tls_certificate_file") ||
      reader.HasKey("tls_key_file")) {
    config.https = {ReadListenAddress(reader, "https_address"),
                    {directory / reader.ReadString("tls_certificate_file"),
                     directory / reader.ReadString("tls_key_file")}};
  }
  if (!reader.ReadBoolean("allow_plain_http", false) && reader.HasKey("http_address") &&
      !config.http_address.IsLoopback()) {
    reader.ReportError(
        "http_address",
        "tokens and the API key would cross the network unencrypted: use a loopback address and "
        "https_address, or set allow_plain_http = true if only a TLS proxy can reach it");
  }
  config.public_url = ReadPublicUrl(reader, config);
  return config;
}

}  // namespace ronde
