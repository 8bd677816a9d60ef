#pragma once

#include <deque>

#include "server/transport_threads/media_thread.h"
#include "server/transport_threads/thread_selector.h"

namespace ronde {

// Runs the peer connections of one port on several threads. Each thread has a socket on that port
// (SO_REUSEPORT), to which the kernel steers the datagrams of its connections. The threads exchange only
// whole frames and events with the main loop, which keeps all call state.
class ThreadedTransport final : public WebRtcTransport {
 public:
  // `main_loop` must not run once the transport is destroyed. Fails if one of `addresses` is in use.
  // The threads share `burst_rate`; see SendQueue::LimitBursts.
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
  ThreadedTransport(EventLoop& main_loop, std::vector<SocketAddress> announced_addresses, int thread_count)
      : WebRtcTransport(main_loop, std::move(announced_addresses)),
        main_loop_(main_loop),
        selector_(thread_count),
        busy_times_(thread_count),
        affinity_timer_(main_loop, [this] { PartitionCores(); }),
        tick_timer_(main_loop, [this] { RunTick(); }) {}

  // Divides the main thread's cores among the media threads.
  void PartitionCores();
  void RunTick();
  void ApplyThreadLoads();

  EventLoop& main_loop_;
  ConnectionDirectory directory_;
  LoopDriver::Totals driver_totals_;
  std::deque<MediaThread> threads_;
  ThreadSelector selector_;
  // Of each thread's loop, at `tick_time_`.
  std::vector<TimeDelta> busy_times_;
  Timestamp tick_time_ = main_loop_.GetNow();
  cpu_set_t partitioned_cores_{};
  Timer affinity_timer_;
  Timer tick_timer_;
};

}  // namespace ronde
