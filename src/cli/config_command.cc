#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cli/command.h"
#include "platform/files.h"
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

Result<int> GenerateKeyFile(const Path& path) {
  if (std::filesystem::exists(path)) {
    return Error(ErrorCode::kConflict,
                 fmt::format("{} exists, and new keys would lock its cluster out", path.native()));
  }
  const Status status = WriteWholeFile(path, FormatClusterKeys(GenerateClusterKeys()), 0600);
  if (!status) return status.GetError();
  return 0;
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

struct RotationOptions {
  std::string path;
  std::string step_name;
  std::vector<std::string> key_names{kKeyNames.begin(), kKeyNames.end()};
};

const std::map<std::string, RotationStep>& GetRotationSteps() {
  static const std::map<std::string, RotationStep> kSteps = {{"stage", RotationStep::kStage},
                                                             {"activate", RotationStep::kActivate},
                                                             {"retire", RotationStep::kRetire}};
  return kSteps;
}

Result<int> RotateKeyFile(const RotationOptions& options) {
  Result<ClusterKeys> keys = LoadClusterKeys(options.path);
  if (!keys) return keys.GetError();
  for (const std::string& name : options.key_names) {
    const Status status = RotateKey(*keys, name, GetRotationSteps().at(options.step_name));
    if (!status) return status.GetError();
  }
  // The service user must still be able to read the file.
  struct stat attributes{};
  const char* path = options.path.c_str();
  if (stat(path, &attributes) != 0) return MakeSystemError("stat", path);
  if (const Status status = WriteWholeFile(path, FormatClusterKeys(*keys), 0600); !status)
    return status.GetError();
  if (chown(path, attributes.st_uid, attributes.st_gid) != 0 || chmod(path, attributes.st_mode) != 0)
    return MakeSystemError("restore the owner and mode of", path);
  fmt::print("Copy {} to every node and monitor. Each then logs: keys loaded fingerprint={}\n", path,
             ComputeKeyFingerprint(*keys));
  return 0;
}

void AddRotateKeysSubcommand(CLI::App& config) {
  CLI::App& rotate = *config.add_subcommand("rotate-keys", "Take the next step of a key rotation");
  const auto options = std::make_shared<RotationOptions>();
  rotate.add_option("step", options->step_name, "In turn: stage, activate, retire")
      ->required()
      ->transform(CLI::IsMember(GetRotationSteps(), CLI::ignore_case));
  rotate.add_option("file", options->path, "The key file to change")->required();
  rotate.add_option("--key", options->key_names, "Rotate only this key")
      ->allow_extra_args(false)
      ->transform(CLI::IsMember(options->key_names, CLI::ignore_case));
  SetCommandHandler(rotate, [options] { return RotateKeyFile(*options); });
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

  CLI::App& generate = *config.add_subcommand("generate-keys", "Create the key file of a new cluster");
  const auto path = std::make_shared<std::string>();
  generate.add_option("file", *path, "The file to create")->required();
  SetCommandHandler(generate, [path] { return GenerateKeyFile(*path); });

  AddRotateKeysSubcommand(config);
  AddCertificatesSubcommand(config);
}

}  // namespace ronde
