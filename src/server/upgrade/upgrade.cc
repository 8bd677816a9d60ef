#include "server/upgrade/upgrade.h"

#include <spdlog/spdlog.h>

#include "cluster/cells/directory_keys.h"
#include "cluster/membership/known_node.h"
#include "server/upgrade/call_migration.h"
#include "server/upgrade/event_migration.h"
#include "server/upgrade/stop_correction.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr std::string_view kStateKey = "/ronde/upgrade/state";
constexpr std::string_view kStepPrefix = "/ronde/upgrade/nodes/";
// They hold indexes, fences and the dialogs of ended sessions.
constexpr std::array<std::string_view, 9> kObsoletePrefixes = {
    "created-calls/",          "pending-settings/",      "recording-fences/",
    "/ronde/room-records/v1/", "/ronde/room-owners/v1/", "/ronde/rooms/v1/",
    "/ronde/write-backs/",     "/ronde/quorum-sizes/",   "/ronde/restore-times/"};

// A step waits this long for a known node that has not started, and the second time for one that runs.
constexpr TimeDelta kAbsentNodeTimeout = 30s;
constexpr TimeDelta kSlowNodeTimeout = 5min;
// A disk that hangs delays the node's start by this time, in a cluster that was never upgraded.
constexpr TimeDelta kListingTimeout = 500ms;
constexpr TimeDelta kPollInterval = 100ms;
constexpr TimeDelta kDiskRetryDelay = 3s;
// Every record of the old event logs has expired by then.
constexpr TimeDelta kEventRetention = 30h;
constexpr int kNodePageSize = 1000;
// A page of settings at their maximum size fits a message.
constexpr int kCallPageSize = 64;

// A node without old files may have begun to serve before another one found its own.
struct UpgradeStepQuery {
  static constexpr MessageType kType{"upgrade.step_query", PriorityChannel::kControl};
};

struct UpgradeState {
  std::optional<WallTime> finish_time;

  RONDE_SERIALIZE(finish_time)
};
using StateFormat = RecordFormat<UpgradeState, 1>;

std::optional<WallTime> FindFinishTime(const std::vector<MetadataEntry>& entries) {
  if (entries.empty()) return std::nullopt;
  const Result<UpgradeState> state = StateFormat::Decode(entries.front().value, kStateKey);
  return state ? state->finish_time : std::nullopt;
}

Task<std::vector<MetadataEntry>> ReadState(MigrationContext& context) {
  return context.ReadRange({std::string(kStateKey)});
}

// Bounds the reads of a large cluster.
TimeDelta GetPollInterval(size_t node_count) {
  return std::max<TimeDelta>(kPollInterval, 5ms * static_cast<int>(node_count));
}

std::string GetStepKey(NodeId node_id) { return fmt::format("{}{}", kStepPrefix, ToInteger(node_id)); }

int ParseStepCount(const MetadataEntry& entry) { return entry.value.empty() ? 0 : entry.value[0] - '0'; }

// Does nothing unless an upgrade is in progress. The count only rises, although a write can be delayed.
Task<bool> PublishStepCount(MigrationContext& context, int step_count) {
  const std::string key = GetStepKey(context.recording.GetSelfId());
  const MetadataTransaction reads{.reads = {{std::string(kStateKey)}, {key}}};
  while (true) {
    const MetadataResponse response = co_await context.ExecuteTransaction(reads);
    const std::vector<MetadataEntry>& state = response.reads.at(0);
    const std::vector<MetadataEntry>& steps = response.reads.at(1);
    if (state.empty() || FindFinishTime(state) || (!steps.empty() && ParseStepCount(steps[0]) >= step_count))
      co_return true;
    const MetadataTransaction transaction{
        {{state[0].key, state[0].revision}, {key, steps.empty() ? 0 : steps[0].revision}},
        {{key, std::to_string(step_count)}}};
    co_await context.ExecuteTransaction(transaction);
  }
}

