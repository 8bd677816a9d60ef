#include <algorithm>
#include <deque>
#include <set>

#include "tools/checker/measurements.h"
#include "tools/checker/thresholds.h"

namespace ronde::tools {
namespace {

// Returns the sorted packet numbers that the viewer received, by speaker.
std::map<ClientIndex, std::vector<uint32_t>> CollectReceivedSpeech(const ViewerRecord& viewer) {
  std::map<ClientIndex, std::vector<uint32_t>> packet_numbers;
  for (const ReceivedSpeechRecord& packet : viewer.client.received_speech) {
    if (const auto source = viewer.call.ResolveSource(viewer.client.sources.at(packet.source_index))) {
      packet_numbers[source->client_index].push_back(packet.packet_number);
    }
  }
  for (auto& [speaker_index, numbers] : packet_numbers) std::ranges::sort(numbers);
  return packet_numbers;
}

}  // namespace

void MeasureAudio(const ViewerRecord& viewer, RunFindings& findings) {
  const CallRecord& call = viewer.call;
  std::map<ClientIndex, std::vector<uint32_t>> received_numbers = CollectReceivedSpeech(viewer);
  for (const SpeakerTurn& turn : call.call.speaker_turns) {
    if (turn.client_index == viewer.client_index) continue;
    RunTime start = std::max(turn.start_time, call.plan.workload.warmup);
    RunTime end = std::min(
        turn.end_time, call.plan.clients[turn.client_index].microphone_mute_time.value_or(RunTime::max()) -
                           kInFlightAllowance);
    for (const ClientIndex index : {viewer.client_index, turn.client_index}) {
      start = std::max(start, GetFirstAttemptTime(call.history, index) + kStartupAllowance);
      end = std::min(end, call.plan.clients[index].leave_time - kInFlightAllowance);
    }

    const std::vector<SentSpeechRecord>& sent = call.history.clients[turn.client_index].sent_speech;
    const std::vector<uint32_t>& received = received_numbers[turn.client_index];
    ShareCounter packets;
    std::optional<RunTime> first_loss_time;
    for (auto packet = std::ranges::lower_bound(sent, start, {}, &SentSpeechRecord::capture_time);
         packet != sent.end() && packet->capture_time < end; ++packet) {
      const bool was_received = std::ranges::binary_search(received, packet->packet_number);
      packets.AddCase(was_received);
      if (packet->capture_time >= call.plan.workload.recovery_deadline.value_or(RunTime::max())) {
        findings.liveness.CheckFact(was_received, packet->capture_time, [&] {
          return fmt::format("{}: missed a speech packet of client={}",
                             call.DescribeViewer(viewer.client_index, packet->capture_time),
                             turn.client_index);
        });
      }
      if (!was_received && !first_loss_time) first_loss_time = packet->capture_time;
    }
    findings.audio_served.AddCases(packets.part, packets.total);
    if (!first_loss_time) continue;
    findings.worst_audio.AddCase(packets.total - packets.part, [&] {
      return FormatCase(
          *first_loss_time,
          fmt::format("{} {}: missed {} of {} packets of the turn that started at {:.3f} s",
                      call.DescribeViewer(viewer.client_index, *first_loss_time),
                      call.DescribeSource(PlannedSource{turn.client_index, SourceKind::kMicrophone},
                                          *first_loss_time),
                      packets.total - packets.part, packets.total, ToSeconds(turn.start_time)));
    });
  }
}

void MeasureFrozenTiles(const CallRecord& call, RunFindings& findings) {
  std::map<SourceId, std::vector<RunTime>> late_times;
  for (const auto& [id, output] : call.GetRenditionOutputs()) {
    for (const auto& [frame_number, frame] : output.frames) {
      if (frame.record->exit_time < call.plan.workload.warmup) continue;
      const ClientHistory& viewer = call.history.clients[frame.viewer_index];
      for (const TileRecord& tile : GetTiles(viewer, *frame.record)) {
        findings.frozen_tiles.AddCase(tile.is_late);
        if (tile.is_late) late_times[viewer.sources[tile.source_index]].push_back(frame.record->exit_time);
      }
    }
  }
  for (const auto& entry : late_times) {
    const std::vector<RunTime>& times = entry.second;
    std::set<size_t> seconds;
    for (const RunTime time : times) seconds.insert(time / 1s);
    for (const size_t second : seconds) {
      if (second < findings.timeline.size()) ++findings.timeline[second].late_source_count;
    }
    findings.most_frozen_tiles.AddCase(std::ssize(times), [&] {
      return FormatCase(times.front(),
                        fmt::format("call={} {}: flagged in {} frames, last at {:.3f} s", call.call.call_id,
                                    call.DescribeSource(call.ResolveSource(entry.first), times.front()),
                                    times.size(), ToSeconds(times.back())));
    });
  }
}

void CountKeyframeRequests(const ClientHistory& client, RunFindings& findings) {
  std::map<std::pair<SourceKind, uint8_t>, std::deque<RunTime>> windows;
  for (const KeyframeRequestRecord& request : client.keyframe_requests) {
    std::deque<RunTime>& window = windows[{request.source_kind, request.layer_index}];
    window.push_back(request.time);
    while (window.front() <= request.time - 1s) window.pop_front();
    findings.max_keyframe_requests_per_second =
        std::max(findings.max_keyframe_requests_per_second, std::ssize(window));
    ++findings.keyframe_request_count;
    ++findings.timeline[std::clamp<int64_t>(request.time / 1s, 0, std::ssize(findings.timeline) - 1)]
          .keyframe_request_count;
  }
}

void CountDenials(const ClientHistory& client, RunFindings& findings) {
  std::set<SourceId> refused_sources;
  std::set<SourceId> downgraded_sources;
  std::set<SourceId> outage_sources;
  for (const SlotsMessageRecord& message : client.slots_messages) {
    const auto has_ended = [&](SourceId source) {
      return std::ranges::count(message.slots, source, &SlotRecord::source) == 0;
    };
    std::erase_if(refused_sources, has_ended);
    std::erase_if(downgraded_sources, has_ended);
    std::erase_if(outage_sources, has_ended);
    for (const SlotRecord& slot : message.slots) {
      if (slot.reason == "control_plane_unavailable" && outage_sources.insert(slot.source).second) {
        ++findings.outage_denial_count;
      }
      if (!IsDeniedForBudget(&slot)) continue;
      if (slot.mode == "downgrade") {
        findings.downgraded_count += downgraded_sources.insert(slot.source).second ? 1 : 0;
      } else {
        findings.refused_count += refused_sources.insert(slot.source).second ? 1 : 0;
      }
    }
  }
}

}  // namespace ronde::tools
