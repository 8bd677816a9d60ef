#include "tools/simulator/random_workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "testing/simulated_io/random_source.h"
#include "tools/simulator/random_host_script.h"
#include "tools/simulator/random_regions.h"
#include "tools/simulator/random_script.h"
#include "tools/workload/workload.h"

namespace ronde::tools {
namespace {

// Times are in milliseconds.
constexpr int kLastFaultTime = 9000;
constexpr int kMaxFaultDuration = 7000;
constexpr int kMaxScriptOnlyFaultDuration = 26'000;
// Long enough for a fence, and for the return of a cell that has lost its calls.
constexpr int kMaxDeploymentFaultDuration = 15'000;
// The time that a cell's calls have to move, and that the directory has for an election.
constexpr int kCellFenceDuration = 7000;
constexpr int kDirectoryElectionDuration = 4000;
// For the nodes to register and report their recordings after a restore.
constexpr int kRebuildDuration = 4000;
// Quality may take 5 s to return after a client's link recovers.
constexpr int kRecoveryDuration = 7000;
// A room that sends only receiver reports needs this much longer.
constexpr int kBasicRoomRecoveryDelay = 5000;
// The checker expects three copies of each segment 10 s after the last fault.
constexpr int kQuietDuration = 10'500;
// Who joins within 10 s of the time at which the cluster finds a call empty continues its meeting.
constexpr int kMeetingInterval = 14'000;
constexpr int kLaterMeetingDuration = 4000;
// Without a fault, a stop request and the leaves take less.
constexpr int kMinStopDuration = 200;
constexpr int kMinMeetingDuration = 2500;
// Saved segments are promised to survive two failed disks.
constexpr int kMaxLostDiskCount = 2;
constexpr int kMaxModeratedClientCount = 2;
constexpr double kScriptOnlyShare = 0.3;

// Each statement draws at most one value, since the order of evaluation of arguments is unspecified.
class WorkloadGenerator {
 public:
  WorkloadGenerator(uint64_t seed, RandomDeployment deployment) : seed_(seed), random_(seed) {
    if (deployment == RandomDeployment::kRegions) regions_.emplace(random_);
  }

  std::string GenerateText() {
    AddCluster();
    if (random_.GenerateBoolean(kScriptOnlyShare)) return GenerateScriptOnlyText();
    AddCalls();
    if (regions_) AddLocalCall();
    const bool is_staggered = random_.GenerateBoolean(0.6);
    AddFaults(is_staggered);
    if (has_ended_call_) AddFinalCall();
    int duration = random_.GenerateBoolean(0.15) ? AddRepeatedCall() : fault_end_time_ + kQuietDuration;
    if (random_.GenerateBoolean(0.2)) duration = std::max(duration, AddBackToBackMeetings());
    text_ += GenerateRandomScripts(random_, /*script_count=*/2, first_fault_time_, fault_end_time_, duration);
    AddHostScript();
    // A client's link fault freezes video at any time of its duration, also during another fault's recovery.
    return FormatWorkload(duration, /*has_overlapping_faults=*/is_staggered || has_link_fault_);
  }

 private:
  std::string FormatWorkload(int duration, bool has_overlapping_faults) const {
    return fmt::format(
        "name = \"random\"\nseed = {}\nduration_s = {}\nwarmup_s = 4\nrecovered_by_s = "
        "{}\noverlapping_faults = {}\n{}",
        seed_, ToFileSeconds(duration), ToFileSeconds(fault_end_time_ + kRecoveryDuration),
        has_overlapping_faults, text_);
  }

