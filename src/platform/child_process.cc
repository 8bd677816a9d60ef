#include "platform/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <sstream>

#include "platform/files.h"

namespace ronde {
namespace {

constexpr std::streamoff kLogTailSize = 1500;

TimeDelta ToTimeDelta(const timeval& time) { return time.tv_sec * 1s + time.tv_usec * 1us; }

}  // namespace

Status ChildProcess::Start() {
  KillAndWait();
  // posix_spawn cannot set the parent-death signal, and fork would stall the threads of a large parent.
  std::vector<const char*> arguments = {"setpriv", "--pdeathsig", "KILL", "--"};
  for (const std::string& argument : arguments_) arguments.push_back(argument.c_str());
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path_.c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  // The child inherits the slack of this thread.
  const int64_t own_slack_ns = prctl(PR_GET_TIMERSLACK);
  if (timer_slack_) prctl(PR_SET_TIMERSLACK, *timer_slack_ / 1ns);
  pid_t process_id = 0;
  const int error = posix_spawnp(&process_id, arguments[0], &actions, &attributes,
                                 const_cast<char**>(arguments.data()), environ);
  prctl(PR_SET_TIMERSLACK, own_slack_ns);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    errno = error;
    return MakeSystemError("start", fmt::format("setpriv {} with log {}", arguments_[0], log_path_.native()));
  }
  process_id_ = process_id;
  termination_signal_ = 0;
  return kOk;
}

void ChildProcess::SendSignal(int signal_number) {
  if (!IsRunning()) return;
  if (signal_number == SIGKILL || signal_number == SIGTERM) termination_signal_ = signal_number;
  kill(process_id_, signal_number);
}

void ChildProcess::KillGroup() {
  if (!IsRunning()) return;
  termination_signal_ = SIGKILL;
  killpg(process_id_, SIGKILL);
}

void ChildProcess::KillAndWait() {
  SendSignal(SIGKILL);
  CollectExit(0);
}

bool ChildProcess::IsRunning() {
  CollectExit(WNOHANG);
  return process_id_ != 0;
}

std::optional<std::string> ChildProcess::PollUnexpectedExit() {
  CollectExit(WNOHANG);
  return std::exchange(unexpected_exit_, std::nullopt);
}

std::string ChildProcess::ReadLogTail() const {
  std::ifstream log(log_path_, std::ios::ate);
  const std::streamoff offset = std::max<std::streamoff>(log.tellg() - kLogTailSize, 0);
  std::ostringstream tail;
  tail << log.seekg(offset).rdbuf();
  return tail.str().substr(offset == 0 ? 0 : tail.str().find('\n') + 1);
}

TimeDelta ChildProcess::MeasureCpuTime() {
  clockid_t clock{};
  timespec time{};
  // The clock stays readable from the exit until the process is waited for.
  if (IsRunning() && clock_getcpuclockid(process_id_, &clock) == 0) clock_gettime(clock, &time);
  return exited_cpu_time_ + std::chrono::floor<TimeDelta>(time.tv_sec * 1s + time.tv_nsec * 1ns);
}

uint64_t ChildProcess::MeasurePeakMemoryBytes() {
  constexpr std::string_view kField = "VmHWM:";
  if (!IsRunning()) return 0;
  const Result<std::string> status = ReadWholeFile(fmt::format("/proc/{}/status", process_id_));
  const size_t offset = status ? status->find(kField) : std::string::npos;
  return offset == std::string::npos ? 0 : std::stoull(status->substr(offset + kField.size())) * 1024;
}

void ChildProcess::CollectExit(int wait_options) {
  int status = 0;
  rusage usage{};
  if (process_id_ == 0 || wait4(process_id_, &status, wait_options, &usage) == 0) return;
  process_id_ = 0;
  exited_cpu_time_ += ToTimeDelta(usage.ru_utime) + ToTimeDelta(usage.ru_stime);
  const bool is_requested = WIFSIGNALED(status) ? WTERMSIG(status) == termination_signal_
                                                : termination_signal_ != 0 && WEXITSTATUS(status) == 0;
  if (is_requested) return;
  const std::string cause = WIFSIGNALED(status) ? fmt::format("signal SIG{}", sigabbrev_np(WTERMSIG(status)))
                                                : fmt::format("exit code {}", WEXITSTATUS(status));
  unexpected_exit_ = fmt::format("{} ended with {}. End of {}:\n{}", log_path_.stem().native(), cause,
                                 log_path_.native(), ReadLogTail());
}

}  // namespace ronde
