#pragma once

#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <boost/beast/websocket/teardown.hpp>
#include <memory>

#include "base/check.h"

namespace ronde {

// A TCP connection with or without TLS, so that one instantiation of the HTTP and WebSocket code serves
// both. The lower-case names are those that Asio and Beast require of a stream.
// NOLINTBEGIN(readability-identifier-naming, misc-no-recursion)
class NetworkStream {
 public:
  using executor_type = boost::beast::tcp_stream::executor_type;

  explicit NetworkStream(boost::beast::tcp_stream stream)
      : tcp_stream_(std::make_unique<boost::beast::tcp_stream>(std::move(stream))) {}

  // Runs the server's handshake. All later reads and writes are encrypted.
  template <typename Handler>
  void AcceptTls(boost::asio::ssl::context& context, Handler handler) {
    tls_stream_ = std::make_unique<TlsStream>(*tcp_stream_, context);
    tls_stream_->async_handshake(boost::asio::ssl::stream_base::server, std::move(handler));
  }

  // Runs the client's handshake. The server's certificate must name `ip`.
  template <typename Handler>
  void ConnectTls(boost::asio::ssl::context& context, const std::string& ip, Handler handler) {
    tls_stream_ = std::make_unique<TlsStream>(*tcp_stream_, context);
    RONDE_CHECK(X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls_stream_->native_handle()), ip.c_str()) == 1);
    tls_stream_->async_handshake(boost::asio::ssl::stream_base::client, std::move(handler));
  }

  executor_type get_executor() { return tcp_stream_->get_executor(); }
  boost::beast::tcp_stream& next_layer() { return *tcp_stream_; }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (tls_stream_) return tls_stream_->async_read_some(buffers, std::forward<Handler>(handler));
    tcp_stream_->async_read_some(buffers, std::forward<Handler>(handler));
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (tls_stream_) return tls_stream_->async_write_some(buffers, std::forward<Handler>(handler));
    tcp_stream_->async_write_some(buffers, std::forward<Handler>(handler));
  }

  // Sends no TLS close_notify: the WebSocket close frame has marked the end of the data.
  template <typename Handler>
  friend void async_teardown(boost::beast::role_type role, NetworkStream& stream, Handler&& handler) {
    boost::beast::websocket::async_teardown(role, stream.tcp_stream_->socket(),
                                            std::forward<Handler>(handler));
  }

 private:
  using TlsStream = boost::beast::ssl_stream<boost::beast::tcp_stream&>;

  std::unique_ptr<boost::beast::tcp_stream> tcp_stream_;
  std::unique_ptr<TlsStream> tls_stream_;
};
// NOLINTEND(readability-identifier-naming, misc-no-recursion)

}  // namespace ronde
