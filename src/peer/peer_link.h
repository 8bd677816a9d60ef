#pragma once

#include <array>

#include "io/datagram_socket.h"
#include "io/timer.h"
#include "peer/lane_receiver.h"
#include "peer/lane_sender.h"
#include "peer/peer_session.h"

namespace ronde {

// What the links of one transport share.
struct PeerContext {
  Scheduler& scheduler;
  DatagramSocket& socket;
  const Bytes cluster_key;
  PeerCounters counters;
  Bytes payload_buffer;
};

// The session and the lanes to one remote address. It sends from a task that runs after the current batch
// of input, so all messages of one event loop iteration share datagrams and one GSO message.
class PeerLink {
 public:
  static constexpr size_t kMaxPacketSize = 1400;

  PeerLink(PeerContext& context, const SocketAddress& address);

  // Returns false if the lane's queue is full.
  bool EnqueueMessage(Lane lane, std::shared_ptr<const Bytes> message);
  // Appends the completed messages to `output`. Returns false if the packet is not authentic.
  bool HandlePacket(MutableByteView packet, std::vector<ReceivedMessage>& output);

  Timestamp GetLastActivityTime() const { return last_activity_time_; }

 private:
  struct UnreliableMessage {
    std::shared_ptr<const Bytes> bytes;
    Timestamp expiry_time;
  };

  bool HandleRecords(ByteView payload, std::vector<ReceivedMessage>& output);
  void Flush();
  void SendPayloads(ByteView payloads, size_t payload_size);
  void ScheduleFlush();

  PeerContext& context_;
  const SocketAddress address_;
  PeerSession session_;
  std::array<LaneSender, kReliableLaneCount> senders_;
  std::array<LaneReceiver, kReliableLaneCount> receivers_;
  std::vector<UnreliableMessage> unreliable_messages_;
  Timestamp handshake_time_ = Timestamp::min();
  TimeDelta handshake_interval_;
  Timestamp last_activity_time_;
  Timer flush_timer_;
};

}  // namespace ronde
