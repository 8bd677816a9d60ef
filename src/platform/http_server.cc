#include "platform/http_server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/beast/websocket/rfc6455.hpp>
#include <optional>

#include "platform/connection_counter.h"
#include "platform/http_semantics.h"
#include "platform/network_thread.h"
#include "platform/response_budget.h"
#include "platform/web_socket_connection.h"

namespace ronde {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;

// For reading one request, idle time included, and for writing one response.
constexpr TimeDelta kTransferTimeout = 60s;
constexpr TimeDelta kTlsHandshakeTimeout = 10s;
constexpr TimeDelta kDiscardTimeout = 2s;
constexpr TimeDelta kAcceptRetryDelay = 100ms;
constexpr TimeDelta kRefusalLogInterval = 10s;
constexpr size_t kBodyBytesPerToken = 4096;
constexpr size_t kInitialReadSize = 512;
// A response of up to this size fits into a socket's send buffer, and is not counted by the ResponseBudget.
constexpr size_t kMaxUncountedResponseSize = 16 << 10;
// The kernel otherwise keeps megabytes for each client that does not read.
constexpr int kMaxUnsentKernelBytes = 128 << 10;
constexpr std::string_view kContinueResponse = "HTTP/1.1 100 Continue\r\n\r\n";

// Calls the service on the loop's thread while the server exists.
using ServiceInvoker = std::function<void(const std::function<void(HttpService&)>& function)>;

// Takes tokens from the bucket of the connection's client, on the network thread.
using TokenSource = std::function<Status(int token_count)>;

// Keeps the header that lets a page of another origin read the status.
HttpResponse CreateBudgetRefusal(const HttpResponseMessage& message) {
  HttpResponse refusal = CreateRefusal(
      429, fmt::format("the node's unread responses exceed {} MiB, and this address has the largest share",
                       ResponseBudget::kMaxTotalSize >> 20));
  if (const auto origin = message[http::field::access_control_allow_origin]; !origin.empty())
    refusal.headers.emplace_back("Access-Control-Allow-Origin", origin);
  return refusal;
}

// One HTTP connection, on the network thread. A pending operation or a responder keeps it alive, so
// dropping the responder closes the connection.
class Session : public std::enable_shared_from_this<Session> {
 public:
  Session(EventLoop& loop, ServiceInvoker invoke_service, TokenSource take_tokens,
          std::shared_ptr<ResponseBudget> response_budget, std::string client_key, NetworkStream stream)
      : loop_(loop),
        invoke_service_(std::move(invoke_service)),
        take_tokens_(std::move(take_tokens)),
        response_budget_(std::move(response_budget)),
        client_key_(std::move(client_key)),
        stream_(std::move(stream)) {}

  void AcceptTls(asio::ssl::context& context) {
    stream_.next_layer().expires_after(kTlsHandshakeTimeout);
    stream_.AcceptTls(context, [self = shared_from_this()](beast::error_code error) {
      if (!error) self->ReadRequest();
    });
  }

  void ReadRequest() {
    parser_.emplace();
    parser_->header_limit(HttpServer::kMaxHeaderSize);
    parser_->body_limit(HttpServer::kMaxBodySize);
    stream_.next_layer().expires_after(kTransferTimeout);
    ReadHeader();
  }

  void RefuseRequest(int status, const std::string& message) {
    WriteResponse(parser_ ? parser_->get().base() : HttpRequestHeader(), CreateRefusal(status, message),
                  /*keep_alive=*/false);
  }

 private:
  // Some clients end a body with a line break that its length omits (RFC 9112, section 2.2).
  void ReadHeader() {
    const std::string_view input(static_cast<const char*>(buffer_.data().data()), buffer_.size());
    buffer_.consume(input.find_first_not_of("\r\n"));
    if (buffer_.size() == 0) {
      return stream_.async_read_some(buffer_.prepare(kInitialReadSize),
                                     [self = shared_from_this()](beast::error_code error, size_t size) {
                                       self->buffer_.commit(size);
                                       if (!error) self->ReadHeader();
                                     });
    }
    http::async_read_header(stream_, buffer_, *parser_,
                            [self = shared_from_this()](beast::error_code error, size_t) {
                              error ? self->HandleReadError(error) : self->HandleHeader();
                            });
  }

