#include "recording/model/timeline.h"

#include <algorithm>
#include <ranges>

#include "media/model/recording_sink.h"
#include "recording/model/track_timeline.h"

namespace ronde {
namespace {

// The length of a gap whose ends, taken from the clocks of two nodes, are not in order.
constexpr TimeDelta kMinGapDuration = 1ms;
// An ordinary start takes a connection setup and a placement, which is not a gap.
constexpr TimeDelta kMaxStartDelay = 1500ms;
// The most by which speech may precede the first frame, or follow the stop, without a gap.
constexpr TimeDelta kMaxRequestDelay = 500ms;

class TimelineBuilder {
 public:
  explicit TimelineBuilder(RecordingTimeline& timeline) : timeline_(timeline) {}

  void AppendLedger(const Ledger& ledger, const LedgerListing& listing) {
    const uint64_t first_index = writers_.size() * kMaxLedgerSegments;
    const CaptureTime open_time = ToCaptureTime(ledger.open_time);
    const std::optional<TimeDelta>& offset = writers_.emplace_back(Writer{ledger.epoch}).offset;
    const bool has_separate_audio = timeline_.has_separate_audio;
    bool is_tail_missing = false;
    for (const Fragment& fragment : ledger.fragments) {
      for (uint32_t index = fragment.begin_index; index < fragment.end_index; ++index) {
        const auto entry = listing.segments.find(index);
        is_tail_missing = entry == listing.segments.end();
        if (is_tail_missing) {
          const bool is_unreachable = listing.unreachable_fragments.contains(fragment.begin_index);
          timeline_.unreachable_segment_count += is_unreachable ? 1 : 0;
          BeginGapWithSegments(is_unreachable ? GapReason::kUnreachable : GapReason::kNoReadableCopy,
                               open_time);
          continue;
        }
        const SegmentInfo& info = entry->second;
        if (info.is_from_predecessor) CancelGapBeforeFirstFrame(info.start_time);
        Writer& writer = FindWriter(info);
        std::optional<TimeDelta>& segment_offset = writer.offset;
        if (!segment_offset) {
          if (IsHiddenBreak(info.start_time)) BeginGap(GapReason::kNoVideo, open_time);
          segment_offset = ComputeOffset(info.start_time);
        }
        if (info.follows_dropped_frames) BeginGap(GapReason::kNotSaved, open_time);
        EndGap(info.start_time + *segment_offset);
        end_time_ = info.end_time + *segment_offset;
        timeline_.segments.push_back({first_index + index, writer.epoch, info.start_time + *segment_offset,
                                      *end_time_, *segment_offset, info.frame_count, info.video_checksum,
                                      fragment.nodes, !has_separate_audio && info.MayHaveEarlierAudio()});
        timeline_.segments.back().has_separate_audio = has_separate_audio;
        timeline_.segments.back().has_undecodable_source =
            std::ranges::any_of(ledger.undecodable_intervals, [&](const auto& interval) {
              return interval.first < info.end_time &&
                     info.start_time < interval.second.value_or(CaptureTime::max());
            });
        if (info.is_from_predecessor) BeginGap(GapReason::kWriterFailed, open_time);
      }
    }

    switch (ledger.state) {
      case LedgerState::kOpen:
        break;
      case LedgerState::kRecovering:
      case LedgerState::kRecovered:
        if (ledger.IsFinal()) {
          BeginGap(GapReason::kWriterFailed, open_time);
        } else if (ledger.IsEndUnknown()) {
          timeline_.has_unreachable_ledger = true;
          BeginGapWithSegments(GapReason::kUnreachable, open_time);
        } else {
          BeginGapWithSegments(GapReason::kRecovering, open_time);
        }
        is_gap_pending_ |= !ledger.IsClosed();
        break;
      case LedgerState::kNoEncoder:
        BeginGap(GapReason::kNoEncoder, open_time);
        break;
      case LedgerState::kFinished:
        if (!ledger.end_time) break;
        const CaptureTime end_time = *ledger.end_time + offset.value_or(0us);
        if (is_tail_missing || !offset || end_time > *end_time_) {
          BeginGap(GapReason::kNotSaved, open_time);
          EndPendingGap(end_time);
        }
        break;
    }
    if (ledger.PrecedesRefusal()) BeginGap(GapReason::kNoEncoder, open_time);
  }

  // The gap starts where the last entry ends, or at `first_time` if it is the first entry.
  void BeginGap(GapReason reason, CaptureTime first_time) {
    if (!gap_reason_) gap_reason_ = reason;
    if (!end_time_) end_time_ = first_time;
  }

  void EndPendingGap(CaptureTime end_time) {
    if (gap_reason_) EndGap(std::max(end_time, *end_time_ + kMinGapDuration));
  }

