#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "base/io/client_network.h"
#include "base/io/timer.h"
#include "base/lifetime.h"
#include "tools/loadgen/link_model.h"

namespace ronde::tools {

// A WebSocket client behind an emulated access link. Messages take the link's delay in each direction and,
// as with TCP, are held while the link is down. They do not count against its rate. Destruction closes the
// connection and discards the messages that are still on the link. A callback may destroy this object.
class EmulatedWebSocket : public WebSocket {
 public:
  struct ConnectCallbacks {
    std::function<void()> on_open;
    std::function<void()> on_close;  // Also if the connection attempt failed. `SetCallbacks` replaces it.
  };

  // Starts to connect, which takes two round trips. `link` must outlive this object.
  EmulatedWebSocket(Scheduler& scheduler, ClientNetwork& network, const AccessLink& link,
                    const SocketAddress& server, std::string target, ConnectCallbacks callbacks);

  void SetCallbacks(Callbacks callbacks) override { callbacks_ = std::move(callbacks); }
  // Must be called after `on_open`.
  void SendMessage(std::string message) override;

 private:
  // Runs actions in order, each after the link's delay and only while the link is up.
  class DelayLine {
   public:
    DelayLine(Scheduler& scheduler, const LinkModel& link);
    void AddAction(std::function<void()> action, TimeDelta extra_delay = {});

   private:
    void RunNextAction();

    Scheduler& scheduler_;
    const LinkModel& link_;
    std::list<std::pair<Timestamp, std::function<void()>>> actions_;
    Timer timer_;
  };

  void HandleConnectResult(Result<std::unique_ptr<WebSocket>> result);
  void ReportClose();

  const std::function<void()> on_open_;
  Callbacks callbacks_;
  std::unique_ptr<WebSocket> web_socket_;
  DelayLine outgoing_;
  DelayLine incoming_;
  CallbackGuard guard_;
};

}  // namespace ronde::tools
