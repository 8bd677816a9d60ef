#include "pipeline/relay/stream_router.h"

#include <deque>
#include <map>

#include "pipeline/relay/node_probe.h"
#include "pipeline/relay/relay_stream.h"

namespace ronde {
namespace {

// Of the expired streams whose epoch is remembered, at about 100 bytes each.
constexpr size_t kMaxExpiredStreamCount = 65'536;

class PublicationHandle : public Publication {
 public:
  PublicationHandle(const std::shared_ptr<RelayStream>& stream, const StreamLocation& location,
                    PublicationCallbacks callbacks)
      : stream_(stream),
        publisher_(std::make_shared<RelayStream::Publisher>(
            RelayStream::Publisher{location, std::move(callbacks)})) {
    stream->AddPublisher(publisher_);
  }
  ~PublicationHandle() override {
    if (const auto stream = stream_.lock()) stream->RemovePublisher(*publisher_);
  }

  void SendFrame(FramePointer frame) override {
    if (const auto stream = stream_.lock()) stream->PublishFrame(*publisher_, std::move(frame));
  }
  void ClearCache() override {
    if (const auto stream = stream_.lock()) stream->ClearCache();
  }
  void SetSourceState(const SourceState& state) override {
    if (const auto stream = stream_.lock()) stream->SetSourceState(*publisher_, state);
  }
  bool HasSubscribers() const override {
    const auto stream = stream_.lock();
    return stream && stream->HasDemand(*publisher_);
  }
  StreamLocation GetLocation() const override { return publisher_->location; }

 private:
  const std::weak_ptr<RelayStream> stream_;
  const std::shared_ptr<RelayStream::Publisher> publisher_;
};

class SubscriptionHandle : public Subscription {
 public:
  SubscriptionHandle(const std::shared_ptr<RelayStream>& stream, const StreamLocation& location,
                     SubscriptionCallbacks callbacks)
      : stream_(stream), subscriber_(stream->AddSubscriber(location, std::move(callbacks))) {}
  ~SubscriptionHandle() override {
    if (const auto stream = stream_.lock()) stream->RemoveSubscriber(subscriber_);
  }

  void RequestKeyframe() override {
    if (const auto stream = stream_.lock()) stream->RequestKeyframe();
  }
  void UpdateLocation(const StreamLocation& location) override {
    if (const auto stream = stream_.lock()) stream->UpdateLocation(location);
  }
  void ReportPosition(FramePosition position) override {
    if (const auto stream = stream_.lock()) stream->ReportPosition(position);
  }
  SourceState GetSourceState() const override {
    const auto stream = stream_.lock();
    return stream ? stream->GetSourceState() : SourceState();
  }
  std::span<const FramePointer> GetCachedFrames(TimeDelta max_age,
                                                bool includes_newest_frame) const override {
    const auto stream = stream_.lock();
    return stream ? stream->GetCachedFrames(max_age, includes_newest_frame) : std::span<const FramePointer>();
  }
  std::vector<FramePointer> CreateReplay() const override {
    const auto stream = stream_.lock();
    return stream ? stream->CreateReplay() : std::vector<FramePointer>();
  }

