#pragma once

#include "gateway/sip/room_network.h"

namespace ronde {

// The main loop itself, for a node without media threads. Each task runs at once.
class InlineRtpLoop final : public RtpLoop {
 public:
  InlineRtpLoop(Scheduler& scheduler, Counters& counters, const RoomNetwork& network)
      : scheduler_(scheduler), counters_(counters), network_(network) {}

  Result<SocketOpener> BindSocket(const SocketAddress& address) override {
    Result<std::unique_ptr<DatagramSocket>> socket = network_.bind_rtp_port(address.port);
    if (!socket) return socket.GetError();
    return SocketOpener([holder = std::make_shared<std::unique_ptr<DatagramSocket>>(*std::move(socket))] {
      return std::move(*holder);
    });
  }
  void PostTask(std::function<void()> task) override { task(); }
  bool PostSendTask(size_t /*payload_size*/, std::function<void()> task) override {
    task();
    return true;
  }

  Scheduler& GetScheduler() override { return scheduler_; }
  Counters& GetCounters() override { return counters_; }
  void PostReply(std::function<void()> task) override { task(); }
  bool IsMainLoopCongested() const override { return false; }

 private:
  Scheduler& scheduler_;
  Counters& counters_;
  const RoomNetwork& network_;
};

}  // namespace ronde
