#include "platform/system_tcp_connector.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <map>
#include <mutex>

#include "platform/address_dialer.h"
#include "platform/network_stream.h"
#include "platform/network_thread.h"

namespace ronde {

namespace asio = boost::asio;
using asio::ip::tcp;
using ErrorValue = boost::system::error_code;

// Looks each name up on a thread of its own. Asio has one thread for all lookups, on which a name server that
// does not answer would delay those of other hosts.
class HostResolver : public std::enable_shared_from_this<HostResolver> {
 public:
  using Callback = std::function<void(const ErrorValue&, const tcp::resolver::results_type&)>;

  explicit HostResolver(asio::io_context& context) : context_(&context) {}

  // `callback` runs on the thread of the context, unless `Stop` comes first.
  void ResolveHost(const TcpServer& server, Callback callback) {
    const std::scoped_lock lock(mutex_);
    const Name name{server.host, std::to_string(server.port)};
    std::vector<Callback>& callbacks = callbacks_[name];
    callbacks.push_back(std::move(callback));
    if (callbacks.size() == 1)
      std::thread([self = shared_from_this(), name] { self->LookUp(name); }).detach();
  }

  void Stop() {
    const std::scoped_lock lock(mutex_);
    callbacks_.clear();
  }

 private:
  using Name = std::pair<std::string, std::string>;

  void LookUp(const Name& name) {
    asio::io_context own_context;
    ErrorValue error;
    const tcp::resolver::results_type results =
        tcp::resolver(own_context).resolve(name.first, name.second, tcp::resolver::numeric_service, error);
    const std::scoped_lock lock(mutex_);
    const auto entry = callbacks_.extract(name);
    if (!entry) return;
    for (Callback& callback : entry.mapped())
      asio::post(*context_, [callback = std::move(callback), error, results] { callback(error, results); });
  }

  std::mutex mutex_;
  asio::io_context* const context_;
  std::map<Name, std::vector<Callback>> callbacks_;
};

namespace {

constexpr TimeDelta kLingerTimeout = 1s;
// The kernel would take megabytes, and so hide a slow receiver from `GetQueuedSize`.
constexpr int kMaxUnsentKernelSize = 64 << 10;
// At a low bitrate, that queue takes minutes to fill, so the socket polls the acknowledged size.
// TCP_USER_TIMEOUT would close the connection without an RST, and the server would keep its side open.
constexpr TimeDelta kAcknowledgementTimeout = 10s;
constexpr TimeDelta kStallCheckInterval = 250ms;

// Returns the connection's total of acknowledged bytes, or nothing if no data awaits an acknowledgement.
std::optional<uint64_t> GetAcknowledgedSize(int descriptor) {
  int pending_size = 0;
  // The kernel's `tcp_info` up to `tcpi_bytes_acked`, which glibc's declaration lacks.
  std::array<uint64_t, 16> info{};
  socklen_t info_size = sizeof(info);
  if (ioctl(descriptor, SIOCOUTQ, &pending_size) != 0 || pending_size == 0 ||
      getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, info.data(), &info_size) != 0 ||
      info_size != sizeof(info))
    return std::nullopt;
  return info.back();
}

// Used on the network thread, except for the public fields. Its pending operations own it. Each completion
// handler starts the next operation, which is no recursion.
// NOLINTBEGIN(misc-no-recursion)
class Socket : public std::enable_shared_from_this<Socket> {
 public:
  Socket(EventLoop& loop, TlsClient tls, TcpServer server, std::weak_ptr<TcpConnection::Callbacks> callbacks)
      : loop_(loop),
        tls_(std::move(tls)),
        server_(std::move(server)),
        callbacks_(std::move(callbacks)),
        stream_(boost::beast::tcp_stream(loop.GetNetworkThread().GetContext())),
        linger_timer_(stream_.get_executor()),
        stall_timer_(stream_.get_executor()) {}

