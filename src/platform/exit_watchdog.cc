#include "platform/exit_watchdog.h"

#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

namespace ronde {
namespace {

[[noreturn]] void RunWatchdog(const FileDescriptor& socket, const std::function<void(ByteView)>& on_exit) {
  prctl(PR_SET_NAME, "ronde-watchdog");
  // A terminal or a service manager signals the whole group.
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) std::signal(signal_number, SIG_IGN);
  Bytes last_message;
  std::array<uint8_t, 256> buffer{};
  while (true) {
    const ssize_t size = recv(socket.GetValue(), buffer.data(), buffer.size(), 0);
    if (size > 0) last_message.assign(buffer.begin(), buffer.begin() + size);
    if (size > 0 || (size < 0 && errno == EINTR)) continue;
    if (size == 0 && !last_message.empty()) on_exit(last_message);
    _exit(0);
  }
}

}  // namespace

Result<std::unique_ptr<ExitWatchdog>> ExitWatchdog::Start(const std::function<void(ByteView)>& on_exit) {
  std::array<int, 2> descriptors{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, descriptors.data()) != 0)
    return MakeSystemError("create", "the watchdog's socket");
  FileDescriptor parent_socket(descriptors[0]);
  const FileDescriptor child_socket(descriptors[1]);
  const pid_t process_id = fork();
  if (process_id < 0) return MakeSystemError("start", "the watchdog process");
  if (process_id > 0)
    return std::unique_ptr<ExitWatchdog>(new ExitWatchdog(process_id, std::move(parent_socket)));
  parent_socket = FileDescriptor();
  RunWatchdog(child_socket, on_exit);
}

ExitWatchdog::~ExitWatchdog() {
  kill(process_id_, SIGKILL);
  waitpid(process_id_, nullptr, 0);
}

void ExitWatchdog::SendMessage(ByteView message) {
  send(socket_.GetValue(), message.data(), message.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace ronde