  // Without other calls a run is cheap, so its faults can outlast the timeouts of sessions and meetings. Many
  // of them are outages of etcd.
  std::string GenerateScriptOnlyText() {
    is_script_only_ = true;
    has_restore_ = !regions_ && random_.GenerateBoolean(0.3);
    std::vector<EventAction> actions(DrawInteger(1, 4));
    for (EventAction& action : actions) {
      action =
          DrawChoice({EventAction::kStopMetadata, EventAction::kKillMetadata, EventAction::kImpairMetadata});
      if (random_.GenerateBoolean(0.4)) continue;
      do {
        action = DrawAction();
      } while (IsClientAction(action));
    }
    int time = DrawInteger(1000, 8000);
    for (int count = DrawInteger(1, 6); count > 0; --count) {
      AddFault(actions[random_.GenerateBelow(actions.size())], time);
      time += DrawInteger(0, DrawChoice({0, 100, 1000, 3000, 8000}));
    }
    if (has_restore_) AddRestore();
    const int duration = fault_end_time_ + kQuietDuration;
    text_ += GenerateRandomScripts(random_, /*script_count=*/4, first_fault_time_, fault_end_time_, duration);
    AddHostScript();
    // The checker cannot follow the continuation of its recording in another cell.
    if (has_restore_ || regions_) return FormatWorkload(duration, /*has_overlapping_faults=*/true);
    text_ += GenerateRandomMeetingScript(random_);
    return FormatWorkload(std::max(duration, kMeetingScriptDurationMs), /*has_overlapping_faults=*/true);
  }

  // A restore ends every session, and reverts a host's changes.
  void AddHostScript() {
    if (!has_restore_ && random_.GenerateBoolean(0.5))
      text_ += GenerateRandomHostScript(random_, fault_end_time_ + 1000);
  }

  void AddRestore() {
    const int time = DrawInteger(2000, std::max(2000, fault_end_time_) + 4000);
    const int duration = DrawInteger(50, DrawChoice({1000, kMaxFaultDuration}));
    text_ += "\n[[events]]\naction = \"stop_metadata\"\n";
    AddKey("at_s", ToFileSeconds(time));
    AddKey("for_s", ToFileSeconds(duration));
    AddKey("backup_s", ToFileSeconds(DrawInteger(0, time)));
    first_fault_time_ = std::min(first_fault_time_, time);
    fault_end_time_ = std::max(fault_end_time_, time + duration) + kRebuildDuration;
  }

  static double ToFileSeconds(int milliseconds) { return milliseconds / 1000.0; }

  int DrawInteger(int min, int max) { return min + static_cast<int>(random_.GenerateBelow(max - min + 1)); }
  template <typename Value>
  Value DrawChoice(std::initializer_list<Value> choices) {
    return choices.begin()[random_.GenerateBelow(choices.size())];
  }
  template <typename Value>
  void AddKey(std::string_view key, const Value& value) {
    text_ += fmt::format("{} = {}\n", key, value);
  }
  void AddString(std::string_view key, std::string_view value) { AddKey(key, fmt::format("{:?}", value)); }

  void AddCluster() {
    text_ += "\n[cluster]\n";
    node_count_ = regions_ ? RandomRegions::kNodesPerCell : DrawChoice({5, 5, 6, 7});
    if (!regions_) AddKey("nodes", node_count_);
    AddKey("encoder_slots", DrawChoice({24, 24, 24, 1}));
    if (regions_) text_ += regions_->DrawTables();
  }

  // A call in one region, which most faults do not concern.
  void AddLocalCall() {
    text_ += "\n[[calls]]\nname = \"local\"\nmembers = { phone = 2 }\n";
    text_ += regions_->DrawGroupKeys(/*can_span_regions=*/false);
    AddKey("recorded_share", DrawChoice({0, 1}));
    AddKey("join_spread_s", DrawChoice({1, 10}));
  }

  void AddCalls() {
    text_ += "\n[[calls]]\nname = \"main\"\n";
    AddKey("members", DrawChoice({"{ browser = 1, phone = 1, room = 1 }", "{ phone = 2, room = 1 }",
                                  "{ phone = 1, room = 2 }", "{ browser = 2, phone = 1, room = 1 }",
                                  "{ browser = 1, phone = 2 }", "{ phone = 3, room = 1 }"}));
    if (random_.GenerateBoolean(0.15)) {
      AddKey("screen_share", 1);
      if (random_.GenerateBoolean(0.5)) AddKey("slide_change_s", DrawChoice({3, 30}));
    }
    const bool has_nack = random_.GenerateBoolean(0.7);
    const bool has_transport_feedback = random_.GenerateBoolean(0.7);
    AddKey("room_nack", has_nack);
    AddKey("room_transport_feedback", has_transport_feedback);
    has_basic_rooms_ = !has_nack || !has_transport_feedback;
    AddKey("recorded_share", DrawChoice({1, 1, 1, 1, 0}));
    AddString("view", DrawChoice({"grid", "speaker"}));
    AddKey("speaker_change_s", DrawChoice({4, 8, 30}));
    AddKey("join_spread_s", 1);
    AddKey("stop_recordings", random_.GenerateBoolean(0.7));
    if (regions_) text_ += regions_->DrawGroupKeys(/*can_span_regions=*/true);
    if (!random_.GenerateBoolean(0.3)) return;

    // Starts, and may end, during the faults.
    text_ += "\n[[calls]]\nname = \"late\"\n";
    AddKey("members", DrawChoice({"{ phone = 2 }", "{ phone = 1, room = 1 }"}));
    AddKey("recorded_share", DrawChoice({0, 1}));
    AddKey("stop_recordings", random_.GenerateBoolean(0.5));
    AddKey("start_s", "[1, 8]");
    AddKey("join_spread_s", 2);
    if (regions_) text_ += regions_->DrawGroupKeys(/*can_span_regions=*/true);
    if (random_.GenerateBoolean(0.5)) AddKey("length_s", "[6, 10]");
  }

