#include "recording/store/segment_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace ronde {
namespace {

// Bounds the memory that a stalled disk can hold: about 100 MB of typical segments.
constexpr size_t kMaxPendingRequests = 256;
// Of one query. An append can wait behind them.
constexpr size_t kMaxConcurrentIndexReads = 16;
constexpr TimeDelta kWarningInterval = 10s;

}  // namespace

SegmentStore::SegmentStore(RecordingContext& context, LedgerFiles& files, Callbacks callbacks)
    : context_(context),
      files_(files),
      callbacks_(std::move(callbacks)),
      requests_(context.scheduler),
      range_queries_(context.scheduler) {
  AddHandler(&SegmentStore::HandleAppend);
  AddHandler(&SegmentStore::HandleConfirm);
  AddHandler(&SegmentStore::HandleCopy);
  AddHandler(&SegmentStore::HandleFence);
  AddHandler(&SegmentStore::HandleList);
  AddHandler(&SegmentStore::HandleRead);
  handlers_.push_back(context_.messenger.RegisterRequestHandler<FindStoredRangesRequest>(
      [this](const MessageSender&, FindStoredRangesRequest request, const auto& responder) {
        if (range_queries_.GetTaskCount() >= kMaxPendingRequests) {
          return responder(
              Error{ErrorCode::kResourceExhausted,
                    fmt::format("the segment store has {} pending queries", kMaxPendingRequests)});
        }
        range_queries_.AddTask(FindStoredRanges(std::move(request)), responder);
      }));
}

template <typename Request>
void SegmentStore::AddHandler(Task<Result<typename Request::Response>> (SegmentStore::*handler)(NodeId,
                                                                                                Request)) {
  handlers_.push_back(context_.messenger.RegisterRequestHandler<Request>(
      [this, handler](const MessageSender& sender, Request request,
                      Messenger::ResponseCallback<Request> responder) {
        // The recording ID becomes part of a file name.
        if (const Result<CallId> call_id = ParseCallId(request.ledger_id.recording_id); !call_id) {
          return responder(call_id.GetError());
        }
        if (requests_.GetTaskCount() >= kMaxPendingRequests) {
          context_.counters.Increment("recording_store_overloads");
          return responder(
              Error{ErrorCode::kUnavailable,
                    fmt::format("the segment store has {} pending requests", kMaxPendingRequests)});
        }
        requests_.AddTask((this->*handler)(sender.id, std::move(request)), std::move(responder));
      }));
}

Task<Result<Segment>> SegmentStore::ReadSegment(LedgerId ledger_id, uint32_t index) {
  // The check that a report starts reads the copy again, so only the first read reports it.
  const bool was_known_corrupt = files_.IsKnownCorrupt(ledger_id, index);
  Result<Segment> segment = co_await files_.ReadSegment(ledger_id, index);
  if (!segment && segment.GetError().code == ErrorCode::kDataCorrupted && !was_known_corrupt) {
    context_.counters.Increment("recording_corrupt_reads");
    spdlog::warn("event=recording_copy_corrupt error={:?}", segment.GetError().message);
    callbacks_.on_corruption_found(ledger_id.recording_id);
  }
  co_return segment;
}

Registration SegmentStore::HideFromRepair(const RecordingId& recording_id) {
  hidden_recordings_.insert(recording_id);
  return Registration([this, recording_id] { hidden_recordings_.erase(recording_id); });
}

Task<Status> SegmentStore::HandleAppend(NodeId sender, AppendSegmentRequest request) {
  Status status = CheckFence(request.ledger_id);
  if (!status) co_return status;
  if (std::ranges::count(request.write_set, context_.membership.GetSelf().identity) == 0) {
    co_return Error{ErrorCode::kUnavailable, "append rejected: the write set does not name this incarnation"};
  }
  std::vector<NodeId> nodes = GetNodeIds(request.write_set);
  nodes.push_back(sender);
  callbacks_.on_segment_received(request.ledger_id, nodes);

  const uint32_t end_index = request.segment.info.index + 1;
  status = co_await WriteSegment(request.ledger_id, std::move(request.segment));
  if (!status) co_return status;
  // A fence that arrived during the write has already reported this segment as absent.
  status = CheckFence(request.ledger_id);
  if (!status) co_return status;
  context_.counters.Increment("recording_copies_appended");
  LedgerProgress& progress = ledgers_[request.ledger_id];
  progress.acknowledged_end_index = std::max(progress.acknowledged_end_index, end_index);
  co_return kOk;
}

