#include "base/auth/cluster_keys.h"

#include <fmt/ranges.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>

#include <algorithm>

#include "base/auth/base64.h"
#include "base/auth/key_file_markers.h"
#include "base/bytes.h"
#include "base/config/toml_reader.h"
#include "base/crypto/hmac.h"

namespace ronde {
namespace {

// RFC 7518, section 3.2 requires an HS256 key of at least 256 bits.
constexpr size_t kSecretSize = 32;

std::array<uint8_t, kSecretSize> GenerateSecret() {
  std::array<uint8_t, kSecretSize> secret{};
  RONDE_CHECK(RAND_bytes(secret.data(), secret.size()) == 1);
  return secret;
}

constexpr std::array<std::string_view, 2> kOverlapPrefixes = {"next_", "previous_"};

// Returns the HMAC key that `text` stands for in the key file.
std::string DecodeKey(std::string_view name, const std::string& text) {
  return name.ends_with("cluster_key") ? DecodeBase64(text).value_or("") : text;
}

std::string ReadKeyText(TomlReader& reader, std::string_view name) {
  std::string text = reader.ReadString(name);
  if (name.ends_with("cluster_key")) {
    if (DecodeKey(name, text).size() != kSecretSize)
      reader.ReportError(name, "expected 32 bytes in base64, as from `openssl rand -base64 32`");
  } else if (text.size() < kSecretSize) {
    reader.ReportError(name,
                       fmt::format("expected at least {} characters, found {}", kSecretSize, text.size()));
  }
  return text;
}

std::string GetKeyText(const ClusterKeys& keys, std::string_view name) {
  if (name == "cluster_key") return EncodeBase64(AsText(keys.cluster_key));
  return name == "token_key" ? keys.token_key : keys.api_key;
}

void SetKeyText(ClusterKeys& keys, std::string_view name, const std::string& text) {
  const std::string key = DecodeKey(name, text);
  if (name == "token_key") keys.token_key = key;
  if (name == "api_key") keys.api_key = key;
  if (name == "cluster_key" && key.size() == kSecretSize) std::ranges::copy(key, keys.cluster_key.begin());
}

std::vector<std::string> ListAcceptedKeys(const ClusterKeys& keys, std::string_view name) {
  std::vector<std::string> accepted_keys = {DecodeKey(name, GetKeyText(keys, name))};
  for (const auto& [overlapping_name, text] : keys.overlapping_keys) {
    if (overlapping_name.ends_with(name)) accepted_keys.push_back(DecodeKey(name, text));
  }
  return accepted_keys;
}

void ReadScopedKey(TomlReader& table, ClusterKeys& keys) {
  ScopedKey key{table.ReadString("name"), table.ReadString("secret"), table.ReadString("tenant", "")};
  // An empty value, as from a template's unset variable, must not give the key every tenant's calls.
  if (table.HasKey("tenant") && key.tenant.empty()) table.ReportError("tenant", "expected a name");
  if (!table.HasKey("scopes")) table.ReportError("scopes", "expected at least one scope");
  const Result<std::set<Scope>> scopes = ParseScopes(table.ReadStrings("scopes"));
  if (!scopes) return table.ReportError("scopes", scopes.GetError().message);
  key.scopes = *scopes;
  if (const Status status = AddScopedKey(keys, std::move(key)); !status)
    table.ReportError("name", status.GetError().message);
}

std::string FormatScopedKey(const ScopedKey& key) {
  return fmt::format("\n[[keys]]\nname = {:?}\nsecret = {:?}\n{}scopes = {}\n", key.name, key.secret,
                     key.tenant.empty() ? "" : fmt::format("tenant = {:?}\n", key.tenant),
                     ListScopeNames(key));
}

void ReadTenant(TomlReader& table, ClusterKeys& keys) {
  const auto read_limit = [&](std::string_view name) -> std::optional<uint32_t> {
    if (!table.HasKey(name)) return std::nullopt;
    return static_cast<uint32_t>(table.ReadInteger(name, 0, TenantLimits::kMaxValue));
  };
  const TenantSettings settings{table.ReadString("name"),
                                {read_limit("max_participants"), read_limit("max_encoder_slots")},
                                table.ReadString("webhook_url", ""),
                                table.ReadString("webhook_secret", "")};
  if (keys.scoped_keys.GetTenants().contains(settings.name))
    return table.ReportError("name", "another [[tenants]] table has that name");
  if (const Status status = keys.scoped_keys.SetTenant(settings); !status)
    table.ReportError("name", status.GetError().message);
}

std::string FormatTenant(const TenantSettings& settings) {
  std::string text = fmt::format("\n[[tenants]]\nname = {:?}\n", settings.name);
  if (const std::optional<uint32_t> count = settings.limits.max_participant_count)
    text += fmt::format("max_participants = {}\n", *count);
  if (const std::optional<uint32_t> count = settings.limits.max_slot_count)
    text += fmt::format("max_encoder_slots = {}\n", *count);
  if (!settings.webhook_url.empty())
    text += fmt::format("webhook_url = {:?}\nwebhook_secret = {:?}\n", settings.webhook_url,
                        settings.webhook_secret);
  return text;
}

}  // namespace

void ClusterKeyRings::ReplaceKeys(const ClusterKeys& keys) {
  token_key.ReplaceKeys(ListAcceptedKeys(keys, "token_key"));
  api_key.ReplaceKeys(ListAcceptedKeys(keys, "api_key"));
  cluster_key.ReplaceKeys(ListAcceptedKeys(keys, "cluster_key"));
  const auto scoped_keys = std::make_shared<const ScopedKeys>(keys.scoped_keys);
  token_key.ReplaceScopedKeys(scoped_keys);
  api_key.ReplaceScopedKeys(scoped_keys);
}

ClusterKeys GenerateClusterKeys() {
  return {.token_key = EncodeBase64Url(AsText(GenerateSecret())),
          .api_key = EncodeBase64Url(AsText(GenerateSecret())),
          .cluster_key = GenerateSecret()};
}

Status AddScopedKey(ClusterKeys& keys, ScopedKey key) {
  const auto is_same_secret = [&](const auto& entry) { return entry.second == key.secret; };
  if (std::ranges::any_of(kKeyNames, [&](auto name) { return GetKeyText(keys, name) == key.secret; }) ||
      std::ranges::any_of(keys.overlapping_keys, is_same_secret)) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("the key with name={:?} has one of the administrator's secrets", key.name)};
  }
  return keys.scoped_keys.AddKey(std::move(key));
}

