#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "base/io/socket_address.h"

namespace ronde {

// Runs the TCP connections of one EventLoop, so that parsing and copying them never delays media.
class NetworkThread {
 public:
  NetworkThread();
  ~NetworkThread() { Stop(); }

  boost::asio::io_context& GetContext() { return context_; }
  // Ends the thread. Pending handlers do not run, and are destroyed with this object.
  void Stop();
  // Makes the thread yield a shared core to the packet path and the heartbeats.
  void LowerPriority();

 private:
  boost::asio::io_context context_;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_guard_;
  std::thread thread_;
};

boost::asio::ip::tcp::endpoint ToTcpEndpoint(const SocketAddress& address);
SocketAddress FromTcpEndpoint(const boost::asio::ip::tcp::endpoint& endpoint);

// Returns kTimeout or kUnavailable, with the message "OPERATION SERVER: description".
Error MakeNetworkError(std::string_view operation, std::string_view server,
                       const boost::system::error_code& error);

}  // namespace ronde
