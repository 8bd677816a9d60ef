#include "recording/service/recording_reader.h"

#include <fmt/format.h>

#include <set>

#include "recording/repair/replica_client.h"
#include "recording/repair/saved_record.h"

namespace ronde {
namespace {

constexpr int kMaxPageSize = 1000;

Task<Result<RecordingRecord>> ReadExistingRecord(RecordingContext& context, RecordingId recording_id) {
  Result<RecordingRecord> record = co_await ReadSavedRecord(context, recording_id);
  if (record && record->deletion_time) co_return CreateNotFoundError(recording_id);
  co_return record;
}

// Asks one replica after the other until every segment is listed.
Task<SegmentListing> ListFragment(RecordingContext& context, LedgerId ledger_id, Fragment fragment) {
  SegmentListing listing;
  for (const NodeId node_id : fragment.nodes) {
    Result<SegmentListing> node_listing =
        co_await ListSegments(context, ledger_id, fragment.begin_index, fragment.end_index, node_id);
    if (node_listing) listing.merge(*node_listing);
    if (listing.size() == fragment.end_index - fragment.begin_index) break;
  }
  co_return listing;
}

const Fragment* FindFragment(const RecordingRecord& record, uint64_t segment_index) {
  if (segment_index / kMaxLedgerSegments >= record.ledgers.size()) return nullptr;
  for (const Fragment& fragment : record.ledgers[segment_index / kMaxLedgerSegments].fragments) {
    if (segment_index % kMaxLedgerSegments < fragment.end_index) return &fragment;
  }
  return nullptr;
}

// A node that does not answer once is not asked again for this fragment.
Task<bool> VerifyFragment(RecordingContext& context, LedgerId ledger_id, Fragment fragment,
                          VerificationReport& report) {
  std::set<NodeId> reachable_nodes(fragment.nodes.begin(), fragment.nodes.end());
  ReadSegmentRequest request{ledger_id, fragment.begin_index, true};
  bool is_intact = true;
  for (; request.index < fragment.end_index; ++request.index) {
    const std::vector<NodeId> nodes(reachable_nodes.begin(), reachable_nodes.end());
    std::vector<Task<Result<Segment>>> reads;
    reads.reserve(nodes.size());
    for (const NodeId node_id : nodes) reads.push_back(context.CallNode(node_id, request, kStoreTimeout));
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
    report.intact_copy_counts[uint64_t{ledger_id.number} * kMaxLedgerSegments + request.index] = intact_count;
    is_intact &= intact_count == kReplicaCount;
  }
  co_return is_intact;
}

}  // namespace

Task<Result<RecordingPage>> ListRecordings(RecordingContext& context, RecordingQuery query) {
  if (query.limit < 1 || query.limit > kMaxPageSize) {
    co_return Error{ErrorCode::kInvalidArgument,
                    fmt::format("limit={} must be from 1 to {}", query.limit, kMaxPageSize)};
  }
  const Result<std::vector<StoredRecording>> recordings =
      co_await context.catalog.ListRecordings(query.call_id, query.start_after, query.limit);
  if (!recordings) co_return recordings.GetError();
  RecordingPage page;
  for (const StoredRecording& stored : *recordings) {
    if (!stored.record.deletion_time) page.recordings.push_back(CreateSummary(stored.id, stored.record));
  }
  if (std::ssize(*recordings) == query.limit) page.next_start_after = recordings->back().id;
  co_return page;
}

Task<Result<RecordingTimeline>> ReadTimeline(RecordingContext& context, RecordingId recording_id) {
  const Result<RecordingRecord> record = co_await ReadExistingRecord(context, recording_id);
  if (!record) co_return record.GetError();
  std::vector<SegmentListing> listings(record->ledgers.size());
  for (uint32_t number = 0; number < record->ledgers.size(); ++number) {
    const LedgerId ledger_id = record->GetLedgerId(recording_id, number);
    for (const Fragment& fragment : record->ledgers[number].fragments) {
      SegmentListing listing = co_await ListFragment(context, ledger_id, fragment);
      listings[number].merge(listing);
    }
  }
  co_return CreateTimeline(recording_id, *record, listings, context.scheduler.GetWallTime());
}

Task<Result<Segment>> ReadSavedSegment(RecordingContext& context, RecordingId recording_id,
                                       uint64_t segment_index) {
  Result<StoredRecording> stored = co_await context.catalog.ReadRecording(recording_id);
  if (!stored) co_return stored.GetError();
  // A sealed segment does not depend on the writer or on recovery.
  Result<RecordingRecord> record = std::move(stored->record);
  if (FindFragment(*record, segment_index) == nullptr)
    record = co_await ReadExistingRecord(context, recording_id);
  if (!record) co_return record.GetError();
  const Fragment* fragment = FindFragment(*record, segment_index);
  if (fragment == nullptr) {
    co_return Error{ErrorCode::kNotFound, fmt::format("recording_id={} has no saved segment with index={}",
                                                      recording_id, segment_index)};
  }
  const ReadSegmentRequest request{record->GetLedgerId(recording_id, segment_index / kMaxLedgerSegments),
                                   static_cast<uint32_t>(segment_index % kMaxLedgerSegments)};
  co_return co_await FetchSegment(context, request, fragment->nodes);
}

Task<Result<VerificationReport>> VerifyCopies(RecordingContext& context, RecordingId recording_id) {
  const Result<RecordingRecord> record = co_await ReadExistingRecord(context, recording_id);
  if (!record) co_return record.GetError();
  VerificationReport report{recording_id};
  for (uint32_t number = 0; number < record->ledgers.size(); ++number) {
    const LedgerId ledger_id = record->GetLedgerId(recording_id, number);
    for (const Fragment& fragment : record->ledgers[number].fragments) {
      const bool is_intact = co_await VerifyFragment(context, ledger_id, fragment, report);
      if (!is_intact) context.messenger.SendToMany(fragment.nodes, CheckRecordingMessage{recording_id});
    }
  }
  co_return report;
}

}  // namespace ronde
