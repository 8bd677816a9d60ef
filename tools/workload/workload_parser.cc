#include "tools/workload/workload_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <limits>
#include <numeric>

#include "base/config/toml_reader.h"
#include "tools/workload/region_parser.h"

namespace ronde::tools {
namespace {

constexpr double kMaxSeconds = 86'400;
constexpr int kMaxCallCount = 1'000'000;
constexpr int kMaxCallSize = 100'000;
constexpr int kMaxKbps = 10'000'000;
constexpr double kMaxClockOffsetMs = 1e12;
constexpr double kMaxOverrideFactor = 1000;
constexpr int kMinScaledNodeCount = 5;
// Shares written with two decimals, such as three times 0.33, may miss 1 by this much.
constexpr double kMixSumTolerance = 0.0101;

TimeDelta RoundSeconds(double seconds) { return TimeDelta(std::llround(seconds * 1e6)); }

TimeDelta ReadSeconds(TomlReader& table, std::string_view key, double minimum,
                      std::optional<double> default_value = {}) {
  return RoundSeconds(table.ReadNumber(key, minimum, kMaxSeconds, default_value));
}

// Accepts [min, max] or one number.
TimeDeltaRange ReadSecondsRange(TomlReader& table, std::string_view key, double minimum) {
  if (!table.IsArray(key)) {
    const TimeDelta value = ReadSeconds(table, key, minimum, minimum);
    return {value, value};
  }
  const std::vector<double> bounds = table.ReadNumbers(key, minimum, kMaxSeconds);
  if (bounds.size() != 2 || bounds[0] > bounds[1]) {
    table.ReportError(key, "expected [min, max] with min <= max");
    return {};
  }
  return {RoundSeconds(bounds[0]), RoundSeconds(bounds[1])};
}

void RequireBeforeEnd(TomlReader& table, std::string_view key, TimeDelta time, const Workload& workload) {
  if (time < workload.duration) return;
  table.ReportError(
      key, fmt::format("{} is not less than duration_s={}", ToSeconds(time), ToSeconds(workload.duration)));
}

template <typename Enum>
Enum ReadEnum(TomlReader& table, std::string_view key, std::span<const std::string_view> names,
              std::optional<size_t> default_index = {}) {
  return static_cast<Enum>(table.ReadChoice(key, {names.begin(), names.end()}, default_index));
}

MemberCounts ReadMemberCounts(TomlReader table) {
  MemberCounts counts{};
  for (const ClientKind kind : kClientKinds) {
    counts[ToInteger(kind)] = table.ReadInteger(GetName(kind), 0, kMaxCallSize, 0);
  }
  return counts;
}

// `cluster` holds the defaults. It has nodes only if it has regions, or comes from a base workload.
WorkloadCluster ReadCluster(TomlReader table, WorkloadCluster cluster) {
  const auto base_node_count = cluster.node_count > 0 ? std::optional(cluster.node_count) : std::nullopt;
  if (!cluster.regions.empty() && table.HasKey("nodes"))
    table.ReportError("nodes", "cannot be combined with `[[regions]]`, which have their own");
  cluster.node_count = table.ReadInteger("nodes", 1, kMaxNodeCount, base_node_count);
  cluster.zone_count = table.ReadInteger("zones", 1, kMaxNodeCount, cluster.zone_count);
  cluster.encoder_slots = table.ReadInteger("encoder_slots", 0, 1000, cluster.encoder_slots);
  cluster.burn_ns_per_pixel = table.ReadNumber("burn_ns_per_pixel", 0, 1000, cluster.burn_ns_per_pixel);
  cluster.placement =
      ReadEnum<WorkloadPlacement>(table, "placement", kWorkloadPlacementNames, ToInteger(cluster.placement));
  cluster.has_client_standby = table.ReadBoolean("client_standby", cluster.has_client_standby);
  cluster.stored_recording_count =
      table.ReadInteger("stored_recordings", 0, 1'000'000, cluster.stored_recording_count);
  if (cluster.stored_recording_count > 0 && cluster.CountCells() > 1)
    table.ReportError("stored_recordings", "needs a single cell");
  if (table.HasKey("cell_skew_s")) cluster.cell_skew = RoundSeconds(table.ReadNumber("cell_skew_s", 0, 3600));
  cluster.has_explicit_encoder_slots |= table.HasKey("encoder_slots");
  if (table.HasKey("node_cores")) cluster.node_core_count = table.ReadInteger("node_cores", 1, 1024);
  if (table.HasKey("node_link_mbps")) {
    cluster.node_link_rate =
        DataRate::FromBitsPerSecond(std::llround(table.ReadNumber("node_link_mbps", 0.1, 1e6) * 1e6));
  }
  if (table.HasKey("node_packet_rate"))
    cluster.node_packet_rate = table.ReadInteger("node_packet_rate", 100, 100'000'000);
  cluster.encoder = static_cast<WorkloadEncoder>(
      table.ReadChoice("encoder", {"synthetic", "software"}, ToInteger(cluster.encoder)));
  // Only the missing key is reported.
  if (!table.HasKey("nodes") && !base_node_count) cluster.node_count = kMaxNodeCount;
  return cluster;
}

void ReadSizeAndMix(TomlReader& table, CallGroup& group) {
  if (table.IsTable("size")) {
    TomlReader size = table.ReadTable("size");
    group.min_size = size.ReadInteger("min", 1, kMaxCallSize);
    group.max_size = size.ReadInteger("max", group.min_size, kMaxCallSize);
    group.size_exponent = size.ReadNumber("exponent", 0, 100, 0);
  } else {
    group.min_size = group.max_size = table.ReadInteger("size", 1, kMaxCallSize);
  }
  if (!table.HasKey("mix")) return;
  TomlReader mix = table.ReadTable("mix");
  for (const ClientKind kind : kClientKinds)
    group.mix[ToInteger(kind)] = mix.ReadNumber(GetName(kind), 0, 1, 0);
  const double sum = std::reduce(group.mix.begin(), group.mix.end());
  if (std::abs(sum - 1) > kMixSumTolerance) {
    table.ReportError("mix", fmt::format("the shares of browser, phone and room add up to {:g}, not 1", sum));
  }
}

void ReadMembership(TomlReader& table, CallGroup& group) {
  if (table.HasKey("members")) {
    group.members = ReadMemberCounts(table.ReadTable("members"));
    if (group.members == MemberCounts{}) table.ReportError("members", "expected a browser, phone or room");
    for (const std::string_view key : {"size", "mix"}) {
      if (table.HasKey(key)) table.ReportError(key, "cannot be combined with members");
    }
  } else {
    ReadSizeAndMix(table, group);
  }
  if (!table.HasKey("senders")) return;
  group.senders = ReadMemberCounts(table.ReadTable("senders"));
  for (const ClientKind kind : kClientKinds) {
    const int sender_count = (*group.senders)[ToInteger(kind)];
    if (group.members && sender_count > (*group.members)[ToInteger(kind)]) {
      table.ReportError("senders", fmt::format("{0}={1} exceeds members.{0}={2}", GetName(kind), sender_count,
                                               (*group.members)[ToInteger(kind)]));
    }
  }
}

void ReadRepeatedGroup(TomlReader& table, const Workload& workload, CallGroup& group) {
  const std::string name = table.ReadString("repeats");
  const auto earlier = std::ranges::find(workload.groups, name, &CallGroup::name);
  if (earlier == workload.groups.end())
    return table.ReportError("repeats", fmt::format("no earlier group is named {:?}", name));
  group.repeated_group_index = earlier - workload.groups.begin();
  if (earlier->repeated_group_index ||
      std::ranges::count(workload.groups, group.repeated_group_index, &CallGroup::repeated_group_index) > 0)
    table.ReportError("repeats", "a call ID can have only two meetings");
  if (!earlier->length || earlier->start.max + earlier->length->max > group.start.min)
    table.ReportError("repeats", fmt::format("a call of the group {:?} can end after start_s", name));
}

CallGroup ReadCallGroup(TomlReader& table, const Workload& workload) {
  CallGroup group;
  group.name = table.ReadString("name", fmt::format("group{}", workload.groups.size() + 1));
  if (std::ranges::count(workload.groups, group.name, &CallGroup::name) > 0) {
    table.ReportError("name", fmt::format("another group is named {:?}", group.name));
  }
  group.call_count = table.ReadInteger("count", 0, kMaxCallCount, 1);
  ReadMembership(table, group);
  group.camera_share = table.ReadNumber("camera_share", 0, 1, 1);
  group.screen_share = table.ReadNumber("screen_share", 0, 1, 0);
  group.screen_layer_count = table.ReadInteger("screen_layers", 1, 2, group.screen_layer_count);
  group.stops_recordings = table.ReadBoolean("stop_recordings", group.stops_recordings);
  if (table.HasKey("slide_change_s")) group.slide_interval = ReadSeconds(table, "slide_change_s", 1);
  group.has_room_nack = table.ReadBoolean("room_nack", group.has_room_nack);
  group.has_room_transport_feedback =
      table.ReadBoolean("room_transport_feedback", group.has_room_transport_feedback);
  group.recorded_share = table.ReadNumber("recorded_share", 0, 1, 0);
  group.view = static_cast<CompositeLayout>(table.ReadChoice("view", {"grid", "speaker"}, 0));
  group.mean_speaker_turn = ReadSeconds(table, "speaker_change_s", 0.1, ToSeconds(group.mean_speaker_turn));
  group.start = ReadSecondsRange(table, "start_s", 0);
  RequireBeforeEnd(table, "start_s", group.start.max, workload);
  group.join_spread = ReadSeconds(table, "join_spread_s", 0, ToSeconds(group.join_spread));
  if (table.HasKey("length_s")) group.length = ReadSecondsRange(table, "length_s", 0.001);
  group.churn_per_minute = table.ReadNumber("churn_per_minute", 0, 60, 0);
  if (table.HasKey("repeats")) ReadRepeatedGroup(table, workload, group);
  ReadGroupRegions(table, workload.cluster, group);
  if (table.HasKey("encoder_node")) {
    group.encoder_node = table.ReadInteger("encoder_node", 0, workload.cluster.node_count - 1);
  }
  return group;
}

void ReadGroupReference(TomlReader& table, const Workload& workload, WorkloadEvent& event) {
  if (!table.HasKey("calls")) return;
  const std::string name = table.ReadString("calls");
  const auto group = std::ranges::find(workload.groups, name, &CallGroup::name);
  if (group == workload.groups.end()) table.ReportError("calls", fmt::format("no group is named {:?}", name));
  event.group_index = group - workload.groups.begin();
}

void ReadClientSelection(TomlReader& table, const Workload& workload, WorkloadEvent& event) {
  ReadGroupReference(table, workload, event);
  if (table.HasKey("kind")) event.kind = ReadEnum<ClientKind>(table, "kind", kClientKindNames);
  event.senders_only = table.ReadBoolean("senders_only", false);
  event.share = table.ReadNumber("share", 0, 1, 1);
  if (event.share == 0) table.ReportError("share", "0 selects no client");
  if (!table.HasKey("count")) return;
  event.count = table.ReadInteger("count", 1, std::numeric_limits<int>::max());
  if (table.HasKey("share")) table.ReportError("count", "cannot be combined with share");
}

void ReadNodeSelection(TomlReader& table, const Workload& workload, WorkloadEvent& event) {
  event.is_optional = table.ReadBoolean("optional", false);
  ReadEventScope(table, workload.cluster, event);
  if (SelectsNoHost(event.action) || event.action == EventAction::kPartitionZone ||
      event.action == EventAction::kKillCell) {
    event.count = 1;
    event.target = EventTarget::kZone;
    return;
  }
  if (SelectsControlHosts(event.action)) {
    event.count = table.ReadInteger("count", 1, kWorkloadControlHostCount, 1);
    return;
  }
  event.count = table.ReadInteger("count", 1, workload.cluster.node_count, 1);
  event.target = ReadEnum<EventTarget>(table, "target", kEventTargetNames, 0);
  ReadGroupReference(table, workload, event);
  if (event.action == EventAction::kPartitionLink) {
    if (event.count > 1 || event.target == EventTarget::kZone)
      table.ReportError("target", "partition_link selects one node");
    event.peer_target = ReadEnum<EventTarget>(table, "peer", kEventTargetNames, 0);
    event.peer_count = table.ReadInteger("peer_count", 1, workload.cluster.node_count, 1);
  }
  const auto names_role = [](EventTarget target) {
    return target >= EventTarget::kEncoder && target <= EventTarget::kReplica;
  };
  const EventTarget role = names_role(event.target) ? event.target : event.peer_target;
  const bool is_role = names_role(role);
  if (is_role && !event.group_index) {
    table.ReportError(role == event.target ? "target" : "peer",
                      fmt::format("the role {:?} needs calls = \"GROUP\"", GetName(role)));
  } else if (!is_role && event.group_index) {
    table.ReportError("calls", fmt::format("needs a role as the target, not {:?}", GetName(event.target)));
  }
}

std::optional<DataRate> ReadOptionalRate(TomlReader& table, std::string_view key) {
  if (!table.HasKey(key)) return std::nullopt;
  return DataRate::FromBitsPerSecond(std::llround(table.ReadNumber(key, 1, kMaxKbps) * 1000));
}

void RequireAnyKey(TomlReader& table, std::initializer_list<std::string_view> keys) {
  if (std::ranges::any_of(keys, [&](std::string_view key) { return table.HasKey(key); })) return;
  table.ReportError("action", fmt::format("needs at least one of {}", fmt::join(keys, ", ")));
}

TimeDelta ReadDelay(TomlReader& table, std::string_view key, std::optional<double> default_value) {
  return RoundSeconds(table.ReadNumber(key, 0, 60'000, default_value) / 1000);
}

void ReadActionParameters(TomlReader& table, WorkloadEvent& event) {
  switch (event.action) {
    case EventAction::kLimitLink:
      RequireAnyKey(table, {"downlink_kbps", "uplink_kbps"});
      event.downlink_rate = ReadOptionalRate(table, "downlink_kbps");
      event.uplink_rate = ReadOptionalRate(table, "uplink_kbps");
      break;
    case EventAction::kImpairLink:
      RequireAnyKey(table, {"jitter_ms", "loss_percent", "reorder_percent"});
      event.direction = static_cast<ImpairedDirection>(
          table.ReadChoice("direction", {"up", "down", "both"}, ToInteger(ImpairedDirection::kBoth)));
      event.jitter = ReadDelay(table, "jitter_ms", 0);
      event.loss_percent = table.ReadNumber("loss_percent", 0, 100, 0);
      event.reorder_percent = table.ReadNumber("reorder_percent", 0, 100, 0);
      break;
    case EventAction::kSkewClock:
    case EventAction::kSkewNodeClock:
      event.clock_offset =
          RoundSeconds(table.ReadNumber("offset_ms", -kMaxClockOffsetMs, kMaxClockOffsetMs) / 1000);
      break;
    case EventAction::kRequestKeyframes:
      event.requests_per_second = table.ReadNumber("per_second", 0.001, 10'000);
      break;
    case EventAction::kKillNode:
      event.disk = static_cast<EventDisk>(table.ReadChoice("disk", {"kept", "empty", "old"}, 0));
      break;
    case EventAction::kPartitionControl:
      event.peer_count = table.ReadInteger("control_hosts", 1, kWorkloadControlHostCount);
      [[fallthrough]];
    case EventAction::kPartitionNode:
    case EventAction::kPartitionLink:
    case EventAction::kPartitionZone:
    case EventAction::kPartitionRegion:
      event.is_one_way = table.ReadBoolean("one_way", false);
      break;
    case EventAction::kImpairNetwork:
      event.duplicate_percent = table.ReadNumber("duplicate_percent", 0, 100, 0);
      event.reorder_percent = table.ReadNumber("reorder_percent", 0, 100, 0);
      [[fallthrough]];
    case EventAction::kImpairMetadata:
      event.delay = ReadDelay(table, "delay_ms", 0);
      event.jitter = ReadDelay(table, "jitter_ms", 0);
      event.loss_percent = table.ReadNumber("loss_percent", 0, 100, 0);
      break;
    case EventAction::kImpairRegionLink:
      RequireAnyKey(table, {"jitter_ms", "loss_percent"});
      event.jitter = ReadDelay(table, "jitter_ms", 0);
      event.loss_percent = table.ReadNumber("loss_percent", 0, 100, 0);
      break;
    case EventAction::kStopMetadata:
      if (!table.HasKey("backup_s")) break;
      event.backup_time = RoundSeconds(table.ReadNumber("backup_s", 0, ToSeconds(event.time)));
      if (!event.duration) table.ReportError("backup_s", "needs for_s");
      break;
    case EventAction::kDriftClock:
      event.clock_rate = table.ReadNumber("rate", 0.5, 2);
      break;
    case EventAction::kIgnoreKeyframeRequests:
      event.keyframe_interval = ReadSeconds(table, "keyframe_interval_s", 0.1, 2);
      break;
    case EventAction::kMuteParticipant:
      if (table.ReadChoice("source", {"microphone", "camera"}, 0) == 1)
        event.muted_source = SourceKind::kCamera;
      break;
    case EventAction::kSlowNode:
      event.slowdown_factor = table.ReadNumber("factor", 1, 1000);
      break;
    case EventAction::kSlowDisk:
      event.delay = ReadDelay(table, "delay_ms", std::nullopt);
      break;
    default:
      break;
  }
}

WorkloadEvent ReadEvent(TomlReader& table, const Workload& workload) {
  WorkloadEvent event;
  event.location = table.GetLocation();
  event.time = ReadSeconds(table, "at_s", 0);
  RequireBeforeEnd(table, "at_s", event.time, workload);
  if (table.HasKey("for_s")) event.duration = ReadSeconds(table, "for_s", 0.001);
  // The action decides which other keys are known, so its absence is reported before them.
  if (!table.HasKey("action")) table.ReportError("action", "the key is required");
  event.action = ReadEnum<EventAction>(table, "action", kEventActionNames);
  if (IsClientAction(event.action)) {
    ReadClientSelection(table, workload, event);
  } else {
    ReadNodeSelection(table, workload, event);
  }
  ReadActionParameters(table, event);
  if (event.backup_time && workload.cluster.CountCells() > 1)
    table.ReportError("backup_s", "needs a single cell");
  if (IsModeration(event.action) && event.duration) table.ReportError("for_s", "the action has no undo");
  return event;
}

FigureExpectation ReadExpectation(TomlReader& table, const Workload& workload) {
  constexpr double kMaxBound = 1e15;
  FigureExpectation expectation{table.GetLocation(), table.ReadString("figure")};
  if (table.HasKey("min")) expectation.minimum = table.ReadNumber("min", 0, kMaxBound);
  if (table.HasKey("max")) {
    expectation.maximum = table.ReadNumber("max", expectation.minimum.value_or(0), kMaxBound);
  }
  if (!expectation.minimum && !expectation.maximum) table.ReportError("figure", "needs min or max");
  if (!table.HasKey("from_s")) return expectation;
  const int64_t end_s = workload.duration / 1s;
  const int64_t from_s = table.ReadInteger("from_s", 0, end_s - 1);
  expectation.interval = {from_s * 1s, table.ReadInteger("to_s", from_s + 1, end_s) * 1s};
  return expectation;
}

// Takes the cluster and the calls from the file that the key `base` names, or that `overrides` substitutes.
void ReadBase(TomlReader& root, std::string_view file_name, const WorkloadOverrides& overrides,
              const WorkloadFileReader& read_file, Workload& workload) {
  if (!root.HasKey("base")) {
    if (overrides.base_path) root.ReportError("base", "--base needs a workload that has this key");
    return;
  }
  const std::string path =
      overrides.base_path.value_or(std::filesystem::path(file_name).parent_path() / root.ReadString("base"));
  if (!read_file) return root.ReportError("base", "a base workload cannot have a base");
  const Result<std::string> text = read_file(path);
  const Result<Workload> base = text ? ParseWorkload(*text, path) : text.GetError();
  if (!base) return root.ReportError("base", base.GetError().message);
  workload.cluster = base->cluster;
  workload.groups = base->groups;
}

// The groups of a base were validated against that file's duration and cluster.
void ValidateBaseGroups(TomlReader& root, const Workload& workload) {
  for (const CallGroup& group : workload.groups) {
    RequireBeforeEnd(root, "base", group.start.max, workload);
    if (root.HasKey("regions") && (!group.region_shares.empty() || group.home_region))
      root.ReportError("regions", fmt::format("the base's group {:?} names the base's regions", group.name));
    if (group.encoder_node < workload.cluster.node_count) continue;
    root.ReportError("base", fmt::format("encoder_node={} is not less than nodes={}", *group.encoder_node,
                                         workload.cluster.node_count));
  }
}

Status ApplyOverrides(const WorkloadOverrides& overrides, Workload& workload) {
  for (const auto& [option, factor] : {std::pair{"--load", overrides.load}, {"--scale", overrides.scale}}) {
    if (!(factor > 0 && factor <= kMaxOverrideFactor)) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("{}={} is not above 0 and at most {}", option, factor, kMaxOverrideFactor)};
    }
  }
  workload.seed = overrides.seed.value_or(workload.seed);
  if (overrides.placement) {
    const auto* name = std::ranges::find(kWorkloadPlacementNames, *overrides.placement);
    if (name == kWorkloadPlacementNames.end()) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("--placement={:?} is not one of {}", *overrides.placement,
                               fmt::join(kWorkloadPlacementNames, ", "))};
    }
    workload.cluster.placement = static_cast<WorkloadPlacement>(name - kWorkloadPlacementNames.begin());
  }
  int& stored_count = workload.cluster.stored_recording_count;
  stored_count = static_cast<int>(std::lround(stored_count * overrides.scale));
  int& node_count = workload.cluster.node_count;
  if (overrides.scale != 1) {
    const auto scale_nodes = [&](int count, int cell_count) {
      return std::max<int>(kMinScaledNodeCount * cell_count, std::lround(count * overrides.scale));
    };
    node_count = workload.cluster.regions.empty() ? scale_nodes(node_count, 1) : 0;
    for (WorkloadRegion& region : workload.cluster.regions) {
      region.node_count = scale_nodes(region.node_count, region.cell_count);
      node_count += region.node_count;
    }
    if (node_count > kMaxNodeCount) {
      return Error{ErrorCode::kInvalidArgument, fmt::format("--scale={} gives {} nodes; the limit is {}",
                                                            overrides.scale, node_count, kMaxNodeCount)};
    }
  }
  for (CallGroup& group : workload.groups) {
    if (group.encoder_node) *group.encoder_node %= node_count;
    if (group.call_count <= 1) continue;
    const int64_t call_count = std::llround(group.call_count * overrides.load * overrides.scale);
    if (call_count > kMaxCallCount) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("--load and --scale give the group {:?} {} calls; the limit is {}", group.name,
                               call_count, kMaxCallCount)};
    }
    group.call_count = std::max<int>(1, call_count);
  }
  return kOk;
}

}  // namespace

