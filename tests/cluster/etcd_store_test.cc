#include "platform/etcd_store.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>
#include <deque>
#include <optional>

#include "platform/child_process.h"
#include "platform/files.h"
#include "server/configuration/etcd_certificates.h"
#include "server/local_cluster/process_commands.h"

namespace ronde::tools {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;

constexpr TimeDelta kTimeout = 30s;
constexpr int kMemberCount = 3;

class EtcdStoreTest : public ::testing::Test {
 protected:
  void SetUp() override {
    for (int index = 0; index < kMemberCount; ++index) {
      members.emplace_back(
          MakeEtcdCommand(directory.GetPath(), layout, index, EtcdTlsScope::kClientsAndPeers),
          directory.GetPath() / fmt::format("etcd-{}.log", index));
      ASSERT_TRUE(members.back().Start());
    }
    WriteWithRetries({"ready", ""});
  }

  Result<MetadataResponse> ExecuteAndWait(MetadataTransaction transaction) {
    std::optional<Result<MetadataResponse>> result;
    store.ExecuteTransaction(std::move(transaction),
                             [&](Result<MetadataResponse> response) { result = std::move(response); });
    RONDE_CHECK(loop.RunUntil([&] { return result.has_value(); }, kTimeout));
    return *std::move(result);
  }

  std::optional<TlsClient> CreateClientTls(std::string_view directory_name) const {
    const std::filesystem::path path = directory.GetPath() / directory_name;
    RONDE_CHECK(GenerateEtcdCertificates(path, layout.etcd_client_addresses).IsOk());
    return *LoadEtcdTls(path / kEtcdClientDirectoryName);
  }

  void WriteWithRetries(const MetadataWrite& write) {
    const Timestamp deadline = loop.GetNow() + kTimeout;
    while (!ExecuteAndWait({.writes = {write}})) ASSERT_LT(loop.GetNow(), deadline);
  }

  const TemporaryDirectory directory;
  PortReservations reservations;
  const ClusterLayout layout =
      *PrepareClusterLayout(directory.GetPath(), kMemberCount, 0, 20000, reservations);
  std::deque<ChildProcess> members;
  EventLoop loop;
  const std::optional<TlsClient> tls = CreateClientTls(kEtcdTlsDirectoryName);
  EtcdStore store{loop, layout.etcd_client_addresses, tls};
};

TEST_F(EtcdStoreTest, AppliesWritesOnlyIfConditionsHold) {
  const std::string binary_value("\0\xff\n", 3);
  const auto create = [&](const std::string& value) {
    return *ExecuteAndWait({.conditions = {{"key", 0}}, .writes = {{"key", value}}, .reads = {{"key"}}});
  };
  const MetadataResponse first = create(binary_value);
  const MetadataResponse second = create("second");
  EXPECT_TRUE(first.conditions_held);
  EXPECT_FALSE(second.conditions_held);
  EXPECT_EQ(second.reads.at(0).at(0).value, binary_value);
  EXPECT_EQ(second.reads.at(0).at(0).revision, first.revision);

  const MetadataResponse deletion =
      *ExecuteAndWait({.conditions = {{"key", first.revision}}, .writes = {{"key"}}, .reads = {{"key"}}});
  EXPECT_TRUE(deletion.conditions_held);
  EXPECT_TRUE(deletion.reads.at(0).empty());
}

TEST_F(EtcdStoreTest, BothSidesRequireACertificateOfTheAuthority) {
  const auto is_served = [&](const SocketAddress& address, std::optional<TlsClient> client_tls) {
    const auto response = HttpClient(loop, {}, std::move(client_tls))
                              .SendRequestAndWait(address, {"GET", "/version"}, kTimeout);
    return response && response->status == 200;
  };
  CreateClientTls("other");
  const auto load_tls = [&](std::string_view authority, std::string_view own) {
    const std::filesystem::path path = directory.GetPath() / own;
    return *TlsClient::Load(directory.GetPath() / authority / "client/ca.pem",
                            TlsFiles{path / "certificate.pem", path / "key.pem"});
  };
  const SocketAddress& address = layout.etcd_client_addresses[0];
  EXPECT_TRUE(is_served(address, tls));
  EXPECT_FALSE(is_served(address, std::nullopt));
  EXPECT_FALSE(is_served(address, *TlsClient::Load(directory.GetPath() / "etcd-tls/client/ca.pem")));
  EXPECT_FALSE(is_served(address, load_tls("etcd-tls", "other/client")));
  EXPECT_FALSE(is_served(address, load_tls("other", "etcd-tls/client")));
  EXPECT_FALSE(is_served(address, TlsClient{tls->context, "other.example"}));
  EXPECT_TRUE(is_served(layout.etcd_peer_addresses[0], load_tls("etcd-tls", "etcd-tls/127.0.0.1")));
  EXPECT_FALSE(is_served(layout.etcd_peer_addresses[0], tls));
}

TEST_F(EtcdStoreTest, PagesThroughPrefix) {
  ASSERT_TRUE(ExecuteAndWait({.writes = {{"a/1", ""}, {"a/2", ""}, {"a/3", ""}, {"a0", ""}}}));
  const MetadataResponse response = *ExecuteAndWait({.reads = {{"a/", true, "", 1}, {"a/", true, "a/1", 5}}});
  EXPECT_THAT(response.reads.at(0), ElementsAre(Field(&MetadataEntry::key, "a/1")));
  EXPECT_THAT(response.reads.at(1),
              ElementsAre(Field(&MetadataEntry::key, "a/2"), Field(&MetadataEntry::key, "a/3")));
}

TEST_F(EtcdStoreTest, WatchFollowsChangesWhileEachMemberIsPausedOrKilled) {
  std::map<std::string, std::string> entries;
  const Registration watch = store.WatchPrefix("watched/", [&](const MetadataChanges& changes) {
    if (changes.is_snapshot) entries.clear();
    for (const MetadataEntry& entry : changes.updated) entries[entry.key] = entry.value;
    for (const std::string& key : changes.deleted_keys) entries.erase(key);
  });
  for (ChildProcess& member : members) {
    member.SendSignal(SIGSTOP);
    WriteWithRetries({"watched/key", "value"});
    ASSERT_TRUE(loop.RunUntil([&] { return entries.contains("watched/key"); }, kTimeout));
    member.KillAndWait();
    WriteWithRetries({"watched/key"});
    ASSERT_TRUE(loop.RunUntil([&] { return entries.empty(); }, kTimeout));
    ASSERT_TRUE(member.Start());
  }
}

TEST_F(EtcdStoreTest, FailsReadsAndWritesWithoutQuorum) {
  members[0].KillAndWait();
  members[1].KillAndWait();
  EXPECT_FALSE(ExecuteAndWait({.writes = {{"key", "value"}}}));
  EXPECT_FALSE(ExecuteAndWait({.reads = {{"ready"}}}));
}

}  // namespace
}  // namespace ronde::tools
