#include "recording/store/segment_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace ronde {
namespace {

// Bounds the memory that a stalled disk can hold: about 100 MB of typical segments.
constexpr size_t kMaxPendingRequests = 256;

}  // namespace

SegmentStore::SegmentStore(RecordingContext& context, LedgerFiles& files, Callbacks callbacks)
    : context_(context), files_(files), callbacks_(std::move(callbacks)), requests_(context.scheduler) {
  AddHandler(&SegmentStore::HandleAppend);
  AddHandler(&SegmentStore::HandleCopy);
  AddHandler(&SegmentStore::HandleFence);
  AddHandler(&SegmentStore::HandleList);
  AddHandler(&SegmentStore::HandleRead);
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
  Result<Segment> segment = co_await files_.ReadSegment(ledger_id, index);
  if (!segment && segment.GetError().code == ErrorCode::kDataCorrupted) {
    context_.counters.Increment("recording_corrupt_reads");
    spdlog::warn("event=recording_copy_corrupt error={:?}", segment.GetError().message);
    callbacks_.on_corruption_found(ledger_id.recording_id);
  }
  co_return segment;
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
  LedgerProgress& progress = ledgers_[request.ledger_id];
  progress.acknowledged_end_index = std::max(progress.acknowledged_end_index, end_index);
  co_return kOk;
}

Task<Status> SegmentStore::HandleCopy(NodeId, CopySegmentRequest request) {
  callbacks_.on_segment_received(request.ledger_id, {});
  // An intact, durable copy needs no write, so a store with a full disk can still confirm it.
  const uint32_t index = request.segment.info.index;
  const Result<Segment> local_copy = co_await files_.ReadSegment(request.ledger_id, index);
  if (local_copy) {
    const Result<std::vector<SegmentInfo>> listed =
        co_await files_.ListSegments(request.ledger_id, index, index + 1);
    if (listed && !listed->empty()) co_return kOk;
  }
  co_return co_await WriteSegment(request.ledger_id, std::move(request.segment));
}

Task<Result<FenceLedgerResponse>> SegmentStore::HandleFence(NodeId, FenceLedgerRequest request) {
  if (const Status status = context_.CheckAddressee(request.replica); !status) co_return status.GetError();
  LedgerProgress& progress = ledgers_[request.ledger_id];
  progress.is_fenced = true;
  if (request.replica == context_.membership.GetSelf().identity) {
    co_return FenceLedgerResponse{true, progress.acknowledged_end_index};
  }
  FenceLedgerResponse response{false, request.begin_index};
  while (true) {
    const Result<std::vector<SegmentInfo>> page =
        co_await files_.ListSegments(request.ledger_id, response.end_index, kMaxLedgerSegments);
    if (!page) co_return page.GetError();
    if (page->empty()) co_return response;
    response.end_index = page->back().index + 1;
  }
}

Task<Result<std::vector<SegmentInfo>>> SegmentStore::HandleList(NodeId, ListSegmentsRequest request) {
  co_return co_await files_.ListSegments(request.ledger_id, request.begin_index, request.end_index);
}

Task<Result<Segment>> SegmentStore::HandleRead(NodeId, ReadSegmentRequest request) {
  if (request.should_fence) ledgers_[request.ledger_id].is_fenced = true;
  Result<Segment> segment = co_await ReadSegment(request.ledger_id, request.index);
  if (segment && request.should_omit_data) segment->data.clear();
  co_return segment;
}

Status SegmentStore::CheckFence(const LedgerId& ledger_id) {
  const auto ledger = ledgers_.try_emplace(ledger_id).first;
  const auto successor = std::next(ledger);
  const bool is_superseded =
      successor != ledgers_.end() && successor->first.recording_id == ledger_id.recording_id;
  if (!ledger->second.is_fenced && !is_superseded) return kOk;
  context_.counters.Increment("recording_stale_appends");
  return Error{ErrorCode::kStaleEpoch,
               fmt::format("append rejected for recording_id={}: ledger={} of epoch={} is fenced",
                           ledger_id.recording_id, ledger_id.number, ToInteger(ledger_id.epoch))};
}

Task<Status> SegmentStore::WriteSegment(LedgerId ledger_id, Segment segment) {
  if (!segment.IsIntact()) co_return Error{ErrorCode::kDataCorrupted, "write rejected: checksum mismatch"};
  const Status status = co_await files_.WriteSegment(ledger_id, std::move(segment));
  context_.counters.Increment(status ? "recording_copies_stored" : "recording_disk_write_errors");
  co_return status;
}

}  // namespace ronde
