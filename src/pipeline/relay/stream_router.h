#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>

#include "base/counters.h"
#include "base/io/scheduler.h"
#include "media/model/source.h"
#include "pipeline/relay/source_state.h"

namespace ronde {

class Membership;
class Messenger;
class NodeProbe;

// Each callback is optional. They run from a scheduler task or a received message, never from inside a call
// on the router or its handles, and may create or destroy any publication or subscription.
struct PublicationCallbacks {
  // Coalesced over about 100 ms. The publisher applies its own rate limit: see `KeyframeRequestLimiter`.
  std::function<void()> on_keyframe_request;
  // A publication starts without demand; if subscribers are already waiting, this is called at once.
  std::function<void(bool has_subscribers)> on_demand_changed;
  // A subscriber has seen `position`, which is above every position that this publication has sent or has
  // been told. Called before the `on_demand_changed` and `on_keyframe_request` of the same subscriber.
  std::function<void(FramePosition position)> on_position_reported;
  // See `StreamRouter::ReportDecodeError`.
  std::function<void(const std::string& cause)> on_decode_error;
};

struct SubscriptionCallbacks {
  // Frames may be missing, but are not duplicated, and their epochs never decrease. On the publisher's node
  // this runs inside `Publication::SendFrame`. It may create or destroy any publication or subscription.
  std::function<void(const FramePointer& frame)> on_frame;
  // Memory that `on_frame` reads, which is prefetched while earlier subscribers are served.
  std::span<const std::byte> state;
  // `SourceState::is_rate_reduced` has changed, or was set when the subscription began.
  std::function<void()> on_rate_changed;
  // The subscriber decodes on this node, so the result of `CreateReplay` serves it as well as a new keyframe.
  bool accepts_replay = false;
};

// The writer's handle of a stream. Destroying it withdraws the stream; subscriptions keep waiting.
class Publication {
 public:
  virtual ~Publication() = default;

  // `frame->epoch` must be the publication's epoch. The frame is dropped if this node has seen a higher one.
  virtual void SendFrame(FramePointer frame) = 0;
  // Later subscribers on this node get none of the frames so far. Other nodes cache only while they
  // subscribe.
  virtual void ClearCache() = 0;
  virtual void SetSourceState(const SourceState& state) = 0;
  virtual bool HasSubscribers() const = 0;
  virtual StreamLocation GetLocation() const = 0;
};

// Destroying it unsubscribes. Subscribing does not request a keyframe; the router requests one only when it
// moves an existing subscription to another origin or parent node.
class Subscription {
 public:
  virtual ~Subscription() = default;

  // Reaches the publisher even if it is made before the subscription is attached.
  virtual void RequestKeyframe() = 0;
  // `location.stream_id` must not change. A location with a lower epoch than the known one is ignored.
  virtual void UpdateLocation(const StreamLocation& location) = 0;
  // Reports the highest position that the subscriber has consumed, for example through another node.
  virtual void ReportPosition(FramePosition position) = 0;
  // The last state that has reached this node.
  virtual SourceState GetSourceState() const = 0;
  // Returns the frames of this node's `KeyframeCache`, if its keyframe arrived within `max_age`. They are
  // valid until the stream's next frame.
  virtual std::span<const FramePointer> GetCachedFrames(TimeDelta max_age,
                                                        bool includes_newest_frame) const = 0;
  // Returns the cached frames that lead to the live picture, of which all but the last are `is_outdated`. It
  // is empty unless the cache reaches that picture.
  virtual std::vector<FramePointer> CreateReplay() const = 0;
};

struct StreamRouterOptions {
  // Nodes that one node sends a stream to before it redirects further nodes to those. A higher value makes
  // the tree shallower and loads each parent more.
  size_t max_child_count = 8;
};

// Routes frames from publishers to subscribers, with one copy of a stream per node (docs/develop/relay.md). A
// subscription may precede its publication. Handles may outlive the router, and then do nothing.
class StreamRouter {
 public:
  StreamRouter(Scheduler& scheduler, Messenger& messenger, Membership& membership, Counters& counters,
               StreamRouterOptions options = {});
  ~StreamRouter();

  // Replaces a publication of the same stream on this node, unless that one has a higher epoch; the
  // superseded handle does nothing from then on.
  std::unique_ptr<Publication> Publish(StreamId stream_id, Epoch epoch, PublicationCallbacks callbacks,
                                       std::optional<uint64_t> head_id = {});
  std::unique_ptr<Subscription> Subscribe(const StreamLocation& location, SubscriptionCallbacks callbacks);
  // Tells the stream's previous origin of its new `location`, so that the subscribers follow at once.
  void RedirectSubscribers(NodeId previous_origin, const StreamLocation& location);

  // Tells the publisher at `location` that this node cannot decode its stream. The report may be lost.
  void ReportDecodeError(const StreamLocation& location, std::string cause);

  // Returns null for a node of this cell, whose revocation reports its failure.
  std::unique_ptr<NodeProbe> ProbeRemoteNode(NodeId node_id);

  // The number of streams for which this node holds state.
  size_t GetStreamCount() const;

  // Where this node passes the frames of a stream.
  struct FanOut {
    bool is_origin = false;
    size_t child_count = 0;
    size_t subscriber_count = 0;
    std::optional<NodeId> parent_id;
  };
  FanOut GetFanOut(StreamId stream_id) const;
  std::map<NodeId, std::vector<StreamId>> ListStreamsByParent() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ronde
