#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "io/timer.h"
#include "rtp/outgoing_frame.h"

namespace ronde {

class PeerConnection;

// Collects the frames that one iteration of an event loop sends, and then sends them by connection. A
// connection's frames can then share a GSO message, and the cache misses of several connections overlap. See
// journal/packet_cost.md. The connections' `on_frame_sent` must not call it.
class SendQueue {
 public:
  explicit SendQueue(Scheduler& scheduler) : timer_(scheduler, [this] { SendFrames(); }) {}

  void AddFrame(PeerConnection& connection, OutgoingFrame frame);
  // Drops the connection's frames.
  void RemoveConnection(const PeerConnection& connection);

 private:
  struct Entry {
    PeerConnection* connection = nullptr;  // Null once removed.
    std::vector<OutgoingFrame> frames;
  };

  void SendFrames();

  // In the order of their first frames. The entries from `entry_count_` on are kept for their capacity.
  std::vector<Entry> entries_;
  size_t entry_count_ = 0;
  boost::unordered_flat_map<const PeerConnection*, size_t> entry_indexes_;
  Timer timer_;
};

}  // namespace ronde
