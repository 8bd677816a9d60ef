#include "recording/repair/replica_client.h"

#include <fmt/format.h>

#include <algorithm>

#include "recording/store/ledger_files.h"

namespace ronde {
namespace {

// A healthy store answers a read sooner. A shorter delay sends more segments twice.
constexpr TimeDelta kHedgeDelay = 300ms;
// Only the last node's answer is waited for this long, and the alternative is an error.
constexpr TimeDelta kReadTimeout = 5s;

// Sends one request to one node after the other, until the caller has what it needs.
template <typename Request>
class HedgedCall {
 public:
  using Reply = std::pair<NodeId, Result<typename Request::Response>>;

  HedgedCall(RecordingContext& context, Request request, std::vector<NodeId> nodes)
      : context_(context),
        request_(std::move(request)),
        nodes_(std::move(nodes)),
        timer_(context.scheduler, [this] { SendNextRequest(); }) {
    std::ranges::stable_partition(nodes_, [&](NodeId node_id) { return context.IsNodeLive(node_id); });
  }

  bool HasMoreReplies() const { return reply_count_ < nodes_.size(); }
  auto ReceiveReply() {
    ++reply_count_;
    SendNextRequest();
    return replies_.Receive();
  }

 private:
  void SendNextRequest() {
    if (request_count_ == nodes_.size()) return;
    const NodeId node_id = nodes_[request_count_++];
    context_.messenger.Call(
        node_id, request_, kReadTimeout,
        [node_id, callback = replies_.CreateCallback()](typename Reply::second_type response) mutable {
          callback(Reply(node_id, std::move(response)));
        });
    timer_.StartAfter(kHedgeDelay);
  }

  RecordingContext& context_;
  const Request request_;
  std::vector<NodeId> nodes_;
  size_t request_count_ = 0;
  size_t reply_count_ = 0;
  Channel<Reply> replies_;
  Timer timer_;
};

}  // namespace

Task<Result<Segment>> FetchSegment(RecordingContext& context, ReadSegmentRequest request,
                                   std::vector<NodeId> nodes) {
  Error error{ErrorCode::kDataCorrupted,
              fmt::format("segment={} in ledger={} of recording_id={} is not readable", request.index,
                          request.ledger_id.number, request.ledger_id.recording_id)};
  HedgedCall call(context, request, nodes);
  while (call.HasMoreReplies()) {
    std::pair<NodeId, Result<Segment>> reply = co_await call.ReceiveReply();
    Result<Segment>& segment = reply.second;
    if (segment && segment->IsIntact()) co_return std::move(segment);
    const ErrorCode code = segment ? ErrorCode::kDataCorrupted : segment.GetError().code;
    if (code != ErrorCode::kDataCorrupted && code != ErrorCode::kNotFound)
      error.code = ErrorCode::kUnavailable;
    error.message += fmt::format("; node={}: {}", ToInteger(reply.first), GetName(code));
  }
  co_return error;
}

Task<std::vector<NodeIdentity>> CopySegment(RecordingContext& context, LedgerId ledger_id, Segment segment,
                                            std::vector<NodeIdentity> targets, TimeDelta timeout) {
  const CopySegmentRequest request{std::move(ledger_id), std::move(segment)};
  std::vector<Task<Status>> calls;
  calls.reserve(targets.size());
  for (const NodeIdentity& target : targets) calls.push_back(context.CallNode(target.id, request, timeout));
  std::vector<NodeIdentity> failed_targets;
  for (size_t index = 0; index < targets.size(); ++index) {
    const Status status = co_await calls[index];
    if (!status) failed_targets.push_back(targets[index]);
  }
  co_return failed_targets;
}

Task<bool> ListFragment(RecordingContext& context, LedgerId ledger_id, Fragment fragment,
                        LedgerListing& listing) {
  ListSegmentsRequest request{std::move(ledger_id), fragment.begin_index};
  for (; request.begin_index < fragment.end_index; request.begin_index = request.end_index) {
    request.end_index = std::min(fragment.end_index, request.begin_index + LedgerFiles::kMaxListedSegments);
    uint32_t unlisted_count = request.end_index - request.begin_index;
    bool has_error = false;
    HedgedCall call(context, request, fragment.nodes);
    while (unlisted_count > 0 && call.HasMoreReplies()) {
      const std::pair<NodeId, Result<std::vector<SegmentInfo>>> reply = co_await call.ReceiveReply();
      has_error |= !reply.second;
      if (!reply.second) continue;
      for (const SegmentInfo& info : *reply.second)
        unlisted_count -= listing.segments.emplace(info.index, info).second ? 1 : 0;
    }
    if (unlisted_count > 0 && has_error) listing.unreachable_fragments.insert(fragment.begin_index);
  }
  co_return true;
}

Task<Result<SegmentListing>> ListDurableSegments(RecordingContext& context, LedgerId ledger_id,
                                                 uint32_t begin_index, uint32_t end_index, NodeId node_id) {
  SegmentListing listing;
  ListSegmentsRequest request{std::move(ledger_id), begin_index, end_index, true};
  for (; request.begin_index < end_index; request.begin_index += LedgerFiles::kMaxListedSegments) {
    const Result<std::vector<SegmentInfo>> page =
        co_await context.CallNode(node_id, request, kSlowStoreTimeout);
    if (!page) co_return page.GetError();
    for (const SegmentInfo& info : *page) listing.emplace(info.index, info);
  }
  co_return listing;
}

}  // namespace ronde
