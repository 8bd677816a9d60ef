#include <algorithm>
#include <set>

#include "tools/checker/promise_checks.h"
#include "tools/checker/speech_evidence.h"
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
    for (const ClientIndex index : call_.call.client_indexes) {
      const ClientHistory& listener = call_.history.clients[index];
      for (const ReceivedSpeechRecord& packet : listener.received_speech)
        heard_packets_.emplace(listener.sources[packet.source_index].participant_id, packet.packet_number);
    }
    CheckDeliveredPackets(*recording_.speech, "");
    if (recording_.first_speech && recording_.continuation_ids.empty()) {
      findings_.CheckFact(!recording_.first_speech->is_stopping, recording_.stop_request_time, [&] {
        return fmt::format("call={} recording={} is stopping again after it was stopped", call_.call.call_id,
                           recording_.recording_id);
      });
      if (!recording_.first_speech->is_stopping)
        CheckDeliveredPackets(*recording_.first_speech, " at the first answer with the state stopped");
    }
    CheckGapCause();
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
    const auto can_delay_packets = [&](const NodeEventRecord& event) {
      return std::ranges::any_of(
          event.node_ids, [&](NodeId node_id) { return call_.cluster.CanDelayPackets(node_id, start, end); });
    };
    return std::ranges::any_of(call_.cluster.GetEvents(), can_delay_packets) ||
           std::ranges::any_of(call_.call.client_indexes, [&](ClientIndex index) {
             return !call_.FindClientEvents(index, start, end).empty() ||
                    call_.links.IsImpaired(index, LinkSide::kUplink, start, end);
           });
  }

  // Each packet from the start's answer to the stop's request that a listener heard, or that an edge has
  // certainly received.
  void CheckDeliveredPackets(const TrackHistory& speech, std::string_view read_description) {
    // Without a recorded packet, only the start relates the two clocks.
    SavedSpeech saved(speech.start - start_time_);
    saved.AddPart(speech);
    for (const auto& [identity, packets] : speech.tracks) {
      for (const RecordedSpeechRecord& packet : packets) {
        if (const SentSpeechRecord* sent = call_.FindSentSpeech(packet.participant_id, packet.packet_number))
          saved.AddPacket(packet, sent->capture_time);
      }
    }
    for (const ClientIndex index : call_.call.client_indexes) {
      const ClientHistory& client = call_.history.clients[index];
      for (const SentSpeechRecord& packet : client.sent_speech) {
        const std::optional<ParticipantId> participant_id = FindDeliveringSession(index, packet);
        if (!participant_id) continue;
        const std::string_view problem =
            saved.FindProblem(*participant_id, packet, call_.plan.workload.cluster.regions.size() > 1,
                              [&] { return CanLoseSpeech(call_.cluster, client, packet.capture_time); });
        CheckFact(problem.empty(), packet.capture_time, call_.plan.GetIdentity(index), packet.packet_number,
                  [&] { return fmt::format("{}{}", problem, read_description); });
      }
    }
  }

  // Returns nothing unless the recording must have or mark `packet`.
  std::optional<ParticipantId> FindDeliveringSession(ClientIndex index,
                                                     const SentSpeechRecord& packet) const {
    const RunTime time = packet.capture_time;
    const ClientHistory& client = call_.history.clients[index];
    const bool has_link_fault = call_.links.IsImpaired(
        index, LinkSide::kUplink, time - kLinkRecoveryAllowance, time + kInFlightAllowance);
    const RunTime arrival_time =
        time + (has_link_fault || call_.cluster.HasFault(time - kResumeDeadline, time + kInFlightAllowance)
                    ? kInFlightAllowance
                    : GetMaxSpeechTransitTime(call_.cluster));
    if (time < start_time_ || arrival_time > recording_.stop_request_time) return std::nullopt;
    std::optional<ParticipantId> current_id;
    bool is_edge_distant = false;
    for (const ConnectionRecord& connection : client.connections) {
      if (heard_packets_.contains({connection.participant_id, packet.packet_number}))
        return connection.participant_id;
      if (!connection.joined_time || *connection.joined_time > time) continue;
      current_id = connection.participant_id;
      is_edge_distant =
          call_.cluster.GetLayout().GetRegionOfNode(connection.node_id) != call_.GetRegion(index);
    }
    const bool is_moderated =
        std::ranges::any_of(call_.history.moderations, [&](const ModerationRecord& moderation) {
          const WorkloadEvent& event = call_.plan.events[moderation.event_index].definition;
          return event.time <= arrival_time &&
                 (moderation.client_index == index ||
                  (event.action == EventAction::kEndCall &&
                   std::ranges::count(call_.call.client_indexes, moderation.client_index) > 0));
        });
    return !has_link_fault && !is_moderated && IsSpeechDelivered(call_.cluster, client, time) &&
                   !(is_edge_distant && IsLostBetweenRegions(packet))
               ? current_id
               : std::nullopt;
  }

  // Only a simulation knows that.
  bool IsLostBetweenRegions(const SentSpeechRecord& packet) const {
    const std::optional<std::vector<uint32_t>>& timestamps = call_.history.simulation.distant_rtp_timestamps;
    return timestamps && !timestamps->empty() &&
           !std::ranges::binary_search(*timestamps, packet.rtp_timestamp);
  }

  // A gap without a cause makes a complete recording `incomplete`.
  void CheckGapCause() {
    const RunTime start = recording_.start_request_time - kAnswerDeadline;
    const RunTime end = recording_.stopped_time.value_or(kNeverTime);
    const bool has_client_fault = std::ranges::any_of(call_.call.client_indexes, [&](ClientIndex index) {
      return call_.links.IsImpaired(index, LinkSide::kUplink, start, end);
    });
    // A join without an answer may have been committed through a cell that the call's scope lacks.
    const bool has_unanswered_join = std::ranges::any_of(call_.call.client_indexes, [&](ClientIndex index) {
      return std::ranges::any_of(call_.history.clients[index].connections,
                                 [](const ConnectionRecord& connection) {
                                   return !connection.joined_time && !connection.error_time;
                                 });
    });
    const ClusterTimeline& cluster = has_unanswered_join ? call_.cluster.GetDeployment() : call_.cluster;
    findings_.CheckFact(
        recording_.speech->gaps.empty() || has_client_fault || CanCauseSpeechGap(cluster, start, end),
        recording_.stop_request_time, [&] {
          return fmt::format("call={} recording={} has a speech gap that no fault explains",
                             call_.call.call_id, recording_.recording_id);
        });
  }

  const CallRecord& call_;
  const RecordingHistory& recording_;
  PromiseFindings& findings_;
  RunTime start_time_ = call_.call.end_time;  // Of the recording, or of its meeting.
  // From the run's clock to the recording's timeline: of each segment, by its start.
  std::map<TimeDelta, TimeDelta> video_offsets_;
  std::set<std::pair<ParticipantId, uint32_t>> heard_packets_;
};

}  // namespace

void CheckRecordedSpeech(const CallRecord& call, const RecordingHistory& recording,
                         PromiseFindings& findings) {
  // Without a meeting of its own, the recording holds the next one, which CheckRecordedMeeting covers.
  if (recording.speech && HasMeeting(call.history, call.call))
    SpeechInspector(call, recording, findings).InspectTracks();
}

}  // namespace ronde::tools
