#include "server/configuration/network_config.h"

#include <gmock/gmock.h>

#include "platform/files.h"

namespace ronde {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class NetworkConfigTest : public ::testing::Test {
 protected:
  // `text` may replace the two required keys.
  Result<NetworkConfig> ReadConfig(std::string text) {
    for (const std::string key : {"http_address", "media_address"}) {
      if (text.find(key) == std::string::npos) text += "\n" + key + " = '10.0.0.2:7000'";
    }
    text += "\nallow_plain_http = true";
    TomlReader reader = *TomlReader::ParseDocument(text, "node.toml");
    NetworkConfig config = ReadNetworkConfig(reader, directory.GetPath());
    if (const Status status = reader.Finish(); !status) return status.GetError();
    return config;
  }

  std::vector<std::string> ListCandidates(const std::string& text) {
    std::vector<std::string> candidates;
    for (const SocketAddress& address : ReadConfig(text)->media.ListCandidates())
      candidates.push_back((address.is_tcp ? "tcp " : "udp ") + address.ToString());
    return candidates;
  }

  const TemporaryDirectory directory;
};

TEST_F(NetworkConfigTest, AnnouncesExternalAndLocalAddressesOverUdpAndThenTcp) {
  EXPECT_THAT(ListCandidates("media_address = ['10.0.0.2:1', '[fd00::2]:2']\nexternal_ip = '203.0.113.2'"),
              ElementsAre("udp 203.0.113.2:1", "udp 10.0.0.2:1", "udp [fd00::2]:2", "tcp 203.0.113.2:1",
                          "tcp 10.0.0.2:1", "tcp [fd00::2]:2"));
  EXPECT_THAT(ListCandidates("ice_tcp = false\nexternal_ip = '10.0.0.2'"), ElementsAre("udp 10.0.0.2:7000"));
}

TEST_F(NetworkConfigTest, DerivesPublicUrl) {
  EXPECT_EQ(ReadConfig("")->public_url, "http://10.0.0.2:7000");
  EXPECT_EQ(ReadConfig("https_address = '[::]:443'\ntls_certificate_file = 'a'\ntls_key_file = 'b'\n"
                       "external_ip = '203.0.113.2'")
                ->public_url,
            "https://203.0.113.2:443");
  EXPECT_EQ(ReadConfig("public_url = 'HTTPS://Node.example.com/'")->public_url, "https://node.example.com");
}

TEST_F(NetworkConfigTest, ReadsTurnSecretWithoutLineEnd) {
  ASSERT_TRUE(WriteWholeFile(directory.GetPath() / "secret", "abc\r\n"));
  const std::string text = "turn_urls = ['turn:[fd00::3]:3478', 'turns:a.example?transport=tcp']\n";
  EXPECT_EQ(ReadConfig(text + "turn_secret_file = 'secret'")->turn.secret, "abc");
}

TEST_F(NetworkConfigTest, NamesKeyOfEachUnusableSetting) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"media_address = ['10.0.0.2:1', '10.0.0.3:1']", "media_address: expected at most one IPv4"},
      {"media_address = []", "media_address: expected at least one"},
      {"external_ip = '2001:db8::1'", "external_ip: expected a specific address with the IP version"},
      {"external_ip = 'example.com'", "external_ip"},
      {"http_address = '0.0.0.0:80'", "http_address: a wildcard address needs public_url"},
      {"public_url = 'node.example.com:443'", "public_url"},
      {"public_url = 'https://example.com/ronde'", "public_url"},
      {"tls_certificate_file = 'a'\ntls_key_file = 'b'", "https_address"},
      {"https_address = '10.0.0.2:443'\ntls_certificate_file = 'a'", "tls_key_file"},
      {"turn_urls = ['turn://example.com']", "turn_urls"},
      {"turn_urls = ['turn:example.com']", "turn_secret_file"},
      {"turn_urls = ['turn:example.com']\nturn_secret_file = 'absent'", "turn_secret_file: cannot"}};
  for (const auto& [text, expected_message] : cases) {
    const Result<NetworkConfig> config = ReadConfig(text);
    ASSERT_FALSE(config) << text;
    EXPECT_THAT(config.GetError().message, HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace ronde