 private:
  const std::weak_ptr<RelayStream> stream_;
  RelayStream::Subscriber& subscriber_;
};

}  // namespace

class StreamRouter::Implementation {
 public:
  explicit Implementation(const RelayContext& context)
      : context_(context), tick_timer_(context.scheduler, [this] { HandleTick(); }) {
    RONDE_CHECK(context.options.max_child_count > 0);
    AddHandler<SubscribeMessage>([this](const NodeIdentity& sender, const SubscribeMessage& message) {
      if (context_.membership.IsRevoked(sender)) return;
      GetOrCreateStream(message.location.stream_id)->HandleSubscribe(sender, message);
    });
    AddHandler<UnsubscribeMessage>([this](const NodeIdentity& sender, const UnsubscribeMessage& message) {
      if (RelayStream* stream = FindStream(message.stream_id)) stream->HandleUnsubscribe(sender);
    });
    AddHandler<RouteMessage>([this](const NodeIdentity& sender, const RouteMessage& message) {
      if (RelayStream* stream = FindStream(message.location.stream_id)) stream->HandleRoute(sender, message);
    });
    AddHandler<FrameMessage>([this](const NodeIdentity& sender, const FrameMessage& message) {
      RelayStream* stream = FindStream(message.stream_id);
      if (stream == nullptr) return;
      if (!message.send_time || !context_.membership.IsRemote(sender.id))
        return stream->HandleFrame(sender, message);
      stream->HandleFrame(sender, ConvertToLocalClock(sender.id, message));
    });
    AddHandler<DecodeErrorMessage>([this](const NodeIdentity&, const DecodeErrorMessage& message) {
      if (RelayStream* stream = FindStream(message.location.stream_id)) stream->HandleDecodeError(message);
    });
    AddHandler<SuccessorMessage>([this](const NodeIdentity& sender, const SuccessorMessage& message) {
      if (RelayStream* stream = FindStream(message.location.stream_id))
        stream->HandleSuccessor(sender, message);
    });
    AddHandler<InheritedChildrenMessage>(
        [this](const NodeIdentity&, const InheritedChildrenMessage& message) {
          if (RelayStream* stream = FindStream(message.location.stream_id))
            stream->HandleInheritedChildren(message);
        });
    registrations_.push_back(NodeProbe::RegisterResponder(context.messenger));
    registrations_.push_back(
        context.membership.AddObserver({.on_node_revoked = [this](const NodeIdentity& node) {
          for (const auto& [stream_id, stream] : streams_) stream->HandleNodeRevoked(node);
        }}));
  }

  const NodeIdentity& GetSelf() const { return context_.self; }
  Messenger& GetMessenger() { return context_.messenger; }
  const RelayContext& GetContext() const { return context_; }
  size_t GetStreamCount() const { return streams_.size(); }
  FanOut GetFanOut(StreamId stream_id) const {
    const RelayStream* stream = FindStream(stream_id);
    return stream ? stream->GetFanOut() : FanOut();
  }
  std::map<NodeId, std::vector<StreamId>> ListStreamsByParent() const {
    std::map<NodeId, std::vector<StreamId>> stream_ids;
    for (const auto& [stream_id, stream] : streams_) {
      if (const std::optional<NodeId> parent_id = stream->GetFanOut().parent_id)
        stream_ids[*parent_id].push_back(stream_id);
    }
    return stream_ids;
  }

  const std::shared_ptr<RelayStream>& GetOrCreateStream(StreamId stream_id) {
    if (streams_.empty()) tick_timer_.StartPeriodic(kRelayTickInterval);
    std::shared_ptr<RelayStream>& stream = streams_[stream_id];
    if (stream) return stream;
    stream = std::make_shared<RelayStream>(context_, stream_id);
    if (const auto entry = expired_locations_.find(stream_id); entry != expired_locations_.end())
      stream->UpdateLocation(entry->second);
    return stream;
  }

 private:
  template <typename Message, typename Handler>
  void AddHandler(Handler handler) {
    registrations_.push_back(context_.messenger.RegisterHandler<Message>(std::move(handler)));
  }

  // The wall times of a frame are compared with the local clock, and each cell has its own.
  FrameMessage ConvertToLocalClock(NodeId sender_id, FrameMessage message) {
    const TimeDelta offset = context_.remote_clocks.AddMessage(
        sender_id, context_.scheduler.GetWallTime() - *message.send_time,
        context_.membership.GetRoundTrip(sender_id), context_.scheduler.GetNow());
    if (offset == 0us || (!message.frame->publish_time && !message.frame->ingress_time)) return message;
    const auto frame = std::make_shared<Frame>(*message.frame);
    if (frame->publish_time) *frame->publish_time += offset;
    if (frame->ingress_time) *frame->ingress_time += offset;
    message.frame = frame;
    return message;
  }

