#include <algorithm>
#include <set>

#include "tools/checker/promise_checks.h"
#include "tools/checker/stamp_decoder.h"
#include "tools/checker/thresholds.h"

namespace ronde::tools {
namespace {

constexpr int kRequiredCopyCount = 3;
constexpr TimeDelta kRepairDeadline = 10s;
constexpr TimeDelta kStartDeadline = 2s;
// What a failed writer may not have saved: the open segment, and the one that is being appended.
constexpr TimeDelta kMaxUnsavedDuration = 2500ms;
// A recording outlasts its call by 10 s, or by 125 s if a fault hides that the participants have left.
constexpr TimeDelta kAutomaticStopDeadline = 20s;
constexpr TimeDelta kStopDeadlineAfterFault = 140s;
// A longer interval between two saved frames needs a gap marker.
constexpr TimeDelta kMaxUnmarkedInterval = 150ms + GetFrameInterval(kCompositeFrameRate);
// A longer interval without video needs a cause too.
constexpr TimeDelta kMaxFrameInterval = kFreezeThreshold + GetFrameInterval(kCompositeFrameRate);

// A node hands its renditions over when it drains or is too slow, and when it cannot reach etcd while a
// monitor can.
bool CanCauseHandover(EventAction action) {
  return action == EventAction::kDrainNode || action == EventAction::kSlowNode ||
         action == EventAction::kPartitionMetadata || action == EventAction::kStallWatch ||
         action == EventAction::kPartitionControl || action == EventAction::kImpairMetadata ||
         action == EventAction::kStallMetadata;
}

bool IsIntact(const ReadSegmentRecord& segment) {
  return segment.read_error.empty() && segment.corrupt_frame_count == 0 && !segment.frames.empty() &&
         segment.frames.size() == segment.listing.frame_count;
}

class RecordingInspector {
 public:
  RecordingInspector(const CallRecord& call, const RecordingHistory& recording, RunFindings& findings)
      : call_(call), recording_(recording), findings_(findings) {
    for (const ReadSegmentRecord& segment : recording.segments) {
      for (const RecordedFrameRecord& frame : segment.frames) {
        if (!frame.newest_tile_capture_time) continue;
        const auto lower_offset = [&](std::map<Epoch, TimeDelta>& offsets, RunTime time) {
          TimeDelta& offset = offsets.try_emplace(frame.epoch, TimeDelta::max()).first->second;
          offset = std::min(offset, frame.capture_time - time);
        };
        lower_offset(clock_offsets_, *frame.newest_tile_capture_time);
        if (const std::optional<RunTime> time = FindEntryTime(*frame.newest_tile_capture_time))
          lower_offset(entry_offsets_, *time);
      }
    }
    if (const std::optional<RunTime> time = call.FindFirstCameraTime()) {
      // During an outage, without three writable disks, or on a failed node, a start request fails, so the
      // recording begins with the accepted one.
      expected_start_ = std::max(*time, WasStartDuringOutage() || WasStartSentToFailedNodes()
                                            ? recording.start_response_time
                                            : recording.start_request_time);
    }
  }

  void InspectRecording() {
    if (recording_.recording_id.empty() && WasStartDuringOutage()) return;
    // A recording that the cluster must stop waits for its first meeting, which a fault may have prevented.
    const auto has_joined = [this](ClientIndex index) {
      return FindFirstJoinTime(call_.history.clients[index]).has_value();
    };
    if (!call_.plan.GetGroup(call_.call).stops_recordings &&
        std::ranges::none_of(call_.call.client_indexes, has_joined))
      return;
    CheckFact(!recording_.not_found_time, nullptr, [&] {
      return fmt::format("was reported as not found at {:.3f} s", ToSeconds(*recording_.not_found_time));
    });
    if (const std::optional<RunTime> loss_time = FindTimeOfUnavailability())
      return CheckContinuation(*loss_time);
    CheckFact(recording_.error.empty(), nullptr, [&] { return recording_.error; });
    CheckDurability();
    const ReadSegmentRecord* previous = nullptr;
    for (const ReadSegmentRecord& segment : recording_.segments) {
      if (IsIntact(segment)) CheckFrames(segment);
      if (previous) CheckAdjacentSegments(*previous, segment);
      previous = &segment;
    }
    CheckCoverage();
    CheckStart();
    CheckEnd();
    CheckHoleCauses();
    CheckStop();
    MeasureSavedShare();
  }

