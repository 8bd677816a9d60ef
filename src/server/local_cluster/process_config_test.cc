#include "server/configuration/process_config.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "platform/core_count.h"
#include "platform/files.h"
#include "server/configuration/etcd_certificates.h"
#include "server/local_cluster/process_commands.h"

namespace ronde {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

constexpr std::string_view kNodeConfig = R"(node_id = 7
zone = "a"
key_file = "keys.toml"
data_directory = "/var/lib/ronde"
http_address = "127.0.0.1:1"
media_address = "127.0.0.1:2"
peer_address = "[::1]:3"
etcd_addresses = ["127.0.0.1:4"]
monitor_addresses = ["127.0.0.1:5"]
)";

class ProcessConfigTest : public ::testing::Test {
 protected:
  std::filesystem::path WriteConfig(std::string_view text) {
    const std::filesystem::path path = directory.GetPath() / "process.toml";
    RONDE_CHECK(WriteWholeFile(path, text).IsOk());
    return path;
  }

  std::string GetErrorAfterReplacing(std::string_view original, std::string_view replacement) {
    std::string text(kNodeConfig);
    text.replace(text.find(original), original.size(), replacement);
    return LoadNodeProcessConfig(WriteConfig(text)).GetError().message;
  }

  const TemporaryDirectory directory;
};

TEST_F(ProcessConfigTest, KeepsRecordingsUnlessARetentionOfWholeDaysIsSet) {
  EXPECT_EQ(LoadNodeProcessConfig(WriteConfig(kNodeConfig))->node.recording_retention, std::nullopt);
  const std::string text = std::string(kNodeConfig) + "recording_retention_days = 30\n";
  EXPECT_EQ(LoadNodeProcessConfig(WriteConfig(text))->node.recording_retention, 720h);
  EXPECT_THAT(GetErrorAfterReplacing("zone", "recording_retention_days = 0\nzone"),
              HasSubstr("recording_retention_days"));
}

