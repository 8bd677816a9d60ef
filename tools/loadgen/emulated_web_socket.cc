#include "tools/loadgen/emulated_web_socket.h"

namespace ronde::tools {
namespace {

constexpr TimeDelta kConnectTimeout = 5s;
// How often a link that is down is tried again: TCP's minimum retransmission timeout on Linux.
constexpr TimeDelta kRetransmissionInterval = 200ms;

// Calls a copy, because the callback may destroy its owner.
template <typename Function, typename... Arguments>
void InvokeCopy(const Function& callback, const Arguments&... arguments) {
  Function{callback}(arguments...);
}

}  // namespace

EmulatedWebSocket::DelayLine::DelayLine(Scheduler& scheduler, const LinkModel& link)
    : scheduler_(scheduler), link_(link), timer_(scheduler, [this] { RunNextAction(); }) {}

void EmulatedWebSocket::DelayLine::AddAction(std::function<void()> action, TimeDelta extra_delay) {
  actions_.emplace_back(scheduler_.GetNow() + link_.GetConditions().delay + extra_delay, std::move(action));
  if (!timer_.IsRunning()) timer_.StartAt(actions_.front().first);
}

void EmulatedWebSocket::DelayLine::RunNextAction() {
  if (link_.GetConditions().is_down) return timer_.StartAfter(kRetransmissionInterval);
  const std::function<void()> action = std::move(actions_.front().second);
  actions_.pop_front();
  if (!actions_.empty()) timer_.StartAt(actions_.front().first);
  action();
}

EmulatedWebSocket::EmulatedWebSocket(Scheduler& scheduler, ClientNetwork& network, const AccessLink& link,
                                     const SocketAddress& server, std::string target,
                                     ConnectCallbacks callbacks)
    : on_open_(std::move(callbacks.on_open)),
      callbacks_{[](std::string_view) {}, std::move(callbacks.on_close)},
      outgoing_(scheduler, link.uplink),
      incoming_(scheduler, link.downlink) {
  const TimeDelta tcp_handshake_time =
      link.uplink.GetConditions().delay + link.downlink.GetConditions().delay;
  outgoing_.AddAction(
      [this, &network, server, target = std::move(target)] {
        network.ConnectWebSocket(server, target, kConnectTimeout,
                                 guard_.Bind([this](Result<std::unique_ptr<WebSocket>> result) {
                                   HandleConnectResult(std::move(result));
                                 }));
      },
      tcp_handshake_time);
}

void EmulatedWebSocket::SendMessage(std::string message) {
  outgoing_.AddAction(
      [this, message = std::move(message)]() mutable { web_socket_->SendMessage(std::move(message)); });
}

void EmulatedWebSocket::HandleConnectResult(Result<std::unique_ptr<WebSocket>> result) {
  if (!result) return ReportClose();
  web_socket_ = std::move(*result);
  web_socket_->SetCallbacks({
      .on_message =
          [this](std::string_view message) {
            incoming_.AddAction(
                [this, message = std::string(message)] { InvokeCopy(callbacks_.on_message, message); });
          },
      .on_close = [this] { ReportClose(); },
  });
  incoming_.AddAction([this] { InvokeCopy(on_open_); });
}

void EmulatedWebSocket::ReportClose() {
  incoming_.AddAction([this] { InvokeCopy(callbacks_.on_close); });
}

}  // namespace ronde::tools
