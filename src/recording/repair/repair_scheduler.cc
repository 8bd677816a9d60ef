#include "recording/repair/repair_scheduler.h"

#include <algorithm>

#include "recording/model/messages.h"

namespace ronde {
namespace {

// Each check copies one segment at a time, so this bounds the disk and network load of repair.
constexpr size_t kMaxRunningJobs = 4;
// Lets the other nodes of a restarting cluster register before they are taken for lost.
constexpr TimeDelta kStartDelay = 3s;
constexpr TimeDelta kMinRetryDelay = 250ms;
constexpr int kMaxRetryDoublings = 7;
// A node repairs a fragment itself once the node that it delegates to has made no progress for about 4 s.
constexpr int kMaxDelegatedAttempts = 4;

}  // namespace

RepairScheduler::RepairScheduler(RecordingContext& context, LedgerFiles& files)
    : context_(context),
      files_(files),
      timer_(context.scheduler, [this] { StartDueJobs(); }),
      membership_observer_(context.membership.AddObserver(
          {.on_node_added = [this](const NodeRecord& node) { HandleNodeChange(node.identity.id); },
           .on_node_revoked = [this](const NodeIdentity& node) { HandleNodeChange(node.id); }})),
      check_handler_(context.messenger.RegisterHandler<CheckRecordingMessage>(
          [this](const MessageSender&, const CheckRecordingMessage& message) {
            if (ParseCallId(message.recording_id)) ScheduleCheck(message.recording_id, kMinRetryDelay);
          })),
      query_handler_(context.messenger.RegisterRequestHandler<QueryFilesRequest>(
          [this](const MessageSender&, const QueryFilesRequest& request, const auto& responder) {
            if (!has_listed_disk_)
              return responder(Error{ErrorCode::kUnavailable, "the disk is not listed yet"});
            responder(recordings_.contains(request.recording_id));
          })),
      tasks_(context.scheduler) {
  tasks_.AddTask(LoadLedgers());
}

void RepairScheduler::AddLedger(const LedgerId& ledger_id, const std::vector<NodeId>& nodes) {
  LocalRecording& recording = recordings_[ledger_id.recording_id];
  recording.ledgers.insert(ledger_id);
  bool needs_check = nodes.empty();
  for (const NodeId node_id : nodes) {
    const bool is_new = recording.nodes.insert(node_id).second;
    needs_check |= is_new && context_.membership.FindNode(node_id) == nullptr;
  }
  if (needs_check) ScheduleCheck(ledger_id.recording_id, kStartDelay);
}

void RepairScheduler::ScheduleCheck(const RecordingId& recording_id, TimeDelta delay) {
  RepairJob& job = jobs_.try_emplace(recording_id, recording_id).first->second;
  const Timestamp due_time = context_.scheduler.GetNow() + delay;
  if (job.due_time && *job.due_time <= due_time) return;
  if (job.due_time) waiting_jobs_.erase({*job.due_time, recording_id});
  job.due_time = due_time;
  if (job.is_queued) return;
  waiting_jobs_.emplace(due_time, recording_id);
  timer_.StartNoLaterThan(due_time);
}

Task<Status> RepairScheduler::LoadLedgers() {
  while (true) {
    const Result<std::map<LedgerId, uint32_t>> ledgers = co_await files_.ListLedgers();
    if (ledgers) {
      for (const auto& ledger : *ledgers) AddLedger(ledger.first, {});
      has_listed_disk_ = true;
      co_return kOk;
    }
    context_.counters.Increment("recording_disk_list_errors");
    co_await SleepFor(context_.scheduler, kStartDelay);
  }
}

void RepairScheduler::HandleNodeChange(NodeId node_id) {
  for (const auto& [recording_id, recording] : recordings_) {
    if (recording.nodes.contains(node_id)) ScheduleCheck(recording_id, kRepairDelay);
  }
  // A job in progress may be waiting for a node, or may have relied on this one without knowing it yet.
  for (const auto& job : jobs_) ScheduleCheck(job.first, kRepairDelay);
}

void RepairScheduler::StartDueJobs() {
  while (!waiting_jobs_.empty() && waiting_jobs_.begin()->first <= context_.scheduler.GetNow()) {
    const RecordingId recording_id = waiting_jobs_.extract(waiting_jobs_.begin()).value().second;
    jobs_.at(recording_id).is_queued = true;
    ready_jobs_.emplace(CountFailedNodes(recording_id), recording_id);
  }
  if (!waiting_jobs_.empty()) timer_.StartNoLaterThan(waiting_jobs_.begin()->first);

  while (!ready_jobs_.empty() && running_job_count_ < kMaxRunningJobs) {
    const RecordingId recording_id = ready_jobs_.extract(ready_jobs_.begin()).value().second;
    RepairJob& job = jobs_.at(recording_id);
    job.due_time.reset();
    ++running_job_count_;
    tasks_.AddTask(CheckRecording(recording_id, job),
                   [this, recording_id](const RepairResult& result) { FinishCheck(recording_id, result); });
  }
}

int RepairScheduler::CountFailedNodes(const RecordingId& recording_id) const {
  const auto recording = recordings_.find(recording_id);
  if (recording == recordings_.end()) return 0;
  return static_cast<int>(std::ranges::count_if(recording->second.nodes, [&](NodeId node_id) {
    return context_.membership.FindNode(node_id) == nullptr;
  }));
}

Task<RepairResult> RepairScheduler::CheckRecording(RecordingId recording_id, RepairJob& job) {
  const bool may_delegate = job.failed_attempt_count < kMaxDelegatedAttempts;
  RepairResult result = co_await RepairRecording(context_, recording_id, job.selector, may_delegate);
  const auto recording = recordings_.find(recording_id);
  if (recording == recordings_.end()) co_return result;
  // An append may have named newer nodes since the record was read, so only failed nodes are forgotten.
  if (result.is_healthy) {
    std::erase_if(recording->second.nodes,
                  [&](NodeId node_id) { return context_.membership.FindNode(node_id) == nullptr; });
  }
  recording->second.nodes.insert(result.nodes.begin(), result.nodes.end());
  if (!result.is_deleted) co_return result;

  std::set<LedgerId>& ledgers = recording->second.ledgers;
  while (!ledgers.empty()) {
    const LedgerId ledger_id = *ledgers.begin();
    const Status status = co_await files_.RemoveLedger(ledger_id);
    result.is_healthy = status.IsOk();
    if (!status) co_return result;
    ledgers.erase(ledger_id);
  }
  recordings_.erase(recording);
  co_return result;
}

size_t RepairScheduler::CountDegradedRecordings() const {
  return std::ranges::count_if(jobs_, [](const auto& entry) { return entry.second.missing_copy_count > 0; });
}

void RepairScheduler::FinishCheck(const RecordingId& recording_id, const RepairResult& result) {
  --running_job_count_;
  RepairJob& job = jobs_.at(recording_id);
  job.is_queued = false;
  const bool has_progressed = result.missing_copy_count < job.missing_copy_count;
  job.failed_attempt_count = result.is_healthy || has_progressed ? 0 : job.failed_attempt_count + 1;
  job.missing_copy_count = result.missing_copy_count;

  if (const std::optional<Timestamp> due_time = std::exchange(job.due_time, std::nullopt)) {
    ScheduleCheck(recording_id, *due_time - context_.scheduler.GetNow());
  }
  if (!result.is_healthy) {
    ScheduleCheck(recording_id,
                  kMinRetryDelay * (1 << std::min(job.failed_attempt_count, kMaxRetryDoublings)));
  }
  if (!job.due_time) jobs_.erase(recording_id);
  StartDueJobs();
}

}  // namespace ronde
