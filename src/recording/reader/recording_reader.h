#pragma once

#include "recording/catalog/recording_context.h"
#include "recording/reader/uploaded_segments.h"

namespace ronde {

// The read operations of RecordingService, which documents them.
class RecordingReader {
 public:
  // `object_store` may be null.
  RecordingReader(RecordingContext& context, ObjectStore* object_store)
      : context_(context), uploaded_segments_(object_store) {}

  Task<Result<RecordingTimeline>> ReadTimeline(RecordingId recording_id, UnreachableSegments unreachable);
  // The same without asking each replica for its copies, so the health can be too good.
  Task<Result<RecordingTimeline>> ReadEntries(RecordingId recording_id, UnreachableSegments unreachable);
  Task<Result<std::vector<TimelineSegment>>> ListSegments(RecordingId recording_id, uint64_t first_index,
                                                          uint32_t max_count);
  Task<Result<Segment>> ReadSavedSegment(RecordingId recording_id, uint64_t segment_index);
  Task<Result<VerificationReport>> VerifyCopies(RecordingId recording_id);

  // The same for a record that the caller has read. Segments may have moved since.
  Task<Result<RecordingTimeline>> ListTimeline(RecordingId recording_id, RecordingRecord record);
  Task<Result<Segment>> FetchSavedSegment(const RecordingId& recording_id, const RecordingRecord& record,
                                          uint64_t segment_index);
  // Adds at least the sealed segments of ledger `number` from `begin_index` on. The arguments outlive the
  // task.
  Task<Status> ListLedger(const RecordingId& recording_id, const RecordingRecord& record, uint32_t number,
                          uint32_t begin_index, LedgerListing& listing);

 private:
  Task<Result<RecordingRecord>> ReadExistingRecord(RecordingId recording_id);
  Task<Result<RecordingTimeline>> BuildTimeline(RecordingId recording_id, UnreachableSegments unreachable,
                                                bool should_count_copies);
  Task<VerificationReport> VerifyRecord(RecordingId recording_id, RecordingRecord record);
  Task<bool> VerifyFragment(LedgerId ledger_id, uint64_t first_index, Fragment fragment,
                            VerificationReport& report);
  Task<bool> VerifyUpload(RecordingRecord record, VerificationReport& report);

  RecordingContext& context_;
  UploadedSegments uploaded_segments_;
};

}  // namespace ronde
