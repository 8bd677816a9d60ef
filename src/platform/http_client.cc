#include "platform/http_client.h"

#include <poll.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <optional>

#include "platform/grpc_session.h"
#include "platform/network_stream.h"
#include "platform/network_thread.h"

namespace ronde {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;

constexpr uint64_t kMaxResponseSize = 256 << 20;
constexpr size_t kReadBufferSize = 32 << 10;
constexpr size_t kMaxIdleConnectionsPerServer = 32;
// Below the time after which HttpServer closes an idle connection.
constexpr TimeDelta kMaxIdleTime = 30s;

struct Connection {
  std::unique_ptr<NetworkStream> stream;
  std::unique_ptr<GrpcSession> grpc_session;  // Null with HTTP/1.1.
};

}  // namespace

// Used on the network thread.
class HttpClient::ConnectionPool {
 public:
  ConnectionPool(std::map<std::string, std::string> headers, std::optional<TlsClient> tls, Protocol protocol)
      : headers_(std::move(headers)), tls_(std::move(tls)), protocol_(protocol) {}

  bool UsesGrpc() const { return protocol_ == Protocol::kGrpc; }
  const std::map<std::string, std::string>& GetHeaders() const { return headers_; }
  const std::optional<TlsClient>& GetTls() const { return tls_; }

  Connection TakeConnection(const HostAddress& server) {
    std::vector<IdleConnection>& connections = idle_connections_[server];
    while (!connections.empty()) {
      IdleConnection connection = std::move(connections.back());
      connections.pop_back();
      // A request on a connection that the server has closed would have an unknown outcome.
      // An unused one may have unread TLS session tickets, and HTTP/2 has frames between responses.
      pollfd descriptor{
          connection.stream->next_layer().socket().native_handle(),
          static_cast<int16_t>(connection.is_used && !UsesGrpc() ? POLLRDHUP | POLLIN : POLLRDHUP), 0};
      const bool is_open = poll(&descriptor, 1, 0) == 0;
      if (is_open && ReadMonotonicClock() < connection.expiry_time)
        return {std::move(connection.stream), std::move(connection.grpc_session)};
    }
    return {};
  }

  void ReturnConnection(const HostAddress& server, Connection connection, bool is_used) {
    std::vector<IdleConnection>& connections = idle_connections_[server];
    if (connections.size() < kMaxIdleConnectionsPerServer) {
      connections.push_back({std::move(connection), ReadMonotonicClock() + kMaxIdleTime, is_used});
    }
  }

 private:
  struct IdleConnection : Connection {
    Timestamp expiry_time;
    bool is_used = false;
  };

  const std::map<std::string, std::string> headers_;
  const std::optional<TlsClient> tls_;
  const Protocol protocol_;
  std::map<HostAddress, std::vector<IdleConnection>> idle_connections_;
};

