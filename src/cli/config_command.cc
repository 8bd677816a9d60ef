#include <fmt/format.h>

#include "cli/command.h"
#include "cli/key_file_commands.h"
#include "platform/toml_file.h"
#include "server/configuration/etcd_certificates.h"
#include "server/configuration/process_config.h"

namespace ronde {
namespace {

using Path = std::filesystem::path;

Status ValidateKeyFile(const Path& path) {
  const Result<ClusterKeys> keys = LoadClusterKeys(path);
  if (!keys) return keys.GetError();
  return kOk;
}

Status ValidateMonitorFile(const Path& path) {
  const Result<MonitorProcessConfig> config = LoadMonitorProcessConfig(path);
  return config ? ValidateKeyFile(config->cluster.key_file) : config.GetError();
}

Status ValidateNodeFile(const Path& path) {
  const Result<NodeProcessConfig> config = LoadNodeProcessConfig(path);
  if (!config) return config.GetError();
  if (config->network.https) {
    const Result<TlsContext> context = TlsContext::Load(config->network.https->files);
    if (!context) return context.GetError();
  }
  return ValidateKeyFile(config->cluster.key_file);
}

// Returns the kind of the file, which its keys determine.
Result<std::string_view> ValidateFile(const Path& path) {
  const Result<TomlReader> reader = LoadTomlFile(path);
  if (!reader) return reader.GetError();
  const auto validate_as = [&](std::string_view kind, auto validate) -> Result<std::string_view> {
    if (const Status status = validate(path); !status) return status.GetError();
    return kind;
  };
  if (reader->HasKey("node_id") || reader->HasKey("peer_address"))
    return validate_as("node", ValidateNodeFile);
  if (reader->HasKey("address") || reader->HasKey("key_file"))
    return validate_as("monitor", ValidateMonitorFile);
  if (reader->HasKey("token_key") || reader->HasKey("cluster_key"))
    return validate_as("key", ValidateKeyFile);
  return Error(
      ErrorCode::kInvalidArgument,
      fmt::format("{}: expected node_id (a node file), address (a monitor file) or token_key (a key file)",
                  path.native()));
}

Result<int> ValidateFiles(const std::vector<std::string>& paths) {
  int exit_code = 0;
  for (const std::string& path : paths) {
    if (const Result<std::string_view> kind = ValidateFile(path)) {
      fmt::print("{}: valid {} file\n", path, *kind);
    } else {
      fmt::print(stderr, "ronde: {}\n", kind.GetError().message);
      exit_code = 1;
    }
  }
  return exit_code;
}

Result<int> GenerateCertificates(const Path& directory, const std::vector<std::string>& hosts) {
  std::vector<HostAddress> addresses;
  for (const std::string& host : hosts) {
    const Result<HostAddress> address = HostAddress::FromHost(host, 0);
    if (!address) return address.GetError();
    addresses.push_back(*address);
  }
  if (const Status status = GenerateEtcdCertificates(directory, addresses); !status) return status.GetError();
  fmt::print("{}: for all nodes and monitors\n", (directory / kEtcdClientDirectoryName).native());
  for (const HostAddress& address : addresses)
    fmt::print("{}: for that etcd member\n", (directory / address.host).native());
  return 0;
}

void AddCertificatesSubcommand(CLI::App& config) {
  CLI::App& generate =
      *config.add_subcommand("generate-etcd-certificates", "Create the certificates of etcd and its clients");
  const auto directory = std::make_shared<std::string>();
  const auto hosts = std::make_shared<std::vector<std::string>>();
  generate.add_option("directory", *directory, "Output directory. Its existing certificates are kept.")
      ->required();
  generate.add_option("hosts", *hosts, "IP addresses or DNS names of the control hosts")->required();
  SetCommandHandler(generate, [directory, hosts] { return GenerateCertificates(*directory, *hosts); });
}

}  // namespace

void AddConfigCommand(CLI::App& app) {
  CLI::App& config = *app.add_subcommand("config", "Check configuration files, or create and rotate keys");
  config.require_subcommand(1);

  CLI::App& validate = *config.add_subcommand("validate", "Check files, and the files that they name");
  const auto paths = std::make_shared<std::vector<std::string>>();
  validate.add_option("files", *paths, "Node, monitor or key files")->required();
  SetCommandHandler(validate, [paths] { return ValidateFiles(*paths); });

  AddKeyFileSubcommands(config);
  AddCertificatesSubcommand(config);
}

}  // namespace ronde
