#include "recording/upload/upload_scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hash.h"
#include "cluster/membership/membership_keys.h"
#include "recording/upload/upload_attempt.h"

namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

// Each holds two parts in memory.
constexpr size_t kMaxRunningJobs = 2;
// A replica node waits this long for each live one that ranks before it, which may be unable to reach the
// store.
constexpr TimeDelta kTakeoverDelay = 60s;
// Covers the next turn of each replica node that has found the upload claimed.
constexpr TimeDelta kMaxYieldDuration = kTakeoverDelay + 5s;
constexpr BackoffPolicy kNodeRetryPolicy = {.initial_delay = 500ms, .max_delay = 15s};
// Lets the other recordings pass one that always fails.
constexpr BackoffPolicy kJobRetryPolicy = {.initial_delay = 1s, .max_delay = 5min};
constexpr TimeDelta kBucketPollInterval = 30s;

bool CanUpload(const RecordingRecord& record) {
  return !record.deletion_time && record.GetState() == RecordingState::kStopped &&
         !record.AreReplicasDropped();
}

uint64_t CountUploadedSegments(const RecordingRecord& record) {
  return record.upload ? record.upload->CountUploadedSegments() : 0;
}

// A ledger that was closed without one replica can gain segments after the upload.
bool HasNewSegments(const RecordingRecord& record) {
  return record.CountSealedSegments() >
         (record.upload && record.upload->copy ? record.upload->copy->segment_count : 0);
}

// A lost segment can return too.
bool MayNeedUpload(const RecordingRecord& record) {
  return CanUpload(record) &&
         (HasNewSegments(record) ||
          record.CountSealedSegments() > CountUploadedSegments(record) + record.lost_segment_count);
}

}  // namespace

UploadScheduler::UploadScheduler(UploadContext context, Announcer announce)
    : context_(std::move(context)),
      recording_context_(context_.recording),
      announce_(std::move(announce)),
      backoff_(kNodeRetryPolicy),
      timer_(recording_context_.scheduler, [this] { StartDueJobs(); }),
      tasks_(recording_context_.scheduler) {
  recording_context_.upload_key_prefix = context_.config.key_prefix;
}

UploadScheduler::Priority UploadScheduler::GetPriority(const RecordingId& recording_id, const Job& job) {
  return {job.total_failure_count, -job.start_time.time_since_epoch(), recording_id};
}

bool UploadScheduler::NeedsRelocation(const RecordingRecord& record) const {
  return CanUpload(record) && NeedsFinish(record) &&
         &context_.store.OpenBucket(record.upload->GetCopyBucketUrl()) != &context_.store;
}

bool UploadScheduler::NeedsFinish(const RecordingRecord& record) const {
  return record.upload && record.upload->copy && (!record.upload->is_announced || CanDropReplicas(record));
}

// What is left of a corrupt copy stays too.
bool UploadScheduler::CanDropReplicas(const RecordingRecord& record) const {
  const UploadedCopy& copy = *record.upload->copy;
  return context_.config.should_drop_replicas && !record.AreReplicasDropped() &&
         copy.lost_segment_count == 0 && copy.segment_count == record.CountSealedSegments() &&
         std::ranges::all_of(record.ledgers, &Ledger::IsFinal);
}

bool UploadScheduler::MayLackAttempts(const RecordingRecord& record) const {
  const uint32_t generation = recording_context_.GetClusterGeneration();
  return record.cluster_generation < generation ||
         std::ranges::any_of(
             record.ledgers,
             [&](const Ledger& ledger) {
               return !ledger.fragments.empty() && GetGeneration(ledger.writer.incarnation) < generation;
             });
}

bool UploadScheduler::IsClaimedElsewhere(const RecordingRecord& record) const {
  const Membership& membership = recording_context_.membership;
  return record.upload && record.upload->uploader &&
         record.upload->uploader != membership.GetSelf().identity &&
         membership.IsLive(*record.upload->uploader);
}

// The nodes of the largest fragment come first, since they read most segments from their own disks.
size_t UploadScheduler::ComputeRank(const StoredRecording& recording) const {
  std::map<NodeId, uint64_t> segment_counts;
  for (const Ledger& ledger : recording.record.ledgers) {
    for (const Fragment& fragment : ledger.fragments) {
      for (const NodeId node_id : fragment.nodes)
        segment_counts[node_id] += fragment.end_index - fragment.begin_index;
    }
  }
  const uint64_t id_hash = ComputeHash(AsBytes(recording.id));
  const auto get_priority = [&](NodeId node_id, uint64_t segment_count) {
    return std::tuple(recording_context_.IsNodeLive(node_id),
                      !recording_context_.membership.IsUnschedulable(node_id), segment_count,
                      ComputeHash(AsBytes(std::to_string(ToInteger(node_id))), id_hash));
  };
  const NodeId self = recording_context_.GetSelfId();
  const auto own_priority = get_priority(self, segment_counts[self]);
  return std::ranges::count_if(segment_counts, [&](const auto& entry) {
    return get_priority(entry.first, entry.second) > own_priority;
  });
}

