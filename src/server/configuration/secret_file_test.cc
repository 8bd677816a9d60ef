#include "server/configuration/secret_file.h"

#include <gmock/gmock.h>

#include "platform/files.h"
#include "server/configuration/sip_config.h"
#include "server/configuration/webhook_config.h"

namespace ronde {
namespace {

class SecretFileTest : public testing::Test {
 protected:
  TomlReader PrepareConfig(std::string_view text, std::string_view secret_file_content) {
    EXPECT_TRUE(WriteWholeFile(directory_.GetPath() / "secret", secret_file_content));
    return *TomlReader::ParseDocument(text, "node.toml");
  }

  TemporaryDirectory directory_;
};

TEST_F(SecretFileTest, IgnoresAByteOrderMarkAndCrlf) {
  const std::string secret(32, 's');
  const std::string mark = "\xEF\xBB\xBF";
  const std::vector contents = {secret, secret + "\r\n", mark + secret, mark + " " + secret + "\r\n"};
  for (const std::string& content : contents) {
    TomlReader reader = PrepareConfig(
        "webhook_url = 'https://example.com'\nwebhook_secret_file = 'secret'\nsip_address = '10.0.0.2:5060'\n"
        "sip_dial_realm = 'r'\nsip_dial_username = 'u'\nsip_dial_password_file = 'secret'",
        content);
    EXPECT_EQ(ReadWebhookConfig(reader, directory_.GetPath()).value().secret, secret);
    EXPECT_EQ(ReadSipConfig(reader, {}, directory_.GetPath()).value().dial_policy.credentials.password,
              secret);
    EXPECT_TRUE(reader.Finish());
  }
}

TEST_F(SecretFileTest, NamesUtf16AsTheCause) {
  PrepareConfig("", std::string("\xFF\xFEs\0", 4));
  EXPECT_THAT(ReadSecretFile(directory_.GetPath() / "secret").GetError().message,
              testing::HasSubstr("UTF-16"));
}

}  // namespace
}  // namespace ronde
