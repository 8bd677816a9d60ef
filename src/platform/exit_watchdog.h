#pragma once

#include <functional>
#include <memory>

#include "base/bytes.h"
#include "platform/file_descriptor.h"

namespace ronde {

// A child process that acts once this process has died. The kernel closes the socket between the two only
// after the last thread has ended, so a paused or slow process is never taken for dead.
class ExitWatchdog {
 public:
  // Call it before any thread starts. `on_exit` runs in the child with the last message, if there was one.
  static Result<std::unique_ptr<ExitWatchdog>> Start(const std::function<void(ByteView)>& on_exit);
  // Ends the child, which then does nothing.
  ~ExitWatchdog();

  // `message` has 1 to 256 bytes. It is lost if the child is not running.
  void SendMessage(ByteView message);

 private:
  ExitWatchdog(pid_t process_id, FileDescriptor socket)
      : process_id_(process_id), socket_(std::move(socket)) {}

  const pid_t process_id_;
  const FileDescriptor socket_;
};

}  // namespace ronde