Task<Status> SegmentStore::HandleConfirm(NodeId, ConfirmSegmentsRequest request) {
  const auto ledger = ledgers_.find(request.ledger_id);
  if (ledger == ledgers_.end() || ledger->second.is_fenced)
    co_return Error{ErrorCode::kStaleEpoch, "confirmation rejected: the ledger is fenced"};
  LedgerProgress& progress = ledger->second;
  progress.confirmed_end_index = std::max(progress.confirmed_end_index, request.end_index);
  // A later segment says the same, but only once it is durable.
  if (request.end_index < progress.acknowledged_end_index) co_return kOk;
  if (request.end_index != progress.written_end_index)
    co_return Error{ErrorCode::kUnavailable, "confirmation rejected: its index entry is being written"};
  co_return co_await files_.WriteConfirmation(request.ledger_id, request.end_index);
}

Task<Status> SegmentStore::HandleCopy(NodeId, CopySegmentRequest request) {
  if (const Status status = CheckVisibility(request.ledger_id); !status) co_return status;
  // An intact, durable copy needs no write, so a store with a full disk can still confirm it.
  const uint32_t index = request.segment.info.index;
  const Result<Segment> local_copy = co_await files_.ReadSegment(request.ledger_id, index);
  if (local_copy) {
    const Result<std::vector<SegmentInfo>> listed =
        co_await files_.ListSegments(request.ledger_id, index, index + 1);
    // Overwriting the copy on a disk whose syncs fail could destroy it.
    if (!listed) co_return listed.GetError();
    if (!listed->empty()) co_return kOk;
  }
  const Status status = co_await WriteSegment(request.ledger_id, std::move(request.segment));
  // Only now, because a check may have removed the ledger during the write.
  callbacks_.on_segment_received(request.ledger_id, {});
  co_return status;
}

Task<Result<FenceLedgerResponse>> SegmentStore::HandleFence(NodeId, FenceLedgerRequest request) {
  if (const Status status = context_.CheckAddressee(request.replica); !status) co_return status.GetError();
  LedgerProgress& progress = ledgers_[request.ledger_id];
  progress.is_fenced = true;
  if (request.replica == context_.membership.GetSelf().identity) {
    co_return FenceLedgerResponse{true, progress.acknowledged_end_index, progress.confirmed_end_index};
  }
  const Result<uint32_t> end_index = co_await files_.FindEndIndex(request.ledger_id, request.begin_index);
  if (!end_index) co_return end_index.GetError();
  const Result<bool> is_confirmed = co_await files_.HasConfirmation(request.ledger_id, *end_index);
  if (!is_confirmed) co_return is_confirmed.GetError();
  FenceLedgerResponse response{false, *end_index, *is_confirmed ? *end_index : 0};
  if (*end_index > request.begin_index || *is_confirmed) co_return response;
  const Result<std::map<LedgerId, uint32_t>> ledgers = co_await files_.ListLedgers();
  if (!ledgers) co_return ledgers.GetError();
  response.has_other_segments = !ledgers->empty();
  co_return response;
}

Task<Result<std::vector<SegmentInfo>>> SegmentStore::HandleList(NodeId, ListSegmentsRequest request) {
  if (request.needs_durability) {
    if (const Status status = CheckVisibility(request.ledger_id); !status) co_return status.GetError();
    co_return co_await files_.ListSegments(request.ledger_id, request.begin_index, request.end_index);
  }
  Result<std::vector<SegmentInfo>> entries =
      co_await files_.ReadIndex(request.ledger_id, request.begin_index, request.end_index);
  if (entries)
    std::erase_if(*entries, [&](const SegmentInfo& info) {
      return files_.IsKnownCorrupt(request.ledger_id, info.index);
    });
  co_return entries;
}

