#include "platform/child_process.h"

#include <gmock/gmock.h>
#include <sys/prctl.h>

#include <csignal>

#include "platform/event_loop.h"
#include "platform/files.h"

namespace ronde {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Optional;

bool WaitForExit(ChildProcess& process) {
  return EventLoop().RunUntil([&] { return !process.IsRunning(); }, 20s);
}

TEST(ChildProcessTest, ReportsUnexpectedExitOnceWithItsLog) {
  const TemporaryDirectory directory;
  ChildProcess process({"sh", "-c", "echo failure text >&2; exit 3"}, directory.GetPath() / "child.log");
  ASSERT_TRUE(process.Start());
  ASSERT_TRUE(WaitForExit(process));
  EXPECT_THAT(process.PollUnexpectedExit(),
              Optional(AllOf(HasSubstr("exit code 3"), HasSubstr("failure text"))));
  EXPECT_EQ(process.PollUnexpectedExit(), std::nullopt);
}

TEST(ChildProcessTest, RequestedExitIsExpectedAndKeepsCpuTime) {
  const TemporaryDirectory directory;
  ChildProcess process({"sha256sum", "/dev/zero"}, directory.GetPath() / "child.log");
  ASSERT_TRUE(process.Start());
  ASSERT_TRUE(EventLoop().RunUntil([&] { return process.MeasureCpuTime() > 30ms; }, 20s));
  process.SendSignal(SIGTERM);
  ASSERT_TRUE(WaitForExit(process));
  EXPECT_EQ(process.PollUnexpectedExit(), std::nullopt);
  EXPECT_GT(process.MeasureCpuTime(), 20ms);
}

TEST(ChildProcessTest, TimerSlackAppliesOnlyToItsProcess) {
  const TemporaryDirectory directory;
  ChildProcess process({"cat", "/proc/self/timerslack_ns"}, directory.GetPath() / "child.log");
  const int expected_slack_ns = prctl(PR_GET_TIMERSLACK);
  process.SetTimerSlack(3ms);
  ASSERT_TRUE(process.Start());
  ASSERT_TRUE(WaitForExit(process));
  EXPECT_EQ(process.ReadLogTail(), "3000000\n");
  EXPECT_EQ(prctl(PR_GET_TIMERSLACK), expected_slack_ns);
}

}  // namespace
}  // namespace ronde
