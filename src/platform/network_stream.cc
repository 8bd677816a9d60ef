#include "platform/network_stream.h"

#include <boost/beast/ssl/ssl_stream.hpp>
#include <optional>

#include "base/check.h"

namespace ronde {

namespace asio = boost::asio;
namespace beast = boost::beast;

struct NetworkStream::Layers {
  explicit Layers(beast::tcp_stream stream) : tcp(std::move(stream)) {}

  beast::tcp_stream tcp;
  std::optional<beast::ssl_stream<beast::tcp_stream&>> tls;
  std::shared_ptr<const void> attached_object;
};

NetworkStream::NetworkStream(beast::tcp_stream stream)
    : layers_(std::make_unique<Layers>(std::move(stream))) {}
NetworkStream::NetworkStream(NetworkStream&& other) noexcept = default;
NetworkStream::~NetworkStream() = default;

void NetworkStream::AcceptTls(asio::ssl::context& context, std::function<void(beast::error_code)> callback) {
  layers_->tls.emplace(layers_->tcp, context)
      .async_handshake(asio::ssl::stream_base::server, std::move(callback));
}

void NetworkStream::ConnectTls(asio::ssl::context& context, const std::string& host,
                               std::function<void(beast::error_code)> callback, bool offers_http2) {
  auto& tls = layers_->tls.emplace(layers_->tcp, context);
  constexpr std::array<uint8_t, 3> kHttp2Protocols = {2, 'h', '2'};
  if (offers_http2)
    RONDE_CHECK(SSL_set_alpn_protos(tls.native_handle(), kHttp2Protocols.data(), kHttp2Protocols.size()) ==
                0);
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls.native_handle()), host.c_str()) != 1) {
    RONDE_CHECK(SSL_set1_host(tls.native_handle(), host.c_str()) == 1);
    SSL_set_tlsext_host_name(tls.native_handle(), host.c_str());
  }
  tls.async_handshake(asio::ssl::stream_base::client, std::move(callback));
}

void NetworkStream::AttachObject(std::shared_ptr<const void> object) {
  layers_->attached_object = std::move(object);
}

beast::tcp_stream& NetworkStream::next_layer() { return layers_->tcp; }

void NetworkStream::ReadSome(const std::vector<asio::mutable_buffer>& buffers, Callback callback) {
  if (layers_->tls) return layers_->tls->async_read_some(buffers, std::move(callback));
  layers_->tcp.async_read_some(buffers, std::move(callback));
}

void NetworkStream::WriteSome(const std::vector<asio::const_buffer>& buffers, Callback callback) {
  if (layers_->tls) return layers_->tls->async_write_some(buffers, std::move(callback));
  layers_->tcp.async_write_some(buffers, std::move(callback));
}

}  // namespace ronde
