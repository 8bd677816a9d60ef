#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/auth/turn_credentials.h"
#include "base/config/toml_reader.h"
#include "platform/host_address.h"
#include "platform/media_socket.h"
#include "platform/tls_context.h"

// The keys of a node's configuration file that determine how clients reach it (docs/operate/network.md).
namespace ronde {

struct HttpsConfig {
  SocketAddress address;
  TlsFiles files;
};

struct NetworkConfig {
  SocketAddress http_address;
  std::optional<HttpsConfig> https;
  MediaAddresses media;
  // The origin at which clients reach the node, such as "https://node7.example.com".
  std::string public_url;
  TurnConfig turn;
};

// Records errors in `reader`. Relative paths start at `directory`.
NetworkConfig ReadNetworkConfig(TomlReader& reader, const std::filesystem::path& directory);

// True for 0.0.0.0 and ::.
bool IsWildcard(const SocketAddress& address);

// These record an error unless the value is "IP:PORT" with a specific IP address and port.
SocketAddress ReadAddress(TomlReader& reader, std::string_view key);
std::vector<SocketAddress> ReadAddresses(TomlReader& reader, std::string_view key);
// Returns the path of a PEM file of certificate authorities, or an empty path if `key` is absent.
std::filesystem::path ReadAuthorityPath(TomlReader& reader, std::string_view key,
                                        const std::filesystem::path& directory);
// Also accepts DNS names.
std::vector<HostAddress> ReadHostAddresses(TomlReader& reader, std::string_view key);

}  // namespace ronde