void UploadScheduler::HandleRecord(const StoredRecording& recording, bool has_ledgers) {
  if (IsArchivePage(recording.id)) return;
  const RecordingRecord& record = recording.record;
  const bool has_work = has_ledgers && (MayNeedUpload(record) || NeedsFinish(record));
  auto entry = jobs_.find(recording.id);
  if (entry != jobs_.end() && entry->second.is_running) {
    entry->second.has_new_work = has_work;
    if (has_work) entry->second.rank = ComputeRank(recording);
  } else if (has_work) {
    const size_t rank = ComputeRank(recording);
    // A new replica can rank before this node, whose job then keeps its due time.
    if (entry != jobs_.end() && std::exchange(entry->second.rank, rank) <= rank) return;
    Job& job = jobs_.try_emplace(recording.id, Job{.start_time = record.start_time}).first->second;
    job.rank = rank;
    SetDueTime(recording.id, job,
               recording_context_.scheduler.GetNow() + kTakeoverDelay * static_cast<int>(rank));
  } else if (entry != jobs_.end() &&
             (!has_ledgers || record.deletion_time || (record.upload && record.upload->is_announced))) {
    // Any other record without work is older than the one that created the job.
    DequeueJob(recording.id, entry->second);
    jobs_.erase(entry);
  }
}

size_t UploadScheduler::CountPendingUploads() const {
  const Timestamp now = recording_context_.scheduler.GetNow();
  return std::ranges::count_if(
      jobs_, [&](const auto& entry) { return entry.second.rank == 0 && entry.second.drop_time <= now; });
}

bool UploadScheduler::HasDelayElapsed(const StoredRecording& recording, TimeDelta delay) {
  const Timestamp now = recording_context_.scheduler.GetNow();
  const uint32_t attempt = recording.record.upload->copy->attempt;
  Job& job = jobs_.at(recording.id);
  if (std::exchange(job.observed_attempt, attempt) != attempt) job.drop_time = now + delay;
  return now >= job.drop_time;
}

void UploadScheduler::SetDueTime(const RecordingId& recording_id, Job& job, Timestamp due_time) {
  DequeueJob(recording_id, job);
  job.due_time = due_time;
  waiting_jobs_.emplace(due_time, recording_id);
  timer_.StartNoLaterThan(std::max(due_time, next_start_time_));
}

void UploadScheduler::DequeueJob(const RecordingId& recording_id, const Job& job) {
  waiting_jobs_.erase({job.due_time, recording_id});
  due_jobs_.erase(GetPriority(recording_id, job));
}

void UploadScheduler::StartDueJobs() {
  const Timestamp now = recording_context_.scheduler.GetNow();
  if (now < next_start_time_) return timer_.StartNoLaterThan(next_start_time_);
  while (!waiting_jobs_.empty() && waiting_jobs_.begin()->first <= now) {
    const RecordingId recording_id = waiting_jobs_.extract(waiting_jobs_.begin()).value().second;
    due_jobs_.insert(GetPriority(recording_id, jobs_.at(recording_id)));
  }
  if (!waiting_jobs_.empty()) timer_.StartNoLaterThan(waiting_jobs_.begin()->first);
  while (!due_jobs_.empty() && tasks_.GetTaskCount() < (backoff_.GetRetryCount() > 0 ? 1 : kMaxRunningJobs)) {
    const RecordingId recording_id = std::get<RecordingId>(due_jobs_.extract(due_jobs_.begin()).value());
    Job& job = jobs_.at(recording_id);
    job.is_running = true;
    job.has_new_work = false;
    tasks_.AddTask(RunJob(recording_id), std::bind_front(&UploadScheduler::FinishJob, this, recording_id));
  }
}

