#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "platform/host_address.h"
#include "platform/tls_client.h"

// Mutual TLS with etcd. Each party has a directory with ca.pem, certificate.pem and key.pem.
namespace ronde {

// The directory of the nodes and monitors.
inline constexpr std::string_view kEtcdClientDirectoryName = "client";

// Creates in `directory` those that are missing of: "authority", kEtcdClientDirectoryName, and a directory
// for each member, named by its host.
Status GenerateEtcdCertificates(const std::filesystem::path& directory,
                                const std::vector<HostAddress>& member_addresses);

// Returns nothing if `client_directory` is empty.
Result<std::optional<TlsClient>> LoadEtcdTls(const std::filesystem::path& client_directory);

// Returns the options with which etcd admits only clients and members of this authority.
std::vector<std::string> ListEtcdTlsOptions(const std::filesystem::path& member_directory);

}  // namespace ronde