  // A recorded call that ends during the faults, and a later meeting under its ID. Returns the run's
  // duration.
  int AddRepeatedCall() {
    text_ +=
        "\n[[calls]]\nname = \"first\"\nmembers = { phone = 2 }\nrecorded_share = 1\nstop_recordings = "
        "false\njoin_spread_s = 1\n";
    const int end_time = DrawInteger(3000, kLastFaultTime);
    AddKey("length_s", ToFileSeconds(end_time));
    const int start_time = std::max(end_time, fault_end_time_) + kMeetingInterval;
    text_ += "\n[[calls]]\nrepeats = \"first\"\nmembers = { phone = 2 }\njoin_spread_s = 1\n";
    AddKey("start_s", ToFileSeconds(start_time));
    AddKey("recorded_share", DrawChoice({0, 1}));
    return start_time + kLaterMeetingDuration;
  }

  // Two meetings of one call ID, of which one lasts through the faults. The second starts within 2 s of the
  // first one's stop request. That and the second start precede or follow the faults. Returns the least
  // duration of the run.
  int AddBackToBackMeetings() {
    const int interval = DrawInteger(kMinStopDuration, DrawChoice({kMinStopDuration, 2000}));
    const int latest_end_time = first_fault_time_ - kMinStopDuration - interval;
    const bool ends_before_faults = latest_end_time >= kMinMeetingDuration && random_.GenerateBoolean(0.5);
    const int end_time = ends_before_faults ? latest_end_time : fault_end_time_ + kRecoveryDuration;
    text_ += "\n[[calls]]\nname = \"previous\"\nmembers = { phone = 2 }\njoin_spread_s = 1\n";
    AddKey("recorded_share", DrawChoice({1, 1, 1, 0}));
    AddKey("length_s", ToFileSeconds(end_time));
    text_ += "\n[[calls]]\nname = \"next\"\nrepeats = \"previous\"\nmembers = { phone = 2 }\n";
    AddKey("recorded_share", DrawChoice({1, 1, 1, 0}));
    AddKey("join_spread_s", DrawChoice({0, 1}));
    AddKey("start_s", ToFileSeconds(end_time + interval));
    return end_time + interval + kLaterMeetingDuration;
  }

  // The faults and the end of the main call may keep everybody out of it, and a run needs participants.
  void AddFinalCall() {
    text_ += "\n[[calls]]\nname = \"final\"\nmembers = { phone = 2 }\njoin_spread_s = 1\n";
    AddKey("start_s", ToFileSeconds(fault_end_time_ + kRecoveryDuration));
  }

  // Faults that are not staggered start together, so that the deadline of each recovery applies as
  // stated.
  void AddFaults(bool is_staggered) {
    // A few actions per seed, repeated, reach states that a uniform mix of all actions rarely does.
    std::vector<EventAction> actions(DrawInteger(1, 5));
    std::ranges::generate(actions, [this] { return DrawAction(); });
    const int fault_count = is_staggered ? DrawInteger(2, 8) : DrawInteger(1, 2);
    int time = DrawInteger(is_staggered ? 100 : 1500, 6000);
    for (int index = 0; index < fault_count && time <= kLastFaultTime; ++index) {
      AddFault(actions[random_.GenerateBelow(actions.size())], time);
      if (is_staggered) time += DrawInteger(0, DrawChoice({0, 100, 1000, 3000}));
    }
  }

