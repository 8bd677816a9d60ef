#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <boost/json/parse.hpp>
#include <deque>
#include <thread>

#include "platform/child_process.h"
#include "platform/event_loop.h"
#include "platform/files.h"
#include "platform/http_client.h"
#include "server/local_cluster/process_commands.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using testing::HasSubstr;

constexpr TimeDelta kTimeout = 60s;
constexpr int kNodeCount = 5;

// Follows the manual's restore procedure with `etcdctl` and `ronde`.
class EtcdRestoreTest : public testing::Test {
 protected:
  struct ProcessResult {
    bool has_succeeded = false;
    std::string output;
  };

  void SetUp() override {
    Result<std::unique_ptr<LocalCluster>> result =
        LocalCluster::Start({.data_directory = data_directory,
                             .node_count = kNodeCount,
                             .enable_etcd_tls = false,
                             .ronde_executable = RONDE_EXECUTABLE});
    ASSERT_TRUE(result) << result.GetError().message;
    cluster = *std::move(result);
  }

  ProcessResult RunProcess(const std::vector<std::string>& arguments) {
    const std::filesystem::path log_path =
        directory.GetPath() / fmt::format("command{}.log", ++command_count);
    ChildProcess process(arguments, log_path);
    RONDE_CHECK(process.Start());
    RONDE_CHECK(EventLoop().RunUntil([&] { return !process.IsRunning(); }, kTimeout));
    return {process.PollUnexpectedExit().value_or("").find("ended with exit code 0.") != std::string::npos,
            *ReadWholeFile(log_path, 1 << 20)};
  }
  ProcessResult RunRonde(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), RONDE_EXECUTABLE);
    arguments.insert(arguments.end(), {"--data-directory", data_directory});
    return RunProcess(arguments);
  }
  void RunEtcdctl(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(),
                     {"etcdctl", "--endpoints=" + cluster->GetEtcdAddresses()[0].ToString()});
    ASSERT_TRUE(WaitUntil([&] { return RunProcess(arguments).has_succeeded; }))
        << testing::PrintToString(arguments);
  }
  static bool WaitUntil(const std::function<bool()>& condition) {
    return EventLoop().RunUntil(
        [&] {
          std::this_thread::sleep_for(100ms);
          return condition();
        },
        kTimeout);
  }
  HttpResponse SendRequest(const std::string& method, const std::string& target,
                           const std::string& body = "") {
    EventLoop loop;
    const Result<HttpResponse> response =
        HttpClient(loop).SendRequestAndWait(cluster->GetHttpAddresses()[0],
                                            {.method = method,
                                             .target = target,
                                             .authorization = "Bearer " + cluster->GetKeys().api_key,
                                             .body = body},
                                            20s);
    return response ? *response : HttpResponse{.status = 0};
  }
  json::value RequestJson(const std::string& method, const std::string& target,
                          const std::string& body = "") {
    const HttpResponse response = SendRequest(method, target, body);
    EXPECT_EQ(response.status, 200) << method << " " << target << ": " << response.body;
    return json::parse(response.body);
  }
  // Returns the recording's path once it has a segment.
  std::string StartRecording() {
    const json::value summary = RequestJson("POST", "/v1/recordings", R"({"call_id": "demo"})");
    const std::string path = "/v1/recordings/" + std::string(summary.at("recording_id").as_string());
    EXPECT_TRUE(WaitUntil([&] { return !RequestJson("GET", path).at("segments").as_array().empty(); }));
    return path;
  }
  // The pause of the nodes stands in for the manual's firewall rule.
  void RestoreSnapshot() {
    const ClusterLayout layout = *LoadClusterLayout(data_directory);
    for (int index = 0; index < LocalCluster::kControlHostCount; ++index) cluster->KillControlHost(index);
    for (int index = 0; index < kNodeCount; ++index) cluster->PauseNode(index);
    std::vector<std::string> member_urls;
    member_urls.reserve(layout.etcd_peer_addresses.size());
    for (const SocketAddress& address : layout.etcd_peer_addresses)
      member_urls.push_back(fmt::format("etcd-{}=http://{}", member_urls.size(), address.ToString()));
    std::deque<ChildProcess> members;
    for (int index = 0; index < LocalCluster::kControlHostCount; ++index) {
      const std::string name = fmt::format("etcd-{}", index);
      std::filesystem::remove_all(data_directory / name);
      RunEtcdctl({"snapshot", "restore", snapshot_path, "--data-dir", data_directory / name, "--name", name,
                  "--initial-cluster-token=restore-1",
                  fmt::format("--initial-cluster={}", fmt::join(member_urls, ",")),
                  "--initial-advertise-peer-urls=http://" + layout.etcd_peer_addresses[index].ToString()});
      members.emplace_back(MakeEtcdCommand(data_directory, layout, index, EtcdTlsScope::kNone),
                           directory.GetPath() / (name + ".log"));
      ASSERT_TRUE(members.back().Start());
    }
    RunEtcdctl({"del", "--prefix", "/ronde/membership/nodes/"});
    RunEtcdctl({"put", "/ronde/membership/generation", "1"});
    for (ChildProcess& member : members) member.KillAndWait();
    for (int index = 0; index < LocalCluster::kControlHostCount; ++index)
      ASSERT_TRUE(cluster->RestartControlHost(index));
    for (int index = 0; index < kNodeCount; ++index) cluster->ResumeNode(index);
  }

  const TemporaryDirectory directory;
  const std::filesystem::path data_directory = directory.GetPath() / "data";
  const std::filesystem::path snapshot_path = directory.GetPath() / "backup.db";
  std::unique_ptr<LocalCluster> cluster;
  int command_count = 0;
};

