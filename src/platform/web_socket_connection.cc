#include "platform/web_socket_connection.h"

#include <netinet/tcp.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <deque>

#include "platform/network_thread.h"

namespace ronde {
namespace {

namespace beast = boost::beast;

constexpr size_t kMaxMessageSize = 256 << 10;
// Of each direction. A connection that exceeds it is closed.
constexpr size_t kMaxQueuedSize = 4 << 20;
// Added to each queued message, so that empty messages count too.
constexpr size_t kMessageOverhead = 256;
constexpr TimeDelta kCloseTimeout = 5s;
// A ping goes out after half of this time without input.
constexpr TimeDelta kIdleTimeout = 60s;

// The network thread's half of a WebSocket. Its pending operations keep it alive.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(EventLoop& loop, NetworkStream stream, WebSocketCallback on_open)
      : loop_(loop), stream_(std::move(stream)), on_open_(std::move(on_open)) {
    stream_.read_message_max(kMaxMessageSize);
    stream_.auto_fragment(false);
  }

  void Accept(const beast::http::request<beast::http::string_body>& request) {
    // A browser's offer and its answer have 47 kB, which would occupy a phone's link for a second. The window
    // spans a media section, and keeps the compressor small.
    stream_.set_option(beast::websocket::permessage_deflate{.server_enable = true,
                                                            .server_max_window_bits = 12,
                                                            .server_no_context_takeover = true,
                                                            .compLevel = 1,
                                                            .memLevel = 3});
    stream_.async_accept(request,
                         beast::bind_front_handler(&Connection::FinishHandshake, shared_from_this()));
  }

  void Connect(const SocketAddress& server, std::string target, TimeDelta timeout,
               std::optional<TlsClient> tls) {
    server_ = server;
    tls_ = std::move(tls);
    GetTcpStream().expires_after(timeout);
    GetTcpStream().async_connect(
        ToTcpEndpoint(server),
        [self = shared_from_this(), target = std::move(target)](beast::error_code error) {
          if (!error) self->GetTcpStream().socket().set_option(boost::asio::ip::tcp::no_delay(true), error);
          if (error || !self->tls_) return self->SendHandshake(target, error);
          const std::string& host_name = self->tls_->host_name;
          self->stream_.next_layer().ConnectTls(
              *self->tls_->context,
              host_name.empty() ? ToTcpEndpoint(self->server_).address().to_string() : host_name,
              [self, target](beast::error_code tls_error) { self->SendHandshake(target, tls_error); });
        });
  }

  void QueueMessage(std::string message) {
    if (has_ended_) return;
    if (outgoing_size_ > kMaxQueuedSize) return EndConnection();
    outgoing_messages_.push_back(std::move(message));
    if (outgoing_messages_.size() == 1) WriteNextMessage();
  }

  void CloseAfterQueuedMessages() {
    is_closing_ = true;
    if (outgoing_messages_.empty()) WriteNextMessage();
  }

 private:
  class Handle;

  beast::tcp_stream& GetTcpStream() { return beast::get_lowest_layer(stream_); }
  void FinishHandshake(beast::error_code error);

  void SendHandshake(const std::string& target, beast::error_code error) {
    if (error) return FinishHandshake(error);
    const std::string host = tls_ && !tls_->host_name.empty()
                                 ? tls_->host_name + ":" + std::to_string(server_.port)
                                 : server_.ToString();
    stream_.async_handshake(host, target,
                            beast::bind_front_handler(&Connection::FinishHandshake, shared_from_this()));
  }

