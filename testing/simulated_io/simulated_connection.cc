#include "testing/simulated_io/simulated_connection.h"

#include <deque>
#include <vector>

#include "testing/simulated_io/simulated_world.h"

namespace ronde::simulation {
namespace {

constexpr TimeDelta kRetransmissionTimeout = 200ms;
constexpr TimeDelta kHandshakeRetransmissionTimeout = 1s;
constexpr TimeDelta kMaxRetransmissionTimeout = 6400ms;
constexpr size_t kSegmentPayloadSize = 1448;

// Passes one direction of a connection through the packet rate limit of a host, in order. A dropped segment
// is repeated with TCP's back-off. Only that host's thread uses it.
class SegmentQueue : public std::enable_shared_from_this<SegmentQueue> {
 public:
  explicit SegmentQueue(SimulatedHost& host) : host_(host) {}

  // Returns null for a host without a limit.
  static std::shared_ptr<SegmentQueue> Create(SimulatedHost& host) {
    const HostResources* resources = host.GetResources();
    return resources && resources->HasPacketRateLimit() ? std::make_shared<SegmentQueue>(host) : nullptr;
  }

  void AddMessage(size_t size, bool is_handshake, std::function<void()> on_passed) {
    // Only a close can follow a handshake that has not passed, and it ends the repetitions.
    if (is_handshake_pending_) return messages_.clear();
    is_handshake_pending_ = is_handshake;
    // Its segments, and one acknowledgement.
    messages_.emplace_back(size / kSegmentPayloadSize + 2, std::move(on_passed));
    if (messages_.size() == 1)
      PassMessages(is_handshake ? kHandshakeRetransmissionTimeout : kRetransmissionTimeout);
  }

 private:
  void PassMessages(TimeDelta timeout) {
    EventQueue& event_queue = host_.GetShard().GetEventQueue();
    for (; !messages_.empty(); messages_.pop_front(), timeout = kRetransmissionTimeout) {
      const std::optional<TimeDelta> delay = host_.GetResources()->EnqueuePackets(messages_.front().first);
      if (!delay) {
        event_queue.ScheduleTask(host_.GetNow() + timeout, [self = shared_from_this(), timeout] {
          self->PassMessages(std::min(2 * timeout, kMaxRetransmissionTimeout));
        });
        return;
      }
      is_handshake_pending_ = false;
      last_pass_time_ = std::max(last_pass_time_, host_.GetNow() + *delay);
      event_queue.ScheduleTask(last_pass_time_, std::move(messages_.front().second));
    }
  }

  SimulatedHost& host_;
  std::deque<std::pair<size_t, std::function<void()>>> messages_;
  Timestamp last_pass_time_;
  bool is_handshake_pending_ = false;
};

}  // namespace

// One direction of a connection. It outlives the sender's end, as the kernel's send queue does.
class SimulatedConnection::Channel : public std::enable_shared_from_this<Channel> {
 public:
  Channel(SimulatedHost& source, SimulatedHost& destination)
      : source_(source),
        destination_(destination),
        source_queue_(SegmentQueue::Create(source)),
        destination_queue_(SegmentQueue::Create(destination)) {}

  struct Segment {
    std::function<void()> task;
    // The kernel handles it, even while the process is paused or after its crash.
    bool is_handshake = false;
    size_t size = 0;
    // Set before `task` runs, unless it is null.
    std::shared_ptr<Timestamp> arrival_time;
  };

  void Send(Segment segment) {
    if (!source_queue_) return TransmitSegment(std::move(segment));
    const size_t size = segment.size;
    source_queue_->AddMessage(size, /*is_handshake=*/false,
                              [self = shared_from_this(), segment = std::move(segment)]() mutable {
                                self->TransmitSegment(std::move(segment));
                              });
  }

  SimulatedHost& GetSource() { return source_; }
  SimulatedHost& GetDestination() { return destination_; }

 private:
  using Backlog = std::vector<Segment>;

  void TransmitSegment(Segment segment) {
    if (const std::shared_ptr<Backlog> backlog = backlog_.lock())
      return backlog->push_back(std::move(segment));
    if (UpdateArrivalTime(segment.size)) return DeliverSegment(std::move(segment));
    const auto backlog = std::make_shared<Backlog>();
    backlog->push_back(std::move(segment));
    ScheduleRetransmission(backlog);
  }

  // Returns false if the link is blocked.
  bool UpdateArrivalTime(size_t size = 0) {
    const std::optional<Timestamp> time =
        source_.GetWorld().GetNetwork().GenerateArrivalTime(source_, destination_, size);
    if (time) last_arrival_time_ = std::max(last_arrival_time_, *time);
    return time.has_value();
  }

