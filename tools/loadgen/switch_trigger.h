#pragma once

#include <functional>
#include <optional>

#include "base/io/timer.h"

namespace ronde::tools {

// Decides when a silent node is left for the standby, as web/sdk/src/switch_trigger.ts does: when the standby has
// answered a ping that followed an unanswered one to the node.
class SwitchTrigger {
 public:
  struct Callbacks {
    std::function<void()> ping_node;
    std::function<void()> ping_standby;
    // Whether the client sends or receives anything that a failure would interrupt.
    std::function<bool()> has_video;
    std::function<TimeDelta()> get_round_trip;
    // Is read only before a switch, since it is costly in a browser.
    std::function<Timestamp()> get_last_packet_time;
    // May destroy this object.
    std::function<void()> on_switch;
  };

  SwitchTrigger(Scheduler& scheduler, Callbacks callbacks);

  void RecordFrame(Timestamp time) { frame_time_ = time; }
  void RecordMessage() { message_time_ = scheduler_.GetNow(); }
  void RecordStandbyPong();

 private:
  struct Suspicion {
    Timestamp ping_time;
    Timestamp standby_ping_time;  // May lie in the future.
    bool has_pinged_standby = false;
    int pong_count = 0;
    bool is_confirmed = false;
  };

  void CheckSilence();

  Scheduler& scheduler_;
  const Callbacks callbacks_;
  Timestamp frame_time_ = scheduler_.GetNow();
  Timestamp message_time_ = scheduler_.GetNow();
  std::optional<Suspicion> suspicion_;
  int pending_pong_count_ = 0;  // Of the standby.
  Timer timer_{scheduler_, [this] { CheckSilence(); }};
};

}  // namespace ronde::tools
