#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace ronde {

// A command that can be started again after it has exited. It runs in its own process group, so the
// terminal's Ctrl-C reaches only the parent. It is killed on destruction, and when the thread that started
// it exits.
class ChildProcess {
 public:
  // `arguments[0]` is looked up in PATH. The output is appended to `log_path`.
  ChildProcess(std::vector<std::string> arguments, std::filesystem::path log_path)
      : arguments_(std::move(arguments)), log_path_(std::move(log_path)) {}
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess() { KillAndWait(); }

  // Kills the previous process if it still runs.
  Status Start();
  // Does nothing after the exit. After SIGKILL or SIGTERM, death by that signal and exit code 0 are
  // expected; a crash during the shutdown is not.
  void SendSignal(int signal_number);
  // Sends SIGKILL to the process and to its children at once.
  void KillGroup();
  void KillAndWait();
  bool IsRunning();
  // Returns zero after the exit.
  pid_t GetProcessId() { return IsRunning() ? process_id_ : 0; }

  // After an unexpected exit, returns its status and the end of the log, once.
  std::optional<std::string> PollUnexpectedExit();
  std::string ReadLogTail() const;
  const std::filesystem::path& GetLogPath() const { return log_path_; }

  // User and kernel time of all starts together.
  TimeDelta MeasureCpuTime();
  // Returns zero after the exit.
  uint64_t MeasurePeakMemoryBytes();
  // Takes effect at the next start.
  void SetCommand(std::vector<std::string> arguments) { arguments_ = std::move(arguments); }
  // By how much the kernel may delay the process's timers. Takes effect at the next start.
  void SetTimerSlack(TimeDelta slack) { timer_slack_ = slack; }

 private:
  void CollectExit(int wait_options);

  std::vector<std::string> arguments_;
  const std::filesystem::path log_path_;
  std::optional<TimeDelta> timer_slack_;
  pid_t process_id_ = 0;  // Zero unless there is a process to wait for.
  int termination_signal_ = 0;
  std::optional<std::string> unexpected_exit_;
  TimeDelta exited_cpu_time_{};
};

}  // namespace ronde
