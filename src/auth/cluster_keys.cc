#include "auth/cluster_keys.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>

#include <algorithm>

#include "auth/base64.h"
#include "base/bytes.h"
#include "config/toml_reader.h"

namespace ronde {
namespace {

// RFC 7518, section 3.2 requires an HS256 key of at least 256 bits.
constexpr size_t kSecretSize = 32;

std::array<uint8_t, kSecretSize> GenerateSecret() {
  std::array<uint8_t, kSecretSize> secret{};
  RONDE_CHECK(RAND_bytes(secret.data(), secret.size()) == 1);
  return secret;
}

std::string ReadTextSecret(TomlReader& reader, std::string_view key) {
  std::string secret = reader.ReadString(key);
  if (secret.size() < kSecretSize) {
    reader.ReportError(key,
                       fmt::format("expected at least {} characters, found {}", kSecretSize, secret.size()));
  }
  return secret;
}

}  // namespace

ClusterKeys GenerateClusterKeys() {
  return {.token_key = EncodeBase64Url(AsText(GenerateSecret())),
          .api_key = EncodeBase64Url(AsText(GenerateSecret())),
          .cluster_key = GenerateSecret()};
}

std::string FormatClusterKeys(const ClusterKeys& keys) {
  return fmt::format("token_key = {:?}\napi_key = {:?}\ncluster_key = {:?}\n", keys.token_key, keys.api_key,
                     EncodeBase64(AsText(keys.cluster_key)));
}

Result<ClusterKeys> ParseClusterKeys(std::string_view text, std::string file_name) {
  Result<TomlReader> reader = TomlReader::ParseDocument(text, std::move(file_name));
  if (!reader) return reader.GetError();
  ClusterKeys keys{.token_key = ReadTextSecret(*reader, "token_key"),
                   .api_key = ReadTextSecret(*reader, "api_key")};
  const std::optional<std::string> cluster_key = DecodeBase64(reader->ReadString("cluster_key"));
  if (cluster_key && cluster_key->size() == keys.cluster_key.size()) {
    std::ranges::copy(*cluster_key, keys.cluster_key.begin());
  } else {
    reader->ReportError("cluster_key", "expected 32 bytes in base64, as from `openssl rand -base64 32`");
  }
  if (const Status status = reader->Finish(); !status) return status.GetError();
  return keys;
}

bool AreSecretsEqual(std::string_view first, std::string_view second) {
  return first.size() == second.size() && CRYPTO_memcmp(first.data(), second.data(), first.size()) == 0;
}

}  // namespace ronde
