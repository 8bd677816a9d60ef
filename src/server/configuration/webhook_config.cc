#include "server/configuration/webhook_config.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/url/parse.hpp>

#include "platform/files.h"

namespace ronde {
namespace {

constexpr size_t kMinSecretSize = 16;

}  // namespace

bool IsEncryptedOrLoopbackUrl(std::string_view text) {
  const auto url = boost::urls::parse_uri(text);
  if (!url || url->encoded_host().empty()) return false;
  const bool is_loopback = url->host_ipv4_address().is_loopback() || url->host_ipv6_address().is_loopback() ||
                           boost::iequals(url->host(), "localhost");
  return url->scheme_id() == boost::urls::scheme::https ||
         (url->scheme_id() == boost::urls::scheme::http && is_loopback);
}

std::optional<WebhookConfig> ReadWebhookConfig(TomlReader& reader, const std::filesystem::path& directory) {
  if (!reader.HasKey("webhook_url") && !reader.HasKey("webhook_secret_file")) return std::nullopt;
  WebhookConfig config{reader.ReadString("webhook_url")};
  if (reader.HasKey("webhook_url") && !IsEncryptedOrLoopbackUrl(config.url))
    reader.ReportError("webhook_url", "must be an https: URL, or an http: URL of a loopback address");
  const Result<std::string> text = ReadWholeFile(directory / reader.ReadString("webhook_secret_file"));
  if (!reader.HasKey("webhook_secret_file")) return config;
  if (text) config.secret = boost::trim_copy(*text);
  if (config.secret.size() < kMinSecretSize) {
    reader.ReportError("webhook_secret_file",
                       text ? fmt::format("the secret has {} bytes, expected at least {}",
                                          config.secret.size(), kMinSecretSize)
                            : text.GetError().message);
  }
  return config;
}

}  // namespace ronde
