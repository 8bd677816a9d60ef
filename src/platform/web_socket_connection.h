#pragma once

#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>
#include <functional>
#include <memory>

#include "base/io/http.h"
#include "platform/event_loop.h"
#include "platform/network_stream.h"
#include "platform/tls_client.h"

namespace ronde {

// Runs on the loop's thread, once.
using WebSocketCallback = std::function<void(Result<std::unique_ptr<WebSocket>>)>;

// Answers the handshake `request` that was read from `stream`. Called on the loop's network thread.
void AcceptWebSocket(EventLoop& loop, NetworkStream stream,
                     const boost::beast::http::request<boost::beast::http::string_body>& request,
                     WebSocketCallback callback);

// Called on the loop's thread. Without `tls`, the connection is not encrypted.
void ConnectWebSocket(EventLoop& loop, const SocketAddress& server, std::string target, TimeDelta timeout,
                      WebSocketCallback callback, std::optional<TlsClient> tls = {});

}  // namespace ronde