TEST_F(EtcdRestoreTest, FailsClosedUntilTheOperatorHasRebuiltTheCatalog) {
  const std::vector<std::string> join_command = {RONDE_EXECUTABLE,   "call",        "join", "--publish-demo",
                                                 "--data-directory", data_directory};
  ChildProcess participant(join_command, directory.GetPath() / "participant.log");
  ASSERT_TRUE(participant.Start());
  const std::string pin_request = R"({"call_id": "demo", "idempotency_key": "1"})";
  const std::string pin(RequestJson("POST", "/v1/sip/pins", pin_request).at("pin").as_string());
  const std::string deleted_path = StartRecording();
  RequestJson("POST", deleted_path + "/stop");
  const std::string stopped_path = StartRecording();
  RunEtcdctl({"snapshot", "save", snapshot_path});
  RequestJson("DELETE", deleted_path);
  RequestJson("POST", stopped_path + "/stop");
  const json::value stopped_recording = RequestJson("GET", stopped_path);
  const std::string active_path = StartRecording();
  const std::string segment_path =
      fmt::format("{}/segments/{}", active_path,
                  RequestJson("GET", active_path).at_pointer("/segments/0/index").as_int64());
  const HttpResponse segment = SendRequest("GET", segment_path);
  ASSERT_EQ(segment.status, 200);

  cluster->KillNode(4);
  RestoreSnapshot();
  ASSERT_TRUE(WaitUntil([&] {
    return RunRonde({"cluster", "restore", "--nodes=0-4"}).output.find("not registered: 4.") !=
           std::string::npos;
  }));
  for (const std::string& path : {std::string("/v1/recordings"), deleted_path, stopped_path, segment_path})
    EXPECT_EQ(SendRequest("GET", path).status, 503) << path;
  EXPECT_THAT(RunRonde({"recording", "list"}).output, HasSubstr("ronde cluster restore"));
  EXPECT_THAT(RunRonde({"cluster", "status"}).output, HasSubstr("ronde cluster restore"));
  EXPECT_THAT(RunRonde({"cluster", "restore", "--nodes=4-0"}).output, HasSubstr("such as 0-11,20"));
  EXPECT_TRUE(WaitUntil([&] { return !participant.IsRunning(); }));

  ASSERT_TRUE(RunRonde({"cluster", "restore", "--nodes=0-3,4", "--lost=4"}).has_succeeded);
  EXPECT_EQ(RequestJson("GET", "/v1/recordings").at("recordings").as_array().size(), 2);
  EXPECT_EQ(SendRequest("GET", deleted_path).status, 404);
  const json::value restored_recording = RequestJson("GET", stopped_path);
  EXPECT_EQ(restored_recording.at("stop_reason"), "requested");
  EXPECT_EQ(restored_recording.at("segments").as_array().size(),
            stopped_recording.at("segments").as_array().size());
  EXPECT_EQ(RequestJson("GET", active_path).at("stop_reason"), "catalog_restored");
  EXPECT_TRUE(SendRequest("GET", segment_path).body == segment.body);

  EXPECT_EQ(SendRequest("POST", "/v1/sip/pins", pin_request).status, 409);
  EXPECT_FALSE(RunRonde({"sip", "confirm", "--pin", pin, "--call=other"}).has_succeeded);
  EXPECT_TRUE(RunRonde({"sip", "confirm", "--pin", pin, "--call=demo"}).has_succeeded);
  EXPECT_EQ(RequestJson("POST", "/v1/sip/pins", pin_request).at("pin").as_string(), pin);
  EXPECT_TRUE(RunRonde({"sip", "confirm", "--all"}).has_succeeded);

  ASSERT_TRUE(participant.Start());
  StartRecording();
}

}  // namespace
}  // namespace ronde::tools