// One request and its response. Constructed on the loop's thread, and used on the network thread.
class HttpClient::Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  using DataCallback = std::function<void(std::string_view)>;

  Exchange(HttpClient& client, const HostAddress& server, HttpRequest request, Callback callback,
           DataCallback on_data)
      : loop_(client.loop_),
        pool_(client.pool_),
        server_(server),
        callback_(std::move(callback)),
        on_data_(std::move(on_data)) {
    request_.method_string(request.method);
    request_.target(request.target);
    const std::optional<TlsClient>& tls = pool_->GetTls();
    request_.set(http::field::host, tls && !tls->host_name.empty()
                                        ? tls->host_name + ":" + std::to_string(server.port)
                                        : server.ToString());
    for (const auto& [name, value] : pool_->GetHeaders()) request_.set(name, value);
    if (!request.authorization.empty()) request_.set(http::field::authorization, request.authorization);
    if (!request.body.empty()) request_.set(http::field::content_type, "application/json");
    request_.body() = std::move(request.body);
    request_.prepare_payload();
    parser_.body_limit(on_data_ ? UINT64_MAX : kMaxResponseSize);
    buffer_.reserve(kReadBufferSize);
  }

  void SetGracePeriod(TimeDelta grace_period, std::function<void(bool)> on_end) {
    grace_period_ = grace_period;
    on_end_ = std::move(on_end);
  }

  void Start(std::optional<TimeDelta> timeout) {
    if (timeout) deadline_ = asio::steady_timer::clock_type::now() + *timeout;
    Connection connection = pool_->TakeConnection(server_);
    stream_ = std::move(connection.stream);
    grpc_session_ = std::move(connection.grpc_session);
    const bool is_connected = stream_ != nullptr;
    if (!is_connected)
      stream_ = std::make_unique<NetworkStream>(beast::tcp_stream(loop_.GetNetworkThread().GetContext()));
    beast::tcp_stream& tcp_stream = stream_->next_layer();
    timeout ? tcp_stream.expires_after(*timeout) : tcp_stream.expires_never();
    if (is_connected) {
      StartGraceTimer();
      return WriteRequest();
    }
    const Result<SocketAddress> address = server_.ToSocketAddress();
    if (!address) return ResolveAndConnect(timeout);
    tcp_stream.async_connect(ToTcpEndpoint(*address), [self = shared_from_this()](beast::error_code error) {
      self->HandleConnect(error);
    });
  }

  void Cancel() {
    is_cancelled_ = true;
    if (stream_) stream_->next_layer().close();
  }

 private:
  // A running lookup cannot be interrupted, so the timeout abandons it.
  void ResolveAndConnect(std::optional<TimeDelta> timeout) {
    const auto timer = std::make_shared<asio::steady_timer>(stream_->get_executor());
    const auto resolver = std::make_shared<tcp::resolver>(stream_->get_executor());
    timeout ? timer->expires_after(*timeout) : timer->expires_at(asio::steady_timer::time_point::max());
    timer->async_wait([self = shared_from_this(), resolver](beast::error_code error) {
      if (error) return;
      resolver->cancel();
      self->Finish(beast::error::timeout);
    });
    resolver->async_resolve(server_.host, std::to_string(server_.port),
                            [self = shared_from_this(), timer](beast::error_code error,
                                                               const tcp::resolver::results_type& results) {
                              if (timer->cancel() == 0) return;
                              if (self->is_cancelled_) error = asio::error::operation_aborted;
                              if (error) return self->Finish(error);
                              self->stream_->next_layer().async_connect(
                                  results, [self](beast::error_code connect_error, const tcp::endpoint&) {
                                    self->HandleConnect(connect_error);
                                  });
                            });
  }

  void HandleConnect(beast::error_code error) {
    if (!error) stream_->next_layer().socket().set_option(tcp::no_delay(true), error);
    if (error) return Finish(error);
    StartGraceTimer();
    const std::optional<TlsClient>& tls = pool_->GetTls();
    if (!tls) return WriteRequest();
    stream_->ConnectTls(
        *tls->context, tls->host_name.empty() ? server_.host : tls->host_name,
        [self = shared_from_this()](beast::error_code tls_error) {
          tls_error || self->is_reported_ ? self->Finish(tls_error) : self->WriteRequest();
        },
        pool_->UsesGrpc());
  }

  // From here on, the timeout only reports a failure, and the stream's later expiry closes the connection.
  void StartGraceTimer() {
    if (!on_end_) return;
    stream_->next_layer().expires_at(deadline_ + grace_period_);
    timeout_timer_.emplace(stream_->get_executor(), deadline_)
        .async_wait([self = shared_from_this()](beast::error_code error) {
          if (!error) self->ReportResult(beast::error::timeout);
        });
  }

  void WriteRequest() {
    was_sent_ = true;
    if (pool_->UsesGrpc()) return StartGrpcCall();
    http::async_write(*stream_, request_, [self = shared_from_this()](beast::error_code error, size_t) {
      error ? self->Finish(error) : self->ReadResponse();
    });
  }

  void ReadResponse() {
    http::async_read_some(
        *stream_, buffer_, parser_, [self = shared_from_this()](beast::error_code error, size_t) {
          if (std::string& body = self->parser_.get().body(); self->on_data_ && !body.empty()) {
            self->loop_.PostTask(
                [on_data = self->on_data_, data = std::exchange(body, {})] { on_data(data); });
          }
          error || self->parser_.is_done() ? self->Finish(error) : self->ReadResponse();
        });
  }

  void StartGrpcCall() {
    if (!grpc_session_) grpc_session_ = std::make_unique<GrpcSession>();
    grpc_session_->StartCall(pool_->GetTls().has_value(), request_[http::field::host], request_.target(),
                             pool_->GetHeaders(), request_.body());
    ContinueGrpcCall();
  }

  // HTTP/2's flow control keeps a write from waiting for a server that waits for a read.
  void ContinueGrpcCall() {
    grpc_output_ = grpc_session_->TakeOutput();
    if (!grpc_output_.empty()) {
      return asio::async_write(*stream_, asio::buffer(grpc_output_),
                               [self = shared_from_this()](beast::error_code error, size_t) {
                                 error ? self->Finish(error) : self->ContinueGrpcCall();
                               });
    }
    const asio::mutable_buffer input = buffer_.prepare(kReadBufferSize);
    stream_->async_read_some(input, [self = shared_from_this(), input](beast::error_code error, size_t size) {
      error ? self->Finish(error) : self->HandleGrpcInput({static_cast<const char*>(input.data()), size});
    });
  }

  void HandleGrpcInput(std::string_view input) {
    if (!grpc_session_->HandleInput(input, kMaxResponseSize))
      return Finish(make_error_code(boost::system::errc::protocol_error));
    while (on_data_) {
      std::optional<std::string> message = grpc_session_->TakeMessage();
      if (!message) break;
      loop_.PostTask([on_data = on_data_, message = *std::move(message)] { on_data(message); });
    }
    if (!grpc_session_->HasCallEnded()) return ContinueGrpcCall();
    if (grpc_session_->WasCallRefused()) {
      was_sent_ = false;
      return Finish(asio::error::connection_refused);
    }
    grpc_response_ = grpc_session_->TakeResponse();
    Finish({});
  }

  bool IsConnectionReusable() const {
    if (grpc_session_) return grpc_session_->IsReusable();
    return !was_sent_ || (parser_.keep_alive() && buffer_.size() == 0);
  }

  void Finish(beast::error_code error) {
    timeout_timer_.reset();
    if (!error && IsConnectionReusable())
      pool_->ReturnConnection(server_, {std::move(stream_), std::move(grpc_session_)}, was_sent_);
    ReportResult(error);
    if (on_end_) loop_.PostTask(std::bind_front(std::exchange(on_end_, nullptr), !error));
  }

  void ReportResult(beast::error_code error) {
    if (std::exchange(is_reported_, true)) return;
    http::response<http::string_body>& response = parser_.get();
    Result<HttpResponse> result =
        error ? Result<HttpResponse>(MakeNetworkError("HTTP request to", server_.ToString(), error))
        : grpc_response_ ? *std::move(grpc_response_)
                         : HttpResponse{.status = static_cast<int>(response.result_int()),
                                        .content_type = response[http::field::content_type],
                                        .body = std::move(response.body())};
    // The callback moves to the loop's thread, so that its captures are destroyed there.
    loop_.PostTask([callback = std::move(callback_), result = std::move(result),
                    was_sent = was_sent_]() mutable { callback(std::move(result), was_sent); });
  }

  EventLoop& loop_;
  const std::shared_ptr<ConnectionPool> pool_;
  const HostAddress server_;
  Callback callback_;
  const DataCallback on_data_;
  std::unique_ptr<NetworkStream> stream_;  // Null before the start, and once it is back in the pool.
  std::unique_ptr<GrpcSession> grpc_session_;
  std::string grpc_output_;
  std::optional<HttpResponse> grpc_response_;
  beast::flat_buffer buffer_;
  http::request<http::string_body> request_;
  http::response_parser<http::string_body> parser_;
  asio::steady_timer::time_point deadline_;
  TimeDelta grace_period_{};
  std::function<void(bool)> on_end_;
  std::optional<asio::steady_timer> timeout_timer_;
  bool was_sent_ = false;
  bool is_reported_ = false;
  bool is_cancelled_ = false;
};