  RelayStream* FindStream(StreamId stream_id) const {
    const auto entry = streams_.find(stream_id);
    return entry == streams_.end() ? nullptr : entry->second.get();
  }

  // Streams are destroyed only here, so never during one of their callbacks.
  void HandleTick() {
    for (auto entry = streams_.begin(); entry != streams_.end();) {
      entry->second->HandleTick();
      if (!entry->second->IsExpired()) {
        ++entry;
        continue;
      }
      if (const std::optional<StreamLocation> location = entry->second->GetLocation())
        RememberLocation(*location);
      entry = streams_.erase(entry);
    }
    context_.remote_clocks.RemoveSilentNodes(context_.scheduler.GetNow());
    if (streams_.empty()) tick_timer_.Stop();
  }

  void RememberLocation(const StreamLocation& location) {
    if (!expired_locations_.insert_or_assign(location.stream_id, location).second) return;
    expired_stream_ids_.push_back(location.stream_id);
    if (expired_stream_ids_.size() <= kMaxExpiredStreamCount) return;
    expired_locations_.erase(expired_stream_ids_.front());
    expired_stream_ids_.pop_front();
  }

  RelayContext context_;
  std::map<StreamId, std::shared_ptr<RelayStream>> streams_;
  std::map<StreamId, StreamLocation> expired_locations_;
  std::deque<StreamId> expired_stream_ids_;  // In the order of their first expiry.
  Timer tick_timer_;
  std::vector<Registration> registrations_;
};

StreamRouter::StreamRouter(Scheduler& scheduler, Messenger& messenger, Membership& membership,
                           Counters& counters, StreamRouterOptions options)
    : implementation_(std::make_unique<Implementation>(RelayContext{
          scheduler, messenger, membership, counters, options, membership.GetSelf().identity})) {}

StreamRouter::~StreamRouter() = default;

std::unique_ptr<Publication> StreamRouter::Publish(StreamId stream_id, Epoch epoch,
                                                   PublicationCallbacks callbacks,
                                                   std::optional<uint64_t> head_id) {
  return std::make_unique<PublicationHandle>(
      implementation_->GetOrCreateStream(stream_id),
      StreamLocation{stream_id, implementation_->GetSelf(), epoch, head_id}, std::move(callbacks));
}

std::unique_ptr<Subscription> StreamRouter::Subscribe(const StreamLocation& location,
                                                      SubscriptionCallbacks callbacks) {
  return std::make_unique<SubscriptionHandle>(implementation_->GetOrCreateStream(location.stream_id),
                                              location, std::move(callbacks));
}

void StreamRouter::RedirectSubscribers(NodeId previous_origin, const StreamLocation& location) {
  implementation_->GetMessenger().Send(previous_origin, RouteMessage{.location = location});
}

void StreamRouter::ReportDecodeError(const StreamLocation& location, std::string cause) {
  implementation_->GetMessenger().Send(location.origin.id, DecodeErrorMessage{location, std::move(cause)});
}

std::unique_ptr<NodeProbe> StreamRouter::ProbeRemoteNode(NodeId node_id) {
  const RelayContext& context = implementation_->GetContext();
  if (!context.membership.IsRemote(node_id)) return nullptr;
  // A handshake and a request.
  return std::make_unique<NodeProbe>(context.scheduler, context.messenger, node_id,
                                     2 * context.membership.GetRoundTrip(node_id));
}

StreamRouter::FanOut StreamRouter::GetFanOut(StreamId stream_id) const {
  return implementation_->GetFanOut(stream_id);
}

std::map<NodeId, std::vector<StreamId>> StreamRouter::ListStreamsByParent() const {
  return implementation_->ListStreamsByParent();
}

size_t StreamRouter::GetStreamCount() const { return implementation_->GetStreamCount(); }

}  // namespace ronde
