#include "recording/model/track_timeline.h"

#include <algorithm>

#include "media/model/recording_sink.h"

namespace ronde {
namespace {

CaptureTime GetWritingEndTime(const Ledger& ledger, WallTime now) {
  return ledger.end_time.value_or(ToCaptureTime(now));
}

std::optional<NodeId> FindEdgeNode(const Ledger& ledger) {
  return ledger.writer != NodeIdentity() ? std::optional(ledger.writer.id) : std::nullopt;
}

// An automatic stop's time is an estimate, possibly from another cell's clock. `entries` can disprove it.
CaptureTime EstimateLossEndTime(const RecordingRecord& record, std::span<const TrackEntry> entries) {
  if (record.stop_time <= record.start_time || FindSpeechCutTime(record)) return CaptureTime::max();
  CaptureTime end_time = ToCaptureTime(record.GetLostSpeechLimit());
  for (const TrackEntry& entry : entries) {
    // The end of an unlisted segment can be the present.
    end_time = std::max(end_time, (entry.fault ? entry.start_time : entry.end_time) + kSpeakerResumeDuration);
  }
  return end_time;
}

}  // namespace

void AppendTrackEntries(const Ledger& ledger, const LedgerListing& listing, WallTime now,
                        std::vector<TrackEntry>& entries) {
  for (const Fragment& fragment : ledger.fragments) {
    while (entries.size() < fragment.end_index) {
      const auto next = listing.segments.lower_bound(entries.size());
      if (next != listing.segments.end() && next->first == entries.size()) {
        const SegmentInfo& info = next->second;
        entries.push_back({info.start_time, info.end_time, info.video_checksum, info.follows_dropped_frames});
        continue;
      }
      entries.push_back(
          {.start_time = entries.empty() ? ToCaptureTime(ledger.open_time) : entries.back().start_time,
           .end_time =
               next != listing.segments.end() ? next->second.end_time : GetWritingEndTime(ledger, now),
           .identity_mask = UINT64_MAX,
           .fault = listing.unreachable_fragments.contains(fragment.begin_index)
                        ? GapReason::kUnreachable
                        : GapReason::kNoReadableCopy});
    }
  }
}

std::optional<WallTime> FindSpeechCutTime(const RecordingRecord& record) {
  const bool is_requested =
      record.stop_reason == StopReason::kRequested || record.stop_reason == StopReason::kCallEnded;
  // A backward step of the clock can give a stop the time of the start.
  return is_requested && record.stop_time > record.start_time ? record.stop_time : std::nullopt;
}

CaptureTime GetSpeechLimit(const RecordingRecord& record, const Ledger& ledger) {
  if (ledger.state == LedgerState::kFinished && ledger.end_time) return *ledger.end_time;
  const std::optional<WallTime> cut_time = FindSpeechCutTime(record);
  return cut_time ? ToCaptureTime(*cut_time) : CaptureTime::max();
}

std::optional<SpeechGap> FindLostTail(const Ledger& ledger, std::span<const TrackEntry> entries,
                                      WallTime now) {
  const CaptureTime open_time = ToCaptureTime(ledger.open_time);
  const TrackEntry last = entries.empty() ? TrackEntry{open_time, open_time} : entries.back();
  SpeechGap gap{last.start_time, GetWritingEndTime(ledger, now), GapReason::kNotSaved, FindEdgeNode(ledger)};
  if (!ledger.HasFailed()) {
    // A writer's last segment ends with its ledger.
    if (ledger.IsClosed() && ledger.has_dropped_frames && last.end_time < gap.end_time) return gap;
    return std::nullopt;
  }
  // The ledger opened at the arrival of its first packets, which a stall can have delayed.
  if (entries.empty()) gap.start_time -= kMaxAudioLateness;
  gap.end_time = std::max(gap.end_time, last.end_time + kSpeakerResumeDuration);
  gap.reason = ledger.IsEndUnknown() ? GapReason::kUnreachable : GapReason::kRecovering;
  if (ledger.IsFinal()) gap.reason = GapReason::kWriterFailed;
  return gap;
}

bool MarkLateSpeech(const NodeIdentity& edge_node, WallTime start_time, RecordingRecord& record) {
  // A repeated request has a slightly different time.
  constexpr TimeDelta kRepetitionTolerance = 500ms;
  const std::optional<WallTime> stop_time = FindSpeechCutTime(record);
  start_time = std::max(start_time, record.start_time);
  const auto is_marker = [&](const Ledger& ledger) {
    return ledger.IsTrack() && ledger.writer == edge_node && ledger.writer_sequence == 0 &&
           ledger.has_dropped_frames && ledger.open_time <= start_time + kRepetitionTolerance;
  };
  if (record.deletion_time || !stop_time || start_time >= *stop_time ||
      std::ranges::any_of(record.ledgers, is_marker))
    return false;
  record.ledgers.push_back({.epoch = kTrackEpoch,
                            .state = LedgerState::kFinished,
                            .writer = edge_node,
                            .open_time = start_time,
                            .end_time = ToCaptureTime(*stop_time),
                            .has_dropped_frames = true,
                            .has_separate_audio = true});
  return true;
}

CaptureTime AddTrackLedger(const RecordingRecord& record, uint32_t number, const LedgerListing& listing,
                           WallTime now, RecordingTimeline& timeline) {
  const Ledger& ledger = record.ledgers[number];
  const CaptureTime limit = GetSpeechLimit(record, ledger);
  std::vector<TrackEntry> entries;
  AppendTrackEntries(ledger, listing, now, entries);
  const CaptureTime gap_limit = std::min(limit, EstimateLossEndTime(record, entries));
  std::vector<SpeechGap> gaps;
  const auto add_gap = [&](CaptureTime start_time, CaptureTime end_time, GapReason reason) {
    end_time = std::min(end_time, gap_limit);
    if (!gaps.empty() && gaps.back().reason == reason && start_time <= gaps.back().end_time) {
      gaps.back().start_time = std::min(gaps.back().start_time, start_time);
      gaps.back().end_time = std::max(gaps.back().end_time, end_time);
    } else if (start_time < end_time) {
      gaps.push_back({start_time, end_time, reason, FindEdgeNode(ledger)});
    }
  };
  uint64_t index = record.GetFirstSegmentIndex(number);
  CaptureTime saved_time = ToCaptureTime(ledger.open_time);
  // A live playlist must not shrink, although a new speaker's first segment can start earlier.
  CaptureTime listed_time = saved_time;
  CaptureTime speech_end_time;
  for (const TrackEntry& entry : entries) {
    if (entry.follows_dropped_packets)
      add_gap(std::min(saved_time, entry.start_time), entry.end_time, GapReason::kNotSaved);
    if (entry.fault) add_gap(entry.start_time, entry.end_time, *entry.fault);
    if (entry.fault == GapReason::kUnreachable) ++timeline.unreachable_segment_count;
    if (!entry.fault) timeline.track_segment_indexes.push_back(index);
    if (!entry.fault && entry.identity_mask != 0) speech_end_time = std::max(speech_end_time, entry.end_time);
    saved_time = entry.start_time;
    listed_time = std::max(listed_time, saved_time);
    ++index;
  }
  if (const std::optional<SpeechGap> gap = FindLostTail(ledger, entries, now))
    add_gap(std::max(gap->start_time, std::min(ToCaptureTime(record.start_time), saved_time)), gap->end_time,
            gap->reason);
  timeline.has_unreachable_ledger |= ledger.IsEndUnknown();
  if (!ledger.IsClosed()) timeline.speech_end_time = std::min(timeline.speech_end_time, listed_time);
  std::ranges::copy(gaps, std::back_inserter(timeline.speech_gaps));
  return std::min(speech_end_time, limit);
}

}  // namespace ronde
