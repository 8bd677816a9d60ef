#include "tools/checker/demand.h"

#include <algorithm>

#include "tools/checker/thresholds.h"

namespace ronde::tools {
namespace {

struct ViewEntry {
  std::optional<PlannedSource> source;
  int height = 0;
  int frame_rate = 30;
};

int GetGridHeight(size_t camera_count) {
  if (camera_count == 1) return 720;
  return camera_count <= 4 ? 360 : 180;
}

// Computes one viewer's view in one state of the call.
class ViewBuilder {
 public:
  ViewBuilder(const CallRecord& call, const CallState& state, ClientIndex viewer_index,
              std::span<const SlotRecord> slots)
      : call_(call), state_(state), viewer_index_(viewer_index), slots_(slots) {}

  std::vector<ViewEntry> BuildView() && {
    const ClientKind kind = call_.plan.clients[viewer_index_].kind;
    const size_t camera_count = state_.cameras.size() - (state_.HasCamera(viewer_index_) ? 1 : 0);
    const bool shows_screen = state_.screen && state_.screen != viewer_index_;
    if (kind == ClientKind::kRoom) {
      if (!state_.cameras.empty() || state_.screen) view_.push_back({PlannedSource{}, kCompositeHeight});
    } else if (camera_count == 0 && !shows_screen) {
      return {};
    } else if (kind == ClientKind::kPhone) {
      view_.push_back({FindMainView(), 180, 15});
    } else if (state_.screen || call_.plan.GetGroup(call_.call).view == CompositeLayout::kSpeaker) {
      view_.push_back({FindMainView(), shows_screen ? 1080 : 720});
      AddCameras(camera_count - (shows_screen ? 0 : 1), kMaxThumbnails, 180);
    } else {
      AddCameras(camera_count, kMaxGridCameras, GetGridHeight(camera_count));
    }
    return std::move(view_);
  }

 private:
  bool IsCandidate(std::optional<PlannedSource> source) const {
    return source && source->kind == SourceKind::kCamera && source->client_index != viewer_index_ &&
           state_.HasCamera(source->client_index) &&
           std::ranges::count(view_, source, &ViewEntry::source) == 0;
  }

  std::optional<PlannedSource> FindMainView() const {
    if (const std::optional<PlannedSource> source = state_.FindMainView(viewer_index_)) return source;
    for (const SlotRecord& slot : slots_) {
      const std::optional<PlannedSource> source = call_.ResolveSource(slot.source);
      if ((slot.is_main || slots_.size() == 1) && IsCandidate(source)) return source;
    }
    return std::nullopt;
  }

  void AddCameras(size_t candidate_count, size_t max_count, int height) {
    const size_t view_size = view_.size() + std::min(candidate_count, max_count);
    const auto add_camera = [&](std::optional<PlannedSource> source) {
      if (view_.size() < view_size && IsCandidate(source)) view_.push_back({source, height});
    };
    const bool is_main_unknown = !view_.empty() && !view_.front().source;
    if (candidate_count > max_count || is_main_unknown) {
      // After a speaker change, the previous main view is a thumbnail only if the next message says so.
      for (const SlotRecord& slot : slots_) {
        if (!slot.is_main || view_size == kMaxGridCameras) add_camera(call_.ResolveSource(slot.source));
      }
    } else {
      for (const ClientIndex index : state_.cameras) add_camera(PlannedSource{index, SourceKind::kCamera});
    }
    view_.resize(view_size, {std::nullopt, height});
  }

  const CallRecord& call_;
  const CallState& state_;
  const ClientIndex viewer_index_;
  const std::span<const SlotRecord> slots_;
  std::vector<ViewEntry> view_;
};

// Returns the state in which none of the pending moderation requests has taken effect.
CallState UndoPendingModerations(const CallRecord& call, CallState state) {
  for (const auto& [index, event] : state.pending_moderations) {
    const CallState& earlier_state = *FindCallState(call.states, event->time - 1us);
    if (earlier_state.screen == index) state.screen = index;
    if (earlier_state.HasCamera(index) && !state.HasCamera(index))
      state.cameras.insert(std::ranges::lower_bound(state.cameras, index), index);
  }
  return state;
}

// While moderation requests are pending, the view has what is due both with and without their effect.
std::vector<ViewEntry> BuildDemandedView(const CallRecord& call, const CallState& state,
                                         ClientIndex viewer_index, std::span<const SlotRecord> slots) {
  std::vector<ViewEntry> view = ViewBuilder(call, state, viewer_index, slots).BuildView();
  if (state.pending_moderations.empty()) return view;
  std::vector<ViewEntry> other_view =
      ViewBuilder(call, UndoPendingModerations(call, state), viewer_index, slots).BuildView();
  std::vector<ViewEntry> common_view;
  for (ViewEntry entry : view) {
    const auto other = std::ranges::find(other_view, entry.source, &ViewEntry::source);
    if (other == other_view.end()) continue;
    entry.height = std::min(entry.height, other->height);
    common_view.push_back(entry);
    other_view.erase(other);
  }
  return common_view;
}

// Turns a sequence of views into subscriptions.
class SubscriptionBuilder {
 public:
  explicit SubscriptionBuilder(const CallRecord& call) : call_(call) {}

