#include "call/home/cell_clocks.h"

namespace ronde {
namespace {

struct ClockProbe {
  static constexpr MessageType kType{"home.clock_probe", PriorityChannel::kControl};
  using Response = WallTime;
};

// Also the timeout of a probe.
constexpr TimeDelta kProbeInterval = 1s;
// Two nodes' readings of one cell's clock differ by less.
constexpr TimeDelta kTolerance = 50ms;

}  // namespace

CellClocks::CellClocks(const HomeContext& context)
    : scheduler_(context.scheduler),
      cells_(context.cells),
      probe_handler_(context.messenger.RegisterRequestHandler<ClockProbe>(
          [this](const MessageSender&, const ClockProbe&, const auto& responder) {
            responder(scheduler_.GetWallTime());
          })) {}

void CellClocks::RefreshOffset(CellId cell_id) {
  Clock& clock = clocks_[cell_id];
  const Timestamp send_time = scheduler_.GetNow();
  if (send_time < clock.next_probe_time) return;
  clock.next_probe_time = send_time + kProbeInterval;
  cells_.CallCell(cell_id, ClockProbe(), kProbeInterval,
                  guard_.Bind([this, &clock, send_time](const Result<WallTime>& remote_time) {
                    if (!remote_time) return;
                    const TimeDelta uncertainty = (scheduler_.GetNow() - send_time) / 2;
                    const WallTime local_time = scheduler_.GetWallTime() - uncertainty;
                    // A sample only bounds the offset, so a slow one changes no correct value.
                    clock.offset = clock.offset.value_or(ClockOffset());
                    const TimeDelta error = clock.offset->ToLocalTime(*remote_time) - local_time;
                    if (std::chrono::abs(error) > uncertainty + kTolerance)
                      clock.offset = ClockOffset(*remote_time, local_time);
                  }));
}

std::optional<ClockOffset> CellClocks::FindOffset(CellId cell_id) const {
  const auto clock = clocks_.find(cell_id);
  return clock != clocks_.end() ? clock->second.offset : std::nullopt;
}

}  // namespace ronde