 private:
  // What another cell has recorded since `loss_time` is readable, and has no hole beyond the failover.
  void CheckContinuation(RunTime loss_time) {
    if (expected_start_) expected_start_ = std::max(*expected_start_, loss_time);
    const ReadSegmentRecord* previous = nullptr;
    for (const ReadSegmentRecord& segment : recording_.segments) {
      if (IsIntact(segment)) CheckFrames(segment);
      if (previous) CheckAdjacentSegments(*previous, segment);
      previous = &segment;
      // The verification of a lost cell's segments can fail after they were read.
      CheckFact(
          segment.copy_count.value_or(kRequiredCopyCount) >= GetExpectedCopyCount() || !IsIntact(segment),
          &segment, [&] { return fmt::format("has only {} intact copies", *segment.copy_count); });
    }
    CheckCoverage();
    CheckHoleCauses();
    CheckStop();
  }

  // Returns when a cell that stores it was lost, if that is down after the run and its reads said so.
  std::optional<RunTime> FindTimeOfUnavailability() const {
    const auto is_lost_home = [&](const NodeEventRecord& event) {
      const WorkloadEvent& definition = call_.cluster.GetDefinition(event);
      const std::optional<int> home_cell = call_.cluster.GetScope().FindHomeCell(event.apply_time);
      return definition.action == EventAction::kKillCell && !event.undo_time && home_cell &&
             call_.cluster.GetLayout().IsCellInScope(definition, *home_cell);
    };
    const auto is_unavailable = [](const std::string& error) {
      return error.find("status=503") != std::string::npos;
    };
    const auto is_read_or_unavailable = [&](const ReadSegmentRecord& segment) {
      return IsIntact(segment) || is_unavailable(segment.read_error);
    };
    const auto loss = std::ranges::find_if(call_.cluster.GetEvents(), is_lost_home);
    const bool is_explained =
        loss != call_.cluster.GetEvents().end() &&
        (is_unavailable(recording_.error) ||
         (recording_.error.empty() && !std::ranges::all_of(recording_.segments, IsIntact))) &&
        std::ranges::all_of(recording_.segments, is_read_or_unavailable);
    return is_explained ? std::optional(loss->apply_time) : std::nullopt;
  }

  bool WasStartDuringOutage() const {
    const std::optional<RunTime> outage_end = call_.cluster.FindOutageEnd(
        recording_.start_request_time - kResumeDeadline, recording_.start_request_time + kStartDeadline);
    const auto lacks_disks = [this](RunTime time) {
      return call_.cluster.CountWritableNodes(time) < kRequiredCopyCount;
    };
    return (outage_end && recording_.start_response_time <= *outage_end + kResumeDeadline) ||
           (lacks_disks(recording_.start_request_time) &&
            lacks_disks(
                std::max(recording_.start_request_time, recording_.start_response_time - kResumeDeadline)));
  }

  // True if there were failed attempts, and each went to a node that was stopped or cut off.
  bool WasStartSentToFailedNodes() const {
    const auto has_fault = [this](const AttemptRecord& attempt) {
      return call_.cluster.GetDeployment().CanDisconnectNode(
          attempt.node_id, attempt.send_time - kResumeDeadline, attempt.end_time);
    };
    return !recording_.failed_starts.empty() && std::ranges::all_of(recording_.failed_starts, has_fault);
  }

