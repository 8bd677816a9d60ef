// Runs the commands of "Replacing a control host" in docs/operate/deployment.md against etcd, without TLS.

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <map>
#include <regex>

#include "platform/child_process.h"
#include "platform/event_loop.h"
#include "platform/files.h"
#include "testing/command_output.h"

namespace ronde {
namespace {

constexpr int kHostCount = 5;
constexpr TimeDelta kTimeout = 60s;

// The parameter is the number of lost hosts.
class ControlHostReplacementTest : public testing::TestWithParam<int> {
 protected:
  // Each process has its own loopback addresses, so the manual's ports are free.
  static std::string GetAddress(int index) {
    return fmt::format("127.{}.{}.{}", 1 + getpid() / 256 % 254, getpid() % 256, index + 1);
  }

  static std::vector<std::string> ReadManualSteps() {
    const std::string manual = *ReadWholeFile(RONDE_SOURCE_DIRECTORY "/docs/operate/deployment.md");
    const std::string section = manual.substr(manual.find("## Replacing a control host"));
    const std::regex block("```sh\n([^`]*)```");
    return {std::sregex_token_iterator(section.begin(), section.end(), block, 1), {}};
  }

  // Replaces the example of `variable` in `script` by `value`. Returns the output, unless the script fails.
  static std::optional<std::string> RunStep(std::string script, const std::string& variable,
                                            const std::string& value) {
    script =
        std::regex_replace(script, std::regex(variable + "=.*"), fmt::format("{}={:?}", variable, value));
    boost::replace_all(script, "https://", "http://");
    const std::string output = RunCommand(fmt::format(
        "(set -e; export ETCDCTL_ENDPOINTS=http://{}:2379\n{}\necho SUCCEEDED)", GetAddress(0), script));
    return output.ends_with("SUCCEEDED\n") ? std::optional(output) : std::nullopt;
  }

  void StartMember(int index, const std::string& initial_cluster, const std::string& state) {
    const std::string address = GetAddress(index);
    const std::filesystem::path path = directory_.GetPath() / (address + state);
    std::vector<std::string> arguments = {"etcd",
                                          "--name=" + address,
                                          "--data-dir=" + path.native(),
                                          "--initial-cluster=" + initial_cluster,
                                          "--initial-cluster-state=" + state,
                                          "--pre-vote"};
    for (const char* flag : {"listen-client-urls", "advertise-client-urls"})
      arguments.push_back(fmt::format("--{}=http://{}:2379", flag, address));
    for (const char* flag : {"listen-peer-urls", "initial-advertise-peer-urls"})
      arguments.push_back(fmt::format("--{}=http://{}:2380", flag, address));
    members_.erase(index);
    ASSERT_TRUE(members_.try_emplace(index, arguments, path.native() + ".log").first->second.Start());
  }

  static bool WaitUntil(const std::function<bool()>& condition) {
    return EventLoop().RunUntil(condition, kTimeout);
  }
  static bool WaitUntilHealthy(int member_count) {
    const std::string script = fmt::format(
        "etcdctl endpoint health --cluster; test $(etcdctl member list | wc -l) = {}", member_count);
    return WaitUntil([&] { return RunStep(script, "UNUSED", "").has_value(); });
  }

  TemporaryDirectory directory_;
  std::map<int, ChildProcess> members_;
};

TEST_P(ControlHostReplacementTest, RestoresFiveHealthyMembers) {
  const std::vector<std::string> steps = ReadManualSteps();
  ASSERT_EQ(steps.size(), 2);
  std::vector<std::string> peers;
  peers.reserve(kHostCount);
  for (int index = 0; index < kHostCount; ++index)
    peers.push_back(fmt::format("{0}=http://{0}:2380", GetAddress(index)));
  for (int index = 0; index < kHostCount; ++index)
    StartMember(index, fmt::format("{}", fmt::join(peers, ",")), "new");
  ASSERT_TRUE(WaitUntilHealthy(kHostCount));

  const int survivor_count = kHostCount - GetParam();
  std::string lost_addresses;
  for (int index = survivor_count; index < kHostCount; ++index) {
    members_.erase(index);
    lost_addresses += GetAddress(index) + " ";
  }
  ASSERT_TRUE(WaitUntil([&] { return RunStep(steps[0], "LOST_IPS", lost_addresses).has_value(); }));
  for (int index = survivor_count; index < kHostCount; ++index) {
    std::optional<std::string> output;
    ASSERT_TRUE(
        WaitUntil([&] { return (output = RunStep(steps[1], "NEW_IP", GetAddress(index))).has_value(); }));
    std::smatch match;
    ASSERT_TRUE(std::regex_search(*output, match, std::regex("ETCD_INITIAL_CLUSTER=\"(.*)\""))) << *output;
    EXPECT_THAT(*output, testing::HasSubstr("ETCD_INITIAL_CLUSTER_STATE=\"existing\""));
    StartMember(index, match[1], "existing");
    ASSERT_TRUE(WaitUntilHealthy(index + 1)) << members_.at(index).ReadLogTail();
  }
}

INSTANTIATE_TEST_SUITE_P(LostHosts, ControlHostReplacementTest, testing::Values(1, 2));

}  // namespace
}  // namespace ronde