HttpClient::HttpClient(EventLoop& loop, std::map<std::string, std::string> headers,
                       std::optional<TlsClient> tls, Protocol protocol)
    : loop_(loop), pool_(std::make_shared<ConnectionPool>(std::move(headers), std::move(tls), protocol)) {}

HttpClient::~HttpClient() = default;

void HttpClient::SendRequest(const HostAddress& server, HttpRequest request, TimeDelta timeout,
                             Callback callback) {
  SendRequestWithGracePeriod(server, std::move(request), timeout, {}, std::move(callback), nullptr);
}

void HttpClient::SendRequestWithGracePeriod(const HostAddress& server, HttpRequest request, TimeDelta timeout,
                                            TimeDelta grace_period, Callback callback,
                                            std::function<void(bool)> on_end) {
  auto exchange = std::make_shared<Exchange>(*this, server, std::move(request),
                                             guard_.Bind(std::move(callback)), nullptr);
  if (on_end) exchange->SetGracePeriod(grace_period, guard_.Bind(std::move(on_end)));
  asio::post(loop_.GetNetworkThread().GetContext(),
             [exchange = std::move(exchange), timeout] { exchange->Start(timeout); });
}

Result<HttpResponse> HttpClient::SendRequestAndWait(const HostAddress& server, HttpRequest request,
                                                    TimeDelta timeout, bool* was_sent) {
  std::optional<Result<HttpResponse>> result;
  SendRequest(server, std::move(request), timeout, [&](Result<HttpResponse> response, bool was_request_sent) {
    result = std::move(response);
    if (was_sent) *was_sent = was_request_sent;
  });
  while (!loop_.RunUntil([&] { return result.has_value(); }, timeout)) continue;
  return std::move(*result);
}

Registration HttpClient::StreamResponse(const HostAddress& server, HttpRequest request,
                                        std::function<void(std::string_view)> on_data,
                                        std::function<void()> on_end) {
  // The registration owns `on_data`, because the exchange may be destroyed on the network thread.
  auto data_callback = std::make_shared<Exchange::DataCallback>(guard_.Bind(std::move(on_data)));
  const std::weak_ptr weak_callback(data_callback);
  auto exchange = std::make_shared<Exchange>(
      *this, server, std::move(request),
      guard_.Bind([weak_callback, on_end = std::move(on_end)](const Result<HttpResponse>&, bool) {
        if (!weak_callback.expired()) on_end();
      }),
      [weak_callback](std::string_view data) {
        if (const auto callback = weak_callback.lock()) (*callback)(data);
      });
  asio::io_context& context = loop_.GetNetworkThread().GetContext();
  asio::post(context, [exchange] { exchange->Start(std::nullopt); });
  return Registration(
      [&context, exchange, data_callback] { asio::post(context, [exchange] { exchange->Cancel(); }); });
}

}  // namespace ronde