  // Relates the composite's timeline to the run's clock through the senders' capture times in its tiles.
  std::optional<RunTime> FindRunTime(const RecordedFrameRecord& frame) const {
    const auto offset = clock_offsets_.find(frame.epoch);
    return offset == clock_offsets_.end() ? std::nullopt : std::optional(frame.capture_time - offset->second);
  }
  std::optional<RunTime> FindStartTime(const ReadSegmentRecord& segment) const {
    return segment.frames.empty() ? std::nullopt : FindRunTime(segment.frames.front());
  }
  std::optional<RunTime> FindEndTime(const ReadSegmentRecord& segment) const {
    return segment.frames.empty() ? std::nullopt : FindRunTime(segment.frames.back());
  }

  // Returns when the first layer of the video frame with that capture time entered the cluster.
  std::optional<RunTime> FindEntryTime(RunTime capture_time) const {
    std::optional<RunTime> time;
    for (const auto& [source_id, newest_time] : recording_.newest_tile_times) {
      const std::optional<PlannedSource> source = call_.ResolveSource(source_id);
      if (!source) continue;
      for (const SentFrameRecord& frame : call_.FindSentFrames(*source, capture_time)) {
        if (frame.entry_time) time = std::min(*frame.entry_time, time.value_or(RunTime::max()));
      }
    }
    return time;
  }

  bool HasGapWithin(TimeDelta start, TimeDelta end) const {
    return std::ranges::any_of(
        recording_.gaps, [&](const ListedGapRecord& gap) { return start <= gap.start && gap.end <= end; });
  }

  template <typename Describe>
  void CheckFact(bool holds, const ReadSegmentRecord* segment, Describe describe) {
    const std::optional<RunTime> time = segment ? FindStartTime(*segment) : std::nullopt;
    findings_.recording.CheckFact(holds, time.value_or(recording_.stop_request_time), [&] {
      return fmt::format("call={} recording={}{}: {}", call_.call.call_id, recording_.recording_id,
                         segment ? fmt::format(" segment={}", segment->listing.index) : "", describe());
    });
  }

  // Repair needs time and three working nodes, and only a scrub finds corruption.
  uint32_t GetExpectedCopyCount() const {
    const RunTime end = call_.plan.workload.duration;
    const auto transition = call_.cluster.FindLatestTransition(RunTime::max());
    if ((transition && transition->time + kRepairDeadline > end) || call_.cluster.FindOutageEnd(end, end) ||
        call_.cluster.CountWritableNodes(end) < kRequiredCopyCount)
      return 1;
    std::set<NodeId> corrupted_nodes;
    for (const NodeEventRecord& event : call_.cluster.GetEvents()) {
      if (call_.plan.events[event.event_index].definition.action == EventAction::kCorruptDisk)
        corrupted_nodes.insert(event.node_ids.begin(), event.node_ids.end());
    }
    return std::max<int>(1, kRequiredCopyCount - std::ssize(corrupted_nodes));
  }

  void CheckDurability() {
    const uint32_t expected_copy_count = GetExpectedCopyCount();
    std::set<ListedSegmentRecord> listed_segments;
    for (const ReadSegmentRecord& segment : recording_.segments) {
      listed_segments.insert(segment.listing);
      CheckFact(IsIntact(segment), &segment, [&] {
        return fmt::format("{} of {} saved frames are readable {}", segment.frames.size(),
                           segment.listing.frame_count, segment.read_error);
      });
      CheckFact(segment.copy_count.value_or(0) >= expected_copy_count, &segment, [&] {
        return segment.copy_count
                   ? fmt::format("{} intact copies, expected {}", *segment.copy_count, expected_copy_count)
                   : "verify reported no copy count";
      });
      findings_.lost_segment_count += IsIntact(segment) ? 0 : 1;
      const uint32_t copy_count = segment.copy_count.value_or(0);
      findings_.min_copy_count = std::min(copy_count, findings_.min_copy_count.value_or(copy_count));
    }
    findings_.saved_segment_count += recording_.segments.size();
    for (const ListedSegmentRecord& segment : recording_.polled_segments) {
      const bool is_kept = listed_segments.contains(segment);
      CheckFact(is_kept, nullptr, [&] {
        return fmt::format(
            "segment={} epoch={} was reported as saved, and is missing or different at the end",
            segment.index, ToInteger(segment.epoch));
      });
      findings_.saved_segment_count += is_kept ? 0 : 1;
      findings_.lost_segment_count += is_kept ? 0 : 1;
    }
  }

