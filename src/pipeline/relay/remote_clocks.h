#pragma once

#include <map>

#include "cluster/membership/message.h"

namespace ronde {

// Estimates the offset from the cluster clock of another cell's node to the local one, from the least delayed
// recent message of that node.
class RemoteClocks {
 public:
  // `apparent_delay` is a message's arrival time on the local clock, less its send time on the node's clock.
  // Returns what to add to a time of that node. It is zero unless the clocks certainly differ.
  TimeDelta AddMessage(NodeId node_id, TimeDelta apparent_delay, TimeDelta round_trip, Timestamp now);
  void RemoveSilentNodes(Timestamp now);

 private:
  struct Window {
    Timestamp start_time;
    TimeDelta min_delay;
    TimeDelta previous_min_delay;
  };

  std::map<NodeId, Window> windows_;
};

}  // namespace ronde
