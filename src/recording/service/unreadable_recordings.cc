#include "recording/service/unreadable_recordings.h"

#include <algorithm>

#include "recording/model/timeline.h"

namespace ronde {

void UnreadableRecordings::HandleRecord(const StoredRecording& stored) {
  const RecordingRecord& record = stored.record;
  entries_.erase(stored.id);
  if (IsArchivePage(stored.id) || record.deletion_time) return;
  const RecordingHealth health = ComputeCopyHealth(record, context_.membership.GetLiveNodes());
  if (health < RecordingHealth::kUnreachable) return;
  Entry& entry = entries_[stored.id];
  for (const Ledger& ledger : record.ledgers) {
    for (const Fragment& fragment : ledger.fragments)
      entry.replicas.insert(fragment.nodes.begin(), fragment.nodes.end());
  }
  entry.persists_with_all_replicas =
      health == RecordingHealth::kDamaged ||
      std::ranges::all_of(entry.replicas, [this](NodeId node_id) { return context_.IsNodeLive(node_id); });
}

void UnreadableRecordings::FinishPass() {
  std::erase_if(entries_, [](const auto& entry) { return !entry.second.is_of_current_pass; });
  for (auto& entry : entries_) entry.second.is_of_current_pass = false;
}

void UnreadableRecordings::AddRecordings(DegradedRecordings& degraded) const {
  const auto is_live = [this](NodeId node_id) { return context_.IsNodeLive(node_id); };
  for (const auto& [recording_id, entry] : entries_) {
    // If only some replicas are live, one of them counts the recording.
    if (std::ranges::none_of(entry.replicas, is_live) ||
        (entry.persists_with_all_replicas && std::ranges::all_of(entry.replicas, is_live)))
      degraded.AddRecording(recording_id);
  }
}

}  // namespace ronde