  void CheckFrames(const ReadSegmentRecord& segment) {
    StampDecoder decoder;
    const RecordedFrameRecord* previous = nullptr;
    for (const RecordedFrameRecord& frame : segment.frames) {
      const auto check_frame = [&](bool holds, std::string_view problem) {
        CheckFact(holds, &segment,
                  [&] { return fmt::format("frame_number={} {}", frame.frame_number, problem); });
      };
      check_frame(decoder.DecodeFrame(ToInteger(frame.epoch), frame.is_keyframe, frame.frame_number,
                                      frame.reference_frame_number),
                  "is not decodable from the start of the segment");
      check_frame(recorded_frames_.emplace(frame.epoch, frame.frame_number).second, "is a duplicate");
      if (previous) {
        check_frame(frame.capture_time > previous->capture_time, "does not advance the capture time");
        check_frame(frame.capture_time - previous->capture_time <= kMaxUnmarkedInterval,
                    "follows a hole without a gap marker");
      }
      previous = &frame;
    }
    const TimeDelta listed_duration = segment.listing.end - segment.listing.start;
    const TimeDelta frame_span = segment.frames.back().capture_time - segment.frames.front().capture_time;
    CheckFact(frame_span < listed_duration && listed_duration - frame_span <= kMaxFrameInterval, &segment,
              [&] {
                return fmt::format("listed as {:.0f} ms, but its frames span {:.0f} ms",
                                   ToMilliseconds(listed_duration), ToMilliseconds(frame_span));
              });
  }

  // True if a drained writer's successor is recorded from its first frame, and no viewer has received a
  // frame of the drained writer after `last`.
  bool IsLosslessHandover(const RecordedFrameRecord& last, const RecordedFrameRecord& first) const {
    const std::optional<RunTime> time = FindRunTime(first) ? FindRunTime(first) : FindRunTime(last);
    const auto is_concurrent = [&](const NodeEventRecord& event) {
      if (!time) return true;
      // Neither a handover nor the node's return to etcd can complete during an outage.
      const RunTime undo_time = event.undo_time.value_or(*time);
      const RunTime end_time = call_.cluster.FindOutageEnd(undo_time, undo_time).value_or(undo_time);
      return event.apply_time <= *time + kMaxFrameInterval && *time - kResumeDeadline <= end_time;
    };
    const bool was_drained =
        std::ranges::any_of(call_.cluster.GetEvents(), [&](const NodeEventRecord& event) {
          return CanCauseHandover(call_.plan.events[event.event_index].definition.action) &&
                 is_concurrent(event) &&
                 (event.node_ids.empty() || std::ranges::count(event.node_ids, last.writer.id) > 0);
        });
    const auto output = call_.GetRenditionOutputs().find({kMainComposite, last.epoch});
    const bool is_tail_missing =
        output != call_.GetRenditionOutputs().end() &&
        output->second.frames.upper_bound(last.frame_number) != output->second.frames.end();
    return was_drained && first.frame_number == 1 && !is_tail_missing;
  }

