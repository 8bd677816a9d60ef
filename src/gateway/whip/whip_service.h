#pragma once

#include <map>

#include "gateway/api/http_router.h"

namespace ronde {

// WHIP (RFC 9725) and WHEP. To the edge, each session is a signalling connection that sends only `join` and
// `leave`, so it has the same admission, limits and media path as any other client.
class WhipService {
 public:
  using ConnectionAcceptor = std::function<void(std::unique_ptr<WebSocket> web_socket)>;

  // The service must outlive the connections that it passes to `accept_connection`.
  WhipService(std::string public_url, ConnectionAcceptor accept_connection)
      : public_url_(std::move(public_url)), accept_connection_(std::move(accept_connection)) {}
  WhipService(const WhipService&) = delete;
  WhipService& operator=(const WhipService&) = delete;

  void AddRoutes(HttpRouter& router);

 private:
  class Session;
  using JoinMessageFactory = Result<std::string> (*)(const ApiRequest&);

  void AddEndpoint(HttpRouter& router, const std::string& path, JoinMessageFactory create_join_message);
  void StartSession(const std::string& path, const std::string& join_message, HttpResponder responder);
  HttpResponse EndSession(const std::string& session_id);

  const std::string public_url_;
  const ConnectionAcceptor accept_connection_;
  // The ID is random, and is the credential for ending the session: the join token may have expired by then.
  std::map<std::string, Session*> sessions_by_id_;
};

}  // namespace ronde
