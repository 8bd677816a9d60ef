#pragma once

#include "base/io/rtp_loop.h"
#include "base/io/timer.h"
#include "platform/media_socket.h"
#include "rtc/webrtc/connection_table.h"
#include "server/transport_threads/batch_channel.h"
#include "server/transport_threads/connection_link.h"
#include "server/transport_threads/loop_driver.h"

namespace ronde {

// An event loop that runs ICE, DTLS, SRTP and RTP for the clients whose datagrams reach its socket, and the
// thread that runs the loop when the main thread has no time for it (see LoopDriver). "On the media thread"
// means in that loop. The public methods are called on the main thread.
class MediaThread final : public RtpLoop {
 public:
  // The referenced objects outlive the thread.
  struct Environment {
    EventLoop& main_loop;
    Counters& main_counters;
    const DtlsContext& dtls_context;
    ConnectionDirectory& directory;
    std::shared_ptr<BurstLimiter> burst_limiter;  // See SendQueue::LimitBursts.
    const std::atomic<TimeDelta>& batch_delay;    // See SendQueue::FollowBatchDelay.
    LoopDriver::Totals& driver_totals;
  };

  // The threads must start in the order of `index`.
  MediaThread(const Environment& environment, int index);
  ~MediaThread() override;

  // Binds `addresses`, which the other media threads share.
  Status Start(const MediaAddresses& addresses);
  // Threads pass datagrams to each other, so all must be stopped before any is destroyed.
  void Stop();

  // Valid between `Start` and `Stop`.
  LoopDriver& GetDriver() { return *driver_; }
  // Passes `ConnectionDirectory::steered_addresses` to the kernel, for all threads.
  void UpdateSteering();

  // Returns false, and drops the frame, if the thread is congested.
  bool SendFrame(PeerConnection& connection, OutgoingFrame frame);
  void PostTask(std::function<void()> task) override { to_thread_.PostTask(std::move(task)); }
  void DestroyConnection(std::shared_ptr<ConnectionLink> link);

  Result<SocketOpener> BindSocket(const SocketAddress& address) override;
  bool PostSendTask(size_t payload_size, std::function<void()> task) override;
  Scheduler& GetScheduler() override { return loop_; }
  const EventLoop& GetLoop() const { return loop_; }
  Counters& GetCounters() override { return counters_; }
  void PostReply(std::function<void()> task) override { to_main_.PostTask(std::move(task)); }
  bool IsMainLoopCongested() const override { return to_main_.IsCongested(); }

 private:
  // Counts the frame as dropped, or its cost as queued.
  bool AdmitFrame(size_t payload_size);
  void CheckProgress();

  // These run on the media thread.
  void RouteDatagram(const SocketAddress& source, MutableByteView datagram, Timestamp arrival_time);
  void PostFromOtherThread(std::function<void()> task);
  void TransferTcpConnection(MediaThread& owner);
  PeerConnectionCallbacks CreateCallbacks(ConnectionLink& link);
  void UpdateDirectory(const SocketAddress& address, bool is_routed);
  void ReleaseAddress(const SocketAddress& address);

  const Environment environment_;
  const int index_;
  EventLoop loop_;
  Counters counters_;
  std::unique_ptr<MediaSocket> socket_;
  std::optional<ConnectionTable> table_;
  BatchChannel<ReceiveFrameTask> to_main_;
  // Datagrams that other threads have posted to this one.
  std::atomic<size_t> forwarded_datagram_count_ = 0;

  alignas(64) BatchChannel<SendFrameTask> to_thread_;
  bool is_check_pending_ = false;
  int64_t checked_progress_count_ = 0;
  int stalled_check_count_ = 0;
  Timer progress_timer_;
  CallbackGuard guard_;
  std::optional<LoopDriver> driver_;
};

}  // namespace ronde
