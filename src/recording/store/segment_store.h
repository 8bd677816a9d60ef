#pragma once

#include <map>

#include "recording/catalog/recording_context.h"
#include "recording/model/messages.h"
#include "recording/store/ledger_files.h"

namespace ronde {

// Serves one node's replicas to writers, recovery, repair and readers.
//
// A store cannot tell whether its disk is old. It therefore takes appends only for write sets that name its
// current incarnation, and only for those does it say where a ledger ends. A restart thus fences every
// earlier ledger, which is why fences need not be on disk.
class SegmentStore {
 public:
  struct Callbacks {
    // `nodes` are the ledger's writer and write set. It is empty for a copy from recovery or repair.
    std::function<void(const LedgerId&, const std::vector<NodeId>& nodes)> on_segment_received;
    std::function<void(const RecordingId&)> on_corruption_found;
    std::function<void(Status)> on_write_finished;
  };

  SegmentStore(RecordingContext& context, LedgerFiles& files, Callbacks callbacks);

  // Reads and verifies the local copy.
  Task<Result<Segment>> ReadSegment(LedgerId ledger_id, uint32_t index);
  // Until the registration ends, repair can neither count on the local copies of the recording nor add any.
  Registration HideFromRepair(const RecordingId& recording_id);

 private:
  struct LedgerProgress {
    bool is_fenced = false;
    uint32_t acknowledged_end_index = 0;
    uint32_t confirmed_end_index = 0;
    uint32_t written_end_index = 0;  // Of appends and copies, also those that are in progress or have failed.
  };

  template <typename Request>
  void AddHandler(Task<Result<typename Request::Response>> (SegmentStore::*handler)(NodeId, Request));

  Task<Status> HandleAppend(NodeId sender, AppendSegmentRequest request);
  Task<Status> HandleConfirm(NodeId sender, ConfirmSegmentsRequest request);
  Task<Status> HandleCopy(NodeId sender, CopySegmentRequest request);
  Task<Result<FenceLedgerResponse>> HandleFence(NodeId sender, FenceLedgerRequest request);
  Task<Result<std::vector<SegmentInfo>>> HandleList(NodeId sender, ListSegmentsRequest request);
  Task<Result<Segment>> HandleRead(NodeId sender, ReadSegmentRequest request);

  Task<Result<FindStoredRangesRequest::Response>> FindStoredRanges(FindStoredRangesRequest request);
  Task<Result<std::vector<IndexRange>>> FindStoredIndexes(SegmentRange range);

  Status CheckFence(const LedgerId& ledger_id);
  Status CheckVisibility(const LedgerId& ledger_id) const;
  Task<Status> WriteSegment(LedgerId ledger_id, Segment segment);

  RecordingContext& context_;
  LedgerFiles& files_;
  const Callbacks callbacks_;
  // Kept for the whole incarnation, since an append can be delayed for any time. About 150 bytes a ledger.
  std::map<LedgerId, LedgerProgress> ledgers_;
  std::set<RecordingId> hidden_recordings_;
  Timestamp next_warning_time_;
  std::vector<Registration> handlers_;
  TaskSet requests_;
  // Apart from `requests_`, so that readers cannot make the store refuse an append.
  TaskSet range_queries_;
};

}  // namespace ronde
