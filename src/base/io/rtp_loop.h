#pragma once

#include <memory>

#include "base/counters.h"
#include "base/io/datagram_socket.h"
#include "base/io/scheduler.h"
#include "base/result.h"

namespace ronde {

// The kernel buffer of an RTP socket. It holds a few keyframes.
inline constexpr int kRtpSocketBufferSize = 1 << 20;

// An event loop that handles the packets of SIP calls for the main loop, possibly on another thread. Tasks
// run in order, in each direction, and may run inside the call that posts them.
class RtpLoop {
 public:
  // Call it at most once, in the loop.
  using SocketOpener = std::function<std::unique_ptr<DatagramSocket>()>;

  virtual ~RtpLoop() = default;

  // For the main loop. `BindSocket` fails if the address is in use.
  virtual Result<SocketOpener> BindSocket(const SocketAddress& address) = 0;
  virtual void PostTask(std::function<void()> task) = 0;
  // For a task that sends `payload_size` bytes. Returns false, and drops it, if the loop is congested.
  virtual bool PostSendTask(size_t payload_size, std::function<void()> task) = 0;

  // For tasks in this loop.
  virtual Scheduler& GetScheduler() = 0;
  virtual Counters& GetCounters() = 0;
  virtual void PostReply(std::function<void()> task) = 0;
  virtual bool IsMainLoopCongested() const = 0;
};

}  // namespace ronde