void UploadScheduler::FinishJob(const RecordingId& recording_id, const Result<Outcome>& outcome) {
  Scheduler& scheduler = recording_context_.scheduler;
  Job& job = jobs_.at(recording_id);
  job.is_running = false;
  if (!outcome) {
    recording_context_.counters.Increment("recording_upload_failures");
    spdlog::warn("event=recording_upload_failed recording_id={} error={:?}", recording_id,
                 outcome.GetError().message);
    next_start_time_ = scheduler.GetNow() + backoff_.TakeDelay(scheduler);
    // While nothing succeeds the store is at fault, and the node's delay is enough.
    if (backoff_.GetRetryCount() == 1) ++job.failure_count;
    ++job.total_failure_count;
    const TimeDelta delay = AddJitter(kJobRetryPolicy.GetMaxDelay(job.failure_count), scheduler);
    SetDueTime(recording_id, job, std::max(scheduler.GetNow() + delay, job.min_retry_time));
  } else if (*outcome == Outcome::kDropDelayed) {
    backoff_.Reset();
    SetDueTime(recording_id, job, job.drop_time);
  } else if (*outcome == Outcome::kClaimedElsewhere || job.has_new_work) {
    if (*outcome == Outcome::kDone) backoff_.Reset();
    // The failure of the other node is reported as a record, which lowers the rank.
    job.rank = std::max<size_t>(job.rank, 1);
    SetDueTime(recording_id, job, scheduler.GetNow() + kTakeoverDelay);
  } else {
    backoff_.Reset();
    jobs_.erase(recording_id);
  }
  StartDueJobs();
}

Task<Result<UploadScheduler::Outcome>> UploadScheduler::RunJob(RecordingId recording_id) {
  Result<StoredRecording> stored = co_await recording_context_.catalog.ReadRecording(recording_id);
  if (!stored && stored.GetError().code == ErrorCode::kNotFound) co_return Outcome::kDone;
  if (!stored) co_return stored.GetError();
  // Replica nodes with different buckets would relocate the copy back and forth.
  if (NeedsRelocation(stored->record) && stored->record.upload->is_announced) {
    const bool is_delayed = co_await DelayUnlessBucketsAgree(recording_id);
    if (is_delayed) co_return Outcome::kDropDelayed;
  }
  const Result<bool> should_upload = co_await ShouldUpload(*stored);
  if (!should_upload) co_return should_upload.GetError();
  if (!*should_upload) {
    const Result<Outcome> outcome = co_await FinishUpload(*stored);
    if (outcome || outcome.GetError().code != ErrorCode::kDataCorrupted) co_return outcome;
    spdlog::warn("event=recording_upload_lost recording_id={} error={:?}", recording_id,
                 outcome.GetError().message);
  }
  if (IsClaimedElsewhere(stored->record)) co_return Outcome::kClaimedElsewhere;
  stored = co_await UploadRecording(*stored);
  if (!stored && stored.GetError().code == ErrorCode::kConflict) co_return Outcome::kClaimedElsewhere;
  if (!stored) co_return stored.GetError();
  co_return co_await FinishUpload(*stored);
}

Task<bool> UploadScheduler::DelayUnlessBucketsAgree(RecordingId recording_id) {
  const Status status = co_await bucket_agreement_.CheckBuckets();
  if (!status) jobs_.at(recording_id).drop_time = recording_context_.scheduler.GetNow() + kBucketPollInterval;
  co_return !status;
}

Task<Result<bool>> UploadScheduler::ShouldUpload(StoredRecording recording) {
  const RecordingRecord& record = recording.record;
  if (NeedsRelocation(record)) co_return true;
  if (!MayNeedUpload(record)) co_return false;
  if (HasNewSegments(record)) co_return true;
  // The upload may have found a loss that repair has not recorded yet.
  const Result<RecordingTimeline> timeline = co_await ReadUploadTimeline(context_, recording.id);
  if (!timeline) co_return timeline.GetError();
  co_return timeline->CountReadableSegments() > CountUploadedSegments(record);
}

Task<Result<uint32_t>> UploadScheduler::FindUnusedAttempt(StoredRecording recording, UploadState upload) {
  uint32_t attempt = upload.attempt_count + 1;
  for (; MayLackAttempts(recording.record); ++attempt) {
    const ObjectKeys keys(recording.id, upload, attempt);
    const Result<std::optional<uint64_t>> segment_count = co_await CountIndexedSegments(context_, keys);
    if (!segment_count) co_return segment_count.GetError();
    if (!*segment_count) break;
  }
  co_return attempt;
}

