#include "platform/message_stream_server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/bind_handler.hpp>
#include <map>

#include "base/io/rate_limiter.h"
#include "platform/connection_counter.h"
#include "platform/network_stream.h"
#include "platform/network_thread.h"
#include "platform/tls_client.h"

namespace ronde {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using ErrorValue = boost::system::error_code;

constexpr TimeDelta kFirstMessageTimeout = 10s;
constexpr TimeDelta kAcceptRetryDelay = 100ms;
constexpr size_t kMaxQueuedBytes = 256 << 10;
constexpr size_t kReadSize = 4096;

class Connection;

// Used on the network thread only, except for `loop` and the two callbacks, which belong to the loop's
// thread.
struct SharedState {
  EventLoop& loop;
  const MessageStreamOptions options;
  asio::ip::tcp::acceptor acceptor;
  asio::steady_timer accept_timer;
  std::optional<TlsContext> server_tls;
  std::optional<TlsClient> client_tls;
  std::map<SocketAddress, std::weak_ptr<Connection>> connections;
  ConnectionCounter connection_counter{options.max_connections_per_client};
  std::shared_ptr<MessageStreams::Receiver> receiver = std::make_shared<MessageStreams::Receiver>();
  std::shared_ptr<MessageStreams::CloseHandler> close_handler =
      std::make_shared<MessageStreams::CloseHandler>();
};

// Its pending operations own it. Each completion handler starts the next operation, which is no recursion.
// NOLINTBEGIN(misc-no-recursion)
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(std::shared_ptr<SharedState> state, const SocketAddress& peer, asio::ip::tcp::socket socket)
      : state_(std::move(state)),
        peer_(peer),
        stream_(beast::tcp_stream(std::move(socket))),
        timer_(stream_.get_executor()) {}

  void Accept(std::shared_ptr<const void> permit) {
    stream_.AttachObject(std::move(permit));
    Register();
    if (!state_->server_tls) return HandleOpen({});
    stream_.AcceptTls(state_->server_tls->GetCurrentContext(), BindHandler(&Connection::HandleOpen));
  }

  // The source IP address is the listener's, so that the peer recognises the node.
  void Connect() {
    Register();
    asio::ip::tcp::socket& socket = stream_.next_layer().socket();
    const asio::ip::tcp::endpoint source = ToTcpEndpoint({state_->options.address.ip, 0});
    ErrorValue error;
    if (socket.open(source.protocol(), error) || socket.bind(source, error)) return Close(error);
    socket.async_connect(ToTcpEndpoint(peer_), BindHandler(&Connection::HandleConnect));
  }

  void QueueMessage(const std::string& message) {
    queued_output_ += message;
    queued_output_.size() > kMaxQueuedBytes ? Close() : WriteOutput();
  }

  // `error` is reported if the connection has not opened.
  void Close(const ErrorValue& error = asio::error::connection_aborted) {
    if (std::exchange(is_closed_, true)) return;
    state_->connections.erase(peer_);
    timer_.cancel();
    stream_.next_layer().close();
    state_->loop.PostTask(
        [handler = state_->close_handler, peer = peer_, open_error = is_open_ ? "" : error.message()] {
          if (*handler) (*handler)(peer, open_error);
        });
  }

 private:
  template <typename Method>
  auto BindHandler(Method method) -> decltype(beast::bind_front_handler(method, shared_from_this())) {
    return beast::bind_front_handler(method, shared_from_this());
  }

  void Register() {
    state_->connections[peer_] = weak_from_this();
    SetTimeout(kFirstMessageTimeout);
  }

  void SetTimeout(TimeDelta timeout) {
    timer_.expires_after(timeout);
    timer_.async_wait([self = shared_from_this()](const ErrorValue& error) {
      if (!error) self->Close(asio::error::timed_out);
    });
  }

  void HandleConnect(const ErrorValue& error) {
    if (error || !state_->client_tls) return HandleOpen(error);
    stream_.ConnectTls(*state_->client_tls->context, peer_.FormatIp(), BindHandler(&Connection::HandleOpen));
  }

  void HandleOpen(const ErrorValue& error) {
    if (error && !queued_output_.empty())
      spdlog::warn("connection to address={} failed: {}", peer_.ToString(), error.message());
    if (error) return Close(error);
    is_open_ = true;
    ErrorValue ignored_error;
    stream_.next_layer().socket().set_option(
        asio::ip::tcp::no_delay(true), ignored_error);  // NOLINT(bugprone-unused-return-value, cert-err33-c)
    WriteOutput();
    HandleRead({}, 0);
  }

  void HandleRead(const ErrorValue& error, size_t byte_count) {
    if (error || is_closed_) return Close();
    input_.append(read_buffer_.data(), byte_count);
    std::string_view remaining = input_;
    for (;;) {
      const Result<size_t> size = state_->options.measure_message(remaining);
      if (!size || *undelivered_size_ > kMaxQueuedBytes) return Close();
      if (*size == 0) break;
      DeliverMessage(remaining.substr(0, *size));
      remaining.remove_prefix(*size);
    }
    if (remaining.size() < input_.size()) SetTimeout(state_->options.idle_timeout);
    input_.erase(0, input_.size() - remaining.size());
    stream_.async_read_some(asio::buffer(read_buffer_), BindHandler(&Connection::HandleRead));
  }

  void DeliverMessage(std::string_view message) {
    *undelivered_size_ += message.size();
    state_->loop.PostTask([receiver = state_->receiver, undelivered_size = undelivered_size_, peer = peer_,
                           text = std::string(message)] {
      *undelivered_size -= text.size();
      if (*receiver) (*receiver)(peer, text);
    });
  }

