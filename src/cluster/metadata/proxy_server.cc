#include "cluster/metadata/proxy_server.h"

#include "base/crypto/secure_random.h"

namespace ronde {

template <typename Request>
Registration ProxyServer::ForwardRequests(
    std::function<void(Request, Messenger::ResponseCallback<Request>)> handle_on_proxy_thread) {
  using Responder = Messenger::ResponseCallback<Request>;
  return messenger_.RegisterRequestHandler<Request>(
      [this, handle = std::move(handle_on_proxy_thread)](const MessageSender&, Request request,
                                                         Responder responder) {
        Responder post_response = [this, responder = std::move(responder)](auto response) {
          executors_.messenger(
              [responder, response = std::move(response)]() mutable { responder(std::move(response)); });
        };
        executors_.proxy(
            [handle, request = std::move(request), post_response = std::move(post_response)]() mutable {
              handle(std::move(request), std::move(post_response));
            });
      });
}

ProxyServer::ProxyServer(Messenger& messenger, MetadataProxy& proxy, Executors executors)
    : messenger_(messenger),
      proxy_(proxy),
      executors_(std::move(executors)),
      // The top bit fixes the encoded size, on which a simulation depends.
      process_id_(GenerateSecureInteger() | uint64_t{1} << 63),
      probe_handler_(messenger.RegisterHandler<ProxyProbe>(
          [this](const MessageSender& sender, const ProxyProbe&) { HandleProbe(sender.address); })),
      transaction_handler_(ForwardRequests<ProxyTransactionRequest>(
          [&proxy, process_id = process_id_](ProxyTransactionRequest request, auto responder) {
            if (!request.transaction.writes.empty() && request.process_id != 0 &&
                request.process_id != process_id)
              return responder(Error{ErrorCode::kUnavailable, "the metadata proxy has restarted"});
            proxy.ExecuteTransaction(std::move(request.transaction), std::move(responder));
          })),
      watch_handler_(
          ForwardRequests<ProxyWatchRequest>(std::bind_front(&MetadataProxy::PollChanges, &proxy))) {}

// The proxy's thread answers, so that nodes leave a proxy that hangs.
void ProxyServer::HandleProbe(const SocketAddress& sender) {
  executors_.proxy([this, sender] {
    executors_.messenger([this, sender, status = ProxyStatus{proxy_.GetStatus().is_current, process_id_}] {
      messenger_.Send(sender, status);
    });
  });
}

}  // namespace ronde