Task<Status> UploadScheduler::DeleteEarlierAttempts(StoredRecording recording) {
  const UploadState& upload = *recording.record.upload;
  // An earlier attempt can have the only synced copy of the segments whose replicas were dropped.
  const uint32_t end_attempt = recording.record.HasDroppedReplicas() ? 0 : upload.copy->attempt;
  for (uint32_t attempt = 1; attempt < end_attempt; ++attempt) {
    if (MayLackAttempts(recording.record)) {
      const ObjectKeys keys(recording.id, upload, attempt);
      const Result<std::optional<uint64_t>> segment_count = co_await CountIndexedSegments(context_, keys);
      if (!segment_count) co_return segment_count.GetError();
      if (segment_count->value_or(0) > upload.CountUploadedSegments()) continue;
    }
    const Status status = co_await DeleteObjects(context_.store, recording, attempt, attempt);
    if (!status) co_return status;
  }
  // A node that failed before its claim, or that got no response, has left an upload of the copy's key.
  const ObjectKeys keys(recording.id, upload, upload.copy->attempt);
  const std::string any_upload;
  co_return co_await context_.CallStore<std::monostate>(&ObjectStore::AbortUploads, keys.video, any_upload);
}

Task<Result<StoredRecording>> UploadScheduler::UploadRecording(StoredRecording recording) {
  RecordingCatalog& catalog = recording_context_.catalog;
  const NodeIdentity self = recording_context_.membership.GetSelf().identity;
  const UploadState previous =
      recording.record.upload.value_or(UploadState{.key_prefix = context_.config.key_prefix});
  const Result<uint32_t> unused_attempt = co_await FindUnusedAttempt(recording, previous);
  if (!unused_attempt) co_return unused_attempt.GetError();
  const uint32_t attempt = *unused_attempt;
  const ObjectKeys keys(recording.id, previous, attempt);
  const std::string content_type = "video/mp4";
  // It precedes the claim, so that a store that is down costs the metadata store no write.
  const Result<std::string> upload_id =
      co_await context_.CallStore<std::string>(&ObjectStore::CreateUpload, keys.video, content_type);
  if (!upload_id) co_return upload_id.GetError();

  const Error conflict{ErrorCode::kConflict, "the recording is deleted, or another node uploads it"};
  const auto has_claim = [&](const RecordingRecord& record) {
    return record.upload && record.upload->attempt_count == attempt && record.upload->uploader == self;
  };
  const RecordingCatalog::Mutation claim = [&](RecordingRecord& record) -> Result<Change> {
    if (has_claim(record)) return Change::kNone;
    if (!CanUpload(record) || record.upload.value_or(previous).attempt_count != previous.attempt_count)
      return conflict;
    if (!record.upload) record.upload = previous;
    record.upload->attempt_count = attempt;
    record.upload->uploader = self;
    record.upload->bucket_urls = record.upload->ListBucketUrls();
    record.upload->bucket_urls.insert(context_.store.GetBucketUrl());
    return Change::kWrite;
  };
  const Result<StoredRecording> claimed = co_await catalog.UpdateRecording(recording.id, claim);
  if (!claimed) {
    std::ignore =
        co_await context_.CallStore<std::monostate>(&ObjectStore::AbortUploads, keys.video, *upload_id);
    co_return claimed;
  }

  const Timestamp claim_time = recording_context_.scheduler.GetNow();
  const Result<UploadedCopy> copy = co_await UploadObjects(context_, *claimed, *upload_id);
  const RecordingCatalog::Mutation release = [&](RecordingRecord& record) -> Result<Change> {
    if (record.upload && record.upload->copy && record.upload->copy->attempt == attempt) return Change::kNone;
    if (!has_claim(record)) return conflict;
    record.upload->uploader.reset();
    // The copy for which replicas were dropped is replaced only by one that was read from it.
    const bool can_replace_copy = !record.HasDroppedReplicas() ||
                                  (claimed->record.HasDroppedReplicas() && !record.AreReplicasDropped() &&
                                   claimed->record.upload->copy->attempt == record.upload->copy->attempt);
    // Writing a tombstone has its objects deleted again.
    if (copy && !record.deletion_time && can_replace_copy) {
      record.upload->copy = *copy;
      record.upload->is_announced = false;
    }
    return Change::kWrite;
  };
  Result<StoredRecording> released = co_await catalog.UpdateRecording(recording.id, release);
  // A write whose outcome is unknown may yet name the objects, so they stay until the outcome is known.
  for (Backoff backoff(kNodeRetryPolicy); !released && released.GetError().code == ErrorCode::kUnavailable;) {
    co_await SleepFor(recording_context_.scheduler, backoff.TakeDelay(recording_context_.scheduler));
    released = co_await catalog.UpdateRecording(recording.id, release);
  }
  if (!copy) {
    const Timestamp now = recording_context_.scheduler.GetNow();
    jobs_.at(recording.id).min_retry_time = now + std::min<TimeDelta>(now - claim_time, kMaxYieldDuration);
  }
  const bool is_superseded =
      released ? released->record.AreReplicasDropped() && released->record.upload->copy->attempt != attempt
               : released.GetError().code == ErrorCode::kConflict;
  if (!copy || is_superseded)
    std::ignore = co_await DeleteObjects(context_.store, *claimed, attempt, attempt);
  if (!copy && released) co_return copy.GetError();
  co_return released;
}