  void WriteOutput() {
    if (!is_open_ || !output_.empty() || queued_output_.empty()) return;
    output_.swap(queued_output_);
    asio::async_write(stream_, asio::buffer(output_), BindHandler(&Connection::HandleWrite));
  }

  void HandleWrite(const ErrorValue& error, size_t /*byte_count*/) {
    output_.clear();
    error ? Close() : WriteOutput();
  }

  const std::shared_ptr<SharedState> state_;
  const SocketAddress peer_;
  NetworkStream stream_;
  asio::steady_timer timer_;
  bool is_open_ = false;
  bool is_closed_ = false;
  std::array<char, kReadSize> read_buffer_{};
  std::string input_;
  const std::shared_ptr<std::atomic<size_t>> undelivered_size_ = std::make_shared<std::atomic<size_t>>(0);
  std::string output_;  // Being written.
  std::string queued_output_;
};

void AcceptConnections(const std::shared_ptr<SharedState>& state) {
  state->acceptor.async_accept([state](ErrorValue error, asio::ip::tcp::socket socket) {
    if (!state->acceptor.is_open()) return;
    if (error) {  // For example, no descriptor is left.
      state->accept_timer.expires_after(kAcceptRetryDelay);
      return state->accept_timer.async_wait([state](const ErrorValue&) { AcceptConnections(state); });
    }
    const SocketAddress peer = FromTcpEndpoint(socket.remote_endpoint(error));
    std::shared_ptr<const void> permit = state->connection_counter.AcquirePermit(GetClientKey(peer));
    if (!error && permit && state->connections.size() < kMaxMessageStreams &&
        !state->connections.contains(peer))
      std::make_shared<Connection>(state, peer, std::move(socket))->Accept(std::move(permit));
    AcceptConnections(state);
  });
}
// NOLINTEND(misc-no-recursion)

std::shared_ptr<Connection> FindConnection(const SharedState& state, const SocketAddress& peer) {
  const auto entry = state.connections.find(peer);
  return entry == state.connections.end() ? nullptr : entry->second.lock();
}

class MessageStreamServer final : public MessageStreams {
 public:
  explicit MessageStreamServer(std::shared_ptr<SharedState> state) : state_(std::move(state)) {
    asio::post(state_->acceptor.get_executor(), [state = state_] { AcceptConnections(state); });
  }

  // Waits, so that the port is free afterwards.
  ~MessageStreamServer() override {
    *state_->receiver = nullptr;
    *state_->close_handler = nullptr;
    asio::post(state_->acceptor.get_executor(), asio::use_future([state = state_] {
                 state->acceptor.close();
                 for (const auto& [peer, entry] : std::exchange(state->connections, {})) {
                   if (const std::shared_ptr<Connection> connection = entry.lock()) connection->Close();
                 }
               }))
        .wait();
  }

  void SetReceiver(Receiver receiver) override { *state_->receiver = std::move(receiver); }
  void SetCloseHandler(CloseHandler handler) override { *state_->close_handler = std::move(handler); }

  void SendMessage(const SocketAddress& destination, uint16_t fallback_port, std::string message) override {
    asio::post(state_->acceptor.get_executor(),
               [state = state_, destination, fallback_port, message = std::move(message)] {
                 const SocketAddress fallback{destination.ip, fallback_port};
                 std::shared_ptr<Connection> connection = FindConnection(*state, destination);
                 if (!connection) connection = FindConnection(*state, fallback);
                 if (!connection && fallback_port != 0) {
                   connection = std::make_shared<Connection>(
                       state, fallback, asio::ip::tcp::socket(state->acceptor.get_executor()));
                   connection->Connect();
                 }
                 if (connection) connection->QueueMessage(message);
               });
  }

 private:
  const std::shared_ptr<SharedState> state_;
};

Status LoadTlsContexts(SharedState& state) {
  Result<TlsContext> server_tls = TlsContext::Load(*state.options.tls_files);
  if (!server_tls) return server_tls.GetError();
  state.server_tls = *std::move(server_tls);
  const Result<TlsClient> client_tls = TlsClient::Load(state.options.tls_authority_file);
  if (!client_tls) return client_tls.GetError();
  state.client_tls = *client_tls;
  return kOk;
}

}  // namespace

Result<std::unique_ptr<MessageStreams>> ListenForMessageStreams(EventLoop& loop,
                                                                MessageStreamOptions options) {
  asio::io_context& context = loop.GetNetworkThread().GetContext();
  const SocketAddress address = options.address;
  const auto state = std::make_shared<SharedState>(
      SharedState{loop, std::move(options), asio::ip::tcp::acceptor(context), asio::steady_timer(context)});
  if (const Status status = state->options.tls_files ? LoadTlsContexts(*state) : kOk; !status)
    return status.GetError();
  const asio::ip::tcp::endpoint endpoint = ToTcpEndpoint(address);
  ErrorValue error;
  if (state->acceptor.open(endpoint.protocol(), error) ||
      state->acceptor.set_option(asio::socket_base::reuse_address(true), error) ||
      state->acceptor.bind(endpoint, error) ||
      state->acceptor.listen(asio::socket_base::max_listen_connections, error)) {
    return MakeNetworkError("listen on", address.ToString(), error);
  }
  return {std::make_unique<MessageStreamServer>(state)};
}

}  // namespace ronde
