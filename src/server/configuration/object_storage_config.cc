#include "server/configuration/object_storage_config.h"

#include <boost/algorithm/string/trim.hpp>
#include <boost/url/parse.hpp>
#include <regex>

#include "platform/toml_file.h"
#include "server/configuration/network_config.h"
#include "server/configuration/webhook_config.h"

namespace ronde {
namespace {

void ReadCredentials(TomlReader& reader, const std::filesystem::path& directory, S3Config& config) {
  constexpr const char* kKey = "object_storage_credentials_file";
  const std::string file_name = reader.ReadString(kKey);
  if (!reader.HasKey(kKey)) return;
  Result<TomlReader> file = LoadTomlFile(directory / file_name);
  if (!file) return reader.ReportError(kKey, file.GetError().message);
  config.access_key_id = file->ReadString("access_key_id");
  config.secret_access_key = file->ReadString("secret_access_key");
  if (const Status status = file->Finish(); !status) reader.ReportError(kKey, status.GetError().message);
}

std::string ReadMatchingString(TomlReader& reader, const char* key, std::string value, const char* pattern,
                               std::string_view expectation) {
  constexpr size_t kMaxSize = 256;
  if (reader.HasKey(key)) value = reader.ReadString(key);
  if (value.size() > kMaxSize || !std::regex_match(value, std::regex(pattern)))
    reader.ReportError(key, std::string(expectation));
  return value;
}

}  // namespace

std::optional<S3Config> ReadObjectStorageConfig(TomlReader& reader, const std::filesystem::path& directory,
                                                UploadConfig& upload) {
  constexpr const char* kUrlKey = "object_storage_url";
  if (!reader.HasKey(kUrlKey) && !reader.HasKey("object_storage_credentials_file")) return std::nullopt;
  S3Config config{.url = boost::trim_right_copy_if(reader.ReadString(kUrlKey), boost::is_any_of("/"))};
  const auto url = boost::urls::parse_uri(config.url);
  if (reader.HasKey(kUrlKey) && (!IsEncryptedOrLoopbackUrl(config.url) || url->has_userinfo() ||
                                 url->has_query() || url->has_fragment() || url->segments().size() > 1)) {
    reader.ReportError(
        kUrlKey,
        "must be the URL of a bucket, such as https://s3.example.com/BUCKET; http: needs a loopback address");
  }
  for (const std::string& former_url : reader.ReadStrings("object_storage_former_urls"))
    config.former_urls.insert(boost::trim_right_copy_if(former_url, boost::is_any_of("/")));
  ReadCredentials(reader, directory, config);
  config.region = ReadMatchingString(reader, "object_storage_region", "us-east-1", "[A-Za-z0-9_-]+",
                                     "must have only letters, digits, '_' and '-'");
  config.authority_file = ReadAuthorityPath(reader, "object_storage_ca_file", directory);
  upload.key_prefix =
      ReadMatchingString(reader, "object_storage_prefix", "", "([A-Za-z0-9_-][A-Za-z0-9_.-]*(/|$))*",
                         "must be a relative path of letters, digits, '_', '-' and '.'");
  if (!upload.key_prefix.empty() && !upload.key_prefix.ends_with('/')) upload.key_prefix += '/';
  upload.should_drop_replicas = reader.ReadBoolean("object_storage_drop_replicas", false);
  upload.drop_delay =
      1s * reader.ReadInteger("object_storage_drop_delay_s", 0, 86'400, upload.drop_delay / 1s);
  upload.max_rate = DataRate::FromKbps(
      1000 * reader.ReadInteger("object_storage_max_mbps", 1, 100'000, upload.max_rate.GetKbps() / 1000));
  return config;
}

}  // namespace ronde