Task<Result<UploadScheduler::Outcome>> UploadScheduler::FinishUpload(StoredRecording recording) {
  if (!NeedsFinish(recording.record)) co_return Outcome::kDone;
  const UploadedCopy copy = *recording.record.upload->copy;
  if (!recording.record.upload->is_announced) {
    Channel<Status> announcements;
    announce_(recording.id, copy, announcements.CreateCallback());
    Status status = co_await announcements.Receive();
    if (status) status = co_await DeleteEarlierAttempts(recording);
    if (!status) co_return status.GetError();
    recording_context_.counters.Increment("recording_uploads");
    spdlog::info("event=recording_uploaded recording_id={} location={} byte_count={}", recording.id,
                 copy.location, copy.byte_count);
  }
  const bool can_drop = CanDropReplicas(recording.record);
  bool should_drop = can_drop && HasDelayElapsed(recording, context_.config.drop_delay);
  if (should_drop) should_drop = !co_await DelayUnlessBucketsAgree(recording.id);
  Status verification = kOk;
  if (should_drop) verification = co_await VerifyObjects(context_, recording);
  // A node can have restarted with another bucket during that read.
  if (should_drop && verification) should_drop = !co_await DelayUnlessBucketsAgree(recording.id);
  if (!verification && recording.record.upload->is_announced) co_return verification.GetError();
  const RecordingCatalog::Mutation finish = [&](RecordingRecord& record) -> Result<Change> {
    if (!NeedsFinish(record) || record.upload->copy->attempt != copy.attempt) return Change::kNone;
    if (std::exchange(record.upload->is_announced, true) && !should_drop) return Change::kNone;
    if (should_drop && verification && CanDropReplicas(record)) record.DropReplicas();
    return Change::kWrite;
  };
  const Result<StoredRecording> stored =
      co_await recording_context_.catalog.UpdateRecording(recording.id, finish);
  if (!stored) co_return stored.GetError();
  if (!verification) co_return verification.GetError();
  co_return can_drop && !should_drop ? Outcome::kDropDelayed : Outcome::kDone;
}

Task<Status> UploadScheduler::RemoveObjects(StoredRecording tombstone) {
  // An uploader that is running can write more objects, so the tombstone keeps asking for their deletion.
  const std::optional<NodeIdentity> uploader = tombstone.record.upload->uploader;
  const bool is_upload_running = uploader && recording_context_.membership.IsLive(*uploader);
  std::set<std::string> bucket_urls = tombstone.record.upload->ListBucketUrls();
  bucket_urls.insert(context_.store.GetBucketUrl());
  Status status = kOk;
  for (const std::string& url : bucket_urls) {
    ObjectStore& bucket = context_.store.OpenBucket(url);
    if (bucket.GetBucketUrl() != url) continue;  // A former address of the configured bucket.
    // An upload that never got its claim has the next number.
    const Status deletion =
        co_await DeleteObjects(bucket, tombstone, 1, tombstone.record.upload->attempt_count + 1);
    if (!deletion) status = deletion;
    if (!deletion && &bucket != &context_.store) {
      status = Error{
          deletion.GetError().code,
          fmt::format(
              "{}; if that bucket has moved to object_storage_url, add {} to object_storage_former_urls",
              deletion.GetError().message, url)};
    }
  }
  if (!status || is_upload_running) co_return status;
  const RecordingCatalog::Mutation clear_upload = [&](RecordingRecord& record) -> Result<Change> {
    // After a restore, a node's copy of the record may have added attempts meanwhile.
    if (record.upload && record.upload->attempt_count > tombstone.record.upload->attempt_count)
      return Change::kNone;
    return std::exchange(record.upload, std::nullopt) ? Change::kWrite : Change::kNone;
  };
  const Result<StoredRecording> stored =
      co_await recording_context_.catalog.UpdateRecording(tombstone.id, clear_upload);
  if (!stored) co_return stored.GetError();
  co_return kOk;
}

}  // namespace ronde
