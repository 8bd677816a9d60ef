#include "recording/reader/recording_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "recording/reader/health_probe.h"
#include "recording/repair/replica_client.h"
#include "recording/repair/saved_record.h"

namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

// The copies that a record names can be moved and removed during a read, so a failure counts only if it
// repeats.
constexpr int kMaxAttemptCount = 2;
constexpr int kMaxVerificationCount = 3;
// The ledgers of a recording share their replicas, each of which takes a limited number of requests.
constexpr size_t kMaxConcurrentListings = 8;

const Fragment* FindFragment(const RecordingRecord& record, uint64_t segment_index) {
  const std::optional<uint32_t> number = record.FindLedgerNumber(segment_index);
  if (!number) return nullptr;
  for (const Fragment& fragment : record.ledgers[*number].fragments) {
    if (segment_index % kMaxLedgerSegments < fragment.end_index) return &fragment;
  }
  return nullptr;
}

Error CreateUnlistedError(const RecordingId& recording_id, const RecordingRecord& record,
                          uint64_t segment_index) {
  const std::optional<uint32_t> number = record.FindLedgerNumber(segment_index);
  if (number && record.ledgers[*number].state != LedgerState::kOpen && !record.ledgers[*number].IsFinal()) {
    return {ErrorCode::kUnavailable,
            fmt::format("recording_id={} may have a segment with index={} on a node that does not answer",
                        recording_id, segment_index)};
  }
  return {ErrorCode::kNotFound,
          fmt::format("recording_id={} has no saved segment with index={}", recording_id, segment_index)};
}

// Keeps `max_count` composite segments from `first_index` on. Returns false if unsealed ones may belong to
// those.
bool TrimFragments(uint64_t first_index, uint32_t max_count, RecordingRecord& record) {
  bool is_complete = true;
  for (uint32_t number = 0; number < record.ledgers.size(); ++number) {
    std::vector<Fragment>& fragments = record.ledgers[number].fragments;
    if (record.ledgers[number].IsTrack()) {
      fragments.clear();
      continue;
    }
    const uint64_t min_index = first_index - std::min(first_index, record.GetFirstSegmentIndex(number));
    for (Fragment& fragment : fragments) {
      fragment.begin_index =
          static_cast<uint32_t>(std::clamp<uint64_t>(min_index, fragment.begin_index, fragment.end_index));
      fragment.end_index = std::min(fragment.end_index, fragment.begin_index + max_count);
      max_count -= fragment.end_index - fragment.begin_index;
    }
    std::erase_if(fragments,
                  [](const Fragment& fragment) { return fragment.begin_index == fragment.end_index; });
    if (max_count > 0 && min_index < kMaxLedgerSegments && !record.ledgers[number].IsFinal())
      is_complete = false;
  }
  return is_complete;
}

bool HasGap(const RecordingTimeline& timeline, GapReason reason) {
  return std::ranges::count(timeline.gaps, reason, &TimelineGap::reason) > 0 ||
         std::ranges::count(timeline.speech_gaps, reason, &SpeechGap::reason) > 0;
}

// True if each sealed segment of `record` is on the same nodes in `later_record`.
bool HasSameNodes(const RecordingRecord& record, const RecordingRecord& later_record) {
  for (uint32_t number = 0; number < record.ledgers.size(); ++number) {
    for (const Fragment& fragment : record.ledgers[number].fragments) {
      const Fragment* later =
          FindFragment(later_record, record.GetFirstSegmentIndex(number) + fragment.begin_index);
      if (later == nullptr || later->nodes != fragment.nodes || later->end_index < fragment.end_index)
        return false;
    }
  }
  return true;
}

void RaiseHealth(VerificationReport& report, RecordingHealth health) {
  report.health = std::max(report.health, health);
}

}  // namespace

Task<Result<RecordingRecord>> RecordingReader::ReadExistingRecord(RecordingId recording_id) {
  Result<RecordingRecord> record = co_await ReadSavedRecord(context_, recording_id);
  if (record && record->deletion_time) co_return CreateNotFoundError(recording_id);
  co_return record;
}

Task<Result<RecordingTimeline>> RecordingReader::ReadTimeline(RecordingId recording_id,
                                                              UnreachableSegments unreachable) {
  return BuildTimeline(std::move(recording_id), unreachable, true);
}