  // The kernel also receives while the process is paused.
  std::chrono::steady_clock::time_point GetLastArrivalTime() {
    tcp_info info{};
    socklen_t size = sizeof info;
    // After a failure, `info` has an age of zero.
    getsockopt(GetTcpStream().socket().native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
    return std::chrono::steady_clock::now() - std::chrono::milliseconds(info.tcpi_last_data_recv);
  }

  void ReadNextMessage() {
    stream_.async_read(buffer_, [self = shared_from_this()](beast::error_code error, size_t size) {
      self->incoming_size_ += size + kMessageOverhead;
      if (error || self->incoming_size_ > kMaxQueuedSize) {
        return self->EndConnection();
      }
      self->loop_.PostBackgroundTask(
          [self, arrival_time = self->GetLastArrivalTime(),
           message = std::string(static_cast<char*>(self->buffer_.data().data()), size)] {
            self->incoming_size_ -= message.size() + kMessageOverhead;
            self->message_arrival_time_ = arrival_time;
            const std::shared_ptr<WebSocket::Callbacks> callbacks = self->callbacks_;
            if (callbacks && callbacks->on_message) callbacks->on_message(message);
          });
      self->buffer_.clear();
      self->ReadNextMessage();
    });
  }

  void WriteNextMessage() {
    if (has_ended_) return;
    if (outgoing_messages_.empty()) {
      if (is_closing_) {
        stream_.async_close(beast::websocket::close_code::normal,
                            [self = shared_from_this()](beast::error_code) {});
      }
      return;
    }
    stream_.async_write(boost::asio::buffer(outgoing_messages_.front()),
                        [self = shared_from_this()](beast::error_code error, size_t) {
                          // The pending read reports the failure, after the messages that have arrived.
                          if (error) return;
                          // Only the first message has a session description.
                          self->stream_.compress(false);
                          self->outgoing_size_ -= self->outgoing_messages_.front().size() + kMessageOverhead;
                          self->outgoing_messages_.pop_front();
                          self->WriteNextMessage();
                        });
  }

  void EndConnection() {
    if (std::exchange(has_ended_, true)) return;
    GetTcpStream().close();
    loop_.PostBackgroundTask([self = shared_from_this()] {
      const std::shared_ptr<WebSocket::Callbacks> callbacks = std::exchange(self->callbacks_, nullptr);
      if (callbacks && callbacks->on_close) callbacks->on_close();
    });
  }

  EventLoop& loop_;
  std::optional<TlsClient> tls_;  // Outlives `stream_`.
  beast::websocket::stream<NetworkStream> stream_;
  WebSocketCallback on_open_;
  SocketAddress server_;
  beast::flat_buffer buffer_;
  std::deque<std::string> outgoing_messages_;
  bool is_closing_ = false;
  bool has_ended_ = false;

  std::atomic<size_t> incoming_size_ = 0;
  std::atomic<size_t> outgoing_size_ = 0;
  // Used on the loop's thread only.
  std::shared_ptr<WebSocket::Callbacks> callbacks_;
  std::chrono::steady_clock::time_point message_arrival_time_;
};

// The loop thread's half of a WebSocket.
class Connection::Handle final : public WebSocket {
 public:
  explicit Handle(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}

  ~Handle() override {
    connection_->callbacks_ = nullptr;
    boost::asio::post(GetContext(), [connection = connection_] { connection->CloseAfterQueuedMessages(); });
  }

  void SetCallbacks(Callbacks callbacks) override {
    connection_->callbacks_ = std::make_shared<Callbacks>(std::move(callbacks));
  }

  void SendMessage(std::string message) override {
    connection_->outgoing_size_ += message.size() + kMessageOverhead;
    boost::asio::post(GetContext(), [connection = connection_, message = std::move(message)]() mutable {
      connection->QueueMessage(std::move(message));
    });
  }

  size_t GetQueuedSize() const override { return connection_->outgoing_size_; }

  TimeDelta GetMessageAge() const override {
    return std::chrono::floor<TimeDelta>(std::chrono::steady_clock::now() -
                                         connection_->message_arrival_time_);
  }

 private:
  boost::asio::io_context& GetContext() { return connection_->loop_.GetNetworkThread().GetContext(); }

  const std::shared_ptr<Connection> connection_;
};

void Connection::FinishHandshake(beast::error_code error) {
  if (error) {
    return loop_.PostBackgroundTask(
        [on_open = std::move(on_open_),
         failure = MakeNetworkError("WebSocket handshake with", server_.ToString(), error)] {
          on_open(failure);
        });
  }
  GetTcpStream().expires_never();
  stream_.set_option(beast::websocket::stream_base::timeout{kCloseTimeout, kIdleTimeout, true});
  loop_.PostBackgroundTask([self = shared_from_this(), on_open = std::move(on_open_)] {
    on_open(std::unique_ptr<WebSocket>(std::make_unique<Handle>(self)));
  });
  ReadNextMessage();
}

}  // namespace

void AcceptWebSocket(EventLoop& loop, NetworkStream stream,
                     const beast::http::request<beast::http::string_body>& request,
                     WebSocketCallback callback) {
  std::make_shared<Connection>(loop, std::move(stream), std::move(callback))->Accept(request);
}

void ConnectWebSocket(EventLoop& loop, const SocketAddress& server, std::string target, TimeDelta timeout,
                      WebSocketCallback callback, std::optional<TlsClient> tls) {
  boost::asio::io_context& context = loop.GetNetworkThread().GetContext();
  boost::asio::post(context, [&loop, &context, server, target = std::move(target), timeout,
                              callback = std::move(callback), tls = std::move(tls)]() mutable {
    std::make_shared<Connection>(loop, NetworkStream(beast::tcp_stream(context)), std::move(callback))
        ->Connect(server, std::move(target), timeout, std::move(tls));
  });
}

}  // namespace ronde