// Returns true if every known node has done `step_count` steps, and false if the upgrade continues without.
Task<bool> WaitForNodes(MigrationContext& context, int step_count) {
  const std::string step_prefix(kStepPrefix);
  const std::string known_prefix(kKnownNodePrefix);
  const std::vector<MetadataEntry> known_entries = co_await context.ReadPrefix(known_prefix, kNodePageSize);
  for (Timestamp next_log_time;;) {
    const std::vector<MetadataEntry> state = co_await ReadState(context);
    if (state.empty() || FindFinishTime(state)) co_return false;
    const std::vector<MetadataEntry> step_entries = co_await context.ReadPrefix(step_prefix, kNodePageSize);
    std::map<std::string, int> step_counts;
    for (const MetadataEntry& entry : step_entries) step_counts[entry.key] = ParseStepCount(entry);
    const TimeDelta elapsed_time = context.scheduler.GetNow() - context.recording.start_time;
    std::vector<uint32_t> missing_ids;
    bool must_wait = false;
    for (const MetadataEntry& entry : known_entries) {
      const Result<KnownNode> node = DecodeKnownNode(entry);
      if (!node || node->exit == NodeExit::kDecommissioned) continue;
      const NodeId node_id = node->record.identity.id;
      const auto count = step_counts.find(GetStepKey(node_id));
      if (count != step_counts.end() && count->second >= step_count) continue;
      missing_ids.push_back(ToInteger(node_id));
      const bool is_running = count != step_counts.end() && context.recording.IsNodeLive(node_id);
      if (count == step_counts.end() && context.recording.IsNodeLive(node_id))
        context.recording.messenger.Send(node_id, UpgradeStepQuery());
      must_wait |= elapsed_time < (is_running ? kSlowNodeTimeout : kAbsentNodeTimeout);
    }
    const bool is_complete = missing_ids.empty();
    if (!is_complete && (!must_wait || context.scheduler.GetNow() >= next_log_time)) {
      spdlog::info("event={} step={} node_ids={}",
                   must_wait ? "upgrade_waiting_for_nodes" : "upgrade_continuing_without_nodes", step_count,
                   fmt::join(missing_ids, ","));
      next_log_time = context.scheduler.GetNow() + 100 * kPollInterval;
    }
    if (!must_wait) co_return is_complete;
    const TimeDelta delay = GetPollInterval(known_entries.size());
    co_await SleepFor(context.scheduler, delay);
  }
}

Task<bool> MigrateCalls(MigrationContext& context, std::string prefix) {
  const MetadataRange range{prefix, true, "", kCallPageSize};
  while (true) {
    const std::vector<MetadataEntry> entries = co_await context.ReadRange(range);
    if (entries.empty()) co_return true;
    const std::function<Task<bool>(size_t)> migrate_call = [&](size_t index) {
      return MigrateCall(context, entries[index].key.substr(prefix.size()));
    };
    co_await RunConcurrently(entries.size(), migrate_call);
  }
}

// Step 3.
Task<bool> FinishUpgrade(MigrationContext& context) {
  // After a restore, the disks' content waits for the rebuild of the catalog, which needs the API.
  bool has_all_disks = false;
  if (!context.recording.membership.GetRestore()) has_all_disks = co_await WaitForNodes(context, 2);
  std::string prefix;
  for (const std::string_view call_prefix : {legacy::kActiveRecordingPrefix, legacy::kSettingsPrefix}) {
    prefix = call_prefix;
    co_await MigrateCalls(context, prefix);
  }
  for (const std::string_view obsolete_prefix : kObsoletePrefixes) {
    prefix = obsolete_prefix;
    co_await context.DeletePrefix(prefix);
  }
  prefix = kEventMigrationPrefix;
  if (has_all_disks) co_await context.DeletePrefix(prefix);
  const MetadataTransaction transaction{
      .writes = {{std::string(kStateKey), StateFormat::Encode({context.scheduler.GetWallTime()})}}};
  co_await context.ExecuteTransaction(transaction);
  spdlog::info("event=upgrade_finished");
  co_return true;
}

