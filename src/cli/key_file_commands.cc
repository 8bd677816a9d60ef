#include "cli/key_file_commands.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/auth/key_file_markers.h"
#include "base/config/toml_reader.h"
#include "base/tenant.h"
#include "cli/text_table.h"
#include "gateway/api/integer_parameter.h"
#include "platform/files.h"
#include "server/configuration/process_config.h"

namespace ronde {
namespace {

using Path = std::filesystem::path;

std::string FormatKeyFile(const ClusterKeys& keys) {
  return fmt::format("{}\n{}{}\n", kKeyFileStartMarker, FormatClusterKeys(keys), kKeyFileEndMarker);
}

Result<int> GenerateKeyFile(const Path& path) {
  // Of concurrent commands, only one creates the file.
  if (!FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)).IsValid()) {
    if (errno != EEXIST) return MakeSystemError("write", path.native());
    return Error(ErrorCode::kConflict,
                 fmt::format("{} exists, and new keys would lock its cluster out", path.native()));
  }
  const Status status = WriteWholeFile(path, FormatKeyFile(GenerateClusterKeys()), 0600);
  if (status) return 0;
  unlink(path.c_str());
  return status.GetError();
}

// Waits for an exclusive lock on the file at `path`, which lasts until the descriptor is closed.
Result<FileDescriptor> LockKeyFile(const std::string& path, struct stat& attributes) {
  while (true) {
    FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.IsValid()) return MakeSystemError("read", path);
    struct stat locked{};
    if (flock(file.GetValue(), LOCK_EX) != 0 || fstat(file.GetValue(), &locked) != 0 ||
        stat(path.c_str(), &attributes) != 0)
      return MakeSystemError("lock", path);
    // The previous holder may have replaced the file.
    if (locked.st_dev == attributes.st_dev && locked.st_ino == attributes.st_ino) return file;
  }
}

// Keeps the owner and mode in `attributes`, so that the service user can always read the file. Through a
// symbolic link, it replaces the target.
Status ReplaceKeyFile(const std::string& path, std::string_view text, const struct stat& attributes) {
  std::error_code error;
  const Path target = std::filesystem::canonical(path, error);
  if (error)
    return Error{ErrorCode::kUnavailable, fmt::format("cannot resolve {}: {}", path, error.message())};
  const std::string new_path = target.native() + ".ronde-new";
  Status status = WriteWholeFile(new_path, text, 0600);
  if (status && (chown(new_path.c_str(), attributes.st_uid, attributes.st_gid) != 0 ||
                 chmod(new_path.c_str(), attributes.st_mode) != 0))
    status = MakeSystemError("keep the owner and mode of", path);
  if (status && rename(new_path.c_str(), target.c_str()) != 0) status = MakeSystemError("write", path);
  if (status) return SyncDirectory(target.parent_path());
  unlink(new_path.c_str());
  return status;
}