Task<Result<Segment>> SegmentStore::HandleRead(NodeId, ReadSegmentRequest request) {
  if (request.should_fence) ledgers_[request.ledger_id].is_fenced = true;
  Result<Segment> segment = co_await ReadSegment(request.ledger_id, request.index);
  if (segment && request.should_omit_data) segment->data.clear();
  co_return segment;
}

Task<Result<FindStoredRangesRequest::Response>> SegmentStore::FindStoredRanges(
    FindStoredRangesRequest request) {
  std::vector<Task<Result<std::vector<IndexRange>>>> reads;
  const size_t range_count = request.ranges.size();
  reads.reserve(range_count);
  FindStoredRangesRequest::Response response(range_count);
  for (size_t index = 0; index < range_count; ++index) {
    while (reads.size() < std::min(range_count, index + kMaxConcurrentIndexReads))
      reads.push_back(FindStoredIndexes(request.ranges[reads.size()]));
    const Result<std::vector<IndexRange>> ranges = co_await reads[index];
    // An index that cannot be read is no copy.
    if (ranges) response[index] = *ranges;
  }
  co_return response;
}

Task<Result<std::vector<IndexRange>>> SegmentStore::FindStoredIndexes(SegmentRange range) {
  if (const Result<CallId> call_id = ParseCallId(range.ledger_id.recording_id); !call_id)
    co_return call_id.GetError();
  std::vector<IndexRange> ranges;
  ListSegmentsRequest request{range.ledger_id, range.begin_index,
                              std::min(range.end_index, kMaxLedgerSegments)};
  for (; request.begin_index < request.end_index; request.begin_index += LedgerFiles::kMaxListedSegments) {
    const Result<std::vector<SegmentInfo>> page = co_await HandleList(context_.GetSelfId(), request);
    if (!page) co_return page.GetError();
    AppendIndexRanges(*page, ranges);
  }
  co_return ranges;
}

Status SegmentStore::CheckVisibility(const LedgerId& ledger_id) const {
  if (!hidden_recordings_.contains(ledger_id.recording_id)) return kOk;
  return Error{ErrorCode::kUnavailable, "the node is removing its surplus copies of the recording"};
}

Status SegmentStore::CheckFence(const LedgerId& ledger_id) {
  const auto ledger = ledgers_.try_emplace(ledger_id).first;
  const auto successor = std::next(ledger);
  const bool is_superseded = successor != ledgers_.end() &&
                             successor->first.recording_id == ledger_id.recording_id &&
                             !successor->first.IsTrack();
  if (!ledger->second.is_fenced && !is_superseded) return kOk;
  context_.counters.Increment("recording_stale_appends");
  return Error{ErrorCode::kStaleEpoch,
               fmt::format("append rejected for recording_id={}: ledger={} of epoch={} is fenced",
                           ledger_id.recording_id, ledger_id.number, ToInteger(ledger_id.epoch))};
}

Task<Status> SegmentStore::WriteSegment(LedgerId ledger_id, Segment segment) {
  if (!segment.IsIntact()) co_return Error{ErrorCode::kDataCorrupted, "write rejected: checksum mismatch"};
  if (const auto ledger = ledgers_.find(ledger_id); ledger != ledgers_.end())
    ledger->second.written_end_index = std::max(ledger->second.written_end_index, segment.info.index + 1);
  const Status status = co_await files_.WriteSegment(ledger_id, std::move(segment));
  context_.counters.Increment(status ? "recording_copies_stored" : "recording_disk_write_errors");
  callbacks_.on_write_finished(status);
  if (!status && context_.scheduler.GetNow() >= next_warning_time_) {
    next_warning_time_ = context_.scheduler.GetNow() + kWarningInterval;
    spdlog::error("event=recording_disk_write_failed error={:?}", status.GetError().message);
  }
  co_return status;
}

}  // namespace ronde
