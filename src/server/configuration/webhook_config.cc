#include "server/configuration/webhook_config.h"

#include <fmt/format.h>

#include "base/auth/tenant_settings.h"
#include "server/configuration/secret_file.h"

namespace ronde {

std::optional<WebhookConfig> ReadWebhookConfig(TomlReader& reader, const std::filesystem::path& directory) {
  if (!reader.HasKey("webhook_url") && !reader.HasKey("webhook_secret_file")) return std::nullopt;
  WebhookConfig config{reader.ReadString("webhook_url")};
  if (reader.HasKey("webhook_url") && !IsEncryptedOrLoopbackUrl(config.url))
    reader.ReportError("webhook_url", "must be an https: URL, or an http: URL of a loopback address");
  const Result<std::string> text = ReadSecretFile(directory / reader.ReadString("webhook_secret_file"));
  if (!reader.HasKey("webhook_secret_file")) return config;
  if (text) config.secret = *text;
  if (config.secret.size() < kMinWebhookSecretSize) {
    reader.ReportError("webhook_secret_file",
                       text ? fmt::format("the secret has {} bytes, expected at least {}",
                                          config.secret.size(), kMinWebhookSecretSize)
                            : text.GetError().message);
  }
  return config;
}

}  // namespace ronde
