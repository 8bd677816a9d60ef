#pragma once

#include <map>

#include "call/edge/client_connection.h"
#include "gateway/api/http_router.h"

namespace ronde {

// WHIP (RFC 9725) and WHEP. Each session is a ClientConnection that only joins and leaves, so it has
// the same admission, limits and media path as any other client.
class WhipService {
 public:
  using ConnectionAcceptor = std::function<ClientConnection&(const ClientConnection::ObserverFactory&)>;

  // The service must outlive the connections that `accept_connection` returns.
  WhipService(Scheduler& scheduler, std::string public_url, ConnectionAcceptor accept_connection)
      : scheduler_(scheduler),
        public_url_(std::move(public_url)),
        accept_connection_(std::move(accept_connection)) {}
  WhipService(const WhipService&) = delete;
  WhipService& operator=(const WhipService&) = delete;

  void AddRoutes(HttpRouter& router);

 private:
  class Session;
  using JoinRequestFactory = Result<JoinRequest> (*)(const ApiRequest&);

  void AddEndpoint(HttpRouter& router, const std::string& path, JoinRequestFactory create_join_request);
  void StartSession(const std::string& path, const JoinRequest& join, HttpResponder responder);
  HttpResponse DescribeSession(const std::string& session_id) const;
  HttpResponse EndSession(const std::string& session_id);

  Scheduler& scheduler_;
  const std::string public_url_;
  const ConnectionAcceptor accept_connection_;
  // The ID is random, and is the credential for ending the session: the join token may have expired by then.
  std::map<std::string, Session*> sessions_;
};

}  // namespace ronde
