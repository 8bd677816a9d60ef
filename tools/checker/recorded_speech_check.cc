#include <algorithm>
#include <set>

#include "tools/checker/promise_checks.h"
#include "tools/checker/thresholds.h"

namespace ronde::tools {
namespace {

// Between a packet and the picture of its moment, while nothing delays either. A tile's frame can be this
// old.
constexpr TimeDelta kMaxSyncError = kTileDeadline + 100ms;

class SpeechInspector {
 public:
  SpeechInspector(const CallRecord& call, const RecordingHistory& recording, PromiseFindings& findings)
      : call_(call), recording_(recording), findings_(findings) {
    for (const ClientIndex index : call.call.client_indexes) {
      for (const ConnectionRecord& connection : call.history.clients[index].connections)
        start_time_ = std::min(start_time_, connection.joined_time.value_or(RunTime::max()));
    }
    start_time_ = std::max(start_time_, recording.start_response_time);
    for (const ReadSegmentRecord& segment : recording.segments) {
      TimeDelta offset = TimeDelta::max();
      for (const RecordedFrameRecord& frame : segment.frames) {
        const TimeDelta time =
            frame.capture_time - segment.frames.front().capture_time + segment.listing.start;
        if (frame.newest_tile_capture_time) offset = std::min(offset, time - *frame.newest_tile_capture_time);
      }
      if (offset != TimeDelta::max()) video_offsets_[segment.listing.start] = offset;
    }
  }

  void InspectTracks() {
    for (const auto& [identity, packets] : recording_.speech->tracks) InspectTrack(identity, packets);
    std::set<std::pair<ParticipantId, uint32_t>> heard_packets;
    for (const ClientIndex index : call_.call.client_indexes) {
      const ClientHistory& listener = call_.history.clients[index];
      for (const ReceivedSpeechRecord& packet : listener.received_speech)
        heard_packets.emplace(listener.sources[packet.source_index].participant_id, packet.packet_number);
    }
    for (const auto& [participant_id, packet_number] : heard_packets)
      CheckHeardPacket(participant_id, packet_number);
  }

 private:
  template <typename Describe>
  void CheckFact(bool holds, RunTime time, std::string_view identity, uint32_t packet_number,
                 Describe describe) {
    findings_.CheckFact(holds, time, [&] {
      return fmt::format("call={} recording={} track={} packet_number={}: {}", call_.call.call_id,
                         recording_.recording_id, identity, packet_number, describe());
    });
  }

  ClientIndex GetClientIndex(ParticipantId participant_id) const {
    return call_.ResolveSource({participant_id, SourceKind::kMicrophone})->client_index;
  }

  void InspectTrack(const std::string& identity, const std::vector<RecordedSpeechRecord>& packets) {
    uint32_t previous_number = 0;
    RunTime turn_start_time{};
    RunTime previous_time = RunTime::min();
    // A call whose media started late has no history of the sessions before that.
    const bool is_late_part = call_.call.start_time > call_.plan.calls[recording_.call_index].start_time;
    for (const RecordedSpeechRecord& packet : packets) {
      if (is_late_part && !call_.ResolveSource({packet.participant_id, SourceKind::kMicrophone})) continue;
      const SentSpeechRecord* sent = call_.FindSentSpeech(packet.participant_id, packet.packet_number);
      const auto check_packet = [&](bool holds, auto describe) {
        CheckFact(holds, sent != nullptr ? sent->capture_time : recording_.stop_request_time, identity,
                  packet.packet_number, describe);
      };
      const bool is_own =
          sent != nullptr && call_.plan.GetIdentity(GetClientIndex(packet.participant_id)) == identity;
      check_packet(is_own, [] { return "is not of that identity in this meeting"; });
      if (!is_own) continue;
      check_packet(packet.packet_number > std::exchange(previous_number, packet.packet_number),
                   [] { return "is a duplicate, or out of order"; });
      check_packet(sent->capture_time <= recording_.stopped_time.value_or(RunTime::max()),
                   [] { return "was spoken after the stop"; });
      if (sent->capture_time > std::exchange(previous_time, sent->capture_time) + kFreezeThreshold)
        turn_start_time = sent->capture_time;
      const TimeDelta offset = packet.time - sent->capture_time;
      speech_offset_ = std::min(offset, speech_offset_.value_or(offset));
      recorded_packets_.emplace(std::pair(packet.participant_id, packet.packet_number), offset);

      const auto video = video_offsets_.lower_bound(packet.time);
      if (video == video_offsets_.end() || video->first > packet.time + kResumeDeadline ||
          CanBeDelayed(turn_start_time, sent->capture_time))
        continue;
      check_packet(std::chrono::abs(offset - video->second) <= kMaxSyncError, [&] {
        return fmt::format("plays {:.0f} ms after its picture", ToMilliseconds(offset - video->second));
      });
    }
  }