  // A body of known size is paid for before it is read, and a chunked one as it arrives. That bounds the
  // memory that one client can hold.
  void HandleHeader() {
    const HttpRequestHeader& header = parser_->get();
    for (auto [line, end] = header.equal_range(http::field::transfer_encoding); line != end; ++line) {
      if (!beast::iequals(line->value(), "chunked"))
        return RefuseRequest(parser_->chunked() ? 501 : 400,
                             "the only supported Transfer-Encoding is chunked");
    }
    if (const auto coding = header[http::field::content_encoding];
        !coding.empty() && !beast::iequals(coding, "identity"))
      return RefuseRequest(415, "the request body must have no Content-Encoding");
    taken_token_count_ = 0;
    if (!TakeTokensForBody(parser_->content_length().value_or(0))) return;
    if (parser_->is_done()) return DispatchRequest();
    if (header.version() < 11 || !beast::iequals(header[http::field::expect], "100-continue"))
      return ReadBody();
    asio::async_write(stream_, asio::buffer(kContinueResponse),
                      [self = shared_from_this()](beast::error_code error, size_t) {
                        if (!error) self->ReadBody();
                      });
  }

  // Refuses the request, and returns false, if the client has too few tokens.
  bool TakeTokensForBody(uint64_t body_size) {
    const int token_count = static_cast<int>(1 + body_size / kBodyBytesPerToken) - taken_token_count_;
    if (token_count <= 0) return true;
    taken_token_count_ += token_count;
    const Status status = take_tokens_(token_count);
    if (!status) RefuseRequest(429, status.GetError().message);
    return status.IsOk();
  }

  void ReadBody() {
    http::async_read_some(stream_, buffer_, *parser_,
                          [self = shared_from_this()](beast::error_code error, size_t) {
                            if (error) return self->HandleReadError(error);
                            if (!self->TakeTokensForBody(self->parser_->get().body().size())) return;
                            self->parser_->is_done() ? self->DispatchRequest() : self->ReadBody();
                          });
  }

  void HandleReadError(beast::error_code error) {
    if (error == http::error::body_limit) {
      RefuseRequest(413, fmt::format("the request body exceeds {} bytes", HttpServer::kMaxBodySize));
    } else if (error == http::error::header_limit) {
      RefuseRequest(431, fmt::format("the request header exceeds {} bytes", HttpServer::kMaxHeaderSize));
    } else if (error != http::error::end_of_stream &&
               error.category() == make_error_code(http::error::bad_method).category()) {
      RefuseRequest(400, "malformed HTTP request: " + error.message());
    }
  }

  void DispatchRequest() {
    http::request<http::string_body> request = parser_->release();
    if (beast::websocket::is_upgrade(request)) {
      return AcceptWebSocket(loop_, std::move(stream_), request,
                             [invoke_service = invoke_service_, target = NormalizeTarget(request.target())](
                                 Result<std::unique_ptr<WebSocket>> web_socket) {
                               if (!web_socket) return;
                               invoke_service([&](HttpService& service) {
                                 service.AcceptWebSocket(target, std::move(*web_socket));
                               });
                             });
    }
    if (request.method() == http::verb::options && request.target() == "*")
      return WriteResponse(request, {.status = 204}, request.keep_alive());
    HttpRequest converted{.method = request.method() == http::verb::head ? "GET" : request.method_string(),
                          .target = NormalizeTarget(request.target()),
                          .authorization = request[http::field::authorization],
                          .body = std::move(request.body()),
                          .content_type = request[http::field::content_type]};
    converted.request_id = ComputeRequestId(request["Ronde-Request-Id"], converted);
    std::string request_time = request["Ronde-Request-Time"];
    const bool keep_alive = request.keep_alive();
    pending_header_ = std::move(request.base());
    HttpResponder responder = [session = std::make_shared<std::shared_ptr<Session>>(shared_from_this()),
                               executor = stream_.get_executor(), keep_alive](HttpResponse response) {
      if (!*session) return;
      asio::post(
          executor, [self = std::move(*session), response = std::move(response), keep_alive]() mutable {
            self->WriteResponse(std::exchange(self->pending_header_, {}), std::move(response), keep_alive);
          });
    };
    loop_.PostTask([invoke_service = invoke_service_, responder = std::move(responder),
                    converted = std::move(converted), request_time = std::move(request_time)]() mutable {
      const WallTime now = std::chrono::floor<TimeDelta>(std::chrono::system_clock::now());
      if (auto refusal = RefuseOutdatedRequest(request_time, now)) return responder(*std::move(refusal));
      invoke_service(
          [&](HttpService& service) { service.HandleRequest(std::move(converted), std::move(responder)); });
    });
  }

