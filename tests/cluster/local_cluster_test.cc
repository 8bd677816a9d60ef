#include "server/local_cluster/local_cluster.h"

#include <gmock/gmock.h>

#include <boost/json/parse.hpp>

#include "platform/child_process.h"
#include "platform/files.h"
#include "platform/http_client.h"
#include "server/configuration/process_config.h"
#include "server/local_cluster/cluster_layout.h"

namespace ronde::tools {
namespace {

constexpr TimeDelta kTimeout = 30s;
constexpr int kNodeCount = 5;

class LocalClusterTest : public ::testing::Test {
 protected:
  void SetUp() override {
    Result<std::unique_ptr<LocalCluster>> result = LocalCluster::Start(options);
    ASSERT_TRUE(result) << result.GetError().message;
    cluster = *std::move(result);
    ASSERT_TRUE(WaitForLiveNodeCount(kNodeCount));
  }

  void TearDown() override {
    if (cluster) {
      EXPECT_THAT(cluster->PollUnexpectedExits(), ::testing::IsEmpty());
    }
  }

  // Returns null if the node does not describe itself.
  boost::json::value GetNodeField(int node_index, std::string_view name) {
    const auto response =
        client.SendRequestAndWait(cluster->GetHttpAddresses()[node_index],
                                  {"GET", "/v1/node", "Bearer " + cluster->GetKeys().api_key}, 5s);
    return response && response->status == 200 ? boost::json::parse(response->body).at(name) : nullptr;
  }

  static bool WaitUntil(const std::function<bool()>& condition) {
    return EventLoop().RunUntil(condition, kTimeout);
  }

  // Returns the output of `ronde`.
  static std::string RunCommand(std::vector<std::string> arguments) {
    const TemporaryDirectory output_directory;
    arguments.insert(arguments.begin(), RONDE_EXECUTABLE);
    ChildProcess command(std::move(arguments), output_directory.GetPath() / "output");
    EXPECT_TRUE(command.Start() && WaitUntil([&] { return !command.IsRunning(); }));
    return *ReadWholeFile(command.GetLogPath());
  }

  // Node 0 observes, and is never the target of a fault.
  bool WaitForLiveNodeCount(size_t count) {
    return WaitUntil([&] {
      const boost::json::value live_nodes = GetNodeField(0, "live_nodes");
      return live_nodes.is_array() && live_nodes.get_array().size() == count;
    });
  }

  void ExpectRevocationAndReturn(const std::function<void()>& inject_fault,
                                 const std::function<void()>& undo_fault) {
    const int64_t observer_incarnation = GetNodeField(0, "incarnation").as_int64();
    const int64_t old_incarnation = GetNodeField(1, "incarnation").as_int64();
    inject_fault();
    ASSERT_TRUE(WaitForLiveNodeCount(kNodeCount - 1));
    undo_fault();
    ASSERT_TRUE(WaitForLiveNodeCount(kNodeCount));
    ASSERT_TRUE(WaitUntil([&] { return GetNodeField(1, "has_lease") == true; }));
    EXPECT_GT(GetNodeField(1, "incarnation").as_int64(), old_incarnation);
    EXPECT_EQ(GetNodeField(0, "incarnation"), observer_incarnation);
  }