Result<Workload> ParseWorkload(std::string_view text, std::string_view file_name,
                               const WorkloadOverrides& overrides, const WorkloadFileReader& read_file) {
  Result<TomlReader> root = TomlReader::ParseDocument(text, std::string(file_name));
  if (!root) return root.GetError();
  Workload workload;
  workload.name = root->ReadString("name", std::string(file_name));
  workload.seed = root->ReadInteger("seed", 0, std::numeric_limits<int64_t>::max(), 1);
  workload.duration = ReadSeconds(*root, "duration_s", 1);
  if (!root->HasKey("duration_s")) workload.duration = TimeDelta::max();  // Only the missing key is reported.
  workload.warmup = ReadSeconds(*root, "warmup_s", 0, 0);
  RequireBeforeEnd(*root, "warmup_s", workload.warmup, workload);
  if (root->HasKey("recovered_by_s")) {
    workload.recovery_deadline = ReadSeconds(*root, "recovered_by_s", 0);
    RequireBeforeEnd(*root, "recovered_by_s", *workload.recovery_deadline, workload);
  }
  workload.has_overlapping_faults = root->ReadBoolean("overlapping_faults", false);
  if (root->HasKey("media_share")) workload.media_share = root->ReadNumber("media_share", 0, 1);
  ReadBase(*root, file_name, overrides, read_file, workload);
  ReadRegions(*root, workload.cluster);
  workload.cluster = ReadCluster(root->ReadTable("cluster"), workload.cluster);
  ValidateBaseGroups(*root, workload);
  for (TomlReader& table : root->ReadTables("calls"))
    workload.groups.push_back(ReadCallGroup(table, workload));
  for (TomlReader& table : root->ReadTables("events")) workload.events.push_back(ReadEvent(table, workload));
  // The checks of planned calls expect their meetings to continue.
  const auto restore_count = std::ranges::count_if(
      workload.events, [](const WorkloadEvent& event) { return event.backup_time.has_value(); });
  if (restore_count > (workload.groups.empty() ? 1 : 0))
    root->ReportError("events", "only one event may have backup_s, in a workload without calls");
  for (TomlReader& table : root->ReadTables("scripts")) {
    CallScript script = ReadCallScript(table, workload.duration);
    if (std::ranges::count(workload.scripts, script.call_id, &CallScript::call_id) > 0)
      table.ReportError("call_id", fmt::format("another script has {:?}", script.call_id));
    workload.scripts.push_back(std::move(script));
  }
  for (TomlReader& table : root->ReadTables("host_scripts"))
    workload.host_scripts.push_back(ReadHostScript(table, workload.duration));
  if (root->HasKey("webhooks"))
    workload.webhook_receiver = ReadWebhookReceiver(root->ReadTable("webhooks"), workload.duration);
  for (TomlReader& table : root->ReadTables("expect")) {
    workload.expectations.push_back(ReadExpectation(table, workload));
  }
  if (Status status = root->Finish(); !status) return status.GetError();
  if (Status status = ApplyOverrides(overrides, workload); !status) return status.GetError();
  return workload;
}

}  // namespace ronde::tools