// The steps are needed until the finish, and the progress of event logs while a node can return with one.
Task<bool> DeleteProgress(MigrationContext& context) {
  const std::vector<MetadataEntry> state = co_await ReadState(context);
  const std::optional<WallTime> finish_time = FindFinishTime(state);
  if (!finish_time) co_return true;
  std::string prefix(kStepPrefix);
  co_await context.DeletePrefix(prefix);
  const TimeDelta delay = *finish_time + kEventRetention - context.scheduler.GetWallTime();
  co_await SleepFor(context.scheduler, delay);
  prefix = kEventMigrationPrefix;
  co_return co_await context.DeletePrefix(prefix);
}

Task<Status> MigrateFiles(MigrationContext& context) {
  const Result<std::vector<FileInfo>> files = co_await legacy::ListFiles(context.disk);
  if (!files) co_return files.GetError();
  if (files->empty()) co_return kOk;
  Result<legacy::DiskContent> content =
      co_await legacy::ReadFiles(context.disk, *files, context.scheduler.GetWallTime());
  if (!content) co_return content.GetError();
  if (context.has_webhooks) co_await PublishEventLogs(context, *content);
  // The calls' notes are in order, and those of different calls are independent.
  for (const legacy::MeetingNote& note : content->notes) co_await MigrateNote(context, note);
  co_await PublishStepCount(context, 1);
  co_await WaitForNodes(context, 1);
  if (context.has_webhooks) co_await AppendEventLogs(context, *content);
  for (const FileInfo& file : *files) {
    Channel<Status> removals;
    context.disk.RemoveFile(file.name, removals.CreateCallback());
    const Status status = co_await removals.Receive();
    if (!status) co_return status;
  }
  spdlog::info("event=upgrade_disk_migrated note_count={} event_log_count={}", content->notes.size(),
               content->event_logs.size());
  co_return kOk;
}

Task<bool> MigrateFilesWithRetries(MigrationContext& context) {
  while (true) {
    const Status status = co_await MigrateFiles(context);
    if (status) co_return true;
    spdlog::debug("event=upgrade_disk_unreadable error={:?}", status.GetError().message);
    co_await SleepFor(context.scheduler, kDiskRetryDelay);
  }
}

Task<bool> ContributeDisk(MigrationContext& context) {
  co_await PublishStepCount(context, 0);
  co_await MigrateFilesWithRetries(context);
  co_return co_await PublishStepCount(context, 2);
}

// A node without a step key may have started before the upgrade, if there were only files to migrate.
Task<bool> IsFirstNode(MigrationContext& context) {
  const std::string prefix(kStepPrefix);
  const std::vector<MetadataEntry> steps = co_await context.ReadPrefix(prefix, kNodePageSize);
  for (const NodeRecord& node : context.recording.membership.GetLiveNodes()) {
    if (node.identity.id == context.recording.GetSelfId()) break;
    if (std::ranges::count(steps, GetStepKey(node.identity.id), &MetadataEntry::key) > 0) co_return false;
  }
  co_return true;
}

Task<bool> MigrateLateDisk(MigrationContext& context, bool needs_cleanup) {
  co_await MigrateFilesWithRetries(context);
  if (needs_cleanup) co_await DeleteProgress(context);
  co_return true;
}

}  // namespace

Upgrade::Upgrade(const RecordingEnvironment& environment, bool has_webhooks,
                 std::function<void()> on_finished)
    : environment_(environment), has_webhooks_(has_webhooks), tasks_(environment.scheduler) {
  tasks_.AddTask(RunUpgrade(), [this, on_finished = std::move(on_finished)](Need need) {
    needs_cleanup_ = need != Need::kNothing;
    webhook_service_.reset();
    recording_service_.reset();
    on_finished();
  });
}