  // Marks the time from the last entry to the stop, or the whole recording if it has no entry.
  void MarkMissingEnd(CaptureTime start_time, CaptureTime stop_time) {
    if (!end_time_ || stop_time - *end_time_ > kMaxRecordedFrameInterval) {
      BeginGap(GapReason::kNoVideo, start_time);
    }
  }

 private:
  struct Writer {
    Epoch epoch{};
    // Set by its first segment.
    std::optional<TimeDelta> offset;
  };

  // Returns the writer that encoded a segment of the last ledger.
  Writer& FindWriter(const SegmentInfo& info) {
    const size_t distance = info.is_from_predecessor ? info.skipped_ledger_count + 1 : 0;
    return writers_[writers_.size() - 1 - std::min(distance, writers_.size() - 1)];
  }

  // Returns what must be added to a ledger's times to put its first segment after all earlier entries.
  TimeDelta ComputeOffset(CaptureTime start_time) const {
    // After a handover, no gap precedes it.
    return end_time_ ? std::max(0us, *end_time_ + (gap_reason_ ? kMinGapDuration : 0us) - start_time) : 0us;
  }

  // True if a ledger starts before the last segment ends, and does not continue that segment's frames. After
  // a backward step of the clock, the time between the two is unknown.
  bool IsHiddenBreak(CaptureTime start_time) const {
    if (timeline_.segments.empty() || start_time >= *end_time_) return false;
    const TimelineSegment& last = timeline_.segments.back();
    return std::chrono::abs(start_time + last.time_offset - last.end_time) > kMaxRecordedFrameInterval;
  }

  // The first writer saved nothing, but its frames were recovered from the first one on.
  void CancelGapBeforeFirstFrame(CaptureTime start_time) {
    if (!timeline_.segments.empty() || !timeline_.gaps.empty() || gap_reason_ != GapReason::kWriterFailed ||
        start_time - *end_time_ > kMaxRequestDelay)
      return;
    gap_reason_.reset();
    end_time_.reset();
  }

  // The gap may have begun for a final reason, which would hide that it holds saved segments.
  void BeginGapWithSegments(GapReason reason, CaptureTime first_time) {
    BeginGap(reason, first_time);
    if (reason == GapReason::kUnreachable ||
        (gap_reason_ != GapReason::kRecovering && gap_reason_ != GapReason::kUnreachable))
      gap_reason_ = reason;
  }

  void EndGap(CaptureTime end_time) {
    if (end_time_ && end_time > *end_time_) {
      timeline_.gaps.push_back(
          {*end_time_, end_time, gap_reason_.value_or(GapReason::kNoVideo), is_gap_pending_});
      end_time_ = end_time;
    }
    gap_reason_.reset();
    is_gap_pending_ = false;
  }