  // The picture that a packet is compared with may be of any member. A delay of speech ends only in a pause.
  bool CanBeDelayed(RunTime turn_start_time, RunTime time) const {
    const RunTime start = turn_start_time - kLinkRecoveryAllowance - kAnswerDeadline;
    const RunTime end = time + kAnswerDeadline;
    return call_.cluster.HasFault(start, end) ||
           std::ranges::any_of(call_.call.client_indexes, [&](ClientIndex index) {
             return !call_.FindClientEvents(index, start, end).empty() ||
                    call_.links.IsImpaired(index, LinkSide::kUplink, start, end);
           });
  }

  // A speaker in another region is recorded later than those of the home, by its link's delay.
  TimeDelta GetSpeechOffset(ParticipantId participant_id, uint32_t packet_number) const {
    const auto next = recorded_packets_.lower_bound({participant_id, packet_number});
    if (call_.plan.workload.cluster.regions.size() > 1 && next != recorded_packets_.begin() &&
        std::prev(next)->first.first == participant_id)
      return std::prev(next)->second;
    // Without a recorded packet, only the start relates the two clocks.
    return speech_offset_.value_or(recording_.speech->start - start_time_);
  }

  void CheckHeardPacket(ParticipantId participant_id, uint32_t packet_number) {
    const SentSpeechRecord* sent = call_.FindSentSpeech(participant_id, packet_number);
    if (sent == nullptr || sent->capture_time < start_time_ + kStartupAllowance ||
        sent->capture_time > recording_.stop_request_time - kInFlightAllowance)
      return;
    const TimeDelta time = sent->capture_time + GetSpeechOffset(participant_id, packet_number);
    const auto marks_packet = [&](const ListedGapRecord& gap) { return gap.start <= time && time < gap.end; };
    const bool is_marked = std::ranges::any_of(recording_.speech->gaps, marks_packet);
    // A marker makes a loss explicit, not acceptable. An edge holds a late packet for up to 5.5 s.
    const bool has_cause =
        call_.cluster.HasFault(sent->capture_time - kResumeDeadline, sent->capture_time + 6s);
    CheckFact(recorded_packets_.contains({participant_id, packet_number}) || (is_marked && has_cause),
              sent->capture_time, call_.plan.GetIdentity(GetClientIndex(participant_id)), packet_number, [&] {
                return is_marked ? "was heard, and is under a speech gap that no fault explains"
                                 : "was heard, and is missing without a speech gap";
              });
  }

  const CallRecord& call_;
  const RecordingHistory& recording_;
  PromiseFindings& findings_;
  RunTime start_time_ = call_.call.end_time;  // Of the recording, or of its meeting.
  // From the run's clock to the recording's timeline: of each segment, by its start, and the least of the
  // speech.
  std::map<TimeDelta, TimeDelta> video_offsets_;
  std::optional<TimeDelta> speech_offset_;
  std::map<std::pair<ParticipantId, uint32_t>, TimeDelta> recorded_packets_;  // With each one's offset.
};

}  // namespace

void CheckRecordedSpeech(const CallRecord& call, const RecordingHistory& recording,
                         PromiseFindings& findings) {
  // Without a meeting of its own, the recording holds the next one, which CheckRecordedMeeting covers.
  if (recording.speech && HasMeeting(call.history, call.call))
    SpeechInspector(call, recording, findings).InspectTracks();
}

}  // namespace ronde::tools