void Upgrade::MigrateRemainingFiles(RecordingService& recording_service) {
  MigrationContext& context = late_context_.emplace(CreateContext(recording_service));
  tasks_.AddTask(MigrateLateDisk(context, needs_cleanup_));
  if (needs_cleanup_) tasks_.AddTask(CorrectStopTimes(context));
  query_handler_ = environment_.messenger.RegisterHandler<UpgradeStepQuery>(
      [this, &context](const MessageSender&, const UpgradeStepQuery&) {
        if (!std::exchange(has_answered_query_, true)) tasks_.AddTask(PublishStepCount(context, 2));
      });
}

MigrationContext Upgrade::CreateContext(RecordingService& recording_service) const {
  return {recording_service, environment_.metadata_store, environment_.disk, has_webhooks_};
}

Task<Upgrade::Need> Upgrade::FindNeed() {
  Channel<bool> listings;
  TaskSet listing_tasks(environment_.scheduler);
  listing_tasks.AddTask(legacy::ListFiles(environment_.disk),
                        [callback = listings.CreateCallback()](const auto& files) mutable {
                          callback(files && std::ranges::any_of(*files, legacy::HasContentToMigrate));
                        });
  Timer listing_timer(environment_.scheduler,
                      [callback = listings.CreateCallback()]() mutable { callback(false); });
  listing_timer.StartAfter(kListingTimeout);
  MetadataTransaction transaction{.reads = {{std::string(kStateKey)}, {std::string(kCellTableCopyKey)}}};
  for (const std::string_view prefix :
       {legacy::kSettingsPrefix, legacy::kActiveRecordingPrefix, std::string_view("recording-fences/")})
    transaction.reads.push_back({std::string(prefix), true, "", 1});
  while (true) {
    Channel<Result<MetadataResponse>> responses;
    environment_.metadata_store.ExecuteTransaction(transaction, responses.CreateCallback());
    const Result<MetadataResponse> response = co_await responses.Receive();
    if (!response) {
      co_await SleepFor(environment_.scheduler, kPollInterval);
      continue;
    }
    const auto& reads = response->reads;
    has_cell_table_ = !reads[1].empty();
    if (std::any_of(reads.begin() + 2, reads.end(), [](const auto& entries) { return !entries.empty(); }))
      co_return Need::kUpgrade;
    if (!reads[0].empty()) co_return FindFinishTime(reads[0]) ? Need::kCleanup : Need::kUpgrade;
    const bool has_old_files = co_await listings.Receive();
    co_return has_old_files ? Need::kUpgrade : Need::kNothing;
  }
}

Task<Upgrade::Need> Upgrade::RunUpgrade() {
  const Need need = co_await FindNeed();
  if (need != Need::kUpgrade) co_return need;
  spdlog::info("event=upgrade_started");
  recording_service_.emplace(environment_);
  MigrationContext context = CreateContext(*recording_service_);
  if (has_webhooks_) webhook_service_.emplace(context.recording, environment_.metadata_store, std::nullopt);
  const std::string key(kStateKey);
  const MetadataTransaction start{{{key}}, {{key, StateFormat::Encode({})}}};
  co_await context.ExecuteTransaction(start);
  const Task<bool> contribution = ContributeDisk(context);
  for (bool has_waited = false;; has_waited = true) {
    const std::vector<MetadataEntry> state = co_await ReadState(context);
    // Old keys beside a finished upgrade are from a backup, or from a return to the earlier release.
    const bool is_finished = FindFinishTime(state).has_value();
    if (is_finished && has_waited) co_return need;
    bool is_responsible = is_finished;
    if (!is_responsible && has_waited) is_responsible = co_await IsFirstNode(context);
    if (is_responsible) break;
    const TimeDelta delay = GetPollInterval(context.recording.membership.GetLiveNodes().size());
    co_await SleepFor(context.scheduler, delay);
  }
  co_await FinishUpgrade(context);
  co_return need;
}

}  // namespace ronde
