#include "recording/repair/repair_scheduler.h"

#include <algorithm>

namespace ronde {
namespace {

constexpr size_t kMaxRunningInspections = 16;
// A short recording waits for syncs and the metadata store, not for bandwidth, which has its own limit.
constexpr size_t kMaxRunningRepairs = 8;
// Of all nodes together: about a tenth of what etcd reads in batches. Each node's first batches are not
// delayed.
constexpr int64_t kMaxClusterReadsPerSecond = 4000;
constexpr int64_t kReadBurstCount = 256;
// A job reads its record again if it has waited longer than this for its turn.
constexpr TimeDelta kMaxRecordAge = 2s;
// Lets the other nodes of a restarting cluster register before they are taken for lost.
constexpr TimeDelta kStartDelay = 3s;
// Collects the checks that other nodes request, and the changes of one view.
constexpr TimeDelta kBatchDelay = 250ms;
constexpr BackoffPolicy kRetryPolicy = {.initial_delay = 250ms, .max_delay = 32s};
// A node repairs a fragment itself once the node that it delegates to has made no progress for about 4 s.
constexpr int kMaxDelegatedAttempts = 4;
constexpr TimeDelta kDiskSweepInterval = 24h;

// When a zone fails, stopped recordings that still have two copies wait this long, so that the failover of
// its calls has the survivors' network and CPUs.
constexpr TimeDelta kOutageDelay = 10s;
constexpr size_t kMinOutageNodeCount = 3;
// Fewer recordings than this do not burden the failover.
constexpr size_t kMinDeferredRecordingCount = 100;
// Longer than a stopped writer tries to save its backlog.
constexpr TimeDelta kDeletionLifetime = 3min;

}  // namespace

RepairScheduler::RepairScheduler(RecordingContext& context, LocalRecordings& recordings)
    : context_(context),
      recordings_(recordings),
      inspections_{false, kMaxRunningInspections},
      repairs_{true, kMaxRunningRepairs},
      read_pacer_(context.scheduler),
      due_timer_(context.scheduler, [this] { QueueDueJobs(); }),
      change_timer_(context.scheduler, [this] { CheckChangedNodes(); }),
      tasks_(context.scheduler) {
  registrations_.push_back(context.membership.AddObserver(
      {.on_node_added = [this](const NodeRecord& node) { HandleNodeChange(node.identity.id, true); },
       .on_node_revoked = [this](const NodeIdentity& node) { HandleNodeChange(node.id, false); }}));
  registrations_.push_back(context.messenger.RegisterHandler<CheckRecordingMessage>(
      [this](const MessageSender&, const CheckRecordingMessage& message) {
        if (ParseCallId(message.recording_id)) ScheduleCheck(message.recording_id, kBatchDelay);
      }));
  registrations_.push_back(context.messenger.RegisterHandler<RecordChangeMessage>(
      [this](const MessageSender&, RecordChangeMessage message) {
        if (!ParseCallId(message.recording_id)) return;
        const StoredRecording recording{message.recording_id, std::move(message.record)};
        if (recording.record.deletion_time) RememberDeletion(recording.id);
        if (recordings_.HandleRecordChange(recording))
          ScheduleCheck(recording.id, recording.record.deletion_time ? kBatchDelay : kRepairDelay);
      }));
  tasks_.AddTask(SweepDisk());
}

void RepairScheduler::AddLedger(const LedgerId& ledger_id, const std::vector<NodeId>& nodes) {
  if (recordings_.AddLedger(ledger_id, nodes) || nodes.empty() ||
      recently_deleted_ids_.contains(ledger_id.recording_id))
    ScheduleCheck(ledger_id.recording_id, kStartDelay);
}

void RepairScheduler::RememberDeletion(const RecordingId& recording_id) {
  const Timestamp now = context_.scheduler.GetNow();
  for (; !deletions_.empty() && now - deletions_.front().first > kDeletionLifetime; deletions_.pop_front())
    recently_deleted_ids_.erase(deletions_.front().second);
  if (recently_deleted_ids_.insert(recording_id).second) deletions_.emplace_back(now, recording_id);
}

void RepairScheduler::ScheduleCheck(const RecordingId& recording_id, TimeDelta delay) {
  ScheduleRoutineCheck(recording_id, delay);
  jobs_.at(recording_id).is_urgent = true;
}

void RepairScheduler::ScheduleRoutineCheck(const RecordingId& recording_id, TimeDelta delay) {
  SetDueTime(recording_id, jobs_.try_emplace(recording_id, recording_id).first->second,
             context_.scheduler.GetNow() + delay);
}

void RepairScheduler::SetDueTime(const RecordingId& recording_id, RepairJob& job, Timestamp due_time) {
  if (job.due_time && *job.due_time <= due_time) return;
  if (job.due_time) waiting_jobs_.erase({*job.due_time, recording_id});
  job.due_time = due_time;
  if (job.is_queued) return;
  waiting_jobs_.emplace(due_time, recording_id);
  due_timer_.StartNoLaterThan(due_time);
}

Task<Status> RepairScheduler::SweepDisk() {
  while (true) {
    const Status status = co_await recordings_.LoadLedgers();
    if (status) break;
    context_.counters.Increment("recording_disk_list_errors");
    co_await SleepFor(context_.scheduler, kStartDelay);
  }
  for (const auto& entry : recordings_.GetEntries()) ScheduleRoutineCheck(entry.first, kStartDelay);
  while (true) {
    Result<std::vector<RecordCopy>> outdated_copies = co_await recordings_.SweepRecordCopies();
    if (outdated_copies) {
      for (const RecordCopy& copy : std::exchange(*outdated_copies, {})) ScheduleCheck(copy.recording_id, 0s);
    }
    const WallTime next_time =
        context_.scheduler.GetWallTime() + (outdated_copies ? kDiskSweepInterval : kStartDelay);
    while (context_.scheduler.GetWallTime() < next_time) co_await SleepFor(context_.scheduler, kStartDelay);
  }
}

void RepairScheduler::HandleNodeChange(NodeId node_id, bool is_live) {
  if (is_live) {
    revocation_times_.erase(node_id);
  } else {
    revocation_times_[node_id] = context_.scheduler.GetNow();
  }
  changed_nodes_.insert(node_id);
  change_timer_.StartNoLaterThan(context_.scheduler.GetNow() + kBatchDelay);
}

void RepairScheduler::CheckChangedNodes() {
  const Timestamp now = context_.scheduler.GetNow();
  const auto has_changed = [nodes = std::exchange(changed_nodes_, {})](NodeId node_id) {
    return nodes.contains(node_id);
  };
  // A job in progress may be waiting for a node, or may have relied on this one without knowing it yet.
  for (auto& [recording_id, job] : jobs_) SetDueTime(recording_id, job, now + kRepairDelay - kBatchDelay);
  for (const auto& [recording_id, entry] : recordings_.GetEntries()) {
    if (std::ranges::any_of(entry.watched_nodes, std::cref(has_changed)))
      ScheduleRoutineCheck(recording_id, kRepairDelay - kBatchDelay);
  }

  std::erase_if(revocation_times_, [&](const auto& entry) { return now - entry.second >= kOutageDelay; });
  const size_t absent_count = revocation_times_.size();
  const bool is_outage = absent_count >= kMinOutageNodeCount && jobs_.size() >= kMinDeferredRecordingCount &&
                         10 * absent_count > absent_count + context_.membership.GetLiveNodes().size();
  if (!is_outage) {
    deferral_end_time_ = Timestamp::min();
  } else if (deferral_end_time_ < now) {
    deferral_end_time_ = now + kOutageDelay;
  }
}

bool RepairScheduler::ShouldDefer(const RecordingId& recording_id, const RepairJob& job) const {
  if (job.is_urgent || context_.scheduler.GetNow() >= deferral_end_time_) return false;
  const auto entry = recordings_.GetEntries().find(recording_id);
  return entry != recordings_.GetEntries().end() && entry->second.is_stopped &&
         CountFailedNodes(recording_id) == 1;
}

void RepairScheduler::QueueDueJobs() {
  while (!waiting_jobs_.empty() && waiting_jobs_.begin()->first <= context_.scheduler.GetNow()) {
    const RecordingId recording_id = waiting_jobs_.extract(waiting_jobs_.begin()).value().second;
    RepairJob& job = jobs_.at(recording_id);
    job.due_time.reset();
    if (ShouldDefer(recording_id, job)) {
      SetDueTime(recording_id, job, deferral_end_time_);
      continue;
    }
    job.is_queued = true;
    inspections_.jobs.insert(MakeJobKey(recording_id));
  }
  if (!waiting_jobs_.empty()) due_timer_.StartNoLaterThan(waiting_jobs_.begin()->first);
  StartJobs(inspections_);
}

void RepairScheduler::StartJobs(Queue& queue) {
  if (context_.scheduler.GetNow() - queue.read_time > kMaxRecordAge) {
    for (const auto& entry : std::exchange(queue.records, {})) queue.jobs.insert(MakeJobKey(entry.first));
  }
  while (!queue.records.empty() && queue.running_count < queue.max_running_count) {
    auto record = queue.records.extract(queue.records.begin());
    RepairJob& job = jobs_.at(record.key());
    const RepairOptions options{queue.may_copy, job.failed_attempt_count < kMaxDelegatedAttempts,
                                job.failed_attempt_count > 1};
    ++queue.running_count;
    tasks_.AddTask(
        recordings_.CheckRecording(record.key(), std::move(record.mapped()), job.selector, options),
        [this, &queue, recording_id = record.key()](const RepairResult& result) {
          --queue.running_count;
          FinishJob(recording_id, result);
          StartJobs(queue);
        });
  }
  if (queue.jobs.empty() || queue.running_count == queue.max_running_count ||
      std::exchange(queue.is_reading, true))
    return;

  std::vector<RecordingId> recording_ids;
  while (!queue.jobs.empty() && recording_ids.size() < 4 * queue.max_running_count) {
    recording_ids.push_back(queue.jobs.extract(queue.jobs.begin()).value().recording_id);
    // This attempt covers the requests so far.
    jobs_.at(recording_ids.back()).due_time.reset();
  }
  tasks_.AddTask(ReadRecords(recording_ids),
                 [this, &queue, recording_ids](std::vector<Result<StoredRecording>> records) {
                   for (size_t index = 0; index < records.size(); ++index)
                     queue.records.emplace(recording_ids[index], std::move(records[index]));
                   queue.read_time = context_.scheduler.GetNow();
                   queue.is_reading = false;
                   StartJobs(queue);
                 });
}

Task<std::vector<Result<StoredRecording>>> RepairScheduler::ReadRecords(
    std::vector<RecordingId> recording_ids) {
  static_assert(4 * kMaxRunningInspections <= RecordingCatalog::kMaxBatchSize);
  co_await context_.catalog.WaitUntilComplete();
  const TimeDelta interval =
      TimeDelta(1s) * std::ssize(context_.membership.GetLiveNodes()) / kMaxClusterReadsPerSecond;
  co_await read_pacer_.WaitForTurn(interval * std::ssize(recording_ids), interval * kReadBurstCount);
  co_return co_await context_.catalog.ReadRecordings(recording_ids);
}

RepairScheduler::JobKey RepairScheduler::MakeJobKey(const RecordingId& recording_id) const {
  return {-CountFailedNodes(recording_id), -GetCreationTime(recording_id).time_since_epoch(), recording_id};
}

int RepairScheduler::CountFailedNodes(const RecordingId& recording_id) const {
  const auto entry = recordings_.GetEntries().find(recording_id);
  if (entry == recordings_.GetEntries().end()) return 0;
  return static_cast<int>(std::ranges::count_if(
      entry->second.watched_nodes, [&](NodeId node_id) { return !context_.IsNodeLive(node_id); }));
}

DegradedRecordings RepairScheduler::ListDegradedRecordings() const {
  DegradedRecordings degraded;
  const auto is_live = std::bind_front(&RecordingContext::IsNodeLive, &context_);
  for (const auto& [recording_id, job] : jobs_) {
    const auto entry = recordings_.GetEntries().find(recording_id);
    if (entry == recordings_.GetEntries().end() || IsArchivePage(recording_id)) continue;
    std::optional<NodeId> reporting_node = job.missing_copy_count > 0 ? job.reporting_node : std::nullopt;
    // No check has run since the failure.
    const std::set<NodeId>& replicas = entry->second.replicas;
    if ((!reporting_node || !is_live(*reporting_node)) && !std::ranges::all_of(replicas, is_live)) {
      if (const auto node = std::ranges::find_if(replicas, is_live); node != replicas.end())
        reporting_node = *node;
    }
    if (reporting_node != context_.GetSelfId()) continue;
    degraded.AddRecording(recording_id);
  }
  return degraded;
}

void RepairScheduler::FinishJob(const RecordingId& recording_id, const RepairResult& result) {
  RepairJob& job = jobs_.at(recording_id);
  const bool has_progressed = result.missing_copy_count < job.missing_copy_count;
  job.missing_copy_count = result.missing_copy_count;
  job.reporting_node = result.reporting_node;
  if (result.is_healthy || has_progressed) job.failed_attempt_count = 0;
  if (result.needs_copying) {
    repairs_.jobs.insert(MakeJobKey(recording_id));
    return StartJobs(repairs_);
  }
  job.is_queued = false;
  if (const std::optional<Timestamp> due_time = std::exchange(job.due_time, std::nullopt))
    SetDueTime(recording_id, job, *due_time);
  if (!result.is_healthy) {
    ScheduleRoutineCheck(recording_id,
                         AddJitter(kRetryPolicy.GetMaxDelay(++job.failed_attempt_count), context_.scheduler));
  }
  if (!job.due_time) jobs_.erase(recording_id);
}

}  // namespace ronde