  void WriteResponse(const HttpRequestHeader& request, HttpResponse response, bool keep_alive) {
    const auto message = std::make_shared<HttpResponseMessage>(
        CreateResponseMessage(request, std::move(response), keep_alive,
                              std::chrono::floor<TimeDelta>(std::chrono::system_clock::now())));
    std::optional<ResponseBudget::ResponseId> response_id;
    if (const size_t size = message->body().capacity(); size > kMaxUncountedResponseSize) {
      response_id = response_budget_->AddResponse(client_key_, size, ReadMonotonicClock(),
                                                  [this] { ResetConnection(); });
      // Another method may have had an effect, which a refusal would deny.
      if (!response_id && request.method() != http::verb::get) return ResetConnection();
      if (!response_id) return WriteResponse(request, CreateBudgetRefusal(*message), keep_alive);
      setsockopt(stream_.next_layer().socket().native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT,
                 &kMaxUnsentKernelBytes, sizeof(kMaxUnsentKernelBytes));
    }
    stream_.next_layer().expires_after(kTransferTimeout);
    http::async_write(stream_, *message,
                      [self = shared_from_this(), message, response_id](beast::error_code error, size_t) {
                        if (response_id) self->response_budget_->RemoveResponse(*response_id);
                        if (error) return;
                        if (message->keep_alive()) return self->ReadRequest();
                        self->stream_.next_layer().socket().shutdown(tcp::socket::shutdown_send, error);
                        self->stream_.next_layer().expires_after(kDiscardTimeout);
                        self->DiscardInput();
                      });
  }

  // Discards the unsent output, also the kernel's.
  void ResetConnection() {
    beast::error_code error;
    stream_.next_layer().socket().set_option(asio::socket_base::linger(true, 0), error);
    stream_.next_layer().close();
  }

  // Closing with unread input would reset the connection and could lose the response (RFC 9112, section 9.6).
  void DiscardInput() {
    buffer_.clear();
    stream_.next_layer().async_read_some(buffer_.prepare(16384),
                                         [self = shared_from_this()](beast::error_code error, size_t) {
                                           if (!error) self->DiscardInput();
                                         });
  }

  EventLoop& loop_;
  const ServiceInvoker invoke_service_;
  const TokenSource take_tokens_;
  const std::shared_ptr<ResponseBudget> response_budget_;
  const std::string client_key_;
  int taken_token_count_ = 0;  // For the current request.
  NetworkStream stream_;
  // It also bounds the size line and the trailer of a chunked body.
  beast::flat_buffer buffer_{4 * HttpServer::kMaxHeaderSize};
  std::optional<http::request_parser<http::string_body>> parser_;
  HttpRequestHeader pending_header_;  // Of the request that the service has.
};

}  // namespace

class HttpServer::Listener : public std::enable_shared_from_this<Listener> {
 public:
  // Throws boost::system::system_error. The acceptor sets SO_REUSEADDR.
  Listener(EventLoop& loop, const SocketAddress& address, std::optional<TlsContext> tls_context,
           ServiceInvoker invoke_service, const HttpClientLimits& limits)
      : loop_(loop),
        limits_(limits),
        rate_limiter_(limits.rate),
        connection_counter_(limits.max_connection_count),
        tls_context_(std::move(tls_context)),
        invoke_service_(std::move(invoke_service)),
        acceptor_(loop.GetNetworkThread().GetContext(), ToTcpEndpoint(address)),
        retry_timer_(acceptor_.get_executor()) {
    acceptor_.set_option(tcp::no_delay(true));  // Accepted sockets inherit it.
  }

  uint16_t GetPort() const { return acceptor_.local_endpoint().port(); }

