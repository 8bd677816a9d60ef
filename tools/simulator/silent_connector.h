#pragma once

#include "base/io/tcp_connector.h"

namespace ronde::tools {

// Connects to a server that discards all data, and never answers.
class SilentConnector final : public TcpConnector {
 public:
  std::unique_ptr<TcpConnection> Connect(const TcpServer& /*server*/,
                                         TcpConnection::Callbacks /*callbacks*/) override {
    return std::make_unique<Connection>();
  }

 private:
  struct Connection final : TcpConnection {
    void SendData(Bytes /*data*/) override {}
    size_t GetQueuedSize() const override { return 0; }
    void LingerOnClose() override {}
  };
};

}  // namespace ronde::tools