  RecordingTimeline& timeline_;
  std::optional<CaptureTime> end_time_;  // Of the last entry.
  std::optional<GapReason> gap_reason_;  // Of the gap that starts at `end_time_`.
  bool is_gap_pending_ = false;
  std::vector<Writer> writers_;  // One per composite ledger.
};

// The controller writes `video_start_time` when it starts the composite. If the stop came first, the call may
// have had video at any time since the start. A call without cameras has only `meeting_time`.
void MarkMissingStart(const RecordingRecord& record, RecordingTimeline& timeline) {
  if (!record.video_start_time && !record.stop_time) return;
  const CaptureTime video_start_time =
      ToCaptureTime(record.video_start_time.value_or(record.meeting_time.value_or(record.start_time)));
  const CaptureTime first_time = GetStartTime(timeline);
  if (first_time == CaptureTime::max() || first_time - video_start_time <= kMaxStartDelay) return;
  timeline.gaps.insert(
      timeline.gaps.begin(),
      {video_start_time, first_time, record.video_start_time ? GapReason::kNoEncoder : GapReason::kNoVideo});
}

// It does not depend on the track ledgers, which can be committed after a live playlist lists the segment.
void AddLead(const RecordingRecord& record, RecordingTimeline& timeline) {
  if (timeline.segments.empty() || timeline.segments.front().start_time != GetStartTime(timeline)) return;
  TimelineSegment& segment = timeline.segments.front();
  segment.lead_duration =
      std::clamp(segment.start_time - ToCaptureTime(record.start_time), 0us, kMaxRequestDelay);
}

// Speech that has arrived by the stop can end after the video.
void AddTail(CaptureTime stop_time, CaptureTime speech_end_time, RecordingTimeline& timeline) {
  const CaptureTime video_end_time =
      timeline.segments.empty() ? CaptureTime::min() : timeline.segments.back().end_time;
  if (!timeline.gaps.empty() && timeline.gaps.back().end_time > video_end_time) {
    timeline.gaps.back().end_time = std::max(timeline.gaps.back().end_time, speech_end_time);
  } else if (video_end_time >= stop_time - kMaxRecordedFrameInterval) {
    timeline.tail_duration = std::max(0us, speech_end_time - video_end_time);
  }
}

// The writer of an empty call finishes before the recording stops, and that stop is backdated. The last
// segment has its tail from then on, so that a live playlist does not list it without one.
void AddProvisionalTail(const RecordingRecord& record, CaptureTime speech_end_time,
                        RecordingTimeline& timeline) {
  const auto may_add_segments = [](const Ledger& ledger) { return !ledger.IsTrack() && !ledger.IsClosed(); };
  if (timeline.segments.empty() || std::ranges::any_of(record.ledgers, may_add_segments)) return;
  // The last segment of a failed writer may have been listed before its ledger was closed.
  if (std::ranges::find(record.ledgers | std::views::reverse, false, &Ledger::IsTrack)->HasFailed()) return;
  const CaptureTime video_end_time = timeline.segments.back().end_time;
  const bool ends_with_gap = !timeline.gaps.empty() && timeline.gaps.back().end_time > video_end_time;
  if (!ends_with_gap && speech_end_time <= video_end_time + kMaxRecordedFrameInterval + kMaxRequestDelay)
    timeline.tail_duration = std::max(0us, speech_end_time - video_end_time);
}

// Playback starts with the first entry, so speech that is earlier needs a gap.
void MarkEarlySpeech(const RecordingRecord& record, RecordingTimeline& timeline) {
  const CaptureTime first_time = GetStartTime(timeline);
  CaptureTime speech_time = first_time;
  for (const Ledger& ledger : record.ledgers) {
    // A marker of lost speech has no writer's number, and must not move the start of a live playlist.
    if (ledger.IsTrack() && ledger.writer_sequence != 0)
      speech_time = std::min(speech_time, ToCaptureTime(ledger.open_time));
  }
  if (first_time == CaptureTime::max()) return;
  if (first_time - speech_time <= kMaxRequestDelay) {
    speech_time = std::max(speech_time, ToCaptureTime(record.start_time));
    if (!record.plays_all_speech || speech_time >= first_time) return;
    if (!timeline.gaps.empty() && timeline.gaps.front().start_time == first_time) {
      timeline.gaps.front().start_time = speech_time;
      return;
    }
  }
  timeline.gaps.insert(timeline.gaps.begin(), {speech_time, first_time, GapReason::kNoVideo});
}

bool HasFaultGap(const RecordingRecord& record) {
  if (record.continued_id && record.video_start_time == record.start_time) return true;
  const auto first_ledger = std::ranges::find(record.ledgers, false, &Ledger::IsTrack);
  if (record.video_start_time && first_ledger != record.ledgers.end() &&
      first_ledger->open_time - *record.video_start_time > kMaxStartDelay)
    return true;
  return std::ranges::any_of(record.ledgers, [](const Ledger& ledger) {
    return ledger.has_dropped_frames || !ledger.undecodable_intervals.empty() || ledger.PrecedesRefusal() ||
           (ledger.state != LedgerState::kOpen && ledger.state != LedgerState::kFinished);
  });
}

RecordingHealth ComputeHealth(const RecordingRecord& record, std::span<const NodeRecord> live_nodes) {
  if (record.save_fault) return RecordingHealth::kNotSaving;
  if (const RecordingHealth health = ComputeCopyHealth(record, live_nodes); health != RecordingHealth::kOk)
    return health;
  if (record.GetState() == RecordingState::kStopped && record.CountSealedSegments() == 0)
    return RecordingHealth::kEmpty;
  return HasFaultGap(record) ? RecordingHealth::kIncomplete : RecordingHealth::kOk;
}

// The listing is newer than the record, whose loss is that of the last repair.
void UpdateHealth(RecordingTimeline& timeline) {
  RecordingHealth& health = timeline.summary.health;
  const auto add_gap = [&](const auto& gap) {
    if (gap.reason == GapReason::kNoReadableCopy) health = std::max(health, RecordingHealth::kDamaged);
    if (gap.reason == GapReason::kUnreachable) health = std::max(health, RecordingHealth::kUnreachable);
    if (gap.reason != GapReason::kNoVideo) health = std::max(health, RecordingHealth::kIncomplete);
  };
  for (const TimelineGap& gap : timeline.gaps) add_gap(gap);
  for (const SpeechGap& gap : timeline.speech_gaps) add_gap(gap);
}

}  // namespace

CaptureTime GetStartTime(const RecordingTimeline& timeline) {
  return std::min(
      timeline.segments.empty() ? CaptureTime::max() : timeline.segments.front().GetListedStartTime(),
      timeline.gaps.empty() ? CaptureTime::max() : timeline.gaps.front().start_time);
}

RecordingHealth ComputeCopyHealth(const RecordingRecord& record, std::span<const NodeRecord> live_nodes) {
  if (record.lost_segment_count > 0) return RecordingHealth::kDamaged;
  size_t min_copy_count = kReplicaCount;
  const auto count_copies = [&](const std::vector<NodeId>& nodes) {
    if (nodes.empty()) return;
    min_copy_count = std::min<size_t>(min_copy_count, std::ranges::count_if(nodes, [&](NodeId node_id) {
                                        return FindNodeById(live_nodes, node_id) != nullptr;
                                      }));
  };
  for (const Ledger& ledger : record.ledgers) {
    // Without `has_end_answer`, the first attempt at recovery has not ended.
    if (ledger.IsEndUnknown() && ledger.has_end_answer) return RecordingHealth::kUnreachable;
    if (!ledger.IsClosed()) count_copies(GetNodeIds(ledger.write_set));
    for (const Fragment& fragment : ledger.fragments) count_copies(fragment.nodes);
  }
  if (min_copy_count == 0) return RecordingHealth::kUnreachable;
  return min_copy_count < kReplicaCount || record.has_failed_repair ? RecordingHealth::kDegraded
                                                                    : RecordingHealth::kOk;
}

RecordingSummary CreateSummary(const RecordingId& recording_id, const RecordingRecord& record,
                               std::span<const NodeRecord> live_nodes) {
  RecordingSummary summary{.id = recording_id,
                           .call_id = *ParseCallId(recording_id),
                           .state = record.GetState(),
                           .start_time = record.start_time,
                           .stop_time = record.stop_time,
                           .health = ComputeHealth(record, live_nodes),
                           .save_fault = record.save_fault};
  if (record.stop_time) summary.stop_reason = record.stop_reason;
  summary.continued_id = record.continued_id;
  summary.media_start_time = record.video_start_time;
  if (!record.video_start_time && !record.ledgers.empty())
    summary.media_start_time = record.meeting_time.value_or(record.start_time);
  if (record.upload) summary.uploaded_copy = record.upload->copy;
  for (const Ledger& ledger : record.ledgers) {
    if (ledger.IsTrack()) continue;
    if (ledger.state == LedgerState::kOpen) summary.writer_node = ledger.writer.id;
    if (!ledger.fragments.empty()) summary.replicas = ledger.fragments.back().nodes;
    if (!ledger.IsClosed() && !ledger.write_set.empty()) summary.replicas = GetNodeIds(ledger.write_set);
  }
  return summary;
}

RecordingTimeline CreateTimeline(RecordingSummary summary, const RecordingRecord& record,
                                 const std::vector<LedgerListing>& listings, WallTime now) {
  RecordingTimeline timeline{.summary = std::move(summary)};
  TimelineBuilder builder(timeline);
  if (record.continued_id && record.video_start_time == record.start_time)
    builder.BeginGap(GapReason::kCellLost, ToCaptureTime(record.start_time));
  // A speaker's backlog can end after the stop.
  const CaptureTime stop_time = ToCaptureTime(record.stop_time.value_or(now));
  CaptureTime speech_end_time;
  for (uint32_t number = 0; number < record.ledgers.size(); ++number) {
    const Ledger& ledger = record.ledgers[number];
    timeline.has_separate_audio |= ledger.has_separate_audio || ledger.IsTrack();
    if (ledger.IsTrack()) {
      speech_end_time =
          std::max(speech_end_time, AddTrackLedger(record, number, listings.at(number), now, timeline));
    } else {
      builder.AppendLedger(ledger, listings.at(number));
    }
  }
  const CaptureTime end_time = speech_end_time > stop_time + kMaxRequestDelay ? speech_end_time : stop_time;
  std::ranges::stable_sort(timeline.speech_gaps, {}, &SpeechGap::start_time);
  if (record.GetState() == RecordingState::kStopped)
    builder.MarkMissingEnd(ToCaptureTime(record.start_time), end_time);
  if (record.save_fault) {
    builder.BeginGap(
        record.save_fault == SaveFault::kNoEncoder ? GapReason::kNoEncoder : GapReason::kNotSaved,
        ToCaptureTime(record.video_start_time.value_or(record.start_time)));
  }
  builder.EndPendingGap(end_time);
  MarkMissingStart(record, timeline);
  if (record.plays_all_speech) AddLead(record, timeline);
  if (record.plays_all_speech && record.stop_time) AddTail(stop_time, speech_end_time, timeline);
  if (record.plays_all_speech && !record.stop_time) AddProvisionalTail(record, speech_end_time, timeline);
  MarkEarlySpeech(record, timeline);
  UpdateHealth(timeline);
  return timeline;
}

}  // namespace ronde
