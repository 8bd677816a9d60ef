#include "tools/checker/call_record.h"

#include <fmt/format.h>

#include <algorithm>

namespace ronde::tools {

CallRecord::CallRecord(const RunHistory& run_history, const LinkTimeline& link_timeline,
                       const ClusterTimeline& cluster_timeline, const PlannedCall& planned_call)
    : history(run_history),
      plan(run_history.plan),
      links(link_timeline),
      cluster(cluster_timeline),
      call(planned_call),
      states(CreateObservedCallStates(run_history, link_timeline, cluster_timeline, planned_call)) {
  for (const ClientIndex index : call.client_indexes) {
    const ClientHistory& client = history.clients[index];
    for (const ConnectionRecord& connection : client.connections) {
      if (connection.joined_time) client_indexes_[connection.participant_id] = index;
    }
    for (const SentFrameRecord& frame : client.sent_frames)
      sent_frames_[{index, frame.source_kind}].push_back(frame);
    MergeRenditionFrames(index);
  }
  for (auto& [source, frames] : sent_frames_) {
    if (!std::ranges::is_sorted(frames, {}, &SentFrameRecord::capture_time)) {
      std::ranges::stable_sort(frames, {}, &SentFrameRecord::capture_time);
    }
  }
  for (auto& [id, output] : rendition_outputs_) FindNewTiles(output);
}

void CallRecord::MergeRenditionFrames(ClientIndex viewer_index) {
  const ClientHistory& client = history.clients[viewer_index];
  for (const ReceivedFrameRecord& record : client.received_frames) {
    const ReceivedStreamRecord& stream = client.streams.at(record.stream_index);
    if (!stream.rendition) continue;
    RenditionOutput& output = rendition_outputs_[{*stream.rendition, stream.epoch}];
    if (record.exit_time < output.first_exit_time) {
      output.first_exit_time = record.exit_time;
      output.writer = stream.writer;
    }
    RenditionFrame& frame = output.frames[record.frame_number];
    const bool has_several_viewers =
        frame.has_several_viewers || (frame.record && frame.viewer_index != viewer_index);
    if (!frame.record || record.exit_time < frame.record->exit_time) frame = {viewer_index, &record};
    frame.has_several_viewers = has_several_viewers;
  }
}

void CallRecord::FindNewTiles(RenditionOutput& output) const {
  std::map<SourceId, RunTime> shown_capture_times;
  for (auto& [frame_number, frame] : output.frames) {
    const ClientHistory& viewer = history.clients[frame.viewer_index];
    // If no client received the previous frame, it may have shown the same tiles.
    const bool is_previous_known = output.frames.contains(frame_number - 1);
    for (const TileRecord& tile : GetTiles(viewer, *frame.record)) {
      const SourceId source_id = viewer.sources.at(tile.source_index);
      const auto [shown, is_first] = shown_capture_times.try_emplace(source_id, tile.capture_time);
      const bool is_new = is_first || std::exchange(shown->second, tile.capture_time) != tile.capture_time;
      const std::optional<PlannedSource> source = ResolveSource(source_id);
      if (!is_new || !is_previous_known || tile.is_late || !source) continue;
      // A tile does not name its simulcast layer. The layer that entered first gives the longest delay.
      RunTime entry_time = RunTime::max();
      for (const SentFrameRecord& sent : FindSentFrames(*source, tile.capture_time)) {
        entry_time = std::min(entry_time, sent.entry_time.value_or(entry_time));
      }
      if (entry_time != RunTime::max())
        frame.new_tile_entry_times.push_back(entry_time +
                                             GetRegionDelay(source->client_index, output.writer.id));
    }
  }
}

const SentSpeechRecord* CallRecord::FindSentSpeech(ParticipantId participant_id,
                                                   uint32_t packet_number) const {
  const std::optional<PlannedSource> source = ResolveSource({participant_id, SourceKind::kMicrophone});
  if (!source) return nullptr;
  const std::vector<SentSpeechRecord>& sent = history.clients[source->client_index].sent_speech;
  const auto match = std::ranges::lower_bound(sent, packet_number, {}, &SentSpeechRecord::packet_number);
  return match != sent.end() && match->packet_number == packet_number ? &*match : nullptr;
}

std::optional<PlannedSource> CallRecord::ResolveSource(SourceId source) const {
  if (source.kind == SourceKind::kComposite) return PlannedSource{};
  const auto iterator = client_indexes_.find(source.participant_id);
  if (iterator == client_indexes_.end()) return std::nullopt;
  return PlannedSource{iterator->second, source.kind};
}

std::span<const SentFrameRecord> CallRecord::FindSentFrames(PlannedSource source, RunTime start,
                                                            RunTime end) const {
  const auto iterator = sent_frames_.find(source);
  if (iterator == sent_frames_.end()) return {};
  const std::vector<SentFrameRecord>& frames = iterator->second;
  const auto first = std::ranges::lower_bound(frames, start, {}, &SentFrameRecord::capture_time);
  return {first, std::find_if(first, frames.end(),
                              [&](const SentFrameRecord& frame) { return frame.capture_time >= end; })};
}

std::vector<const WorkloadEvent*> CallRecord::FindClientEvents(ClientIndex client_index, RunTime start,
                                                               RunTime end) const {
  std::vector<const WorkloadEvent*> events;
  for (const PlannedEvent& planned_event : plan.events) {
    const WorkloadEvent& event = planned_event.definition;
    if (event.time <= end && start < event.time + event.duration.value_or(end) &&
        std::ranges::binary_search(planned_event.client_indexes, client_index))
      events.push_back(&event);
  }
  return events;
}

std::optional<RunTime> CallRecord::FindFirstCameraTime() const {
  const auto state =
      std::ranges::find_if(states, [](const CallState& state) { return !state.cameras.empty(); });
  return state == states.end() ? std::nullopt : std::optional(state->time);
}

std::string CallRecord::DescribeClient(ClientIndex client_index, RunTime time) const {
  std::string node = "not joined";
  for (const ConnectionRecord& connection : history.clients[client_index].connections) {
    if (connection.joined_time && (connection.attempt_time <= time || node == "not joined")) {
      node = fmt::format("participant {}, node {}", ToInteger(connection.participant_id),
                         ToInteger(connection.node_id));
    }
  }
  return fmt::format("({}, {})", GetName(plan.clients[client_index].kind), node);
}

std::string CallRecord::DescribeViewer(ClientIndex client_index, RunTime time) const {
  return fmt::format("call={} client={} {}", call.call_id, client_index, DescribeClient(client_index, time));
}

std::string CallRecord::DescribeSource(std::optional<PlannedSource> source, RunTime time) const {
  if (!source) return "source=none";
  if (source->IsComposite()) return "source=composite";
  return fmt::format("source={}:{} {}", source->client_index, GetName(source->kind),
                     DescribeClient(source->client_index, time));
}

TimeDelta GetElapsedTime(const ReceivedFrameRecord& earlier, const ReceivedFrameRecord& later) {
  return std::min(later.capture_time - earlier.capture_time, later.exit_time - earlier.exit_time);
}

std::span<const TileRecord> GetTiles(const ClientHistory& client, const ReceivedFrameRecord& frame) {
  if (frame.tile_count == 0) return {};
  RONDE_CHECK(size_t{frame.first_tile_index} + frame.tile_count <= client.tiles.size());
  return std::span(client.tiles).subspan(frame.first_tile_index, frame.tile_count);
}

}  // namespace ronde::tools