  void PostOperation(std::function<void(Socket&)> operation) {
    asio::post(stream_.get_executor(),
               [self = shared_from_this(), operation = std::move(operation)] { operation(*self); });
  }

  void Connect(const AddressDialer& dialer, const ErrorValue& error,
               const tcp::resolver::results_type& addresses) {
    if (error || is_closed_) return Fail("lookup of", error);
    attempts_ = dialer.Connect(stream_.get_executor(), {addresses.begin(), addresses.end()},
                               [this](const ErrorValue& connect_error, tcp::socket socket) {
                                 stream_.next_layer().socket() = std::move(socket);
                                 HandleConnect(connect_error);
                               });
  }

  void QueueData(Bytes data) {
    queue_.push_back(std::move(data));
    if (is_open_ && queue_.size() == 1) WriteData();
  }

  void Linger() {
    if (!is_open_ || is_closed_) return Reset();
    is_lingering_ = true;
    linger_timer_.expires_after(kLingerTimeout);
    linger_timer_.async_wait([self = shared_from_this()](const ErrorValue&) { self->Reset(); });
    if (queue_.empty()) WriteData();
  }

  void Reset() {
    is_closed_ = true;
    attempts_.reset();
    stall_timer_.cancel();
    SetOption(SOL_SOCKET, SO_LINGER, linger{1, 0});
    stream_.next_layer().close();
  }

  std::atomic<size_t> queued_size = 0;

 private:
  template <typename Value>
  void SetOption(int level, int name, Value value) {
    tcp::socket& socket = stream_.next_layer().socket();
    if (socket.is_open()) setsockopt(socket.native_handle(), level, name, &value, sizeof(value));
  }

  void HandleConnect(const ErrorValue& error) {
    if (error || is_closed_) return Fail("connection to", error);
    SetOption(IPPROTO_TCP, TCP_NODELAY, 1);
    SetOption(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentKernelSize);
    CheckStall({}, {});
    if (!server_.uses_tls) return HandleOpen({});
    stream_.ConnectTls(*tls_.context, server_.host,
                       [self = shared_from_this()](const ErrorValue& error) { self->HandleOpen(error); });
  }

  // `previous_size` has been the result of `GetAcknowledgedSize` for `stall_duration`.
  void CheckStall(std::optional<uint64_t> previous_size, TimeDelta stall_duration) {
    if (is_closed_) return;
    const std::optional<uint64_t> size = GetAcknowledgedSize(stream_.next_layer().socket().native_handle());
    if (!size || size != previous_size) stall_duration = {};
    if (stall_duration >= kAcknowledgementTimeout) return Fail("connection to", asio::error::timed_out);
    stall_timer_.expires_after(kStallCheckInterval);
    stall_timer_.async_wait([self = shared_from_this(), size, stall_duration](const ErrorValue&) {
      self->CheckStall(size, stall_duration + kStallCheckInterval);
    });
  }

  void HandleOpen(const ErrorValue& error) {
    if (error || is_closed_) return Fail("TLS handshake with", error);
    is_open_ = true;
    WriteData();
    ReadData();
  }

  void WriteData() {
    if (queue_.empty()) {
      if (is_lingering_) shutdown(stream_.next_layer().socket().native_handle(), SHUT_WR);
      return;
    }
    stream_.async_write_some(asio::buffer(queue_.front()) + written_size_,
                             [self = shared_from_this()](const ErrorValue& error, size_t size) {
                               self->HandleWrite(error, size);
                             });
  }

  void HandleWrite(const ErrorValue& error, size_t size) {
    if (error || is_closed_) return Fail("connection to", error);
    queued_size -= size;
    written_size_ += size;
    if (written_size_ == queue_.front().size()) {
      queue_.pop_front();
      written_size_ = 0;
    }
    WriteData();
  }

  void ReadData() {
    stream_.async_read_some(
        asio::buffer(input_),
        [self = shared_from_this()](const ErrorValue& error, size_t size) { self->HandleRead(error, size); });
  }

