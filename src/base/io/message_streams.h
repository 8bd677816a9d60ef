#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/io/socket_address.h"

namespace ronde {

// The TCP or TLS connections of one listening port, each named by its remote address. They carry whole
// messages, best-effort: a connection that fails loses its queued messages.
class MessageStreams {
 public:
  using Receiver = std::function<void(const SocketAddress& source, std::string_view message)>;
  // `open_error` is empty if the connection was open.
  using CloseHandler = std::function<void(const SocketAddress& remote_address, std::string_view open_error)>;

  virtual ~MessageStreams() = default;

  // A null receiver discards input.
  virtual void SetReceiver(Receiver receiver) = 0;
  // `handler` runs after the last message of a connection that has closed or could not open. It may be null.
  virtual void SetCloseHandler(CloseHandler handler) = 0;

  // Uses the connection with `destination`. Without one, it uses or opens a connection to `fallback_port` at
  // the same IP address, or drops the message if that port is zero.
  virtual void SendMessage(const SocketAddress& destination, uint16_t fallback_port, std::string message) = 0;
};

}  // namespace ronde