  // Compares the stamps, so that a timeline without holes cannot hide missing or repeated video.
  void CheckAdjacentSegments(const ReadSegmentRecord& previous, const ReadSegmentRecord& segment) {
    CheckFact(segment.listing.index > previous.listing.index && segment.listing.start >= previous.listing.end,
              &segment, [&] { return fmt::format("does not follow segment={}", previous.listing.index); });
    if (!IsIntact(previous) || !IsIntact(segment)) return;
    const RecordedFrameRecord& last = previous.frames.back();
    const RecordedFrameRecord& first = segment.frames.front();
    const bool is_same_epoch = first.epoch == last.epoch;
    std::optional<TimeDelta> interval;
    if (is_same_epoch) {
      interval = first.capture_time - last.capture_time;
    } else if (entry_offsets_.contains(first.epoch) && entry_offsets_.contains(last.epoch)) {
      interval = (first.capture_time - entry_offsets_.at(first.epoch)) -
                 (last.capture_time - entry_offsets_.at(last.epoch));
    } else if (FindRunTime(first) && FindRunTime(last)) {
      interval = *FindRunTime(first) - *FindRunTime(last);
    }
    CheckFact(!interval || *interval > (is_same_epoch ? 0us : -kMaxFrameInterval), &segment, [&] {
      return fmt::format("starts {:.0f} ms before the end of the previous segment",
                         -ToMilliseconds(*interval));
    });
    const bool is_continuous =
        (is_same_epoch ? first.frame_number == last.frame_number + 1 : IsLosslessHandover(last, first)) &&
        interval <= kMaxUnmarkedInterval;
    CheckFact(is_continuous || HasGapWithin(previous.listing.end, segment.listing.start), &segment, [&] {
      return fmt::format("epoch={} frame_number={} follows epoch={} frame_number={} without a gap marker",
                         ToInteger(first.epoch), first.frame_number, ToInteger(last.epoch),
                         last.frame_number);
    });
  }

  // A simulated call whose media started late was recorded without frames until then.
  bool PrecedesLateMedia(const ListedGapRecord& gap) const {
    return recording_.start_request_time < call_.call.start_time && !recording_.segments.empty() &&
           gap.end <= recording_.segments.front().listing.start;
  }

  // Segments and gap markers cover the timeline with no hole and no overlap.
  void CheckCoverage() {
    for (const ReadSegmentRecord& segment : recording_.segments) {
      intervals_.emplace_back(segment.listing.start, segment.listing.end);
    }
    for (const ListedGapRecord& gap : recording_.gaps) {
      intervals_.emplace_back(gap.start, gap.end);
      if (PrecedesLateMedia(gap)) continue;
      ++findings_.gap_count;
      findings_.gap_duration += gap.end - gap.start;
      findings_.max_gap_duration = std::max(findings_.max_gap_duration, gap.end - gap.start);
    }
    std::ranges::sort(intervals_);
    for (size_t index = 0; index < intervals_.size(); ++index) {
      const TimeDelta start = intervals_[index].first;
      const TimeDelta expected_start = index > 0 ? intervals_[index - 1].second : start;
      CheckFact(start == expected_start && start <= intervals_[index].second, nullptr, [&] {
        return fmt::format("the timeline has [{}, {}) after an entry that ends at {}", start.count(),
                           intervals_[index].second.count(), expected_start.count());
      });
    }
    for (const ListedGapRecord& gap : recording_.gaps) {
      if (PrecedesLateMedia(gap)) continue;
      findings_.longest_gaps.AddCase((gap.end - gap.start).count(), [&] {
        return fmt::format("call={} recording={}: gap of {:.0f} ms at {:.3f} s of {:.3f} s",
                           call_.call.call_id, recording_.recording_id, ToMilliseconds(gap.end - gap.start),
                           ToSeconds(gap.start - intervals_.front().first),
                           ToSeconds(intervals_.back().second - intervals_.front().first));
      });
    }
  }

