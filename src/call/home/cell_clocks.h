#pragma once

#include "base/clock_offset.h"
#include "call/home/home_context.h"

namespace ronde {

// One node's measurements of the other cells' cluster clocks. It also answers their probes.
class CellClocks {
 public:
  // `context` must outlive this object.
  explicit CellClocks(const HomeContext& context);

  // Asks a node of that cell, unless the last probe is recent.
  void RefreshOffset(CellId cell_id);
  // Has no value before the first answer. The offset is zero while the round trips could explain it.
  std::optional<ClockOffset> FindOffset(CellId cell_id) const;

 private:
  struct Clock {
    std::optional<ClockOffset> offset;
    Timestamp next_probe_time = Timestamp::min();
  };

  Scheduler& scheduler_;
  RemoteCells& cells_;
  std::map<CellId, Clock> clocks_;
  Registration probe_handler_;
  CallbackGuard guard_;
};

}  // namespace ronde