  const TemporaryDirectory directory;
  LocalClusterOptions options{.data_directory = directory.GetPath(),
                              .node_count = kNodeCount,
                              .should_kill_watchdogs = true,
                              .enable_fault_injection = true,
                              .ronde_executable = RONDE_EXECUTABLE};
  EventLoop loop;
  HttpClient client{loop};
  std::unique_ptr<LocalCluster> cluster;
};

TEST_F(LocalClusterTest, KilledNodeReturnsAsNewIncarnation) {
  ExpectRevocationAndReturn([&] { cluster->KillNode(1); },
                            [&] { ASSERT_TRUE(cluster->RestartNode(1, RestartDisk::kEmpty)); });
}

class WatchdogTest : public LocalClusterTest {
 protected:
  WatchdogTest() { options.should_kill_watchdogs = false; }
};

TEST_F(WatchdogTest, RevokesKilledNodeButNotPausedOne) {
  cluster->PauseNode(2);
  cluster->KillNode(1);
  ASSERT_TRUE(WaitUntil([&] {
    const Result<std::string> log = ReadWholeFile(directory.GetPath() / "logs/node-1.log");
    return log && log->find("has died: it is revoked") != std::string::npos;
  }));
  EXPECT_THAT(*ReadWholeFile(directory.GetPath() / "logs/node-2.log"),
              ::testing::Not(::testing::HasSubstr("has died")));
  cluster->ResumeNode(2);
  EXPECT_TRUE(WaitForLiveNodeCount(kNodeCount - 1));
}

TEST_F(LocalClusterTest, PausedNodeReturnsAsNewIncarnation) {
  ExpectRevocationAndReturn([&] { cluster->PauseNode(1); }, [&] { cluster->ResumeNode(1); });
}

TEST_F(LocalClusterTest, DrainedNodeExitsCleanly) {
  ExpectRevocationAndReturn([&] { cluster->DrainNode(1); },
                            [&] {
                              ASSERT_TRUE(WaitUntil([&] { return GetNodeField(1, "node_id").is_null(); }));
                              ASSERT_TRUE(cluster->RestartNode(1));
                            });
}

TEST_F(LocalClusterTest, PartitionedNodeLosesLeaseBeforeItIsRevoked) {
  const auto set_faults = [&](const FaultSettings& settings) {
    ASSERT_TRUE(cluster->UpdateNodeFaults(1, [&](FaultSettings& faults) { faults = settings; }));
  };
  for (const bool drop_incoming : {true, false}) {
    ExpectRevocationAndReturn([&] { set_faults({.drop_outgoing = true, .drop_incoming = drop_incoming}); },
                              [&] {
                                EXPECT_NE(GetNodeField(1, "has_lease"), true);
                                set_faults({});
                              });
  }
}

TEST_F(LocalClusterTest, RevokesNodeThatIsKilledWithEtcdLeader) {
  const int leader_index = *cluster->FindEtcdLeader();
  ExpectRevocationAndReturn(
      [&] {
        cluster->KillControlHost(leader_index);
        cluster->KillNode(1);
      },
      [&] { ASSERT_TRUE(cluster->RestartNode(1)); });
}

TEST_F(LocalClusterTest, AddsAndRemovesAScopedKeyWithoutARestart) {
  const std::filesystem::path key_file = directory.GetPath() / "keys.toml";
  const std::string output = RunCommand({"config", "add-key", key_file, "prometheus", "--scope", "metrics"});
  const std::string secret = LoadClusterKeys(key_file)->scoped_keys.GetKeysByName().at("prometheus").secret;
  EXPECT_THAT(output, ::testing::HasSubstr(secret));
  EXPECT_THAT(RunCommand({"config", "list-keys", key_file}),
              ::testing::ContainsRegex("prometheus .* metrics"));
  const auto get_status = [&](const char* target) {
    const auto response =
        client.SendRequestAndWait(cluster->GetHttpAddresses()[0], {"GET", target, "Bearer " + secret}, 5s);
    return response ? response->status : 0;
  };
  EXPECT_TRUE(WaitUntil([&] { return get_status("/metrics") == 200; }));
  EXPECT_EQ(get_status("/v1/recordings"), 403);

  RunCommand({"config", "remove-key", "--keep-issued", key_file, "prometheus"});
  EXPECT_TRUE(WaitUntil([&] { return get_status("/metrics") == 403; }));
  RunCommand({"config", "remove-key", key_file, "prometheus"});
  EXPECT_TRUE(WaitUntil([&] { return get_status("/metrics") == 401; }));
}

TEST_F(LocalClusterTest, RotatesAllKeysWithoutARestart) {
  const ClusterKeys old_keys = cluster->GetKeys();
  const boost::json::value incarnation = GetNodeField(0, "incarnation");
  const std::filesystem::path key_file = directory.GetPath() / "keys.toml";
  for (const char* step : {"stage", "activate", "retire"}) {
    const std::string output = RunCommand({"config", "rotate-keys", step, key_file});
    const std::string line = "keys loaded fingerprint=" + ComputeKeyFingerprint(*LoadClusterKeys(key_file));
    EXPECT_THAT(output, ::testing::HasSubstr(line));
    for (const auto& log : std::filesystem::directory_iterator(directory.GetPath() / "logs")) {
      if (log.path().filename().native().starts_with("etcd")) continue;
      ASSERT_TRUE(WaitUntil([&] { return ReadWholeFile(log.path())->find(line) != std::string::npos; }))
          << log.path();
    }
    EXPECT_EQ(GetNodeField(0, "incarnation"), step == std::string_view("retire") ? nullptr : incarnation);
  }
  const ClusterKeys new_keys = *LoadClusterKeys(key_file);
  EXPECT_NE(new_keys.cluster_key, old_keys.cluster_key);

  // A restarted node knows only the new cluster key, and an invalid file changes nothing.
  ASSERT_TRUE(cluster->RestartNode(1));
  const auto is_served = [&](int node_index) {
    const auto response = client.SendRequestAndWait(cluster->GetHttpAddresses()[node_index],
                                                    {"GET", "/v1/nodes", "Bearer " + new_keys.api_key}, 5s);
    return response && response->status == 200 &&
           boost::json::parse(response->body).at("is_complete") == true;
  };
  ASSERT_TRUE(WaitUntil([&] { return is_served(1); }));
  ASSERT_TRUE(WriteWholeFile(key_file, "token_key = 1"));
  ASSERT_TRUE(WaitUntil([&] {
    return ReadWholeFile(directory.GetPath() / "logs/node-0.log")->find("keeping the previous keys") !=
           std::string::npos;
  }));
  EXPECT_TRUE(WaitUntil([&] { return is_served(0); }));
}

TEST_F(LocalClusterTest, CommandsSendTheApiKeyOnlyToATrustedCertificate) {
  cluster.reset();
  const std::filesystem::path tls_directory = directory.GetPath() / "etcd-tls/127.0.0.1";
  options.network.tls_certificate_file = tls_directory / "certificate.pem";
  options.network.tls_key_file = tls_directory / "key.pem";
  SetUp();
  const std::string port = std::to_string(LoadClusterLayout(directory.GetPath())->https_addresses[0].port);
  const auto list_nodes = [&](const std::string& server, const std::string& authority_file) {
    return RunCommand({"node", "list", "--server", server, "--ca-file", authority_file, "--key-file",
                       directory.GetPath() / "keys.toml"});
  };
  using ::testing::HasSubstr;
  EXPECT_THAT(list_nodes("HTTPS://127.0.0.1:" + port + "/", tls_directory / "ca.pem"), HasSubstr("zone-0"));
  EXPECT_THAT(list_nodes("https://127.0.0.1:" + port, ""), HasSubstr("certificate verify failed"));
  EXPECT_THAT(list_nodes("https://127.0.0.1/path", ""), HasSubstr("must have the form"));
  EXPECT_THAT(RunCommand({"call", "join", "--publish-demo", "--count=1", "--duration=1", "--server",
                          "https://127.0.0.1:" + port, "--ca-file", tls_directory / "ca.pem", "--key-file",
                          directory.GetPath() / "keys.toml"}),
              HasSubstr("Joined the call"));
}

TEST_F(LocalClusterTest, StartsWithoutTheNodesOfARetiredCell) {
  cluster.reset();
  options.data_directory /= "cells";
  options.cells = {{"eu", 1}, {"us", 1}};
  const auto run_command = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--data-directory", options.data_directory});
    return RunCommand(std::move(arguments));
  };
  cluster = *LocalCluster::Start(options);
  run_command({"cell", "drain", "eu-0"});
  ASSERT_TRUE(WaitUntil([&] {
    run_command({"cell", "retire", "eu-0"});
    return run_command({"cell", "list"}).find("retired") != std::string::npos;
  }));
  cluster.reset();
  Result<std::unique_ptr<LocalCluster>> result = LocalCluster::Start(options);
  ASSERT_TRUE(result) << result.GetError().message;
  cluster = *std::move(result);
  EXPECT_EQ(cluster->GetNodeProcessId(0), 0);
  // A node is ready before each monitor has reached the directory.
  std::string output;
  WaitUntil([&] {
    output = run_command({"call", "create", "standup", "--json"});
    return output.find("has not reached the directory yet") == std::string::npos;
  });
  EXPECT_THAT(output, testing::HasSubstr(R"("cell":"us-0")"));
}

TEST_F(LocalClusterTest, MigratesEtcdDataThatWasCreatedWithoutTls) {
  options.data_directory /= "earlier";
  int64_t last_incarnation = 0;
  for (const bool has_tls : {false, true, true}) {
    cluster.reset();
    options.enable_etcd_tls = has_tls;
    SetUp();
    ASSERT_TRUE(cluster);
    const int64_t incarnation = GetNodeField(0, "incarnation").as_int64();
    EXPECT_GT(incarnation, std::exchange(last_incarnation, incarnation));
    const ClusterLayout layout = *LoadClusterLayout(options.data_directory);
    for (const auto* addresses : {&layout.etcd_client_addresses, &layout.etcd_peer_addresses}) {
      for (const SocketAddress& address : *addresses) {
        const auto response = client.SendRequestAndWait(address, {"GET", "/version"}, 5s);
        EXPECT_EQ(response && response->status == 200, !has_tls) << address.ToString();
      }
    }
  }
}

TEST_F(LocalClusterTest, RefusesSecondClusterInSameDirectory) {
  EXPECT_EQ(LocalCluster::Start(options).GetError().code, ErrorCode::kConflict);
}

TEST_F(LocalClusterTest, ApiRequiresKey) {
  EXPECT_EQ(client.SendRequestAndWait(cluster->GetHttpAddresses()[0], {"GET", "/v1/node"}, kTimeout)->status,
            401);
}

}  // namespace
}  // namespace ronde::tools