// Prints the operator's next step to `output`.
Result<int> EditKeyFile(const std::string& path, const std::function<Status(ClusterKeys&)>& edit,
                        std::FILE* output = stdout) {
  struct stat attributes{};
  const Result<FileDescriptor> lock = LockKeyFile(path, attributes);
  if (!lock) return lock.GetError();
  Result<ClusterKeys> keys = LoadClusterKeys(path);
  if (!keys) return keys.GetError();
  if (const Status status = edit(*keys); !status) return status.GetError();
  const std::string text = FormatKeyFile(*keys);
  if (text.size() > TomlReader::kMaxDocumentSize) {
    return Error{ErrorCode::kResourceExhausted,
                 fmt::format("{} would exceed the limit of {} bytes", path, TomlReader::kMaxDocumentSize)};
  }
  if (const Status status = ReplaceKeyFile(path, text, attributes); !status) return status.GetError();
  fmt::print(output, "Copy {} to every node and monitor. Each then logs: keys loaded fingerprint={}\n", path,
             ComputeKeyFingerprint(*keys));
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
  const RotationStep step = GetRotationSteps().at(options.step_name);
  const Result<int> exit_code = EditKeyFile(options.path, [&](ClusterKeys& keys) -> Status {
    for (const std::string& name : options.key_names) {
      if (Status status = RotateKey(keys, name, step); !status) return status;
    }
    return kOk;
  });
  if (exit_code && step == RotationStep::kActivate &&
      std::ranges::count(options.key_names, "token_key") > 0) {
    fmt::print(
        stderr,
        "The step \"retire\" will revoke the earlier tokens, playback links, SIP credentials and PINs. "
        "Keep a short PIN with \"ronde sip confirm --pin PIN --call CALL_ID\" before that.\n");
  }
  return exit_code;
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

struct ScopedKeyOptions {
  std::string path;
  std::string name;
  std::optional<std::string> tenant;
  std::vector<std::string> scope_names;
  bool keeps_issued = false;
};

// Only the secret goes to stdout.
Result<int> AddKey(const ScopedKeyOptions& options) {
  const Result<std::set<Scope>> scopes = ParseScopes(options.scope_names);
  if (!scopes) return scopes.GetError();
  const ScopedKey key{options.name, GenerateClusterKeys().api_key, options.tenant.value_or(""), *scopes};
  Result<int> exit_code =
      EditKeyFile(options.path, [&](ClusterKeys& keys) { return AddScopedKey(keys, key); }, stderr);
  if (exit_code) fmt::print("{}\n", key.secret);
  return exit_code;
}

Status RemoveKey(const ScopedKeyOptions& options, ScopedKeys& keys) {
  const ScopedKey* key = keys.FindByName(options.name);
  if (key == nullptr || !options.keeps_issued) return keys.RemoveKey(options.name);
  ScopedKey issuer{key->name, key->secret, key->tenant};
  const Status status = keys.RemoveKey(options.name);
  return status ? keys.AddKey(std::move(issuer)) : status;
}

Result<int> ListKeys(const std::string& path) {
  const Result<ClusterKeys> keys = LoadClusterKeys(path);
  if (!keys) return keys.GetError();
  fmt::print("{:24} {:16} SCOPES\n", "NAME", "TENANT");
  for (const auto& [name, key] : keys->scoped_keys.GetKeysByName()) {
    fmt::print("{:24} {:16} {}\n", name, key.tenant.empty() ? "(all)" : key.tenant,
               fmt::join(ListScopeNames(key), ","));
  }
  return 0;
}

void AddScopedKeySubcommands(CLI::App& config) {
  const auto options = std::make_shared<ScopedKeyOptions>();
  CLI::App& add = *config.add_subcommand("add-key", "Add a scoped key, and print its secret");
  add.add_option("file", options->path, "The key file to change")->required();
  add.add_option("name", options->name, "The key's name, which is the kid of its tokens")->required();
  add.add_option("--scope", options->scope_names, fmt::format("Any of {}", fmt::join(kScopeNames, ", ")))
      ->required()
      ->allow_extra_args(false)
      ->delimiter(',');
  add.add_option("--tenant", options->tenant, "Confine the key to this tenant's calls")
      ->check([](const std::string& tenant) {
        const Status status = ValidateTenant(tenant);
        return status ? std::string() : status.GetError().message;
      });
  SetCommandHandler(add, [options] { return AddKey(*options); });

  CLI::App& remove = *config.add_subcommand(
      "remove-key",
      "Remove a scoped key, and revoke the PINs, SIP credentials and playback links that it has issued");
  remove.add_option("file", options->path, "The key file to change")->required();
  remove.add_option("name", options->name, "The key's name")->required();
  remove.add_flag("--keep-issued", options->keeps_issued,
                  "For a rotation: leave the key without scopes, so that what it has issued stays valid");
  SetCommandHandler(remove, [options] {
    return EditKeyFile(options->path,
                       [&](ClusterKeys& keys) { return RemoveKey(*options, keys.scoped_keys); });
  });

  CLI::App& list = *config.add_subcommand("list-keys", "List the scoped keys, without their secrets");
  list.add_option("file", options->path, "The key file")->required();
  SetCommandHandler(list, [options] { return ListKeys(options->path); });
}

// An option that is absent keeps its setting.
struct TenantOptions {
  std::string path;
  std::string name;
  std::optional<std::string> max_participants;
  std::optional<std::string> max_encoder_slots;
  std::optional<std::string> webhook_url;
  bool needs_new_secret = false;
};

constexpr std::string_view kNoValue = "none";

Status ChangeLimit(std::string_view option_name, const std::optional<std::string>& text,
                   std::optional<uint32_t>& limit) {
  if (!text) return kOk;
  const Result<uint32_t> count = ParseInteger<uint32_t>(option_name, *text);
  if (*text != kNoValue && (!count || *count > TenantLimits::kMaxValue)) {
    return Error{ErrorCode::kInvalidArgument, fmt::format("{}={:?} must be 0 to {}, or {}", option_name,
                                                          *text, TenantLimits::kMaxValue, kNoValue)};
  }
  limit = count ? std::optional(*count) : std::nullopt;
  return kOk;
}

// Only a new webhook secret goes to stdout.
Result<int> SetTenant(const TenantOptions& options) {
  std::string new_secret;
  const auto edit = [&](ClusterKeys& keys) -> Status {
    const auto& tenants = keys.scoped_keys.GetTenants();
    TenantSettings settings =
        tenants.contains(options.name) ? tenants.at(options.name) : TenantSettings{options.name};
    Status status =
        ChangeLimit("--max-participants", options.max_participants, settings.limits.max_participant_count);
    if (status)
      status = ChangeLimit("--max-encoder-slots", options.max_encoder_slots, settings.limits.max_slot_count);
    if (!status) return status;
    if (options.webhook_url == "")
      return Error{ErrorCode::kInvalidArgument, "--webhook-url must be a URL, or none"};
    settings.webhook_url = options.webhook_url.value_or(settings.webhook_url);
    if (settings.webhook_url == kNoValue) settings.webhook_url = settings.webhook_secret = "";
    if (options.needs_new_secret || (!settings.webhook_url.empty() && settings.webhook_secret.empty()))
      settings.webhook_secret = new_secret = GenerateClusterKeys().api_key;
    return keys.scoped_keys.SetTenant(std::move(settings));
  };
  Result<int> exit_code = EditKeyFile(options.path, edit, stderr);
  if (exit_code && !new_secret.empty()) fmt::print("{}\n", new_secret);
  return exit_code;
}

Result<int> ListTenants(const std::string& path) {
  const Result<ClusterKeys> keys = LoadClusterKeys(path);
  if (!keys) return keys.GetError();
  const auto format_limit = [](std::optional<uint32_t> limit) {
    return limit ? std::to_string(*limit) : "-";
  };
  TextTable table({"TENANT", "MAX PARTICIPANTS", "MAX ENCODER SLOTS", "WEBHOOK URL"});
  for (const auto& [name, settings] : keys->scoped_keys.GetTenants()) {
    table.AddRow({name, format_limit(settings.limits.max_participant_count),
                  format_limit(settings.limits.max_slot_count),
                  settings.webhook_url.empty() ? "-" : settings.webhook_url});
  }
  fmt::print("{}", table.Format());
  return 0;
}

void AddTenantSubcommands(CLI::App& config) {
  const auto options = std::make_shared<TenantOptions>();
  CLI::App& set = *config.add_subcommand(
      "set-tenant", "Change a tenant's limits or webhook, and print a new webhook secret");
  set.add_option("file", options->path, "The key file to change")->required();
  set.add_option("name", options->name, "The tenant's name")->required();
  set.add_option("--max-participants", options->max_participants, "In all its calls together, or none");
  set.add_option("--max-encoder-slots", options->max_encoder_slots, "In all its calls together, or none");
  set.add_option("--webhook-url", options->webhook_url,
                 "The receiver of its events, or none for the cluster's");
  set.add_flag("--new-webhook-secret", options->needs_new_secret, "Replace the secret that signs its events");
  SetCommandHandler(set, [options] { return SetTenant(*options); });

  CLI::App& remove =
      *config.add_subcommand("remove-tenant", "Remove a tenant's limits and webhook; its keys stay");
  remove.add_option("file", options->path, "The key file to change")->required();
  remove.add_option("name", options->name, "The tenant's name")->required();
  SetCommandHandler(remove, [options] {
    return EditKeyFile(options->path,
                       [&](ClusterKeys& keys) { return keys.scoped_keys.RemoveTenant(options->name); });
  });

  CLI::App& list = *config.add_subcommand("list-tenants", "List the tenants' limits and webhook URLs");
  list.add_option("file", options->path, "The key file")->required();
  SetCommandHandler(list, [options] { return ListTenants(options->path); });
}

}  // namespace

void AddKeyFileSubcommands(CLI::App& config) {
  CLI::App& generate = *config.add_subcommand("generate-keys", "Create the key file of a new cluster");
  const auto path = std::make_shared<std::string>();
  generate.add_option("file", *path, "The file to create")->required();
  SetCommandHandler(generate, [path] { return GenerateKeyFile(*path); });

  AddRotateKeysSubcommand(config);
  AddScopedKeySubcommands(config);
  AddTenantSubcommands(config);
}

}  // namespace ronde
