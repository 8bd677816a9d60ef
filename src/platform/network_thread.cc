#include "platform/network_thread.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <boost/beast/core/error.hpp>

#include "platform/native_address.h"

namespace ronde {

NetworkThread::NetworkThread()
    : context_(1), work_guard_(context_.get_executor()), thread_([this] { context_.run(); }) {
  pthread_setname_np(thread_.native_handle(), "ronde-network");
}

void NetworkThread::LowerPriority() {
  // A third of the weight of the main thread, like the encoders.
  constexpr int kNiceness = 5;
  boost::asio::post(context_,
                    [] { setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, 0) + kNiceness); });
}

void NetworkThread::Stop() {
  context_.stop();
  if (thread_.joinable()) thread_.join();
}

boost::asio::ip::tcp::endpoint ToTcpEndpoint(const SocketAddress& address) {
  return {boost::asio::ip::make_address(address.FormatIp()), address.port};
}

SocketAddress FromTcpEndpoint(const boost::asio::ip::tcp::endpoint& endpoint) {
  NativeAddress address{};
  std::memcpy(&address, endpoint.data(), endpoint.size());
  return FromNativeAddress(address);
}

Error MakeNetworkError(std::string_view operation, std::string_view server,
                       const boost::system::error_code& error) {
  const bool is_timeout = error == boost::beast::error::timeout;
  return Error{is_timeout ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
               fmt::format("{} {}: {}", operation, server, is_timeout ? "timeout" : error.message())};
}

}  // namespace ronde