  void CheckStart() {
    if (!expected_start_ || *expected_start_ + kStartDeadline >= recording_.stop_request_time) return;
    const RunTime deadline = *expected_start_ + kStartDeadline;
    // A writer that hands over before the first camera's keyframe leaves a segment without a tile.
    const auto timed_segment = std::ranges::find_if(
        recording_.segments,
        [&](const ReadSegmentRecord& segment) { return FindStartTime(segment).has_value(); });
    const ReadSegmentRecord* first = timed_segment == recording_.segments.end() ? nullptr : &*timed_segment;
    const std::optional<RunTime> start_time = first ? FindStartTime(*first) : std::nullopt;
    const bool is_on_time = start_time && *start_time <= deadline;
    const bool has_marker =
        HasGapWithin(TimeDelta::min(), first && start_time ? first->listing.start : TimeDelta::max());
    // A fault can also lose the first segment, which is saved only once it is complete.
    const auto is_cut_off = [&](ClientIndex index) {
      return call_.links.GetMinCapacity(index, LinkSide::kUplink, *expected_start_, deadline) == DataRate();
    };
    const bool is_exempt =
        (call_.cluster.GetLayout().CountRegions() > 1 &&
         std::ranges::all_of(FindCallState(call_.states, deadline)->cameras, is_cut_off)) ||
        call_.cluster.CanInterruptSaving(*expected_start_ - kResumeDeadline, deadline + kResumeDeadline) ||
        call_.cluster.IsBudgetExhausted(SlotRequestClass::kComposite, *expected_start_, deadline);
    CheckFact(is_on_time || (has_marker && is_exempt), first, [&] {
      return fmt::format(
          "the first camera was on at {:.3f} s, and the video {}, {} a gap marker",
          ToSeconds(*expected_start_),
          start_time ? fmt::format("starts at {:.3f} s", ToSeconds(*start_time)) : "has no tile",
          has_marker ? "after" : "without");
    });
  }

  void CheckEnd() {
    if (recording_.segments.empty()) return;
    const ReadSegmentRecord& last = recording_.segments.back();
    const std::optional<RunTime> end_time = FindEndTime(last);
    if (!end_time) return;
    const TimeDelta missing = std::min(recording_.stop_request_time, call_.call.end_time) - *end_time;
    CheckFact(missing <= kMaxFrameInterval || HasGapWithin(last.listing.end, TimeDelta::max()), &last, [&] {
      return fmt::format("the video ends {:.0f} ms before the stop, without a gap marker",
                         ToMilliseconds(missing));
    });
  }

  // True if something explains that the video of `time` is not saved.
  bool HasHoleCause(RunTime time, SlotRequestClass request_class) const {
    const RunTime start = time - kAnswerDeadline;
    const CallState& earlier = *FindCallState(call_.states, start);
    const bool has_steady_camera =
        std::ranges::any_of(FindCallState(call_.states, time)->cameras, [&](ClientIndex index) {
          return earlier.HasCamera(index) && !call_.links.IsImpaired(index, LinkSide::kUplink, start, time) &&
                 !call_.links.IsImpaired(index, LinkSide::kDownlink, start, time);
        });
    return !has_steady_camera || call_.cluster.CanInterruptSaving(start, time + kMaxUnsavedDuration) ||
           call_.cluster.IsBudgetExhausted(request_class, start, time);
  }

  // A gap marker makes a hole explicit, not acceptable. A frame without a tile saves no video either.
  void CheckHoleCauses() {
    if (!expected_start_) return;
    RunTime saved_time = std::max(*expected_start_, call_.call.start_time);
    SlotRequestClass request_class = SlotRequestClass::kComposite;
    const RunTime end = std::min(recording_.stop_request_time, call_.call.end_time);
    const auto check_hole = [&](RunTime hole_end) {
      RunTime time = saved_time + kMaxFrameInterval;
      if (time >= hole_end) return;
      while (time < hole_end && HasHoleCause(time, request_class)) time += kSlotUsageStep;
      findings_.recording.CheckFact(time >= hole_end, time, [&] {
        return fmt::format(
            "call={} recording={}: no video is saved from {:.3f} s to {:.3f} s, and no fault explains it at "
            "this time",
            call_.call.call_id, recording_.recording_id, ToSeconds(saved_time), ToSeconds(hole_end));
      });
    };
    for (const ReadSegmentRecord& segment : recording_.segments) {
      for (const RecordedFrameRecord& frame : segment.frames) {
        if (!frame.newest_tile_capture_time) continue;
        const RunTime time = std::min(*FindRunTime(frame), end);
        check_hole(time);
        saved_time = std::max(saved_time, time);
        request_class = SlotRequestClass::kFailover;
      }
    }
    check_hole(end);
  }

