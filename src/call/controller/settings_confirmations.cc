#include "call/controller/settings_confirmations.h"

namespace ronde {
namespace {

// Below the timeout of the request that waits.
constexpr TimeDelta kConfirmationTimeout = 400ms;

}  // namespace

SettingsConfirmations::SettingsConfirmations(Scheduler& scheduler, EdgeLister list_outdated_edges)
    : scheduler_(scheduler),
      list_outdated_edges_(std::move(list_outdated_edges)),
      timer_(scheduler, [this] { CheckEdges(); }) {}

void SettingsConfirmations::WaitForEdges(Epoch version, Callback callback) {
  waiters_.push_back({version, scheduler_.GetNow() + kConfirmationTimeout, std::move(callback)});
  CheckEdges();
}

// An edge that confirms a version confirms the earlier ones, so the waiters finish in order.
void SettingsConfirmations::CheckEdges() {
  for (; !waiters_.empty(); waiters_.pop_front()) {
    const Waiter& waiter = waiters_.front();
    std::vector<NodeId> edges = list_outdated_edges_(waiter.version);
    if (!edges.empty() && scheduler_.GetNow() < waiter.deadline)
      return timer_.StartNoLaterThan(waiter.deadline);
    waiter.callback(std::move(edges));
  }
}

}  // namespace ronde
