#pragma once

#include <deque>

#include "server/transport_threads/media_thread.h"

namespace ronde {

// Runs the peer connections of one port on several threads. Each thread has a socket on that port, and
// the kernel assigns each client address to one of them (SO_REUSEPORT). The threads exchange only whole
// frames and events with the main thread, which keeps all call state.
class ThreadedTransport final : public WebRtcTransport {
 public:
  // `main_loop` must not run once the transport is destroyed. Fails if one of `addresses` is in use.
  // The threads share `burst_rate` equally; see SendQueue::LimitBursts.
  static Result<std::unique_ptr<ThreadedTransport>> Start(EventLoop& main_loop, Counters& counters,
                                                          const MediaAddresses& addresses, int thread_count,
                                                          std::optional<DataRate> burst_rate = {});
  ~ThreadedTransport() override;

  std::unique_ptr<MediaConnection> CreateConnection(AnsweredOffer offer,
                                                    PeerConnectionCallbacks callbacks) override;
  // The threads also serve SIP rooms.
  std::vector<RtpLoop*> ListRtpLoops();
  std::vector<const EventLoop*> ListEventLoops() const;

 private:
  ThreadedTransport(EventLoop& main_loop, std::vector<SocketAddress> announced_addresses)
      : WebRtcTransport(main_loop, std::move(announced_addresses)),
        main_loop_(main_loop),
        affinity_timer_(main_loop, [this] { PartitionCores(); }) {}

  // Divides the main thread's cores among the media threads.
  void PartitionCores();

  EventLoop& main_loop_;
  ConnectionDirectory directory_;
  LoopDriver::Totals driver_totals_;
  std::deque<MediaThread> threads_;
  cpu_set_t partitioned_cores_{};
  Timer affinity_timer_;
};

}  // namespace ronde
