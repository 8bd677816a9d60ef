#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "tools/checker/demand.h"

namespace ronde::tools {

struct DecodedFrame {
  RunTime delivery_time{};
  RunTime capture_time{};  // On the run's clock, for a composite too.
  const ReceivedFrameRecord* record = nullptr;
  const ReceivedStreamRecord* stream = nullptr;
};

// An interval between two decodable frames, or between a frame and an end of the subscription.
struct FrameGap {
  TimeDelta GetDuration() const { return end - start; }

  RunTime start{};
  RunTime end{};
  const DecodedFrame* previous_frame = nullptr;
  const DecodedFrame* next_frame = nullptr;
};

// One client as a receiver: what it demanded and what it could decode. It refers to `call_record`.
class ViewerRecord {
 public:
  ViewerRecord(const CallRecord& call_record, ClientIndex viewer_index);

  const ReceivedStreamRecord& GetStream(const ReceivedFrameRecord& frame) const {
    return client.streams[frame.stream_index];
  }
  std::optional<PlannedSource> GetSource(const ReceivedFrameRecord& frame) const {
    return stream_sources_[frame.stream_index];
  }
  // Returns the decodable frames of `source` that were delivered in [start, end), each capture time once.
  std::span<const DecodedFrame> FindDecodedFrames(std::optional<PlannedSource> source, RunTime start,
                                                  RunTime end) const;
  // The same for the frames that were captured in [start, end).
  std::span<const DecodedFrame> FindCapturedFrames(std::optional<PlannedSource> source, RunTime start,
                                                   RunTime end) const;
  // Returns when the first decodable frame of a camera that replaced `source` in [start, end) arrived. That
  // is a camera which the viewer did not demand, while it was told of a downgrade for lack of a slot.
  std::optional<RunTime> FindSubstituteTime(std::optional<PlannedSource> source, RunTime start,
                                            RunTime end) const;
  // Returns the consecutive gaps that cover the subscription. Those of a static screen start with its next
  // frame.
  std::vector<FrameGap> ListGaps(const DemandedSubscription& subscription) const;
  // Returns what the cluster said about `source`: at `time`, or at any time of [start, end].
  const SlotRecord* FindSlot(std::optional<PlannedSource> source, RunTime time) const;
  std::vector<const SlotRecord*> FindSlots(std::optional<PlannedSource> source, RunTime start,
                                           RunTime end) const;
  // Returns true if an event affects the source's uplink or this client's link, whose uplink carries
  // feedback.
  bool IsPathImpaired(std::optional<PlannedSource> source, RunTime start, RunTime end) const;

  // Names this client and `source`, with the cluster's mode and reason at `time`.
  std::string DescribeSubscription(std::optional<PlannedSource> source, RunTime time) const;

  const CallRecord& call;
  const ClientIndex client_index;
  const ClientHistory& client;
  const std::vector<DemandedSubscription> subscriptions;

 private:
  void DecodeFrames();
  std::span<const DecodedFrame> FindFrames(std::optional<PlannedSource> source, RunTime start, RunTime end,
                                           RunTime DecodedFrame::* time) const;

  std::vector<std::optional<PlannedSource>> stream_sources_;
  std::map<PlannedSource, std::vector<DecodedFrame>> decoded_frames_;
};

// Returns the class of a new request for a rendition of `source`.
inline SlotRequestClass GetSlotRequestClass(std::optional<PlannedSource> source) {
  return source && source->IsComposite() ? SlotRequestClass::kComposite : SlotRequestClass::kTranscode;
}

// Returns true if `slot` reports a refusal or a downgrade for lack of an encoder slot.
bool IsDeniedForBudget(const SlotRecord* slot);
// Likewise for the load of the node.
inline bool IsShedForLoad(const SlotRecord* slot) { return slot && slot->reason == "node_overloaded"; }

}  // namespace ronde::tools
