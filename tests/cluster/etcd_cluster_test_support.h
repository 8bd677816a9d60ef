#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>
#include <optional>

#include "platform/child_process.h"
#include "platform/etcd_store.h"
#include "platform/files.h"
#include "server/configuration/etcd_certificates.h"
#include "server/local_cluster/process_commands.h"

namespace ronde::tools {

// Three real etcd members with mutual TLS, and a client.
class EtcdClusterTest : public ::testing::Test {
 protected:
  static constexpr TimeDelta kTimeout = 30s;
  static constexpr int kMemberCount = 3;

  void SetUp() override {
    for (int index = 0; index < kMemberCount; ++index) {
      members.emplace_back(GetMemberCommand(index), directory.GetPath() / fmt::format("etcd-{}.log", index));
      ASSERT_TRUE(members.back().Start());
    }
    WriteWithRetries({"ready", ""});
  }

  std::vector<std::string> GetMemberCommand(int index) const {
    return MakeEtcdCommand(directory.GetPath(), layout, index, EtcdTlsScope::kClientsAndPeers);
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
    RONDE_CHECK(GenerateEtcdCertificates(path, member_addresses).IsOk());
    return *LoadEtcdTls(path / kEtcdClientDirectoryName);
  }

  Revision WriteWithRetries(const MetadataWrite& write) {
    for (const Timestamp deadline = loop.GetNow() + kTimeout; loop.GetNow() < deadline;) {
      if (const Result<MetadataResponse> response = ExecuteAndWait({.writes = {write}}))
        return response->revision;
    }
    ADD_FAILURE() << "etcd accepted no write of key=" << write.key;
    return 0;
  }

  ClusterLayout PrepareMemberLayout() {
    ClusterLayout members_layout =
        *PrepareClusterLayout(directory.GetPath(), {LocalCell()}, 20000, reservations);
    members_layout.etcd_client_addresses.resize(kMemberCount);
    members_layout.etcd_peer_addresses.resize(kMemberCount);
    return members_layout;
  }

  const TemporaryDirectory directory;
  PortReservations reservations;
  const ClusterLayout layout = PrepareMemberLayout();
  const std::vector<HostAddress> member_addresses{layout.etcd_client_addresses.begin(),
                                                  layout.etcd_client_addresses.end()};
  std::deque<ChildProcess> members;
  EventLoop loop;
  const std::optional<TlsClient> tls = CreateClientTls(kEtcdTlsDirectoryName);
  EtcdStore store{loop, member_addresses, tls};
};

}  // namespace ronde::tools
