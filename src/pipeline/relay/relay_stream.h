#pragma once

#include "base/io/timer.h"
#include "pipeline/relay/child_set.h"
#include "pipeline/relay/keyframe_cache.h"
#include "pipeline/relay/upstream_link.h"

namespace ronde {

// One node's state for one stream: its publisher or parent, and its local subscribers and children.
class RelayStream {
 public:
  struct Publisher {
    StreamLocation location;
    PublicationCallbacks callbacks;
    // The highest position that the publisher has sent or has been told.
    std::optional<FramePosition> known_position;
    bool has_reported_demand = false;
    SourceState source_state;
    std::vector<NodeIdentity> inherited_children;  // Until its next frame.
  };
  struct Subscriber {
    SubscriptionCallbacks callbacks;
    bool is_removed = false;
    bool has_reported_reduced_rate = false;
  };

  RelayStream(RelayContext& context, StreamId stream_id);

  void AddPublisher(const std::shared_ptr<Publisher>& publisher);
  void RemovePublisher(const Publisher& publisher);
  bool HasDemand(const Publisher& publisher) const { return IsCurrent(publisher) && HasConsumers(); }
  void PublishFrame(Publisher& publisher, FramePointer frame);
  void SetSourceState(Publisher& publisher, const SourceState& state);
  void ClearCache() { cache_.Clear(); }

  // The result is valid until it is removed.
  Subscriber& AddSubscriber(const StreamLocation& location, SubscriptionCallbacks callbacks);
  void RemoveSubscriber(Subscriber& subscriber);
  void UpdateLocation(const StreamLocation& location);
  void RequestKeyframe();
  void ReportPosition(FramePosition position);
  const SourceState& GetSourceState() const { return source_state_; }
  std::span<const FramePointer> GetCachedFrames(TimeDelta max_age, bool includes_newest_frame) const;
  std::vector<FramePointer> CreateReplay() const;

  void HandleSubscribe(const NodeIdentity& sender, const SubscribeMessage& message);
  void HandleUnsubscribe(const NodeIdentity& sender);
  void HandleRoute(const NodeIdentity& sender, const RouteMessage& message);
  void HandleFrame(const NodeIdentity& sender, const FrameMessage& message);
  void HandleDecodeError(const DecodeErrorMessage& message);
  void HandleSuccessor(const NodeIdentity& sender, const SuccessorMessage& message);
  void HandleInheritedChildren(const InheritedChildrenMessage& message);
  void HandleNodeRevoked(const NodeIdentity& node);
  // Runs no callback.
  void HandleTick();
  // True once the stream has been unused for so long that only its location need be remembered.
  bool IsExpired() const;
  std::optional<StreamLocation> GetLocation() const { return location_; }
  StreamRouter::FanOut GetFanOut() const {
    return {publisher_ != nullptr, children_.GetNodeIds().size(), subscriber_count_,
            upstream_ ? std::optional(upstream_->GetParentId()) : std::nullopt};
  }

 private:
  bool HasConsumers() const { return subscriber_count_ > 0 || !children_.IsEmpty(); }
  bool IsCurrent(const Publisher& publisher) const {
    return publisher_.get() == &publisher && location_ == publisher.location;
  }
  // Moves to a location that a peer or a publisher names, unless it is stale or disputes the location that
  // the consumers chose. Returns true if it is the stream's location afterwards.
  // Returns true if `location` has replaced one of an earlier head with a higher or equal epoch.
  bool AdoptHead(const StreamLocation& location);
  bool AdoptLocation(const StreamLocation& location);
  void SetLocation(const StreamLocation& location);
  Route GetRoute() const;
  void DetectLostLastFrame(uint64_t parent_sequence);
  // Returns false unless a composite has only just started at this location, after `child_position`.
  bool SendFirstFrames(NodeId child_id, std::optional<FramePosition> child_position);
  // Returns false unless `CreateReplay` has frames after `child_position`.
  bool SendReplay(NodeId child_id, std::optional<FramePosition> child_position);
  bool AcceptsReplay() const;
  void DistributeFrame(const FrameMessage& message);

  // Sends and callbacks that follow from a change of state run in a task of their own.
  void ScheduleUpdate() { update_timer_.StartNoLaterThan(context_.scheduler.GetNow()); }
  void ApplyUpdate();
  void UpdateUpstream();
  void NotifyPublisher();
  void NotifySubscribers();
  // Returns true and starts a coalescing interval if a keyframe request is to be passed on now.
  bool TakeKeyframeRequest(bool ignore_interval);

  RelayContext& context_;
  const StreamId stream_id_;
  // Has the highest epoch that this node has seen.
  std::optional<StreamLocation> location_;
  uint64_t last_sequence_ = 0;
  uint64_t first_keyframe_sequence_ = 0;  // Zero once a later keyframe has followed.
  // The parent's newest frame, if it has not arrived, and how many answers have named it.
  uint64_t missing_sequence_ = 0;
  uint64_t missing_frame_report_count_ = 0;
  std::optional<FramePosition> highest_position_;
  bool has_unreported_position_ = false;

  SourceState source_state_;  // At `location_`.
  KeyframeCache cache_;
  bool needs_keyframe_ = false;
  // True if the consumers have received or requested frames, so that a new parent owes them a keyframe.
  bool needs_keyframe_after_move_ = false;
  Timestamp next_keyframe_request_time_;

  std::shared_ptr<Publisher> publisher_;
  std::optional<UpstreamLink> upstream_;
  // Removed elements stay until the next update, since their callback may be running.
  std::vector<std::unique_ptr<Subscriber>> subscribers_;
  size_t subscriber_count_ = 0;
  ChildSet children_;
  Route announced_route_;
  int unused_ticks_ = 0;
  Timer update_timer_;
};

}  // namespace ronde