  void SetView(RunTime time, std::vector<ViewEntry> view) {
    std::vector<DemandedSubscription> previous = std::exchange(open_, {});
    for (DemandedSubscription& subscription : previous) subscription.periods.back().end = time;
    std::erase_if(view, [&](const ViewEntry& entry) { return ContinueSubscription(time, entry, previous); });
    for (const ViewEntry& entry : view) {
      open_.push_back({entry.source, {CreatePeriod(TakeStartTime(time, entry, previous), entry)}});
    }
    for (DemandedSubscription& subscription : previous) {
      if (subscription.GetStart() < time) closed_.push_back(std::move(subscription));
    }
  }

  std::vector<DemandedSubscription> FinishSubscriptions(RunTime time) && {
    SetView(time, {});
    std::ranges::stable_sort(closed_, {}, &DemandedSubscription::GetStart);
    return std::move(closed_);
  }

 private:
  DemandPeriod CreatePeriod(RunTime start, const ViewEntry& entry) const {
    DemandPeriod period{start, start, entry.height, entry.height, entry.frame_rate};
    if (entry.source) {
      const VideoFormat& largest_layer = GetSourceLayers(call_.plan, *entry.source).back();
      period.height = std::min<int>(period.height, largest_layer.height);
      period.frame_rate = std::min<int>(period.frame_rate, largest_layer.frame_rate);
    }
    return period;
  }

  bool ContinueSubscription(RunTime time, const ViewEntry& entry,
                            std::vector<DemandedSubscription>& previous) {
    const auto match = std::ranges::find_if(previous, [&](const DemandedSubscription& subscription) {
      return subscription.source == entry.source &&
             (entry.source || subscription.periods.back().requested_height == entry.height);
    });
    if (match == previous.end()) return false;
    if (match->periods.back().requested_height != entry.height)
      match->periods.push_back(CreatePeriod(time, entry));
    open_.push_back(std::move(*match));
    previous.erase(match);
    return true;
  }

  // A source that the cluster chose for an unfilled position was due when that position appeared, so a late
  // `slots` message does not extend the startup allowance.
  RunTime TakeStartTime(RunTime time, const ViewEntry& entry,
                        std::vector<DemandedSubscription>& previous) const {
    if (!entry.source || entry.source->kind != SourceKind::kCamera) return time;
    const auto unfilled = std::ranges::find_if(previous, [&](const DemandedSubscription& subscription) {
      return !subscription.source && subscription.periods.back().requested_height == entry.height &&
             FindCallState(call_.states, subscription.GetStart())->HasCamera(entry.source->client_index);
    });
    if (unfilled == previous.end()) return time;
    const RunTime start_time = unfilled->GetStart();
    previous.erase(unfilled);
    return start_time;
  }

  const CallRecord& call_;
  std::vector<DemandedSubscription> open_;
  std::vector<DemandedSubscription> closed_;
};

}  // namespace

RunTime GetFirstAttemptTime(const RunHistory& history, ClientIndex client_index) {
  const std::vector<ConnectionRecord>& connections = history.clients[client_index].connections;
  const PlannedClient& planned = history.plan.clients[client_index];
  if (connections.empty()) return planned.join_time;
  RunTime time = connections.front().attempt_time;
  for (auto connection = connections.begin(); connection != connections.end() && !connection->joined_time;
       ++connection) {
    if (connection->is_refused_for_load)
      time = connection + 1 == connections.end() ? planned.leave_time : (connection + 1)->attempt_time;
  }
  return time;
}

std::vector<DemandedSubscription> DeriveDemand(const CallRecord& call, ClientIndex viewer_index) {
  const std::vector<SlotsMessageRecord>& messages = call.history.clients[viewer_index].slots_messages;
  const RunTime leave_time = call.plan.clients[viewer_index].leave_time;
  SubscriptionBuilder builder(call);
  for (RunTime time = GetFirstAttemptTime(call.history, viewer_index); time < leave_time;) {
    const auto state = FindCallState(call.states, time);
    const auto next_message = std::ranges::upper_bound(messages, time, {}, &SlotsMessageRecord::time);
    std::span<const SlotRecord> slots;
    if (next_message != messages.begin()) slots = std::prev(next_message)->slots;
    builder.SetView(time, BuildDemandedView(call, *state, viewer_index, slots));
    time = std::min(std::next(state) == call.states.end() ? leave_time : std::next(state)->time,
                    next_message == messages.end() ? leave_time : next_message->time);
  }
  return std::move(builder).FinishSubscriptions(leave_time);
}

}  // namespace ronde::tools