TEST_F(ProcessConfigTest, ReadsObjectStorageAndKeepsReplicasByDefault) {
  ASSERT_TRUE(
      WriteWholeFile(directory.GetPath() / "s3.toml", "access_key_id = 'a'\r\nsecret_access_key = 'b'\r\n"));
  const auto load_config = [&](std::string_view url, std::string_view settings = "") {
    return LoadNodeProcessConfig(WriteConfig(
        fmt::format("{}object_storage_credentials_file = 's3.toml'\nobject_storage_url = '{}'\n{}",
                    kNodeConfig, url, settings)));
  };
  const NodeProcessConfig config =
      *load_config("https://s3.example.com/bucket/", "object_storage_prefix = 'a/b'");
  EXPECT_EQ(config.object_storage.value().url, "https://s3.example.com/bucket");
  EXPECT_EQ(config.object_storage->secret_access_key, "b");
  EXPECT_EQ(config.node.upload.key_prefix, "a/b/");
  EXPECT_FALSE(config.node.upload.should_drop_replicas);
  EXPECT_EQ(config.node.upload.drop_delay, 60s);
  EXPECT_EQ(
      load_config("https://s3.example.com/bucket", R"(object_storage_former_urls = ["https://old/bucket/"])")
          ->object_storage->former_urls,
      std::set<std::string>{"https://old/bucket"});
  EXPECT_EQ(load_config("https://s3.example.com/bucket", "object_storage_drop_delay_s = 900")
                ->node.upload.drop_delay,
            15min);
  for (const char* url :
       {"http://s3.example.com/bucket", "s3://bucket", "https://s3.example.com/bucket/prefix", "bucket"})
    EXPECT_THAT(load_config(url).GetError().message, HasSubstr("object_storage_url")) << url;
  EXPECT_THAT(
      load_config("https://s3.example.com/bucket", "object_storage_prefix = '../a'").GetError().message,
      HasSubstr("object_storage_prefix"));
}

TEST_F(ProcessConfigTest, ResolvesPathsAndDisablesFaultInjectionByDefault) {
  const NodeProcessConfig config = *LoadNodeProcessConfig(WriteConfig(kNodeConfig));
  EXPECT_EQ(config.node.node_id, NodeId{7});
  const auto get_default_slots = [&](double core_count) {
    return GetDefaultEncoderSlots(core_count, config.node.encoder_kind, config.node.burn_ns_per_pixel);
  };
  EXPECT_EQ(config.node.encoder_slots, get_default_slots(CountAvailableCores()));
  EXPECT_EQ(get_default_slots(32), 24);
  EXPECT_EQ(config.cluster.key_file, directory.GetPath() / "keys.toml");
  EXPECT_EQ(config.data_directory, "/var/lib/ronde");
  EXPECT_TRUE(config.fault_file.empty());
}

TEST_F(ProcessConfigTest, NamesLineAndKeyOfInvalidValue) {
  EXPECT_THAT(GetErrorAfterReplacing("127.0.0.1:2", "127.0.0.1"), HasSubstr("process.toml:6: media_address"));
  EXPECT_THAT(GetErrorAfterReplacing("127.0.0.1:2", "0.0.0.0:2"), HasSubstr("process.toml:6: media_address"));
  EXPECT_THAT(GetErrorAfterReplacing("etcd_addresses", "etcd_address"), HasSubstr(":8: etcd_address:"));
  EXPECT_THAT(GetErrorAfterReplacing("/var/lib/ronde", ""),
              HasSubstr(":4: data_directory: must not be empty"));
  EXPECT_THAT(GetErrorAfterReplacing(R"(["127.0.0.1:4"])", "[]"), HasSubstr(":8: etcd_addresses"));
  EXPECT_THAT(GetErrorAfterReplacing(R"(etcd_addresses = ["127.0.0.1:4"])", ""), HasSubstr("etcd_addresses"));
  EXPECT_THAT(GetErrorAfterReplacing(":5\"", R"(:5", "127.0.0.1:5")"),
              AllOf(HasSubstr(":9: monitor_addresses"), HasSubstr("repeated")));
}

TEST_F(ProcessConfigTest, RefusesPortThatIsUsedTwice) {
  EXPECT_THAT(GetErrorAfterReplacing("[::1]:3", "127.0.0.1:2"),
              AllOf(HasSubstr(":7: peer_address"), HasSubstr("same UDP port"), HasSubstr("media_address")));
  EXPECT_THAT(GetErrorAfterReplacing("[::1]:3", "127.0.0.1:5"), HasSubstr("monitor_addresses"));
  EXPECT_THAT(GetErrorAfterReplacing("127.0.0.1:2", "127.0.0.1:1"), HasSubstr("same TCP port"));
  EXPECT_THAT(GetErrorAfterReplacing(R"("127.0.0.1:1")", R"("0.0.0.0:2"
allow_plain_http = true
public_url = "https://example.com")"),
              HasSubstr("same TCP port"));
}

TEST_F(ProcessConfigTest, RefusesDataDirectoryAtOrBelowFile) {
  for (const char* path : {"process.toml", "process.toml/disk"})
    EXPECT_THAT(GetErrorAfterReplacing("/var/lib/ronde", path),
                HasSubstr("process.toml\" is not a directory"));
}

TEST_F(ProcessConfigTest, RefusesRemoteEtcdWithoutMutualTls) {
  EXPECT_THAT(GetErrorAfterReplacing(":4\"", R"(:4", "192.0.2.1:4")"),
              AllOf(HasSubstr(":8: etcd_addresses"), HasSubstr("mutual TLS")));
  const std::string monitor = R"(address = "127.0.0.1:5"
key_file = "keys.toml"
etcd_addresses = ["192.0.2.1:4"]
monitor_addresses = ["127.0.0.1:5"]
)";
  EXPECT_THAT(LoadMonitorProcessConfig(WriteConfig(monitor)).GetError().message, HasSubstr("mutual TLS"));
  const auto path = WriteConfig(monitor + R"(etcd_tls_directory = "tls/client")");
  EXPECT_THAT(LoadMonitorProcessConfig(path).GetError().message, HasSubstr("tls/client/ca.pem"));
  ASSERT_TRUE(GenerateEtcdCertificates(directory.GetPath() / "tls", {}));
  EXPECT_TRUE(LoadMonitorProcessConfig(path)->cluster.etcd_tls);
}

TEST_F(ProcessConfigTest, RefusesPlainHttpBeyondLoopbackByDefault) {
  for (const char* address : {"192.0.2.1:1", "0.0.0.0:1", "[::]:1"})
    EXPECT_THAT(GetErrorAfterReplacing("127.0.0.1:1", address),
                HasSubstr(":5: http_address: tokens and the API key"));
}