  EventAction DrawAction() {
    if (regions_ && random_.GenerateBoolean(0.5)) return regions_->DrawAction();
    if (random_.GenerateBoolean(0.15)) return EventAction::kKillNode;
    if (random_.GenerateBoolean(0.1)) return EventAction::kPartitionLink;
    EventAction action{};
    do {
      action = static_cast<EventAction>(random_.GenerateBelow(ToInteger(EventAction::kKillCell)));
    } while (!IsDrawnAtRandom(action));
    return action;
  }

  void AddFault(EventAction action, int time) {
    // A restore restarts all control hosts, which would undo these.
    if (has_restore_ && SelectsControlHosts(action)) return;
    if (action == EventAction::kCorruptDisk && !ReserveLostDisks(1)) return;
    // Each call has three members or more, so one camera stays.
    const bool can_remove_camera =
        action == EventAction::kRemoveParticipant || action == EventAction::kMuteParticipant;
    if (can_remove_camera && ++moderated_client_count_ > kMaxModeratedClientCount) return;
    // Clients can be selected once all have joined.
    if (IsClientAction(action)) time = std::max(time, 1500);
    const int max_duration = IsDeploymentAction(action) ? kMaxDeploymentFaultDuration : kMaxFaultDuration;
    const int duration = DrawInteger(
        50, DrawChoice({1000, max_duration, is_script_only_ ? kMaxScriptOnlyFaultDuration : max_duration}));
    if (action == EventAction::kKillCell)
      fault_end_time_ = std::max(fault_end_time_, time + kCellFenceDuration);
    if (action == EventAction::kKillDirectory || action == EventAction::kPartitionRegion)
      fault_end_time_ = std::max(fault_end_time_, time + duration + kDirectoryElectionDuration);
    if (has_basic_rooms_ && (action <= EventAction::kDropLink || AffectsRegionLinks(action)))
      fault_end_time_ = std::max(fault_end_time_, time + duration + kBasicRoomRecoveryDelay);
    first_fault_time_ = std::min(first_fault_time_, time);
    has_ended_call_ |= action == EventAction::kEndCall;
    has_link_fault_ |= action == EventAction::kLimitLink || action == EventAction::kImpairLink;
    fault_end_time_ = std::max(fault_end_time_, time + duration);
    text_ += "\n[[events]]\n";
    AddKey("at_s", ToFileSeconds(time));
    if (!IsModeration(action)) AddKey("for_s", ToFileSeconds(duration));
    AddString("action", GetName(action));
    if (IsClientAction(action)) {
      AddString("calls", "main");
      AddKey("count", 1);
      AddClientParameters(action);
    } else {
      AddKey("optional", true);
      has_role_ = false;
      if (!IsDeploymentAction(action)) AddNodeParameters(action);
      if (regions_) text_ += regions_->DrawEventKeys(action, /*may_narrow=*/!has_role_);
    }
  }

  bool ReserveLostDisks(int disk_count) {
    if (lost_disk_count_ + disk_count > kMaxLostDiskCount) return false;
    lost_disk_count_ += disk_count;
    return true;
  }

  std::string_view DrawRole() {
    if (is_script_only_) return DrawChoice({"random", "most_participants", "most_encodes"});
    return DrawChoice({"encoder", "encoder", "controller", "source", "relay", "replica"});
  }

  void AddRole(std::string_view role) {
    has_role_ = true;
    if (!is_script_only_) AddString("calls", "main");
    AddString("target", role);
  }

  // Returns the most nodes that the event can select.
  int AddTargets() {
    const int choice = DrawInteger(0, 9);
    if (choice < 6) {
      AddRole(DrawRole());
      return 1;
    }
    if (choice == 6 && !has_restore_) {
      AddString("target", "zone");
      return (node_count_ + 2) / 3;
    }
    const int count = DrawChoice({1, 2, 2, 3, node_count_});
    AddString("target", DrawChoice({"random", "most_participants", "most_encodes"}));
    AddKey("count", count);
    return count;
  }

  void AddClockOffset() {
    AddKey("offset_ms", DrawChoice({-86'400'000, -5000, -300, 300, 5000, 86'400'000}));
  }

