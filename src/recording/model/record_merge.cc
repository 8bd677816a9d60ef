#include "recording/model/record_merge.h"

#include <algorithm>

namespace ronde {
namespace {

// Stands for a ledger of which nothing is known yet, so that the later ones keep their numbers.
Ledger CreatePlaceholder(const RecordingRecord& record) {
  return {.state = LedgerState::kRecovered, .open_time = record.start_time};
}

bool IsPlaceholder(const Ledger& ledger) {
  return ledger.state == LedgerState::kRecovered && ledger.epoch == Epoch{} && ledger.fragments.empty();
}

// A node that has not noticed a restore can give a marker the number of a ledger that the backup lacks.
bool ReplacesMarker(const Ledger& copy, const Ledger& ledger) {
  return ledger.state == LedgerState::kNoEncoder && copy.state != LedgerState::kNoEncoder &&
         !IsPlaceholder(copy);
}

bool MergeLedger(const Ledger& copy, Ledger& ledger) {
  if ((IsPlaceholder(ledger) && !IsPlaceholder(copy)) || ReplacesMarker(copy, ledger)) {
    ledger = copy;
    return true;
  }
  // A ledger without a writer describes only some files, and knows nothing of the end.
  if (copy.epoch != ledger.epoch || (copy.writer == NodeIdentity() && ledger.writer != copy.writer))
    return false;
  const bool is_longer = copy.GetSealedCount() > ledger.GetSealedCount();
  // After a restore, a recovery can close a ledger that its writer had finished after the backup.
  const bool replaces_recovery = copy.state == LedgerState::kFinished && ledger.HasFailed();
  const bool is_closed_later = copy.IsFinal() && (!ledger.IsFinal() || replaces_recovery) &&
                               copy.GetSealedCount() >= ledger.GetSealedCount();
  if (!is_longer && !is_closed_later) return false;
  for (const Fragment& fragment : copy.fragments) ledger.ExtendFragments(fragment);
  std::vector<Fragment> fragments = std::move(ledger.fragments);
  ledger = copy;
  ledger.fragments = std::move(fragments);
  return true;
}

// These times decide whether the timeline begins with a gap.
bool MergeStartTimes(const RecordingRecord& copy, RecordingRecord& record) {
  if (copy.unbind_count < record.unbind_count) return false;
  if (copy.unbind_count > record.unbind_count) {
    record.unbind_count = copy.unbind_count;
    record.meeting_time = copy.meeting_time;
    record.video_start_time = copy.video_start_time;
    return true;
  }
  if (copy.video_start_time && *copy.video_start_time < record.video_start_time.value_or(WallTime::max())) {
    record.video_start_time = copy.video_start_time;
    return true;
  }
  if (!record.stop_time || record.video_start_time || record.meeting_time || !copy.meeting_time) return false;
  record.meeting_time = copy.meeting_time;
  return true;
}

// After a restore, a later attempt can have fewer segments than one for which the replicas were dropped.
bool HasBetterUpload(const RecordingRecord& copy, const RecordingRecord& record) {
  if (!copy.upload->copy || !record.upload->copy) return copy.upload->copy.has_value();
  const uint64_t copy_count = copy.upload->CountUploadedSegments();
  const uint64_t record_count = record.upload->CountUploadedSegments();
  if (copy_count > record_count && copy.HasDroppedReplicas()) return true;
  if (copy_count < record_count && record.HasDroppedReplicas()) return false;
  return copy.upload->copy->attempt > record.upload->copy->attempt;
}

// Drops only the segments that `copy` has dropped, and only if the upload of `record` contains them.
bool MergeDroppedReplicas(const RecordingRecord& copy, RecordingRecord& record) {
  if (!copy.HasDroppedReplicas()) return false;
  if (record.upload->copy->sha256 != copy.upload->copy->sha256 &&
      record.upload->CountUploadedSegments() < record.CountSealedSegments())
    return false;
  bool has_changed = false;
  for (size_t number = 0; number < copy.ledgers.size(); ++number) {
    const Ledger& ledger = copy.ledgers[number];
    if (ledger.epoch == record.ledgers[number].epoch && !ledger.fragments.empty() &&
        ledger.fragments.front().nodes.empty())
      has_changed |= record.ledgers[number].DropReplicas(ledger.fragments.front().end_index);
  }
  // Resets the outcome of the last repair.
  if (has_changed && record.AreReplicasDropped()) record.DropReplicas();
  return has_changed;
}

bool MergeUpload(const RecordingRecord& copy, RecordingRecord& record) {
  if (!copy.upload || record.deletion_time) return false;
  if (!record.upload) record.upload.emplace().key_prefix = copy.upload->key_prefix;
  UploadState& upload = *record.upload;
  bool has_changed = upload.attempt_count < copy.upload->attempt_count;
  upload.attempt_count = std::max(upload.attempt_count, copy.upload->attempt_count);
  for (const std::string& url : copy.upload->bucket_urls)
    has_changed |= upload.bucket_urls.insert(url).second;
  if (HasBetterUpload(copy, record)) {
    upload.copy = copy.upload->copy;
    upload.is_announced = copy.upload->is_announced;
    has_changed = true;
  }
  return MergeDroppedReplicas(copy, record) || has_changed;
}

// A stop that a restore has inferred yields to the actual one.
bool MergeStop(const RecordingRecord& copy, RecordingRecord& record) {
  if (!copy.stop_time) return false;
  if (record.stop_reason == StopReason::kCatalogRestored && copy.stop_reason != record.stop_reason)
    record.stop_time.reset();
  if (record.SetStopTime(*copy.stop_time, copy.stop_reason)) {
    record.pending_edges = copy.pending_edges;
    record.pending_writer = copy.pending_writer;
    return true;
  }
  if (copy.stop_reason != record.stop_reason) return false;
  // After the stop, pending nodes are only removed.
  const size_t removed_count = std::erase_if(
      record.pending_edges, [&](const auto& entry) { return !copy.pending_edges.contains(entry.first); });
  return (!copy.pending_writer && std::exchange(record.pending_writer, std::nullopt)) || removed_count > 0;
}

}  // namespace

bool MergeRecord(const RecordingRecord& copy, RecordingRecord& record) {
  if (record.deletion_time) return false;
  bool has_changed = MergeStop(copy, record);
  std::vector<WallTime> marker_times;
  for (size_t number = 0; number < copy.ledgers.size(); ++number) {
    if (number == record.ledgers.size()) {
      record.ledgers.push_back(copy.ledgers[number]);
      if (record.pending_start_time <= copy.ledgers[number].open_time) record.pending_start_time.reset();
      has_changed = true;
    }
    Ledger& ledger = record.ledgers[number];
    if (ReplacesMarker(copy.ledgers[number], ledger)) marker_times.push_back(ledger.open_time);
    const std::optional<WallTime> refusal_time =
        std::max(ledger.refusal_time, copy.ledgers[number].refusal_time);
    has_changed |= MergeLedger(copy.ledgers[number], ledger);
    has_changed |= std::exchange(ledger.refusal_time, refusal_time) != refusal_time;
  }
  for (const WallTime time : marker_times) record.MarkMissingEncoder(time, time);
  for (const NodeId node_id : copy.storage_nodes) has_changed |= record.storage_nodes.insert(node_id).second;
  if (copy.plays_all_speech) has_changed |= !std::exchange(record.plays_all_speech, true);
  has_changed |= MergeStartTimes(copy, record);
  has_changed |= MergeUpload(copy, record);
  if (copy.deletion_time) record.MarkDeleted(*copy.deletion_time);
  return has_changed || copy.deletion_time;
}

bool ContainsRecord(RecordingRecord copy, const RecordingRecord& record) {
  return !MergeRecord(record, copy);
}

bool AddObjectsToTombstone(const RecordingRecord& copy, RecordingRecord& record) {
  if (!record.deletion_time || !copy.upload ||
      (record.upload && record.upload->attempt_count >= copy.upload->attempt_count))
    return false;
  record.upload = copy.upload;
  record.MarkDeleted(*record.deletion_time);
  return true;
}

bool ContainsSegments(const RecordingRecord& record, const StoredSegments& segments) {
  if (segments.end_index == 0 || record.deletion_time) return true;
  if (segments.ledger_id.number >= record.ledgers.size()) return false;
  const Ledger& ledger = record.ledgers[segments.ledger_id.number];
  // One unconfirmed segment past the end that a writer or a recovery determined is an unsaved tail.
  const uint32_t tail_count = ledger.writer == NodeIdentity() || segments.is_confirmed ? 0 : 1;
  return ledger.epoch == segments.ledger_id.epoch &&
         segments.end_index <= ledger.GetSealedCount() + (ledger.IsClosed() ? tail_count : 0);
}

void ReserveLedger(const LedgerId& ledger_id, RecordingRecord& record) {
  if (record.ledgers.size() > ledger_id.number || record.deletion_time) return;
  record.ledgers.resize(ledger_id.number + 1, CreatePlaceholder(record));
}

bool AddStoredSegments(const StoredSegments& segments, NodeId node_id, RecordingRecord& record) {
  if (segments.end_index == 0 || record.deletion_time) return false;
  ReserveLedger(segments.ledger_id, record);
  Ledger& ledger = record.ledgers[segments.ledger_id.number];
  if (ledger.state == LedgerState::kNoEncoder) ledger = CreatePlaceholder(record);
  if (IsPlaceholder(ledger)) ledger.epoch = segments.ledger_id.epoch;
  if (ledger.epoch != segments.ledger_id.epoch || !ledger.IsClosed() || ContainsSegments(record, segments))
    return record.storage_nodes.insert(node_id).second;
  ledger.ExtendFragments({0, segments.end_index, {node_id}});
  return true;
}

}  // namespace ronde
