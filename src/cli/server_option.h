#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/io/socket_address.h"
#include "platform/tls_client.h"

namespace ronde {

// The nodes to which a command may send its requests.
struct ServerList {
  std::vector<SocketAddress> addresses;
  std::optional<TlsClient> tls;
  std::string origin;  // Of --server, such as "https://node1.example.com". Otherwise empty.
};

// Resolves the value of --server: a URL, or HOST:PORT, which means HTTPS unless HOST is a loopback address.
// An empty `authority_file` selects the system's authorities.
Result<ServerList> ResolveServerOption(const std::string& text, const std::string& authority_file);

}  // namespace ronde