  void AddClientParameters(EventAction action) {
    if (action == EventAction::kLimitLink) {
      const std::string_view key = DrawChoice({"downlink_kbps", "uplink_kbps"});
      AddKey(key, DrawChoice({140, 250}));
    } else if (action == EventAction::kImpairLink) {
      AddString("direction", DrawChoice({"up", "down", "both"}));
      AddKey("jitter_ms", DrawChoice({0, 50, 400}));
      AddKey("loss_percent", DrawChoice({0, 2, 5}));
      AddKey("reorder_percent", DrawChoice({0, 5}));
    } else if (action == EventAction::kSkewClock) {
      AddClockOffset();
    } else if (action == EventAction::kRequestKeyframes) {
      AddKey("per_second", 20);
    } else if (action == EventAction::kDriftClock) {
      AddKey("rate", DrawChoice({0.9, 0.97, 1.03, 2.0}));
    } else if (action == EventAction::kIgnoreKeyframeRequests) {
      AddKey("keyframe_interval_s", DrawChoice({1, 2}));
    } else if (action == EventAction::kMuteParticipant) {
      AddString("source", DrawChoice({"microphone", "camera"}));
    }
  }

  void AddNodeParameters(EventAction action) {
    switch (action) {
      case EventAction::kKillNode: {
        const int node_count = AddTargets();
        if (random_.GenerateBoolean(0.6) && ReserveLostDisks(node_count))
          AddString("disk", DrawChoice({"empty", "old"}));
        return;
      }
      case EventAction::kCorruptDisk:
        return AddRole(is_script_only_ ? "random" : "replica");
      case EventAction::kSkewNodeClock:
        AddTargets();
        return AddClockOffset();
      case EventAction::kStallMetadata:
        return AddKey("count", DrawChoice({1, 1, 2}));
      case EventAction::kKillMetadata:
        return AddKey("count", DrawInteger(1, kWorkloadControlHostCount));
      case EventAction::kStopMetadata:
        return;
      case EventAction::kImpairMetadata:
        AddKey("delay_ms", DrawChoice({1, 20, 50}));
        AddKey("jitter_ms", DrawChoice({0, 50}));
        return AddKey("loss_percent", DrawChoice({0, 20, 60}));
      case EventAction::kImpairNetwork:
        AddTargets();
        AddKey("delay_ms", DrawChoice({0, 5, 30}));
        AddKey("jitter_ms", DrawChoice({0, 5, 20}));
        AddKey("loss_percent", DrawChoice({0, 1, 5, 10}));
        AddKey("duplicate_percent", DrawChoice({0, 20}));
        return AddKey("reorder_percent", DrawChoice({0, 20}));
      case EventAction::kSlowDisk:
        AddTargets();
        return AddKey("delay_ms", DrawChoice({20, 200, 1000, 3000}));
      case EventAction::kPartitionNode:
        AddTargets();
        break;
      case EventAction::kPartitionLink:
        AddRole(DrawRole());
        AddString("peer", DrawRole());
        AddKey("peer_count", DrawChoice({1, 1, 2}));
        break;
      case EventAction::kPartitionControl:
        AddRole(DrawRole());
        AddKey("control_hosts", DrawInteger(1, kWorkloadControlHostCount));
        break;
      case EventAction::kPartitionZone:
        break;
      default:
        AddTargets();
        return;
    }
    AddKey("one_way", random_.GenerateBoolean(0.3));
  }

  const uint64_t seed_;
  simulation::RandomSource random_;
  std::optional<RandomRegions> regions_;
  std::string text_;
  int node_count_ = 0;
  int lost_disk_count_ = 0;
  int moderated_client_count_ = 0;
  int first_fault_time_ = kLastFaultTime;
  int fault_end_time_ = 0;
  bool is_script_only_ = false;
  bool has_role_ = false;  // The event that is being drawn selects by role.
  bool has_restore_ = false;
  bool has_ended_call_ = false;
  bool has_link_fault_ = false;
  bool has_basic_rooms_ = false;
};

}  // namespace

bool IsDrawnAtRandom(EventAction action) {
  return action != EventAction::kSlowNode && !IsDeploymentAction(action);
}

std::string GenerateRandomWorkload(uint64_t seed, RandomDeployment deployment) {
  return WorkloadGenerator(seed, deployment).GenerateText();
}

}  // namespace ronde::tools
