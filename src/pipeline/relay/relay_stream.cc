#include "pipeline/relay/relay_stream.h"

#include <algorithm>

#include "base/prefetch.h"
#include "cluster/membership/remote_nodes.h"
#include "pipeline/relay/node_probe.h"

namespace ronde {
namespace {

// Bounds the requests that one node passes towards a publisher, whatever the size of its subtree.
constexpr TimeDelta kKeyframeCoalescingInterval = 100ms;
// Outlasts every message that names an older epoch.
constexpr int kUnusedExpiryTicks = 5s / kRelayTickInterval;
// Covers the call state that announces a successor, on a busy node.
constexpr TimeDelta kMaxFirstKeyframeAge = 150ms;
// Of the newest frame of a replay: the frame interval of a screen, and some jitter.
constexpr TimeDelta kMaxLivePictureAge = 250ms;
constexpr size_t kPrefetchedSubscriberCount = 16;

// Returns an empty text for a node of the local region.
std::string_view GetRemoteRegion(const RelayContext& context, NodeId node_id) {
  if (!context.membership.IsRemote(node_id)) return {};
  const RemoteNodes& nodes = *context.membership.GetRemoteNodes();
  return nodes.GetRegion(node_id) != nodes.GetRegion(context.self.id) ? nodes.GetRegion(node_id) : "";
}

}  // namespace

RelayStream::RelayStream(RelayContext& context, StreamId stream_id)
    : context_(context), stream_id_(stream_id), update_timer_(context.scheduler, [this] { ApplyUpdate(); }) {}

// Only a frame or a subscriber raises the stream's epoch. A client that reconnects through two nodes at once
// abandons one publication, which must not fence the other.
void RelayStream::AddPublisher(const std::shared_ptr<Publisher>& publisher) {
  if (AdoptHead(publisher->location)) publisher_.reset();
  if (publisher_ && publisher_->location.epoch > publisher->location.epoch) return;
  publisher_ = publisher;
  if (IsCurrent(*publisher)) source_state_ = {};
  ScheduleUpdate();
}

void RelayStream::RemovePublisher(const Publisher& publisher) {
  if (publisher_.get() != &publisher) return;
  if (IsCurrent(publisher)) {
    source_state_.is_sender_silent = true;
    ScheduleUpdate();
  }
  publisher_.reset();
}

void RelayStream::SetSourceState(Publisher& publisher, const SourceState& state) {
  publisher.source_state = state;
  if (!IsCurrent(publisher)) return;
  source_state_ = state;
  ScheduleUpdate();
}

std::span<const FramePointer> RelayStream::GetCachedFrames(TimeDelta max_age,
                                                           bool includes_newest_frame) const {
  const auto frames = cache_.GetFrames(context_.scheduler.GetNow() - max_age, includes_newest_frame);
  if (!frames.empty() && frames.front()->position <= source_state_.withdrawn_position) return {};
  return frames;
}

std::vector<FramePointer> RelayStream::CreateReplay() const {
  const auto frames = GetCachedFrames(KeyframeCache::kMaxAge, /*includes_newest_frame=*/true);
  std::vector<FramePointer> replay;
  if (frames.empty() || frames.back()->position != highest_position_ || frames.back()->is_replayed ||
      frames.back()->publish_time < context_.scheduler.GetWallTime() - kMaxLivePictureAge)
    return replay;
  for (const FramePointer& frame : frames.first(frames.size() - 1)) {
    const auto copy = std::make_shared<Frame>(*frame);
    copy->is_replayed = copy->is_outdated = true;
    replay.push_back(copy);
  }
  replay.push_back(frames.back());
  return replay;
}

void RelayStream::PublishFrame(Publisher& publisher, FramePointer frame) {
  RONDE_CHECK(frame->epoch == publisher.location.epoch);
  if (publisher_.get() != &publisher || !AdoptLocation(publisher.location)) {
    return context_.counters.Increment("relay_stale_frames");
  }
  for (const NodeIdentity& node : std::exchange(publisher.inherited_children, {})) {
    children_.AdmitChild(node, {}, context_.options.max_child_count, GetRemoteRegion(context_, node.id));
    ScheduleUpdate();
  }
  publisher.known_position = std::max(publisher.known_position, std::optional(frame->position));
  DistributeFrame({stream_id_, context_.self, ++context_.last_frame_sequence, std::move(frame)});
}

RelayStream::Subscriber& RelayStream::AddSubscriber(const StreamLocation& location,
                                                    SubscriptionCallbacks callbacks) {
  UpdateLocation(location);
  if (!HasConsumers() || source_state_.is_rate_reduced) ScheduleUpdate();
  ++subscriber_count_;
  return *subscribers_.emplace_back(std::make_unique<Subscriber>(Subscriber{std::move(callbacks)}));
}

void RelayStream::RemoveSubscriber(Subscriber& subscriber) {
  subscriber.is_removed = true;
  --subscriber_count_;
  ScheduleUpdate();
}

void RelayStream::UpdateLocation(const StreamLocation& location) {
  RONDE_CHECK(location.stream_id == stream_id_);
  AdoptHead(location);
  if (!location_ || (location != *location_ && location.epoch >= location_->epoch)) SetLocation(location);
}

void RelayStream::RequestKeyframe() {
  needs_keyframe_after_move_ = true;
  if (!std::exchange(needs_keyframe_, true)) ScheduleUpdate();
}

void RelayStream::ReportPosition(FramePosition position) {
  if (highest_position_ >= position) return;
  highest_position_ = position;
  has_unreported_position_ = true;
  ScheduleUpdate();
}

void RelayStream::HandleSubscribe(const NodeIdentity& sender, const SubscribeMessage& message) {
  const bool is_current_location = AdoptLocation(message.location);
  if (message.position) ReportPosition(*message.position);
  RouteMessage response{.location = *location_, .parent_route = GetRoute(), .last_sequence = last_sequence_};
  if (!is_current_location || std::ranges::count(response.parent_route.ancestors, sender.id) > 0) {
    children_.RemoveChild(sender);
    ScheduleUpdate();
  } else {
    if (children_.IsEmpty()) ScheduleUpdate();
    const bool is_new_child = std::ranges::count(children_.GetNodeIds(), sender.id) == 0;
    response.redirect_node =
        children_.AdmitChild(sender, message.excluded_nodes, context_.options.max_child_count,
                             GetRemoteRegion(context_, sender.id));
    if (!response.redirect_node && message.needs_keyframe &&
        !(is_new_child && (message.accepts_replay ? SendReplay(sender.id, message.position)
                                                  : SendFirstFrames(sender.id, message.position))))
      RequestKeyframe();
  }
  context_.messenger.Send(sender.id, response);
}

// The edges learn of a successor at about the time of its first keyframe. A second one for those that miss it
// would come later, and go to every viewer.
bool RelayStream::SendFirstFrames(NodeId child_id, std::optional<FramePosition> child_position) {
  const auto frames = GetCachedFrames(kMaxFirstKeyframeAge, /*includes_newest_frame=*/false);
  if (first_keyframe_sequence_ == 0 || frames.empty() || child_position >= frames.front()->position ||
      frames.front()->participant_id != kCompositeSource.participant_id)
    return false;
  // These numbers do not exceed the original ones, so later frames follow them.
  uint64_t sequence = first_keyframe_sequence_;
  for (const FramePointer& frame : frames)
    context_.messenger.Send(
        child_id, FrameMessage{stream_id_, location_->origin, sequence++, frame, context_.GetSendTime()});
  return true;
}

// A rendition's successor starts about 0.5 s after the senders have switched. A second keyframe would
// interrupt all viewers of a phone or a screen again.
bool RelayStream::SendReplay(NodeId child_id, std::optional<FramePosition> child_position) {
  const std::vector<FramePointer> frames = CreateReplay();
  if (frames.empty() || child_position >= frames.front()->position) return false;
  // The last frame has its original number.
  uint64_t sequence = last_sequence_ - frames.size();
  for (const FramePointer& frame : frames)
    context_.messenger.Send(
        child_id, FrameMessage{stream_id_, location_->origin, ++sequence, frame, context_.GetSendTime()});
  return true;
}

bool RelayStream::AcceptsReplay() const {
  return children_.IsEmpty() && std::ranges::all_of(subscribers_, [](const auto& subscriber) {
           return subscriber->callbacks.accepts_replay;
         });
}

void RelayStream::HandleUnsubscribe(const NodeIdentity& sender) {
  children_.RemoveChild(sender);
  ScheduleUpdate();
}

void RelayStream::HandleRoute(const NodeIdentity& sender, const RouteMessage& message) {
  AdoptLocation(message.location);
  if (!upstream_) return;
  upstream_->HandleRoute(sender, message);
  const bool was_rate_reduced = source_state_.is_rate_reduced;
  if (upstream_->GetRoute().is_connected) source_state_ = upstream_->GetRoute().source_state;
  if (source_state_.is_rate_reduced != was_rate_reduced) ScheduleUpdate();
  if (message.location == location_) DetectLostLastFrame(message.last_sequence);
  UpdateUpstream();
}

// A subscriber notices a lost frame at the next one, which a static screen may not send for minutes. A frame
// that two answers in a row name as the newest is no longer on its way.
void RelayStream::DetectLostLastFrame(uint64_t parent_sequence) {
  if (parent_sequence <= last_sequence_) return;
  missing_frame_report_count_ = std::exchange(missing_sequence_, parent_sequence) == parent_sequence
                                    ? missing_frame_report_count_ + 1
                                    : 1;
  if (missing_frame_report_count_ == 2) RequestKeyframe();
}

void RelayStream::HandleFrame(const NodeIdentity& sender, const FrameMessage& message) {
  if (!AdoptLocation({stream_id_, message.origin, message.frame->epoch})) {
    return context_.counters.Increment("relay_stale_frames");
  }
  if (upstream_) upstream_->HandleFrame(sender);
  // While a node changes parents, both may send.
  if (message.sequence <= last_sequence_) return context_.counters.Increment("relay_duplicate_frames");
  DistributeFrame(message);
}

void RelayStream::HandleDecodeError(const DecodeErrorMessage& message) {
  // The copy keeps the callback alive if it destroys the publication.
  const std::shared_ptr<Publisher> publisher = publisher_;
  if (publisher && publisher->location == message.location && publisher->callbacks.on_decode_error)
    publisher->callbacks.on_decode_error(message.cause);
}

void RelayStream::HandleSuccessor(const NodeIdentity& sender, const SuccessorMessage& message) {
  if (!publisher_ || !IsCurrent(*publisher_)) return;
  InheritedChildrenMessage response{message.location};
  if (subscriber_count_ > 0) response.nodes.push_back(context_.self);
  std::ranges::remove_copy(children_.GetNodes(), std::back_inserter(response.nodes), sender);
  context_.messenger.Send(sender.id, response);
}

void RelayStream::HandleInheritedChildren(const InheritedChildrenMessage& message) {
  if (!publisher_ || publisher_->location != message.location || IsCurrent(*publisher_)) return;
  publisher_->inherited_children = message.nodes;
  for (const NodeIdentity& node : message.nodes) NodeProbe::OpenLink(context_.messenger, node.id);
}

void RelayStream::HandleNodeRevoked(const NodeIdentity& node) {
  if (!HasConsumers()) return;
  children_.RemoveChild(node);
  if (upstream_) upstream_->HandleNodeRevoked(node);
  ScheduleUpdate();
}

void RelayStream::HandleTick() {
  cache_.RemoveExpiredFrames(context_.scheduler.GetNow());
  unused_ticks_ = publisher_ || HasConsumers() ? 0 : unused_ticks_ + 1;
  if (!children_.IsEmpty()) {
    children_.HandleTick();
    if (children_.IsEmpty()) ScheduleUpdate();
  }
  if (!upstream_) return;
  upstream_->HandleTick();
  if (upstream_->IsRequestDue()) UpdateUpstream();
}

bool RelayStream::IsExpired() const { return unused_ticks_ >= kUnusedExpiryTicks; }

// Only this node's subscribers and publishers can name another head, since they have it from the call's
// controller.
bool RelayStream::AdoptHead(const StreamLocation& location) {
  if (!location_ || !location.head_id || location.head_id == location_->head_id) return false;
  location_->head_id = location.head_id;
  if (location.epoch > location_->epoch || location == *location_) return false;
  SetLocation(location);
  return true;
}

bool RelayStream::AdoptLocation(const StreamLocation& location) {
  if (location_ == location) return true;
  if (location_ &&
      (location.epoch < location_->epoch || (location.epoch == location_->epoch && HasConsumers()))) {
    return false;
  }
  SetLocation(location);
  return true;
}

// Each location has its own tree: the children learn the new one, and subscribe to its origin.
void RelayStream::SetLocation(const StreamLocation& location) {
  if (subscriber_count_ > 0) RequestKeyframe();
  // A frame names no head.
  const std::optional<uint64_t> head_id =
      location.head_id || !location_ ? location.head_id : location_->head_id;
  location_ = location;
  location_->head_id = head_id;
  last_sequence_ = 0;
  source_state_ = publisher_ && IsCurrent(*publisher_) ? publisher_->source_state : SourceState();
  cache_.Clear();
  upstream_.reset();
  context_.messenger.SendToMany(children_.GetNodeIds(), RouteMessage{.location = location});
  children_.RemoveAllChildren();
  announced_route_ = GetRoute();
  ScheduleUpdate();
}

Route RelayStream::GetRoute() const {
  if (upstream_) return upstream_->GetRoute();
  return {.is_connected = location_->origin == context_.self, .source_state = source_state_};
}

void RelayStream::DistributeFrame(const FrameMessage& message) {
  const FramePointer& frame = message.frame;
  if (frame->is_keyframe) first_keyframe_sequence_ = last_sequence_ == 0 && publisher_ ? message.sequence : 0;
  last_sequence_ = message.sequence;
  highest_position_ = std::max(highest_position_, std::optional(frame->position));
  needs_keyframe_after_move_ = HasConsumers();
  if (frame->is_keyframe) needs_keyframe_ = false;
  cache_.AddFrame(frame, context_.scheduler.GetNow());
  if (!children_.IsEmpty()) {
    context_.messenger.SendToMany(
        children_.GetNodeIds(),
        FrameMessage{stream_id_, message.origin, message.sequence, frame, context_.GetSendTime()});
  }
  // A callback may append subscribers; they start with the next frame.
  const size_t end_index = subscribers_.size();
  for (size_t index = 0; index < end_index; ++index) {
    if (index % kPrefetchedSubscriberCount == 0) {
      const auto group =
          std::span(subscribers_).subspan(index, std::min(kPrefetchedSubscriberCount, end_index - index));
      for (const auto& subscriber : group) PrefetchObject(*subscriber);
      for (const auto& subscriber : group) PrefetchBytes(subscriber->callbacks.state);
    }
    const Subscriber& subscriber = *subscribers_[index];
    if (!subscriber.is_removed && subscriber.callbacks.on_frame) subscriber.callbacks.on_frame(frame);
  }
}

void RelayStream::ApplyUpdate() {
  if (subscribers_.size() != subscriber_count_) {
    std::erase_if(subscribers_, [](const auto& subscriber) { return subscriber->is_removed; });
  }
  if (!HasConsumers()) needs_keyframe_ = needs_keyframe_after_move_ = false;
  if (!location_) return;
  UpdateUpstream();
  NotifySubscribers();
  NotifyPublisher();
}

void RelayStream::NotifySubscribers() {
  const bool is_reduced = source_state_.is_rate_reduced;
  // A callback may append subscribers, which schedules another update.
  for (size_t index = 0, end_index = subscribers_.size(); index < end_index; ++index) {
    Subscriber& subscriber = *subscribers_[index];
    if (std::exchange(subscriber.has_reported_reduced_rate, is_reduced) != is_reduced &&
        !subscriber.is_removed && subscriber.callbacks.on_rate_changed)
      subscriber.callbacks.on_rate_changed();
  }
}

void RelayStream::UpdateUpstream() {
  if (!HasConsumers() || location_->origin.id == context_.self.id ||
      context_.membership.IsRevoked(location_->origin)) {
    if (upstream_) cache_.Clear();
    upstream_.reset();
  } else if (!upstream_) {
    upstream_.emplace(context_, *location_);
  }
  if (upstream_) {
    const bool is_request_due = upstream_->IsRequestDue() || has_unreported_position_;
    if (is_request_due && upstream_->IsAttaching()) needs_keyframe_ |= needs_keyframe_after_move_;
    const bool needs_keyframe = TakeKeyframeRequest(is_request_due);
    if (is_request_due || needs_keyframe)
      upstream_->SendRequest(highest_position_, needs_keyframe, AcceptsReplay());
    has_unreported_position_ = false;
  }
  if (Route route = GetRoute(); route != announced_route_) {
    announced_route_ = std::move(route);
    context_.messenger.SendToMany(children_.GetNodeIds(), RouteMessage{*location_, announced_route_});
  }
}

void RelayStream::NotifyPublisher() {
  // The copy keeps the callbacks alive if one of them destroys the publication.
  const std::shared_ptr<Publisher> publisher = publisher_;
  if (!publisher) return;
  const PublicationCallbacks& callbacks = publisher->callbacks;
  if (highest_position_ > publisher->known_position) {
    publisher->known_position = highest_position_;
    if (callbacks.on_position_reported) callbacks.on_position_reported(*highest_position_);
  }
  if (publisher == publisher_ && HasDemand(*publisher) != publisher->has_reported_demand) {
    publisher->has_reported_demand = !publisher->has_reported_demand;
    if (callbacks.on_demand_changed) callbacks.on_demand_changed(publisher->has_reported_demand);
  }
  if (HasDemand(*publisher) && TakeKeyframeRequest(false) && callbacks.on_keyframe_request) {
    callbacks.on_keyframe_request();
  }
}

bool RelayStream::TakeKeyframeRequest(bool ignore_interval) {
  if (!needs_keyframe_) return false;
  const Timestamp now = context_.scheduler.GetNow();
  if (!ignore_interval && now < next_keyframe_request_time_) {
    update_timer_.StartNoLaterThan(next_keyframe_request_time_);
    return false;
  }
  needs_keyframe_ = false;
  next_keyframe_request_time_ = now + kKeyframeCoalescingInterval;
  return true;
}

}  // namespace ronde
