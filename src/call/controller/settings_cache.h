#pragma once

#include <deque>
#include <map>
#include <vector>

#include "call/controller/controller_context.h"
#include "call/protocol/call_settings.h"

namespace ronde {

// A call's controller and its two successors hold a copy of its settings.
inline constexpr size_t kSettingsCopyCount = 3;

// The response means that the receiver's SettingsCache has the settings.
struct SettingsCopy {
  static constexpr MessageType kType{"call.settings_copy", Lane::kControl};
  using Response = std::monostate;

  CallId call_id;
  CallSettings settings;

  RONDE_SERIALIZE(call_id, settings)
};

// A sweep has ended, and the receiver has acknowledged each copy that it was sent.
struct SettingsSweepNotice {
  static constexpr MessageType kType{"call.settings_sweep", Lane::kControl};
  static constexpr TimeDelta kTimeout = 1s;
  using Response = std::monostate;

  TimeDelta sweep_duration{};

  RONDE_SERIALIZE(sweep_duration)
};

// This node's copies of settings, for an outage of the metadata store. A change is confirmed only once all
// holders have it, and a sweep copies every earlier one. So a node that has been a holder of a call since the
// start of a sweep knows the call's settings, also if it has none. See journal/call_settings.md.
class SettingsCache {
 public:
  // `context` must outlive this object.
  explicit SettingsCache(const ControllerContext& context);

  // Keeps the newer version. Beyond the capacity, it drops the call that was added first.
  void AddSettings(const CallId& call_id, const CallSettings& settings);
  const CallSettings* FindSettings(const CallId& call_id) const;
  // True if `FindSettings` includes every confirmed change of the call.
  bool IsComplete(const CallId& call_id) const;

 private:
  void HandleViewChange();

  const ControllerContext& context_;
  std::map<CallId, CallSettings> settings_by_call_;
  std::deque<CallId> insertion_order_;
  // By a hash of the call ID. Empty until settings are dropped before their expiry.
  std::vector<bool> has_dropped_settings_;
  WallTime dropped_expiry_time_;

  std::vector<NodeId> schedulable_ids_;  // Sorted.
  // When each node last ceased to be schedulable.
  std::map<NodeId, Timestamp> departure_times_;
  // Since when this node has been schedulable.
  Timestamp start_time_ = Timestamp::max();
  Timestamp sweep_start_time_ = Timestamp::min();
  Registration membership_observer_;
  Registration sweep_handler_;
};

}  // namespace ronde