Task<Result<RecordingTimeline>> RecordingReader::ReadEntries(RecordingId recording_id,
                                                             UnreachableSegments unreachable) {
  return BuildTimeline(std::move(recording_id), unreachable, false);
}

Task<Result<RecordingTimeline>> RecordingReader::BuildTimeline(RecordingId recording_id,
                                                               UnreachableSegments unreachable,
                                                               bool should_count_copies) {
  HealthProbe probe(context_);
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<RecordingRecord> record = co_await ReadExistingRecord(recording_id);
    if (!record) co_return record.GetError();
    std::optional<Task<bool>> copy_check;
    if (should_count_copies) copy_check.emplace(probe.HasAllCopies(recording_id, *record));
    Result<RecordingTimeline> timeline = co_await ListTimeline(recording_id, *record);
    if (!timeline) co_return timeline;
    if (timeline->has_unreachable_ledger && unreachable == UnreachableSegments::kFail) {
      co_return Error{
          ErrorCode::kUnavailable,
          fmt::format("no node that stores the last segments of a failed writer of recording_id={} "
                      "answers; allow_partial=true returns the others",
                      recording_id)};
    }
    if (timeline->unreachable_segment_count > 0 && unreachable == UnreachableSegments::kFail) {
      co_return Error{ErrorCode::kUnavailable,
                      fmt::format("no node that stores {} saved segments of recording_id={} answers; "
                                  "allow_partial=true returns the others",
                                  timeline->unreachable_segment_count, recording_id)};
    }
    if (attempt_count < kMaxAttemptCount && HasGap(*timeline, GapReason::kNoReadableCopy)) continue;
    bool has_all_copies = true;
    if (copy_check) has_all_copies = co_await *copy_check;
    RecordingHealth& health = timeline->summary.health;
    if (!has_all_copies) health = std::max(health, RecordingHealth::kDegraded);
    co_return timeline;
  }
}

Task<Result<RecordingTimeline>> RecordingReader::ListTimeline(RecordingId recording_id,
                                                              RecordingRecord record) {
  std::vector<LedgerListing> listings(record.ledgers.size());
  std::vector<Task<Status>> tasks;
  tasks.reserve(listings.size());
  for (size_t number = 0; number < listings.size(); ++number) {
    // The first listing loads the index of an uploaded copy for the others.
    while (tasks.size() < std::min(listings.size(), number == 0 ? 1 : number + kMaxConcurrentListings))
      tasks.push_back(ListLedger(recording_id, record, tasks.size(), 0, listings[tasks.size()]));
    const Status status = co_await tasks[number];
    if (!status) co_return status.GetError();
  }
  co_return CreateTimeline(CreateSummary(recording_id, record, context_.membership.GetLiveNodes()), record,
                           listings, context_.scheduler.GetWallTime());
}

Task<Status> RecordingReader::ListLedger(const RecordingId& recording_id, const RecordingRecord& record,
                                         uint32_t number, uint32_t begin_index, LedgerListing& listing) {
  const LedgerId ledger_id = record.GetLedgerId(recording_id, number);
  for (const Fragment& fragment : record.ledgers[number].fragments) {
    if (fragment.end_index <= begin_index) continue;
    if (fragment.nodes.empty()) {
      const Status status = co_await uploaded_segments_.ListSegments(recording_id, record, number, listing);
      if (!status) co_return status;
      continue;
    }
    const Fragment part{std::max(begin_index, fragment.begin_index), fragment.end_index, fragment.nodes};
    co_await ListFragment(context_, ledger_id, part, listing);
    if (listing.unreachable_fragments.contains(part.begin_index))
      listing.unreachable_fragments.insert(fragment.begin_index);
  }
  co_return kOk;
}

Task<Result<std::vector<TimelineSegment>>> RecordingReader::ListSegments(RecordingId recording_id,
                                                                         uint64_t first_index,
                                                                         uint32_t max_count) {
  const Result<StoredRecording> stored = co_await context_.catalog.ReadRecording(recording_id);
  if (!stored) co_return stored.GetError();
  // Sealed segments do not depend on the writer or on recovery.
  Result<RecordingRecord> record = stored->record;
  if (!TrimFragments(first_index, max_count, *record)) {
    record = co_await ExtendToSavedSegments(context_, *stored);
    if (!record) co_return record.GetError();
    TrimFragments(first_index, max_count, *record);
  }
  Result<RecordingTimeline> timeline = co_await ListTimeline(recording_id, *record);
  if (!timeline) co_return timeline.GetError();
  co_return std::move(timeline->segments);
}

