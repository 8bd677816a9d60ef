#pragma once

#include <boost/json/value.hpp>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/auth/cluster_keys.h"
#include "base/io/socket_address.h"
#include "base/units.h"
#include "cli/server_option.h"

namespace CLI {
class App;
}

namespace ronde {

inline constexpr std::string_view kDefaultDataDirectory = "ronde-data";

// Percent-encodes all but unreserved characters.
std::string EncodeUrlComponent(std::string_view text);

// How a command reaches a cluster. By default it is the one that `ronde up` runs in ./ronde-data.
class ClusterClient {
 public:
  // Adds --data-directory, --server, --ca-file and --key-file, which write to this object.
  void AddOptions(CLI::App& subcommand);

  Result<ClusterKeys> LoadKeys() const;
  Result<ServerList> LoadServers() const;
  // Returns the URL at which browsers reach one of the nodes, selected by `hash`.
  Result<std::string> LoadPublicUrl(size_t hash) const;

  // Sends an API request to the first node that accepts a connection, and returns the JSON response. An
  // error response becomes an Error with the server's message. A null `body` sends none.
  Result<boost::json::value> SendApiRequest(const std::string& method, const std::string& target,
                                            const boost::json::value& body = nullptr,
                                            TimeDelta timeout = 60s) const;

  // Returns a listing's last page, with the elements of `field` and the unreachable nodes of all pages.
  // `target` ends with '?' or '&'.
  Result<boost::json::value> ReadAllPages(const std::string& target, std::string_view field) const;

  // Sends a GET request for each of `targets`, several at a time, and passes their results to `on_result` in
  // order, until that fails. It tries each node in turn after a timeout, a lost connection or a server error.
  Status DownloadAll(const std::vector<std::string>& targets,
                     const std::function<Status(size_t index, Result<std::string> body)>& on_result) const;
  Result<std::string> Download(const std::string& target) const;

 private:
  std::string data_directory_{kDefaultDataDirectory};
  std::string server_;
  std::string authority_file_;
  std::string key_file_;
};

}  // namespace ronde