TEST_F(ProcessConfigTest, MonitorMustListItself) {
  const auto config = LoadMonitorProcessConfig(WriteConfig(R"(address = "127.0.0.1:6"
key_file = "keys.toml"
etcd_addresses = ["127.0.0.1:4"]
monitor_addresses = ["127.0.0.1:5"])"));
  EXPECT_THAT(config.GetError().message, HasSubstr("127.0.0.1:6 is not in monitor_addresses"));
}

TEST_F(ProcessConfigTest, LoadsGeneratedConfigurations) {
  PortReservations reservations;
  const ClusterLayout layout =
      *PrepareClusterLayout(directory.GetPath(), {{.node_count = 5}}, 20000, reservations);
  ASSERT_TRUE(GenerateEtcdCertificates(directory.GetPath() / kEtcdTlsDirectoryName, {}));
  const NodeProcessConfig config = *LoadNodeProcessConfig(WriteConfig(FormatNodeConfig({}, layout, 4)));
  EXPECT_EQ(config.node.zone, "zone-1");
  EXPECT_EQ(config.network.media.local_addresses.at(0), layout.media_addresses[4]);
  EXPECT_EQ(config.node.monitor_addresses, layout.monitor_addresses);
  EXPECT_TRUE(config.fault_file.empty());
  EXPECT_EQ(LoadMonitorProcessConfig(WriteConfig(FormatMonitorConfig({}, layout, 2)))->address,
            layout.monitor_addresses[2]);
}

TEST_F(ProcessConfigTest, LoadsAndChecksTheSettingsOfACell) {
  PortReservations reservations;
  const ClusterLayout layout =
      *PrepareClusterLayout(directory.GetPath(), {{"eu", 2}, {"us", 3}}, 20000, reservations);
  const LocalClusterOptions options{.enable_etcd_tls = false};
  const NodeConfig node = LoadNodeProcessConfig(WriteConfig(FormatNodeConfig(options, layout, 2)))->node;
  EXPECT_EQ(node.cell_name, "us-0");
  EXPECT_EQ(node.zone, "zone-0");
  const std::string text = FormatMonitorConfig(options, layout, 5);
  const CellRecord cell = LoadMonitorProcessConfig(WriteConfig(text))->cell.value().record;
  EXPECT_EQ(cell.monitor_addresses, node.monitor_addresses);
  EXPECT_EQ(cell.public_urls.at(0), node.public_url);
  EXPECT_TRUE(cell.HasNode(NodeId{4}) && !cell.HasNode(NodeId{1}));
  for (const auto& [old_text, new_text, expected_message] : std::vector<std::array<std::string, 3>>{
           {R"(region = "us")", R"(region = "US")", "[a-z0-9-]"},
           {"last_node_id = 4", "last_node_id = 1", "last_node_id"},
           {"public_urls = [", R"(public_urls = ["us.example.com", )", "origins"},
           {"directory_addresses = [", R"(directory_addresses = ["192.0.2.1:2379", )",
            "directory_tls_directory"}}) {
    const auto config = LoadMonitorProcessConfig(
        WriteConfig(std::string(text).replace(text.find(old_text), old_text.size(), new_text)));
    ASSERT_FALSE(config) << new_text;
    EXPECT_THAT(config.GetError().message, HasSubstr(expected_message));
  }
}

TEST_F(ProcessConfigTest, RefusesAnUnusableAuthorityFile) {
  for (const std::string name : {"missing.pem", "process.toml"}) {
    const Result<NodeProcessConfig> config =
        LoadNodeProcessConfig(WriteConfig(fmt::format(R"({}
https_address = "127.0.0.1:6"
tls_certificate_file = "certificate.pem"
tls_key_file = "key.pem"
sip_address = "127.0.0.1:7"
sip_tls_address = "127.0.0.1:8"
sip_tls_authority_file = "{}")",
                                                      kNodeConfig, name)));
    ASSERT_FALSE(config);
    EXPECT_THAT(config.GetError().message, AllOf(HasSubstr("sip_tls_authority_file"), HasSubstr(name)));
  }
}

}  // namespace
}  // namespace ronde