Task<Result<Segment>> RecordingReader::ReadSavedSegment(RecordingId recording_id, uint64_t segment_index) {
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<StoredRecording> stored = co_await context_.catalog.ReadRecording(recording_id);
    if (!stored) co_return stored.GetError();
    // A sealed segment does not depend on the writer or on recovery.
    Result<RecordingRecord> record = stored->record;
    if (FindFragment(*record, segment_index) == nullptr)
      record = co_await ExtendToSavedSegments(context_, *stored);
    if (!record) co_return record.GetError();
    if (record->deletion_time) co_return CreateNotFoundError(recording_id);
    Result<Segment> segment = co_await FetchSavedSegment(recording_id, *record, segment_index);
    if (segment || segment.GetError().code != ErrorCode::kDataCorrupted || attempt_count == kMaxAttemptCount)
      co_return segment;
  }
}

// It reads its arguments before it first suspends.
Task<Result<Segment>> RecordingReader::FetchSavedSegment(const RecordingId& recording_id,
                                                         const RecordingRecord& record,
                                                         uint64_t segment_index) {
  const Fragment* fragment = FindFragment(record, segment_index);
  if (fragment == nullptr) co_return CreateUnlistedError(recording_id, record, segment_index);
  if (fragment->nodes.empty())
    co_return co_await uploaded_segments_.ReadSegment(recording_id, record, segment_index);
  const ReadSegmentRequest request{record.GetLedgerId(recording_id, *record.FindLedgerNumber(segment_index)),
                                   static_cast<uint32_t>(segment_index % kMaxLedgerSegments)};
  std::vector<NodeId> nodes = fragment->nodes;
  // The local disk is fastest. Otherwise consecutive segments come from different nodes.
  auto first_node = std::ranges::find(nodes, context_.GetSelfId());
  if (first_node == nodes.end()) first_node = nodes.begin() + request.index % std::ssize(nodes);
  std::ranges::rotate(nodes, first_node);
  co_return co_await FetchSegment(context_, request, nodes);
}

// Copies that were moved or dropped during a pass look missing, so the pass then starts again.
Task<Result<VerificationReport>> RecordingReader::VerifyCopies(RecordingId recording_id) {
  Result<RecordingRecord> record = co_await ReadExistingRecord(recording_id);
  for (int pass_count = 0; record && pass_count < kMaxVerificationCount; ++pass_count) {
    const VerificationReport report = co_await VerifyRecord(recording_id, *record);
    if (report.missing_copy_count + report.corrupt_copy_count == 0) co_return report;
    const RecordingRecord verified_record = *record;
    record = co_await ReadExistingRecord(recording_id);
    if (record && HasSameNodes(verified_record, *record)) co_return report;
  }
  if (!record) co_return record.GetError();
  co_return Error{ErrorCode::kUnavailable,
                  fmt::format("repair keeps moving the copies of recording_id={}", recording_id)};
}

Task<VerificationReport> RecordingReader::VerifyRecord(RecordingId recording_id, RecordingRecord record) {
  VerificationReport report{
      .recording_id = recording_id,
      .health = CreateSummary(recording_id, record, context_.membership.GetLiveNodes()).health};
  if (record.HasDroppedReplicas()) co_await VerifyUpload(record, report);
  if (record.AreReplicasDropped()) co_return report;
  for (uint32_t number = 0; number < record.ledgers.size(); ++number) {
    const Ledger& ledger = record.ledgers[number];
    if (ledger.state != LedgerState::kOpen && !ledger.IsFinal()) ++report.unrecovered_ledger_count;
    const LedgerId ledger_id = record.GetLedgerId(recording_id, number);
    for (const Fragment& fragment : ledger.fragments) {
      if (fragment.nodes.empty()) continue;
      const bool is_intact =
          co_await VerifyFragment(ledger_id, record.GetFirstSegmentIndex(number), fragment, report);
      if (!is_intact) context_.messenger.SendToMany(fragment.nodes, CheckRecordingMessage{recording_id});
    }
  }
  co_return report;
}

