#pragma once

#include "base/counters.h"
#include "base/io/metadata_store.h"
#include "base/io/scheduler.h"
#include "cluster/membership/membership.h"
#include "cluster/membership/messenger.h"

namespace ronde {

class AudioFeedRegistry;
class CallHistory;

// The services of one incarnation that controllers use. They outlive them.
struct ControllerContext {
  Scheduler& scheduler;
  Messenger& messenger;
  Membership& membership;
  Counters& counters;
  CallHistory* history = nullptr;            // Without it, no timeline is kept.
  MetadataStore* metadata_store = nullptr;   // ControllerService sets it for its controllers.
  AudioFeedRegistry* audio_feeds = nullptr;  // Likewise.
  std::function<bool()> is_store_reachable = [] { return true; };
  // Since when this node has run and has reached the control hosts. Before, no failed controller was
  // replaced.
  Timestamp availability_time = scheduler.GetNow();
};

}  // namespace ronde