  // The next read waits for the loop's thread, so a server cannot fill its queue.
  void HandleRead(const ErrorValue& error, size_t size) {
    if (error || is_closed_) return Fail("connection to", error);
    loop_.PostTask([self = shared_from_this(), size]() mutable {
      if (const auto callbacks = self->callbacks_.lock()) callbacks->on_data({self->input_.data(), size});
      self->PostOperation(&Socket::ReadData);
    });
  }

  void Fail(std::string_view operation, const ErrorValue& cause) {
    if (is_closed_) return;
    Reset();
    Error error = MakeNetworkError(operation, fmt::format("{} port {}", server_.host, server_.port), cause);
    if (cause == asio::error::eof) error.message = fmt::format("{} has closed the connection", server_.host);
    if (cause == asio::error::timed_out && is_open_)
      error.message =
          fmt::format("{} has taken no data for {} s", server_.host, kAcknowledgementTimeout / 1s);
    loop_.PostTask([weak_callbacks = callbacks_, error = std::move(error)] {
      if (const auto callbacks = weak_callbacks.lock()) callbacks->on_closed(error);
    });
  }

  EventLoop& loop_;
  const TlsClient tls_;
  const TcpServer server_;
  const std::weak_ptr<TcpConnection::Callbacks> callbacks_;  // Locked on the loop's thread only.
  NetworkStream stream_;
  std::shared_ptr<void> attempts_;
  asio::steady_timer linger_timer_;
  asio::steady_timer stall_timer_;
  std::deque<Bytes> queue_;
  size_t written_size_ = 0;  // Of the first entry of `queue_`.
  std::array<uint8_t, 4096> input_{};
  bool is_open_ = false;
  bool is_lingering_ = false;
  bool is_closed_ = false;
};
// NOLINTEND(misc-no-recursion)

class SystemTcpConnection final : public TcpConnection {
 public:
  SystemTcpConnection(EventLoop& loop, const TlsClient& tls, HostResolver& resolver,
                      const AddressDialer& dialer, const TcpServer& server, Callbacks callbacks)
      : callbacks_(std::make_shared<Callbacks>(std::move(callbacks))),
        socket_(std::make_shared<Socket>(loop, tls, server, callbacks_)) {
    resolver.ResolveHost(server, [dialer, weak_socket = std::weak_ptr(socket_)](const auto&... results) {
      if (const auto socket = weak_socket.lock()) socket->Connect(dialer, results...);
    });
  }
  ~SystemTcpConnection() override { socket_->PostOperation(lingers_ ? &Socket::Linger : &Socket::Reset); }

  void SendData(Bytes data) override {
    if (data.empty()) return;
    socket_->queued_size += data.size();
    socket_->PostOperation(
        [data = std::move(data)](Socket& socket) mutable { socket.QueueData(std::move(data)); });
  }
  size_t GetQueuedSize() const override { return socket_->queued_size; }
  void LingerOnClose() override { lingers_ = true; }

 private:
  const std::shared_ptr<Callbacks> callbacks_;
  const std::shared_ptr<Socket> socket_;
  bool lingers_ = false;
};

}  // namespace

SystemTcpConnector::SystemTcpConnector(EventLoop& loop, TlsClient tls)
    : loop_(loop),
      tls_(std::move(tls)),
      resolver_(std::make_shared<HostResolver>(loop.GetNetworkThread().GetContext())),
      dialer_(std::make_unique<AddressDialer>()) {}

SystemTcpConnector::~SystemTcpConnector() { resolver_->Stop(); }

std::unique_ptr<TcpConnection> SystemTcpConnector::Connect(const TcpServer& server,
                                                           TcpConnection::Callbacks callbacks) {
  return std::make_unique<SystemTcpConnection>(loop_, tls_, *resolver_, *dialer_, server,
                                               std::move(callbacks));
}

}  // namespace ronde
