#include "recording/repair/record_copy_repair.h"

#include "recording/repair/record_copies.h"
#include "recording/repair/recording_repair.h"

namespace ronde {
namespace {

// Lets the repair of segments go first. A node that restarts within this time is not replaced.
constexpr TimeDelta kPassDelay = 5s;
constexpr BackoffPolicy kRetryPolicy = {.initial_delay = 2s, .max_delay = 60s};
// Of all nodes together.
constexpr int64_t kMaxClusterJobsPerSecond = 1000;

}  // namespace

RecordCopyRepair::RecordCopyRepair(RecordingContext& context, RecordFiles& record_files)
    : context_(context),
      record_files_(record_files),
      backoff_(kRetryPolicy),
      timer_(context.scheduler, [this] { StartPass(); }),
      membership_observer_(context.membership.AddObserver(
          {.on_node_added = [this](const NodeRecord& node) { HandleNodeChange(node.identity.id); },
           .on_node_revoked = [this](const NodeIdentity& node) { HandleNodeChange(node.id); }})),
      tasks_(context.scheduler) {}

void RecordCopyRepair::HandleRecord(const RecordingId& recording_id, const RecordingRecord& record) {
  if (IsArchivePage(recording_id) || !NeedsCopies(record)) {
    storage_nodes_.erase(recording_id);
    return;
  }
  const bool is_new = storage_nodes_.insert_or_assign(recording_id, record.storage_nodes).second;
  if (is_new && !HasEnoughLiveNodes(record.storage_nodes)) VerifyCopies(recording_id);
}

void RecordCopyRepair::VerifyCopies(const RecordingId& recording_id) {
  if (!storage_nodes_.contains(recording_id)) return;
  jobs_.try_emplace(recording_id, recording_id);
  timer_.StartNoLaterThan(context_.scheduler.GetNow() + kPassDelay);
}

// A restore without a backup needs the copies of each existing recording. Those of a tombstone are needed
// until every supported backup has its last change.
bool RecordCopyRepair::NeedsCopies(const RecordingRecord& record) const {
  if (!ListInvolvedNodes(record).empty()) return false;
  if (!record.deletion_time) return true;
  WallTime change_time = *record.deletion_time;
  if (record.upload && record.upload->copy) change_time = std::max(change_time, record.upload->copy->time);
  return context_.scheduler.GetWallTime() - change_time < kMaxBackupAge;
}

bool RecordCopyRepair::HasEnoughLiveNodes(const std::set<NodeId>& nodes) const {
  const auto is_live = std::bind_front(&RecordingContext::IsNodeLive, &context_);
  return static_cast<size_t>(std::ranges::count_if(nodes, is_live)) >= kReplicaCount;
}

// A node that returns can have an empty disk.
void RecordCopyRepair::HandleNodeChange(NodeId node_id) {
  if (storage_nodes_.empty()) return;
  changed_nodes_.insert(node_id);
  timer_.StartNoLaterThan(context_.scheduler.GetNow() + kPassDelay);
}

void RecordCopyRepair::StartPass() {
  if (tasks_.GetTaskCount() > 0 || !context_.catalog.IsKnownComplete())
    return timer_.StartNoLaterThan(context_.scheduler.GetNow() + kPassDelay);
  const auto has_changed = [this](NodeId node_id) { return changed_nodes_.contains(node_id); };
  for (const auto& [recording_id, nodes] : storage_nodes_) {
    // A tombstone does not name the nodes that have replaced its storage nodes.
    if (std::ranges::any_of(nodes, has_changed) || (!changed_nodes_.empty() && !HasEnoughLiveNodes(nodes)))
      jobs_.try_emplace(recording_id, recording_id);
  }
  changed_nodes_.clear();
  tasks_.AddTask(RunJobs());
}

Task<bool> RecordCopyRepair::RunJobs() {
  Scheduler& scheduler = context_.scheduler;
  for (auto job = jobs_.begin(); job != jobs_.end();) {
    const size_t node_count = context_.membership.GetLiveNodes().size();
    // A node that is cut off would take every other node for failed.
    if (!context_.membership.HasLease() || node_count < kReplicaCount) break;
    const Status status = co_await RepairCopies(job->first, job->second);
    job = status ? jobs_.erase(job) : std::next(job);
    const TimeDelta interval = TimeDelta(1s) * static_cast<int64_t>(node_count) / kMaxClusterJobsPerSecond;
    co_await SleepFor(scheduler, interval);
  }
  if (jobs_.empty()) {
    backoff_.Reset();
  } else {
    timer_.StartNoLaterThan(scheduler.GetNow() + backoff_.TakeDelay(scheduler));
  }
  co_return true;
}

Task<Status> RecordCopyRepair::RepairCopies(RecordingId recording_id, ReplicaSelector& selector) {
  Result<StoredRecording> stored = co_await context_.catalog.ReadRecording(recording_id);
  if (!stored && stored.GetError().code == ErrorCode::kNotFound) {
    // The copies of a tombstone outlive its key.
    const Result<std::optional<RecordCopy>> copy = co_await record_files_.ReadCopy(recording_id);
    if (!copy) co_return copy.GetError();
    if (!*copy || !(*copy)->record.deletion_time) co_return kOk;
    stored = StoredRecording{recording_id, (*copy)->record};
  }
  if (!stored) co_return stored.GetError();
  if (!NeedsCopies(stored->record)) co_return kOk;
  co_return co_await ReplicateRecord(context_, *stored, selector);
}

}  // namespace ronde
