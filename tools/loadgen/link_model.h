#pragma once

#include <boost/container/deque.hpp>
#include <optional>

#include "base/io/scheduler.h"
#include "base/units.h"

namespace ronde::tools {

struct AccessLinkConditions {
  DataRate rate;  // Counts IP bytes. Must be positive.
  TimeDelta delay{};
  TimeDelta jitter{};  // A uniform extra delay of up to this much, which keeps the packet order.
  double loss_share = 0;
  double reorder_share = 0;
  bool is_down = false;
  // Replace the defaults of LinkModel.
  std::optional<int64_t> bucket_size;
  std::optional<int64_t> queue_size;
};

// One direction of a client's access link: a token bucket with a drop-tail queue, then a delay line.
class LinkModel {
 public:
  // One full packet, so that a burst leaves at the link's rate and a receiver can measure that rate.
  static constexpr int64_t kBucketSize = 1'280;
  // The queue holds the larger of these two.
  static constexpr TimeDelta kQueueDuration = 250ms;
  static constexpr int64_t kMinQueueSize = 12'000;
  // A reordered packet is held this much longer, so that later packets pass it.
  static constexpr TimeDelta kReorderDelay = 10ms;

  // `scheduler` provides the randomness.
  LinkModel(Scheduler& scheduler, const AccessLinkConditions& conditions)
      : scheduler_(scheduler), conditions_(conditions) {}

  // Packets that were already accepted keep their delivery times.
  void SetConditions(const AccessLinkConditions& conditions) { conditions_ = conditions; }
  const AccessLinkConditions& GetConditions() const { return conditions_; }

  // Returns when a packet that enters at `entry_time` is delivered, or nothing if it is lost.
  std::optional<Timestamp> AdmitPacket(Timestamp entry_time, int64_t ip_size);

 private:
  struct QueuedPacket {
    Timestamp departure_time;
    int64_t ip_size = 0;
  };

  Scheduler& scheduler_;
  AccessLinkConditions conditions_;
  boost::container::deque<QueuedPacket> queue_;  // Unlike std::deque, it allocates on first use.
  int64_t queued_byte_count_ = 0;
  Timestamp empty_bucket_time_;  // When the admitted packets will have used the last token.
  Timestamp last_delivery_time_;
};

// Both directions of a client's access link. All of the client's connections share it.
struct AccessLink {
  // Clients pace at 80% of their uplink's rate.
  DataRate GetPacingRate() const { return uplink.GetConditions().rate * 0.8; }

  LinkModel uplink;
  LinkModel downlink;
};

}  // namespace ronde::tools
