#include "recording/repair/replica_client.h"

#include <fmt/format.h>

#include "recording/store/ledger_files.h"

namespace ronde {

Task<Result<Segment>> FetchSegment(RecordingContext& context, ReadSegmentRequest request,
                                   std::vector<NodeId> nodes) {
  Error error{ErrorCode::kDataCorrupted,
              fmt::format("no intact copy of segment={} in ledger={} of recording_id={}", request.index,
                          request.ledger_id.number, request.ledger_id.recording_id)};
  for (const NodeId node_id : nodes) {
    Result<Segment> segment = co_await context.CallNode(node_id, request, kStoreTimeout);
    if (segment && segment->IsIntact()) co_return segment;
    const ErrorCode code = segment ? ErrorCode::kDataCorrupted : segment.GetError().code;
    if (code != ErrorCode::kDataCorrupted && code != ErrorCode::kNotFound)
      error.code = ErrorCode::kUnavailable;
    error.message += fmt::format("; node={}: {}", ToInteger(node_id), GetName(code));
  }
  co_return error;
}

Task<std::vector<NodeIdentity>> CopySegment(RecordingContext& context, LedgerId ledger_id, Segment segment,
                                            std::vector<NodeIdentity> targets) {
  const CopySegmentRequest request{std::move(ledger_id), std::move(segment)};
  std::vector<Task<Status>> calls;
  calls.reserve(targets.size());
  for (const NodeIdentity& target : targets)
    calls.push_back(context.CallNode(target.id, request, kStoreTimeout));
  std::vector<NodeIdentity> failed_targets;
  for (size_t index = 0; index < targets.size(); ++index) {
    const Status status = co_await calls[index];
    if (!status) failed_targets.push_back(targets[index]);
  }
  co_return failed_targets;
}

Task<Result<SegmentListing>> ListSegments(RecordingContext& context, LedgerId ledger_id, uint32_t begin_index,
                                          uint32_t end_index, NodeId node_id) {
  SegmentListing listing;
  ListSegmentsRequest request{std::move(ledger_id), begin_index, end_index};
  for (; request.begin_index < end_index; request.begin_index += LedgerFiles::kMaxListedSegments) {
    const Result<std::vector<SegmentInfo>> page = co_await context.CallNode(node_id, request, kStoreTimeout);
    if (!page) co_return page.GetError();
    for (const SegmentInfo& info : *page) listing.emplace(info.index, info);
  }
  co_return listing;
}

}  // namespace ronde