  void DeliverSegment(Segment segment) {
    if (segment.arrival_time) *segment.arrival_time = last_arrival_time_;
    if (destination_queue_) {
      auto on_passed = [&host = destination_, segment]() mutable {
        if (segment.is_handshake) return segment.task();
        host.ScheduleTask(host.GetNow(), std::move(segment.task));
      };
      segment = {[queue = destination_queue_, size = segment.size, is_handshake = segment.is_handshake,
                  on_passed = std::move(on_passed)]() mutable {
                   queue->AddMessage(size, is_handshake, std::move(on_passed));
                 },
                 true};
    }
    if (!segment.is_handshake)
      return source_.SendTask(destination_, last_arrival_time_, std::move(segment.task));
    source_.GetWorld().SendTask(source_.GetShard(), destination_.GetShard(), last_arrival_time_,
                                std::move(segment.task));
  }

  void ScheduleRetransmission(const std::shared_ptr<Backlog>& backlog) {
    backlog_ = backlog;
    source_.GetShard().GetEventQueue().ScheduleTask(source_.GetNow() + kRetransmissionTimeout,
                                                    [self = shared_from_this(), backlog] {
                                                      if (!self->UpdateArrivalTime())
                                                        return self->ScheduleRetransmission(backlog);
                                                      self->backlog_.reset();
                                                      for (Segment& segment : *backlog)
                                                        self->DeliverSegment(std::move(segment));
                                                    });
  }

  SimulatedHost& source_;
  SimulatedHost& destination_;
  const std::shared_ptr<SegmentQueue> source_queue_;
  const std::shared_ptr<SegmentQueue> destination_queue_;
  std::weak_ptr<Backlog> backlog_;  // Set while the link is blocked.
  Timestamp last_arrival_time_;
};

// Each end is used, and destroyed once it is open, only by the thread that runs its host.
SimulatedConnection::Pointer SimulatedConnection::Connect(SimulatedHost& client, SimulatedHost& server,
                                                          std::function<void(const Pointer&)> on_accept) {
  auto client_end = std::make_shared<SimulatedConnection>();
  auto server_end = std::make_shared<SimulatedConnection>();
  client_end->Open(client, server, server_end);
  if (client.IsCrashed()) return client_end;
  auto accept = [&client, &server, server_end = std::move(server_end), peer = std::weak_ptr(client_end),
                 on_accept = std::move(on_accept)]() mutable {
    server_end->Open(server, client, peer);
    server.ScheduleTask(server.GetNow(), [server_end, on_accept = std::move(on_accept)] {
      if (server_end->channel_ != nullptr) on_accept(server_end);
    });
  };
  client_end->channel_->Send({std::move(accept), true});
  return client_end;
}

void SimulatedConnection::Send(size_t size, std::function<void(SimulatedConnection&)> on_arrival) {
  // A task that is dropped at once may own this object.
  const std::shared_ptr<Channel> channel = channel_;
  if (channel == nullptr) return;
  if (HostResources* resources = channel->GetSource().GetResources()) resources->SendStreamMessage(size);
  const auto time = std::make_shared<Timestamp>();
  auto deliver = [weak_peer = peer_, &host = channel->GetDestination(), time,
                  on_arrival = std::move(on_arrival)] {
    const Pointer peer = weak_peer.lock();
    if (peer == nullptr || peer->channel_ == nullptr) return;
    peer->message_age = host.GetNow() - *time;
    on_arrival(*peer);
  };
  channel->Send({[&host = channel->GetDestination(), size, deliver = std::move(deliver)]() mutable {
                   HostResources* resources = host.GetResources();
                   resources != nullptr ? resources->ReceiveStreamMessage(size, std::move(deliver))
                                        : deliver();
                 },
                 false, size, time});
}

void SimulatedConnection::Close() {
  Send(0, [](SimulatedConnection& peer) {
    peer.channel_ = nullptr;
    if (const std::function<void()> callback = peer.on_close) callback();
  });
  channel_ = nullptr;
}

void SimulatedConnection::Open(SimulatedHost& host, SimulatedHost& peer_host,
                               std::weak_ptr<SimulatedConnection> peer) {
  channel_ = std::make_shared<Channel>(host, peer_host);
  peer_ = std::move(peer);
  crash_observer_ = host.AddCrashObserver([this] { Close(); });
  if (host.IsCrashed()) Close();
}

}  // namespace ronde::simulation