Status RotateKey(ClusterKeys& keys, const std::string& name, RotationStep step) {
  std::map<std::string, std::string>& overlapping_keys = keys.overlapping_keys;
  const std::string next_name = "next_" + name;
  const std::string previous_name = "previous_" + name;
  const auto refuse = [&](std::string_view due_step) {
    return Error{ErrorCode::kConflict, fmt::format("the next step for {} is {}", name, due_step)};
  };
  if (overlapping_keys.contains(previous_name)) {
    if (step != RotationStep::kRetire) return refuse("retire");
    overlapping_keys.erase(previous_name);
  } else if (overlapping_keys.contains(next_name)) {
    if (step != RotationStep::kActivate) return refuse("activate");
    overlapping_keys[previous_name] = GetKeyText(keys, name);
    SetKeyText(keys, name, overlapping_keys.extract(next_name).mapped());
  } else {
    if (step != RotationStep::kStage) return refuse("stage");
    overlapping_keys[next_name] = GetKeyText(GenerateClusterKeys(), name);
  }
  return kOk;
}

std::string ComputeKeyFingerprint(const ClusterKeys& keys) {
  const auto digest = ComputeHmacSha256(AsBytes(FormatClusterKeys(keys)), AsBytes("key fingerprint"));
  return fmt::format("{:08x}", LoadBigEndian<uint32_t>(digest.data()));
}

std::string FormatClusterKeys(const ClusterKeys& keys) {
  std::string file;
  for (const std::string_view name : kKeyNames)
    file += fmt::format("{} = {:?}\n", name, GetKeyText(keys, name));
  for (const auto& [name, text] : keys.overlapping_keys) file += fmt::format("{} = {:?}\n", name, text);
  for (const auto& [name, key] : keys.scoped_keys.GetKeysByName()) file += FormatScopedKey(key);
  for (const auto& [name, settings] : keys.scoped_keys.GetTenants()) file += FormatTenant(settings);
  return file;
}

Result<ClusterKeys> ParseClusterKeys(std::string_view text, std::string file_name) {
  if (text.find(kKeyFileStartMarker) != std::string_view::npos &&
      text.find(kKeyFileEndMarker) == std::string_view::npos) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{} is incomplete: it lacks the line {:?}", file_name, kKeyFileEndMarker)};
  }
  Result<TomlReader> reader = TomlReader::ParseDocument(text, std::move(file_name));
  if (!reader) return reader.GetError();
  ClusterKeys keys;
  for (const std::string_view name : kKeyNames) {
    SetKeyText(keys, name, ReadKeyText(*reader, name));
    for (const std::string_view prefix : kOverlapPrefixes) {
      const std::string overlapping_name = fmt::format("{}{}", prefix, name);
      if (reader->HasKey(overlapping_name))
        keys.overlapping_keys[overlapping_name] = ReadKeyText(*reader, overlapping_name);
    }
  }
  for (TomlReader& table : reader->ReadTables("keys")) ReadScopedKey(table, keys);
  for (TomlReader& table : reader->ReadTables("tenants")) ReadTenant(table, keys);
  if (const Status status = reader->Finish(); !status) return status.GetError();
  return keys;
}

bool AreSecretsEqual(std::string_view first, std::string_view second) {
  return first.size() == second.size() && CRYPTO_memcmp(first.data(), second.data(), first.size()) == 0;
}

}  // namespace ronde
