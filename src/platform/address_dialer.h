#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

namespace ronde {

// Connects to the first of a host's addresses that answers, with staggered attempts (RFC 8305). Used on the
// thread of one I/O context. Copies share their list of recent connections.
class AddressDialer {
 public:
  using Endpoint = boost::asio::ip::tcp::endpoint;
  // Gets the last error if all attempts have failed.
  using Callback = std::function<void(const boost::system::error_code&, boost::asio::ip::tcp::socket)>;

  // `addresses` must not be empty. Those of recent connections come last, since a server may accept a
  // connection and then fail. Destroying the result cancels the attempts.
  [[nodiscard]] std::shared_ptr<void> Connect(const boost::asio::any_io_executor& executor,
                                              std::vector<Endpoint> addresses, Callback callback) const;

 private:
  class Race;

  // Oldest first.
  const std::shared_ptr<std::deque<Endpoint>> recent_addresses_ = std::make_shared<std::deque<Endpoint>>();
};

}  // namespace ronde
