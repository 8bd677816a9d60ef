#pragma once

#include <vector>

#include "cluster/messenger.h"
#include "io/metadata_store.h"

namespace ronde {

// The process on a control host. It answers heartbeats, distributes the nodes' loads, and together with a
// majority of the monitors revokes silent nodes. See docs/membership.md.
class Monitor {
 public:
  struct Config {
    SocketAddress address;                         // Of the messenger's socket.
    std::vector<SocketAddress> monitor_addresses;  // Of all monitors, `address` included.
  };

  Monitor(Config config, Scheduler& scheduler, Messenger& messenger, MetadataStore& metadata_store,
          Counters& counters);
  ~Monitor();
};

}  // namespace ronde
