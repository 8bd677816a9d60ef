#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tools/checker/call_state.h"
#include "tools/checker/cluster_timeline.h"
#include "tools/checker/link_timeline.h"

namespace ronde::tools {

// One frame of a rendition, as the client that it reached first recorded it.
struct RenditionFrame {
  ClientIndex viewer_index = 0;
  const ReceivedFrameRecord* record = nullptr;
  // For each on-time tile whose frame no earlier composite frame showed: when that frame entered the cluster,
  // plus its distance to the writer.
  std::vector<RunTime> new_tile_entry_times;
  bool has_several_viewers = false;
};

// The output of one rendition in one epoch, merged over all its viewers.
struct RenditionOutput {
  NodeIdentity writer;
  RunTime first_exit_time = RunTime::max();
  std::map<uint32_t, RenditionFrame> frames;  // By frame number.
};

// The histories of one call's clients, indexed across clients. It refers to the constructor's arguments.
class CallRecord {
 public:
  using RenditionOutputs = std::map<std::pair<RenditionKey, Epoch>, RenditionOutput>;

  CallRecord(const RunHistory& run_history, const LinkTimeline& link_timeline,
             const ClusterTimeline& cluster_timeline, const PlannedCall& planned_call);

  // Returns nothing for a source that no member of this call has.
  std::optional<PlannedSource> ResolveSource(SourceId source) const;
  // Returns the frames of all layers with a capture time in [start, end), by capture time.
  std::span<const SentFrameRecord> FindSentFrames(PlannedSource source, RunTime start, RunTime end) const;
  std::span<const SentFrameRecord> FindSentFrames(PlannedSource source, RunTime capture_time) const {
    return FindSentFrames(source, capture_time, capture_time + 1us);
  }
  // Returns null for a packet that no member of this call has sent.
  const SentSpeechRecord* FindSentSpeech(ParticipantId participant_id, uint32_t packet_number) const;
  const RenditionOutputs& GetRenditionOutputs() const { return rendition_outputs_; }
  // `stream` and `frame_number` are from a frame of a rendition that a member received.
  const RenditionFrame& GetRenditionFrame(const ReceivedStreamRecord& stream, uint32_t frame_number) const {
    return rendition_outputs_.at({*stream.rendition, stream.epoch}).frames.at(frame_number);
  }
  // Returns the events that affect the client at some time of the interval.
  std::vector<const WorkloadEvent*> FindClientEvents(ClientIndex client_index, RunTime start,
                                                     RunTime end) const;
  bool IsStaticScreen(std::optional<PlannedSource> source) const {
    return source && source->kind == SourceKind::kScreen && plan.GetGroup(call).slide_interval;
  }
  int GetRegion(ClientIndex client_index) const { return plan.clients[client_index].region_index; }
  // The one-way delay of the shortest route between a client's region and a node's.
  TimeDelta GetRegionDelay(ClientIndex client_index, NodeId node_id) const {
    return cluster.GetLayout().GetShortestDelay(GetRegion(client_index),
                                                cluster.GetLayout().GetRegionOfNode(node_id));
  }
  // Returns when the call's first camera was on.
  std::optional<RunTime> FindFirstCameraTime() const;

  // For findings: the index, the kind, and the participant ID and node at `time`.
  std::string DescribeViewer(ClientIndex client_index, RunTime time) const;
  std::string DescribeSource(std::optional<PlannedSource> source, RunTime time) const;

  const RunHistory& history;
  const RunPlan& plan;
  const LinkTimeline& links;
  const ClusterTimeline& cluster;
  const PlannedCall& call;
  const std::vector<CallState> states;

 private:
  std::string DescribeClient(ClientIndex client_index, RunTime time) const;
  void MergeRenditionFrames(ClientIndex viewer_index);
  void FindNewTiles(RenditionOutput& output) const;

  std::map<ParticipantId, ClientIndex> client_indexes_;
  std::map<PlannedSource, std::vector<SentFrameRecord>> sent_frames_;
  RenditionOutputs rendition_outputs_;
};

// Returns the time between two frames of one rendition and epoch. A step of the writer's timeline lengthens
// the difference of their capture times, and a slow edge that of their exit times, so this takes the smaller.
TimeDelta GetElapsedTime(const ReceivedFrameRecord& earlier, const ReceivedFrameRecord& later);

std::span<const TileRecord> GetTiles(const ClientHistory& client, const ReceivedFrameRecord& frame);

}  // namespace ronde::tools