  // A recording lasts as long as its call, and shows nothing of a later meeting under the same call ID.
  void CheckStop() {
    const RunTime end = call_.call.end_time;
    for (const ReadSegmentRecord& segment : recording_.segments) {
      const auto is_later = [&](const RecordedFrameRecord& frame) {
        return frame.newest_tile_capture_time > end;
      };
      // The members of a call that the API ends go on sending, which CheckModeration covers.
      CheckFact(call_.call.is_ended_by_api || std::ranges::none_of(segment.frames, is_later), &segment, [&] {
        return fmt::format("shows video from after the call's end at {:.3f} s", ToSeconds(end));
      });
    }
    if (!recording_.stopped_time) return;
    RunTime deadline = end + kAutomaticStopDeadline;
    if (call_.cluster.HasFault(end - kAnswerDeadline, deadline) ||
        std::ranges::any_of(call_.call.client_indexes, [&](ClientIndex index) {
          return call_.links.IsImpaired(index, LinkSide::kUplink, end - kAnswerDeadline, end);
        }))
      deadline = call_.cluster.FindOutageEnd(end, deadline).value_or(end) + kStopDeadlineAfterFault;
    CheckFact(end <= *recording_.stopped_time && *recording_.stopped_time <= deadline, nullptr, [&] {
      return fmt::format("stopped at {:.3f} s, and the call ended at {:.3f} s",
                         ToSeconds(*recording_.stopped_time), ToSeconds(end));
    });
  }

  void MeasureSavedShare() {
    TimeDelta saved{};
    for (const ReadSegmentRecord& segment : recording_.segments) {
      if (IsIntact(segment)) saved += segment.listing.end - segment.listing.start;
    }
    std::optional<RunTime> start_time = expected_start_;
    TimeDelta total = saved;
    if (!recording_.segments.empty()) {
      // The first frame can be in a saved segment that the final listing has lost.
      const ReadSegmentRecord& first = recording_.segments.front();
      TimeDelta listed_start = first.listing.start;
      for (const ListedSegmentRecord& segment : recording_.polled_segments)
        listed_start = std::min(listed_start, segment.start);
      start_time = FindStartTime(first);
      if (start_time) *start_time -= first.listing.start - listed_start;
      total = std::max(total, intervals_.back().second - listed_start);
    }
    if (start_time) total = std::max(total, recording_.stop_request_time - *start_time);
    findings_.saved_microseconds.AddCases(saved.count(), total.count());
  }

  const CallRecord& call_;
  const RecordingHistory& recording_;
  RunFindings& findings_;
  // Of each writer's timeline from its tiles' capture times, and from their entry into the cluster. Only the
  // latter excludes the senders' links, whose delay differs between two short epochs.
  std::map<Epoch, TimeDelta> clock_offsets_;
  std::map<Epoch, TimeDelta> entry_offsets_;
  std::optional<RunTime> expected_start_;
  std::set<std::pair<Epoch, uint32_t>> recorded_frames_;
  std::vector<std::pair<TimeDelta, TimeDelta>> intervals_;  // Of segments and gaps, ascending.
};

}  // namespace

void CheckRecording(const CallRecord& call, const RecordingHistory* recording, RunFindings& findings) {
  findings.recording.CheckFact(recording != nullptr, call.call.start_time,
                               [&] { return fmt::format("call={} has no recording", call.call.call_id); });
  if (recording) RecordingInspector(call, *recording, findings).InspectRecording();
}

}  // namespace ronde::tools
