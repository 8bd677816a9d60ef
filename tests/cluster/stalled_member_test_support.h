#pragma once

#include <list>

#include "platform/http_client.h"

namespace ronde::tools {

// A gRPC server without TLS on loopback. It passes calls on to an etcd member, but never answers a watch.
class StalledMember {
 public:
  StalledMember(EventLoop& loop, const SocketAddress& member, std::optional<TlsClient> tls);
  ~StalledMember();

  HostAddress GetAddress() const { return {"localhost", port_}; }

  // While set, it answers no call.
  bool is_disk_stalled = false;
  TimeDelta request_delay{};
  int relayed_call_count = 0;
  int watch_count = 0;
  int held_call_count = 0;

 private:
  class Connection;

  EventLoop& loop_;
  const SocketAddress member_;
  HttpClient client_;
  const FileDescriptor listener_;
  uint16_t port_ = 0;
  std::list<Connection> connections_;
  Registration watch_;
};

}  // namespace ronde::tools