// Once the store has not answered, the remaining segments count as unreachable.
Task<bool> RecordingReader::VerifyUpload(RecordingRecord record, VerificationReport& report) {
  uploaded_segments_.EvictIndex(report.recording_id, record);
  for (uint32_t number = 0; number < record.ledgers.size(); ++number) {
    for (uint32_t index = 0; index < record.ledgers[number].GetSealedCount(); ++index) {
      const uint64_t segment_index = record.GetFirstSegmentIndex(number) + index;
      if (!FindFragment(record, segment_index)->nodes.empty()) continue;
      Result<Segment> segment = Error{ErrorCode::kUnavailable};
      if (report.unreachable_copy_count == 0)
        segment = co_await uploaded_segments_.ReadSegment(report.recording_id, record, segment_index);
      report.intact_copy_counts[segment_index] = segment ? 1 : 0;
      if (segment) continue;
      ++(segment.GetError().code == ErrorCode::kDataCorrupted ? report.corrupt_copy_count
                                                              : report.unreachable_copy_count);
    }
  }
  if (report.corrupt_copy_count > 0) RaiseHealth(report, RecordingHealth::kDamaged);
  if (report.unreachable_copy_count > 0) {
    RaiseHealth(report, RecordingHealth::kUnreachable);
    co_return true;
  }
  // No repair checks a recording without replicas, so nothing else shows the result in its health.
  const auto lost_count = static_cast<uint32_t>(report.corrupt_copy_count);
  if (lost_count == record.lost_segment_count || !record.AreReplicasDropped()) co_return true;
  const RecordingCatalog::Mutation set_lost_count = [&](RecordingRecord& current) -> Result<Change> {
    if (current.deletion_time) return Change::kNone;
    return std::exchange(current.lost_segment_count, lost_count) == lost_count ? Change::kNone
                                                                               : Change::kWrite;
  };
  std::ignore = co_await context_.catalog.UpdateRecording(report.recording_id, set_lost_count);
  record.lost_segment_count = lost_count;
  report.health = CreateSummary(report.recording_id, record, context_.membership.GetLiveNodes()).health;
  co_return true;
}

// A node that does not answer once is not asked again for this fragment.
Task<bool> RecordingReader::VerifyFragment(LedgerId ledger_id, uint64_t first_index, Fragment fragment,
                                           VerificationReport& report) {
  std::set<NodeId> reachable_nodes(fragment.nodes.begin(), fragment.nodes.end());
  ReadSegmentRequest request{ledger_id, fragment.begin_index, true};
  bool is_intact = true;
  for (; request.index < fragment.end_index; ++request.index) {
    const std::vector<NodeId> nodes(reachable_nodes.begin(), reachable_nodes.end());
    std::vector<Task<Result<Segment>>> reads;
    reads.reserve(nodes.size());
    for (const NodeId node_id : nodes) reads.push_back(context_.CallNode(node_id, request, kStoreTimeout));
    uint32_t intact_count = 0;
    for (size_t index = 0; index < nodes.size(); ++index) {
      const Result<Segment> copy = co_await reads[index];
      if (copy) {
        ++intact_count;
      } else if (copy.GetError().code == ErrorCode::kDataCorrupted) {
        ++report.corrupt_copy_count;
      } else if (copy.GetError().code == ErrorCode::kNotFound) {
        ++report.missing_copy_count;
      } else {
        reachable_nodes.erase(nodes[index]);
      }
    }
    report.unreachable_copy_count += fragment.nodes.size() - reachable_nodes.size();
    report.intact_copy_counts[first_index + request.index] = intact_count;
    is_intact &= intact_count == kReplicaCount;
    if (intact_count < kReplicaCount) RaiseHealth(report, RecordingHealth::kDegraded);
    if (intact_count == 0) {
      RaiseHealth(report, reachable_nodes.size() == fragment.nodes.size() ? RecordingHealth::kDamaged
                                                                          : RecordingHealth::kUnreachable);
    }
  }
  co_return is_intact;
}

}  // namespace ronde
