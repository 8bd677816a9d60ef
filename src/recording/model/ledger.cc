#include "recording/model/ledger.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

#include "recording/model/timeline.h"

namespace ronde {
namespace {

// Ignores an empty `fragment`, and merges it into the last one if the nodes are the same.
void AppendFragment(std::vector<Fragment>& fragments, Fragment fragment) {
  if (fragment.end_index <= fragment.begin_index) return;
  if (!fragments.empty() && fragments.back().nodes == fragment.nodes) {
    fragments.back().end_index = fragment.end_index;
  } else {
    fragments.push_back(std::move(fragment));
  }
}

bool HasFragment(const RecordingRecord& record, bool is_dropped) {
  return std::ranges::any_of(record.ledgers, [&](const Ledger& ledger) {
    return std::ranges::any_of(
        ledger.fragments, [&](const Fragment& fragment) { return fragment.nodes.empty() == is_dropped; });
  });
}

}  // namespace

void Ledger::SealSegments(uint32_t end_index, const std::vector<NodeIdentity>& replicas) {
  ExtendFragments({0, end_index, GetNodeIds(replicas)});
}

void Ledger::ExtendFragments(const Fragment& fragment) {
  AppendFragment(fragments, {GetSealedCount(), fragment.end_index, fragment.nodes});
}

bool Ledger::MoveFragment(const Fragment& fragment, const std::vector<NodeIdentity>& replicas) {
  std::vector<Fragment> moved_fragments;
  bool is_found = false;
  for (const Fragment& current : fragments) {
    if (current.nodes == fragment.nodes && current.begin_index <= fragment.begin_index &&
        fragment.end_index <= current.end_index) {
      is_found = true;
      AppendFragment(moved_fragments, {current.begin_index, fragment.begin_index, current.nodes});
      AppendFragment(moved_fragments, {fragment.begin_index, fragment.end_index, GetNodeIds(replicas)});
      AppendFragment(moved_fragments, {fragment.end_index, current.end_index, current.nodes});
    } else {
      AppendFragment(moved_fragments, current);
    }
  }
  fragments = std::move(moved_fragments);
  return is_found;
}

bool Ledger::DropReplicas(uint32_t end_index) {
  end_index = std::min(end_index, GetSealedCount());
  const std::vector<Fragment> previous_fragments = std::exchange(fragments, {});
  ExtendFragments({0, end_index, {}});
  for (const Fragment& fragment : previous_fragments) ExtendFragments(fragment);
  return fragments != previous_fragments;
}

void Ledger::CloseLedger(LedgerState closed_state) {
  state = closed_state;
  write_set.clear();
  recovery_start_time.reset();
  fenced_nodes.clear();
  has_end_answer.reset();
}

// The location is "BUCKET_URL/KEY_PREFIX" followed by "RECORDING_ID/ATTEMPT/".
std::string UploadState::GetCopyBucketUrl() const {
  std::string url = copy->location;
  for (auto count = std::ranges::count(key_prefix, '/') + 3; count > 0; --count)
    url.resize(std::min(url.size(), url.rfind('/')));
  return url;
}

std::set<std::string> UploadState::ListBucketUrls() const {
  std::set<std::string> urls = bucket_urls;
  if (copy) urls.insert(GetCopyBucketUrl());
  return urls;
}

Ledger* RecordingRecord::FindLedger(const LedgerId& ledger_id) {
  if (ledger_id.number >= ledgers.size() || ledgers[ledger_id.number].epoch != ledger_id.epoch)
    return nullptr;
  return &ledgers[ledger_id.number];
}

std::optional<uint32_t> RecordingRecord::FindLastCompositeNumber(uint32_t end_number) const {
  for (uint32_t number = std::min<size_t>(end_number, ledgers.size()); number > 0; --number) {
    if (!ledgers[number - 1].IsTrack()) return number - 1;
  }
  return std::nullopt;
}

const Ledger* RecordingRecord::FindLastCompositeLedger() const {
  const std::optional<uint32_t> number = FindLastCompositeNumber();
  return number ? &ledgers[*number] : nullptr;
}

size_t RecordingRecord::CountOpenCompositeLedgers(uint32_t end_number) const {
  return std::ranges::count_if(
      std::span(ledgers).first(std::min<size_t>(end_number, ledgers.size())),
      [](const Ledger& ledger) { return !ledger.IsTrack() && ledger.state == LedgerState::kOpen; });
}

uint64_t RecordingRecord::GetFirstSegmentIndex(uint32_t number) const {
  if (ledgers.at(number).IsTrack()) return kFirstTrackSegmentIndex + uint64_t{number} * kMaxLedgerSegments;
  const uint64_t composite_count =
      std::ranges::count(std::span(ledgers).first(number), false, &Ledger::IsTrack);
  return composite_count * kMaxLedgerSegments;
}

std::optional<uint32_t> RecordingRecord::FindLedgerNumber(uint64_t segment_index) const {
  if (segment_index >= kFirstTrackSegmentIndex) {
    const uint64_t number = (segment_index - kFirstTrackSegmentIndex) / kMaxLedgerSegments;
    if (number < ledgers.size() && ledgers[number].IsTrack()) return number;
    return std::nullopt;
  }
  uint64_t remaining_count = segment_index / kMaxLedgerSegments;
  for (uint32_t number = 0; number < ledgers.size(); ++number) {
    if (!ledgers[number].IsTrack() && remaining_count-- == 0) return number;
  }
  return std::nullopt;
}

RecordingState RecordingRecord::GetState() const {
  if (!stop_time) return RecordingState::kRecording;
  return !HasPendingNodes() && std::ranges::all_of(ledgers, &Ledger::IsClosed) ? RecordingState::kStopped
                                                                               : RecordingState::kStopping;
}

bool RecordingRecord::HasCompositeLedger(Epoch epoch) const {
  return std::ranges::any_of(
      ledgers, [epoch](const Ledger& ledger) { return !ledger.IsTrack() && ledger.epoch >= epoch; });
}

void RecordingRecord::UpdateStorageNodes() {
  for (const Ledger& ledger : ledgers) {
    for (const Fragment& fragment : ledger.fragments)
      storage_nodes.insert(fragment.nodes.begin(), fragment.nodes.end());
    for (const NodeIdentity& replica : ledger.write_set) storage_nodes.insert(replica.id);
  }
}

uint64_t RecordingRecord::CountSealedSegments() const {
  uint64_t segment_count = 0;
  for (const Ledger& ledger : ledgers) segment_count += ledger.GetSealedCount();
  return segment_count;
}

bool RecordingRecord::SetStopTime(WallTime time, StopReason reason) {
  if (stop_time) return false;
  stop_time = std::max(time, start_time);
  stop_reason = reason;
  pending_start_time.reset();
  if (video_start_time) meeting_time.reset();
  pending_stop.reset();
  meeting_change_count.reset();
  request_time.reset();
  save_fault.reset();
  return true;
}

void RecordingRecord::MarkDeleted(WallTime time) {
  deletion_time = time;
  ledgers.clear();
  pending_edges.clear();
  pending_writer.reset();
  if (!upload) return;
  upload->bucket_urls = upload->ListBucketUrls();
  upload->copy.reset();
  upload->is_announced = false;
}

bool RecordingRecord::MarkMissingEncoder(WallTime refusal_start_time, WallTime refusal_end_time) {
  if (deletion_time || (stop_time && *stop_time <= refusal_start_time)) return false;
  bool has_changed = false;
  for (Ledger& ledger : std::views::reverse(ledgers)) {
    if (ledger.IsTrack()) continue;
    // After a ledger in any other state, the timeline has a gap already.
    const bool is_markable = ledger.state == LedgerState::kOpen ||
                             (ledger.state == LedgerState::kFinished && !ledger.PrecedesRefusal());
    if (is_markable && ledger.open_time <= refusal_end_time && ledger.refusal_time < refusal_end_time) {
      ledger.refusal_time = refusal_end_time;
      has_changed = true;
    }
    if (ledger.open_time <= refusal_start_time) break;
  }
  const Ledger* last_ledger = FindLastCompositeLedger();
  if (stop_time || (last_ledger != nullptr && !last_ledger->PrecedesRefusal())) return has_changed;
  ledgers.push_back({.state = LedgerState::kNoEncoder, .open_time = refusal_start_time});
  return true;
}

WallTime RecordingRecord::GetLostSpeechLimit() const {
  // The last known activity can be one segment before a failure, after which a remote edge's lease still
  // runs.
  constexpr TimeDelta kMaxEstimateError = 5s;
  if (!stop_time) return WallTime::max();
  const bool is_estimate = stop_reason != StopReason::kRequested && stop_reason != StopReason::kCallEnded;
  return *stop_time + (is_estimate ? kMaxEstimateError : 0s);
}

bool RecordingRecord::MarkLostSpeech(const LostSpeech& speech) {
  // The two times are in the wrong order after a backward step of the clock.
  WallTime open_time = std::min(speech.start_time, speech.end_time);
  for (const Ledger& ledger : ledgers) {
    if (!ledger.IsTrack() || ledger.is_forwarded ||
        ledger.writer != speech.edge_node.value_or(NodeIdentity()))
      continue;
    // An edge opens a ledger at its first packet. A marker shows nothing about the time before it.
    if ((speech.is_edge_alive || ledger.writer_sequence == 0) && ledger.open_time > open_time) continue;
    // The ledger's recovery marks the loss.
    if (!ledger.end_time && !speech.is_edge_alive) return false;
    if (!ledger.end_time) continue;
    const WallTime end_time(ledger.end_time->time_since_epoch());
    if (end_time >= speech.end_time) return false;
    open_time = std::max(open_time, end_time);
  }
  if (deletion_time ||
      open_time >= (speech.is_edge_alive ? GetLostSpeechLimit() : stop_time.value_or(WallTime::max())))
    return false;
  ledgers.push_back({.epoch = kTrackEpoch,
                     .state = LedgerState::kRecovered,
                     .writer = speech.edge_node.value_or(NodeIdentity()),
                     .open_time = std::max(open_time, meeting_time.value_or(start_time)),
                     .end_time = ToCaptureTime(speech.end_time + kSpeakerResumeDuration),
                     .has_separate_audio = true});
  return true;
}

bool RecordingRecord::HasDroppedReplicas() const {
  return upload && upload->copy && HasFragment(*this, /*is_dropped=*/true);
}

bool RecordingRecord::AreReplicasDropped() const {
  return HasDroppedReplicas() && !HasFragment(*this, /*is_dropped=*/false);
}

void RecordingRecord::DropReplicas() {
  for (Ledger& ledger : ledgers) ledger.DropReplicas(ledger.GetSealedCount());
  has_failed_repair = false;
  lost_segment_count = 0;
}

std::vector<NodeId> GetNodeIds(const std::vector<NodeIdentity>& replicas) {
  std::vector<NodeId> node_ids;
  node_ids.reserve(replicas.size());
  for (const NodeIdentity& replica : replicas) node_ids.push_back(replica.id);
  std::ranges::sort(node_ids);
  return node_ids;
}

}  // namespace ronde
