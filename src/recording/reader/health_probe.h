#pragma once

#include <set>

#include "recording/catalog/recording_context.h"

namespace ronde {

// Finds the health of recordings by asking their replicas and writers. The record and the membership cannot
// tell: a node returns under its ID with any disk, and a node that has failed may not be revoked.
//
// One object serves one request, and does not wait twice for the same node.
class HealthProbe {
 public:
  explicit HealthProbe(RecordingContext& context) : context_(context) {}

  // Takes at most RecordingCatalog::kMaxBatchSize records as they are stored. The results are in their order.
  Task<std::vector<RecordingSummary>> CreateSummaries(std::vector<StoredRecording> recordings);
  // For a record from `ReadSavedRecord`. False unless three nodes list each sealed segment.
  Task<bool> HasAllCopies(RecordingId recording_id, RecordingRecord record);

 private:
  struct Finding {
    RecordingSummary summary;
    // The answers contradict the record, which may have changed since it was read.
    bool needs_confirmation = false;
  };

  Task<std::vector<Finding>> ProbeRecordings(std::vector<StoredRecording> recordings);
  // Extends the open ledgers to their saved segments, and sets `save_fault` if the writer does not answer.
  // Returns false if a ledger is open without a writer.
  Task<bool> QueryWriters(RecordingRecord& record);
  // Returns kOk, kDegraded, kUnreachable or kDamaged for each recording.
  Task<std::vector<RecordingHealth>> CountCopies(const std::vector<StoredRecording>& recordings);

  RecordingContext& context_;
  std::set<NodeId> unresponsive_nodes_;
};

}  // namespace ronde