  void AcceptConnection() {
    if (!acceptor_.is_open()) return;
    acceptor_.async_accept([self = shared_from_this()](beast::error_code error, tcp::socket socket) {
      if (error) {  // For example, the process is out of file descriptors.
        self->retry_timer_.expires_after(kAcceptRetryDelay);
        return self->retry_timer_.async_wait([self](beast::error_code) { self->AcceptConnection(); });
      }
      const SocketAddress client = FromTcpEndpoint(socket.remote_endpoint(error));
      if (!error) self->StartSession(client, NetworkStream(beast::tcp_stream(std::move(socket))));
      self->AcceptConnection();
    });
  }

  void PostToNetworkThread(std::function<void(Listener&)> function) {
    asio::post(loop_.GetNetworkThread().GetContext(),
               [self = shared_from_this(), function = std::move(function)] { function(*self); });
  }

  void Close() { acceptor_.close(); }

 private:
  void StartSession(const SocketAddress& client, NetworkStream stream) {
    TokenSource take_tokens = [](int) -> Status { return kOk; };
    Status status = kOk;
    const std::string key = GetClientKey(client);
    if (!limits_.is_loopback_exempt || !client.IsLoopback()) {
      take_tokens = std::bind_front(&Listener::TakeTokens, shared_from_this(), key);
      const std::shared_ptr<const void> permit = connection_counter_.AcquirePermit(key);
      stream.AttachObject(permit);
      status = permit ? take_tokens(1)
                      : ReportRefusal(fmt::format("address={} has {} open connections, which is the limit",
                                                  key, limits_.max_connection_count));
    }
    const auto session = std::make_shared<Session>(loop_, invoke_service_, std::move(take_tokens),
                                                   response_budget_, key, std::move(stream));
    if (!tls_context_)
      return status ? session->ReadRequest() : session->RefuseRequest(429, status.GetError().message);
    // A refusal over TLS would cost the handshake that the limit is meant to save.
    if (status) session->AcceptTls(tls_context_->GetCurrentContext());
  }

  Status TakeTokens(const std::string& client_key, int token_count) {
    if (rate_limiter_.TakeTokens(client_key, ReadMonotonicClock(), token_count)) return kOk;
    return ReportRefusal(fmt::format("address={} exceeds {} requests per second, or {} in a burst",
                                     client_key, limits_.rate.per_second, limits_.rate.burst));
  }

  Status ReportRefusal(std::string message) {
    if (const Timestamp now = ReadMonotonicClock(); now >= next_log_time_) {
      next_log_time_ = now + kRefusalLogInterval;
      spdlog::warn("HTTP client refused: {}", message);
    }
    return Error{ErrorCode::kResourceExhausted, std::move(message)};
  }

  EventLoop& loop_;
  const HttpClientLimits limits_;
  RateLimiter rate_limiter_;
  ConnectionCounter connection_counter_;
  const std::shared_ptr<ResponseBudget> response_budget_ = std::make_shared<ResponseBudget>();
  Timestamp next_log_time_;
  std::optional<TlsContext> tls_context_;
  const ServiceInvoker invoke_service_;
  tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_;
};

Result<std::unique_ptr<HttpServer>> HttpServer::Start(EventLoop& loop, const SocketAddress& address,
                                                      HttpService& service,
                                                      const std::optional<TlsFiles>& tls_files,
                                                      const HttpClientLimits& limits) {
  std::optional<TlsContext> tls_context;
  if (tls_files) {
    Result<TlsContext> loaded_context = TlsContext::Load(*tls_files);
    if (!loaded_context) return loaded_context.GetError();
    tls_context = *std::move(loaded_context);
  }
  std::unique_ptr<HttpServer> server(new HttpServer());
  try {
    server->listener_ = std::make_shared<Listener>(
        loop, address, std::move(tls_context),
        server->guard_.Bind([&service](const auto& function) { function(service); }), limits);
  } catch (const boost::system::system_error& error) {
    return MakeNetworkError("cannot listen on TCP address", address.ToString(), error.code());
  }
  server->local_address_ = {address.ip, server->listener_->GetPort()};
  server->listener_->PostToNetworkThread(&Listener::AcceptConnection);
  return server;
}

HttpServer::~HttpServer() {
  if (listener_) listener_->PostToNetworkThread(&Listener::Close);
}

}  // namespace ronde
