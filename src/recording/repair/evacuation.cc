#include "recording/repair/evacuation.h"

#include <spdlog/spdlog.h>

#include "recording/repair/record_copies.h"

namespace ronde {
namespace {

// Also lets the other nodes see the mark before the first pass.
constexpr TimeDelta kPassInterval = 1s;
constexpr TimeDelta kLogInterval = 10s;
// The evacuation fails after this many passes that leave only files which the catalog may lack.
constexpr int kMaxUnverifiedPassCount = 30;
constexpr int kMaxRangeKeyCount = 1000;

// What is known of the local files once all that the catalog lists has three copies on other nodes.
enum class LocalContent : uint8_t { kListed, kUnverified };

struct EvacuationJob {
  explicit EvacuationJob(const RecordingId& id) : segment_selector(id), record_selector(id) {}

  ReplicaSelector segment_selector;
  ReplicaSelector record_selector;
};

Task<Result<std::set<RecordingId>>> ListAssignedRecordings(RecordingContext& context) {
  const std::string prefix(kRecordingPrefix);
  std::set<RecordingId> recording_ids;
  for (std::string cursor = prefix;;) {
    const Result<CatalogRange> range = co_await context.catalog.ReadRange(prefix, cursor, kMaxRangeKeyCount);
    if (!range || !range->page) co_return range ? range->page.GetError() : range.GetError();
    for (const auto& entry : range->unreadable_records) recording_ids.insert(entry.first);
    for (const StoredRecording& stored : range->recordings) {
      if (stored.record.storage_nodes.contains(context.GetSelfId())) recording_ids.insert(stored.id);
    }
    if (range->is_last) co_return recording_ids;
    cursor = range->end_key;
  }
}

Task<Result<LocalContent>> EvacuateRecording(RepairContext& repair_context, LocalRecordings& recordings,
                                             RecordingId recording_id, EvacuationJob& job) {
  RecordingContext& context = repair_context.recording;
  Result<StoredRecording> stored = co_await context.catalog.ReadRecording(recording_id);
  const Result<ReconciledRecording> reconciled = co_await recordings.ReconcileRecording(recording_id, stored);
  if (!reconciled && reconciled.GetError().code == ErrorCode::kNotFound) co_return LocalContent::kListed;
  if (reconciled) stored = reconciled->stored;
  if (!stored && stored.GetError().code == ErrorCode::kNotFound) co_return LocalContent::kUnverified;
  if (!stored) co_return stored.GetError();
  const bool is_listed =
      reconciled ? reconciled->unlisted_ledgers.empty() : !recordings.MayHaveUnlistedSegments(*stored);

  const RepairOptions options;
  const RepairResult result =
      co_await RepairRecording(repair_context, *stored, job.segment_selector, options);
  if (!result.is_healthy || result.nodes.contains(context.GetSelfId())) {
    co_return Error{ErrorCode::kUnavailable,
                    fmt::format("its ledgers are not complete on three other nodes; missing_copy_count={}",
                                result.missing_copy_count)};
  }
  if (!IsArchivePage(recording_id)) {
    // A node with a full disk is selected again once the selector has forgotten it, as after a long pass.
    Status status = co_await ReplicateRecord(context, *stored, job.record_selector);
    for (size_t retry_count = 0; !status && retry_count < kReplicaCount; ++retry_count)
      status = co_await ReplicateRecord(context, *stored, job.record_selector);
    if (!status) co_return status.GetError();
  }
  co_return is_listed ? LocalContent::kListed : LocalContent::kUnverified;
}

}  // namespace

Task<Status> EvacuateSegments(RepairContext& repair_context, LocalRecordings& recordings,
                              size_t& remaining_count) {
  RecordingContext& context = repair_context.recording;
  std::map<RecordingId, EvacuationJob> jobs;
  Timestamp next_log_time = context.scheduler.GetNow();
  const auto log_delay = [&](std::string_view cause) {
    if (context.scheduler.GetNow() < next_log_time) return;
    next_log_time = context.scheduler.GetNow() + kLogInterval;
    spdlog::warn("event=decommission_delayed cause={:?}", cause);
  };
  for (int unverified_pass_count = 0;;) {
    co_await SleepFor(context.scheduler, kPassInterval);
    const Status completeness = co_await context.catalog.CheckCompleteness();
    if (!completeness) {
      log_delay(completeness.GetError().message);
      continue;
    }
    std::optional<std::string> unverified_cause;
    Result<std::set<RecordingId>> recording_ids = co_await recordings.ListStoredRecordings();
    if (!recording_ids) {
      const std::string cause = "the disk cannot be listed: " + recording_ids.GetError().message;
      log_delay(cause);
      if (context.GetClusterGeneration() > 0 && !recordings.HasListedDisk()) unverified_cause = cause;
      for (const auto& entry : recordings.GetEntries()) jobs.try_emplace(entry.first, entry.first);
      recording_ids = co_await ListAssignedRecordings(context);
    }
    if (!recording_ids) continue;
    for (const RecordingId& recording_id : *recording_ids) jobs.try_emplace(recording_id, recording_id);
    remaining_count = jobs.size();
    bool is_pass_clean = true;
    for (auto& entry : jobs) {
      Result<LocalContent> content =
          co_await EvacuateRecording(repair_context, recordings, entry.first, entry.second);
      is_pass_clean &= content.IsOk();
      // The first attempt copies, and the second confirms.
      if (!content)
        content = co_await EvacuateRecording(repair_context, recordings, entry.first, entry.second);
      if (!content) {
        log_delay(fmt::format("recording_id={}: {}", entry.first, content.GetError().message));
      } else if (*content == LocalContent::kUnverified) {
        if (!unverified_cause)
          unverified_cause =
              fmt::format("the catalog may lack local segments of recording_id={}", entry.first);
      } else {
        --remaining_count;
      }
    }
    if (!is_pass_clean) continue;
    if (!unverified_cause) co_return kOk;
    if (++unverified_pass_count == kMaxUnverifiedPassCount)
      co_return Error{ErrorCode::kUnavailable, *unverified_cause};
    log_delay(*unverified_cause);
  }
}

}  // namespace ronde
