#pragma once

#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/websocket/teardown.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace boost::asio::ssl {
class context;  // NOLINT(readability-identifier-naming)
}

namespace ronde {

// A TCP connection with or without TLS, for an I/O context with one thread. It erases the types of buffers
// and handlers, because instantiating TLS for each operation of Beast doubles the compile time.
//
// The lower-case names are those that Asio and Beast require of a stream.
// NOLINTBEGIN(readability-identifier-naming, misc-no-recursion)
class NetworkStream {
 public:
  using executor_type = boost::beast::tcp_stream::executor_type;

  explicit NetworkStream(boost::beast::tcp_stream stream);
  NetworkStream(NetworkStream&& other) noexcept;
  ~NetworkStream();

  // Runs the server's handshake. All later reads and writes are encrypted.
  void AcceptTls(boost::asio::ssl::context& context, std::function<void(boost::beast::error_code)> callback);
  // Runs the client's handshake. The server's certificate must name `host`, an IP address or a DNS name.
  void ConnectTls(boost::asio::ssl::context& context, const std::string& host,
                  std::function<void(boost::beast::error_code)> callback, bool offers_http2 = false);

  // Keeps `object` for as long as the connection.
  void AttachObject(std::shared_ptr<const void> object);

  executor_type get_executor() { return next_layer().get_executor(); }
  boost::beast::tcp_stream& next_layer();

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler handler) {
    ReadSome(std::vector<boost::asio::mutable_buffer>(boost::asio::buffer_sequence_begin(buffers),
                                                      boost::asio::buffer_sequence_end(buffers)),
             EraseType(std::move(handler)));
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler handler) {
    WriteSome(std::vector<boost::asio::const_buffer>(boost::asio::buffer_sequence_begin(buffers),
                                                     boost::asio::buffer_sequence_end(buffers)),
              EraseType(std::move(handler)));
  }

  // Sends no TLS close_notify: the WebSocket close frame has marked the end of the data.
  template <typename Handler>
  friend void async_teardown(boost::beast::role_type role, NetworkStream& stream, Handler&& handler) {
    boost::beast::websocket::async_teardown(role, stream.next_layer().socket(),
                                            std::forward<Handler>(handler));
  }

 private:
  struct Layers;
  using Callback = std::function<void(boost::beast::error_code error, size_t size)>;

  // std::function needs a copyable object.
  template <typename Handler>
  static Callback EraseType(Handler handler) {
    return [shared_handler = std::make_shared<Handler>(std::move(handler))](
               boost::beast::error_code error, size_t size) { (*shared_handler)(error, size); };
  }

  void ReadSome(const std::vector<boost::asio::mutable_buffer>& buffers, Callback callback);
  void WriteSome(const std::vector<boost::asio::const_buffer>& buffers, Callback callback);

  std::unique_ptr<Layers> layers_;
};
// NOLINTEND(readability-identifier-naming, misc-no-recursion)

}  // namespace ronde
