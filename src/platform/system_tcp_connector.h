#pragma once

#include "base/io/tcp_connector.h"
#include "platform/event_loop.h"
#include "platform/tls_client.h"

namespace ronde {

class AddressDialer;
class HostResolver;

// Runs its connections on the loop's network thread. A connection tries all addresses of its host, and
// fails once its data has been unacknowledged for 10 s.
class SystemTcpConnector final : public TcpConnector {
 public:
  // `loop` must outlive this object and its connections.
  SystemTcpConnector(EventLoop& loop, TlsClient tls);
  ~SystemTcpConnector() override;

  std::unique_ptr<TcpConnection> Connect(const TcpServer& server,
                                         TcpConnection::Callbacks callbacks) override;

 private:
  EventLoop& loop_;
  const TlsClient tls_;
  const std::shared_ptr<HostResolver> resolver_;
  const std::unique_ptr<const AddressDialer> dialer_;
};

}  // namespace ronde
